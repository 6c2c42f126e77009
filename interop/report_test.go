package interop

import (
	"context"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// browser starts a Chromium that can resolve no name.
func browser(t *testing.T) context.Context {
	program, err := exec.LookPath("chromium")
	if err != nil {
		testenv.Lacks(t, "chromium is not installed")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.DisableGPU, chromedp.WSURLReadTimeout(5*time.Minute),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND"), chromedp.Flag("no-proxy-server", true), chromedp.Flag("disable-component-update", true))
	ctx, stop := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return ctx
}

func TestTheReportCanBeSearchedInChromium(t *testing.T) {
	const markup = `</script><img src=x onerror="document.title='broken'">`
	victim, thief, buyer, key := entry.HolderID{1}, entry.HolderID{2}, entry.HolderID{3}, sig.PublicKey{0xab, 0xcd}
	change := func(index uint64, class verdict.Class, op, numbers string, parties ...entry.HolderID) findings.Change {
		c := findings.Change{Index: index, Class: class, Fault: rules.NoAuthority, Op: op, Says: op + " " + numbers, Parties: parties, Range: new(servertest.Range(numbers))}
		for _, id := range parties {
			c.Says += " " + id.Short()
		}
		return c
	}
	f := &findings.Findings{Holders: map[entry.HolderID]findings.Holder{victim: {Exists: true, Handle: "VICTIM"}, thief: {Exists: true, Handle: markup}, buyer: {Exists: true, Handle: "BUYER"}}}
	f.Registry, f.Replayed, f.Head.Size = "example", true, 9000
	f.Quarantine = []findings.Change{
		change(10, verdict.Unauthorized, "transfer", "10.1.0.0/16", victim, thief),
		change(20, verdict.Unauthorized, "transfer", "2001:db8:4::/48", victim, thief),
		change(30, verdict.Dependent, "transfer", "10.1.2.0-10.1.2.99", thief, buyer),
		change(40, verdict.Dependent, "create-record", "AS64496-AS64499", buyer),
	}
	f.Quarantine[1].Signers = []sig.PublicKey{key}
	for i := range uint64(3000) { // more than the page lists without the script
		f.Review = append(f.Review, change(100+i, 0, "add-numbers", "192.0.2.0/24"))
	}
	dir := t.TempDir()
	if err := report.Write(dir, f); err != nil {
		t.Fatal(err)
	}

	tab := browser(t)
	type steps = []chromedp.Action[chromedp.Void]
	typed := func(field, text string) steps {
		return steps{chromedp.SendKeys(chromedp.CSS("[name="+field+"]"), text)}
	}
	for name, c := range map[string]struct {
		do   steps
		want []int
	}{
		"an address inside blocks":    {typed("words", "10.1.2.7"), []int{30, 10}},
		"an address past a range":     {typed("words", "10.1.2.100"), []int{10}},
		"a prefix around them":        {typed("words", "10.0.0.0/8 buyer"), []int{30}},
		"IPv6, spelt another way":     {typed("words", "2001:0DB8:4:0::1"), []int{20}},
		"an AS number":                {typed("words", "as64497"), []int{40}},
		"a whole key":                 {typed("words", key.String()), []int{20}},
		"markup":                      {typed("words", "<img"), []int{30, 20, 10}},
		"nonsense":                    {typed("words", "1.2.3.999/77 ::: ("), nil},
		"a kind":                      {typed("op", "c"), []int{40}},
		"entries":                     {append(typed("from", "35"), typed("to", "101")...), []int{101, 100, 40}},
		"a holder's box in a drawing": {steps{chromedp.Click(chromedp.CSS(".flow [data-search*=BUYER] rect"))}, []int{40, 30}},
	} {
		open := steps{chromedp.Navigate("about:blank"), chromedp.Navigate("file://" + filepath.Join(dir, report.File))}
		if err := chromedp.Do(tab, append(open, c.do...)...); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		page, err := chromedp.Run(tab, chromedp.Evaluate[struct {
			Found  []int
			Images int
		}](`({Found: [...document.querySelectorAll("#found td:first-child")].map((cell) => Number(cell.textContent)), Images: document.images.length})`))
		found, images := page.Found, page.Images
		if err != nil || !slices.Equal(found, c.want) || images > 0 {
			t.Errorf("%s: found %v, and %d images, want %v: %v", name, found, images, c.want, err)
		}
	}
}
