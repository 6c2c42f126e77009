package browser

import (
	"flag"
	"os"
	"path/filepath"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"meridian.example/cadastre/internal/testenv"
)

var screenshots = flag.String("screenshots", "", "save a picture of each inspected screen in this `directory`")

// axe is where `make lint-page` and `make test-interop` install the checker of accessibility.
const axe = "../../bin/npm/node_modules/axe-core/axe.min.js"

type display struct {
	name          string
	width, height int64
	scheme        string
}

var (
	desk  = display{"desk", 1100, 864, "light"}
	phone = display{"phone", 360, 740, "dark"}
)

func (b *tab) display(d display) {
	b.t.Helper()
	command(b, emulation.SetDeviceMetricsOverride, emulation.SetDeviceMetricsOverrideParams{Width: d.width, Height: d.height, DeviceScaleFactor: 1})
	command(b, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: d.scheme}}})
}

// inspect checks the screen on both displays: its labels, landmarks and contrast, its width, and that all text stayed text.
func (b *tab) inspect(name string) {
	b.t.Helper()
	b.until("idle")
	if !evaluate[bool](b, `"axe" in globalThis`) {
		script, err := os.ReadFile(axe)
		if err != nil {
			testenv.Lacks(b.t, "axe-core is not installed: run make lint-page (%v)", err)
		}
		evaluate[chromedp.Void](b, string(script))
	}
	for _, d := range []display{phone, desk} {
		b.display(d)
		for _, fault := range evaluate[[]string](b, "driver.faults()") {
			b.t.Errorf("%s, on the %s: %s", name, d.name, fault)
		}
		b.screenshot(name+"-"+d.name, chromedp.FullScreenshot(100))
	}
}

func (b *tab) screenshot(name string, take chromedp.Action[[]byte]) {
	b.t.Helper()
	if *screenshots == "" {
		return
	}
	picture, err := chromedp.Run(b.ctx, take)
	must(b.t, err)
	must(b.t, os.MkdirAll(*screenshots, 0o755))
	must(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644))
}
