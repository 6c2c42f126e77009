package browser

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func TestTheKeyboardReachesAnAnswerFromTheTop(t *testing.T) {
	b := shared(t).visit(t, "")
	b.do(chromedp.KeyEvent(kb.Tab))
	b.isAt("Skip to the content")
	b.do(chromedp.KeyEvent(kb.Enter + kb.Tab + "AS4200000010" + kb.Enter))
	b.sees("SAMPLE-10")
	b.isAt("Look up")
	if said := evaluate[string](b, `document.querySelector("[aria-live]").textContent`); said != "AS4200000010" {
		t.Errorf("a screen reader is told %q", said)
	}
	evaluate[chromedp.Void](b, "history.back()")
	b.sees("What you can ask")
}

// A static host sends no policy and may put the page in a folder.
func TestThePageWorksFromAStaticHostButNotInAFrame(t *testing.T) {
	r := shared(t)
	site := t.TempDir()
	r.cadastre(t, "web", "--out", filepath.Join(site, "registry"))
	routes := http.NewServeMux()
	routes.Handle("/", http.FileServer(http.Dir(site)))
	routes.HandleFunc("/framing", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `<!doctype html><link rel="icon" href="registry/icon.svg"><h1>Another site</h1><iframe src="registry/"></iframe>`)
	})
	host := httptest.NewServer(routes)
	t.Cleanup(host.Close)

	b := newBrowser(t, host.URL+"/").open("registry/#/lookup?q=AS4200000010")
	b.sees(proven, "SAMPLE-10")
	b.menu("My key")
	b.sees("They need a host name")

	b.open("framing")
	if shown := evaluate[string](b, "frames[0].document.body.innerText"); !strings.Contains(shown, "does not work inside another") {
		t.Errorf("a frame shows:\n%s", shown)
	}
}
