package browser

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"

	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// skipHours is a script that sets the document's clock forward, and not the worker's.
const skipHours = `((now) => void (Date.now = () => now() + 3 * 3600e3))(Date.now)`

func TestAnAnswerShowsItsPresentAge(t *testing.T) {
	r := shared(t)
	b := r.visit(t, "#/lookup?q=10.54.0.1")
	b.sees(proven, "SAMPLE-54")
	evaluate[chromedp.Void](b, skipHours)
	b.sees("may be out of date", "3 hours ago")
	b.lacks("Proven in your browser")
	b.inspect("lookup-old")
	b.press("Ask again")
	b.lacks("3 hours ago")
	b.sees(proven, "SAMPLE-54")
}

func TestATabFromTheBackForwardCacheShowsItsAgeAtOnce(t *testing.T) {
	r := shared(t)
	elsewhere := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `<!doctype html><link rel="icon" href="data:,"><h1>Another site</h1>`)
	}))
	t.Cleanup(elsewhere.Close)
	b := r.visit(t, "")
	// A browser may drop a page in place of keeping it, as when its storage is in use just then.
	var shown string
	for end := b.giveUpAt(); shown == "" && time.Now().Before(end); {
		b.lookUp("10.55.0.1")
		b.sees(proven, "SAMPLE-55")
		evaluate[chromedp.Void](b, `addEventListener("pagehide", () => `+skipHours+`);
			addEventListener("pageshow", () => (globalThis.shown = document.querySelector("main").innerText))`)
		b.do(chromedp.Navigate(elsewhere.URL))
		evaluate[chromedp.Void](b, "void setTimeout(() => history.back())")
		b.awaitsAddress(r.page)
		b.until("idle")
		shown = evaluate[string](b, `globalThis.shown ?? ""`)
	}
	if !strings.Contains(shown, "3 hours ago") || strings.Contains(shown, "Proven in your browser") {
		t.Errorf("the tab comes back with:\n%s", shown)
	}
	b.press("Ask again")
	b.lacks("3 hours ago")
	b.sees(proven, "SAMPLE-55")
}

func TestAnOpenTabAndTheHomeScreenFollowAFenceAndItsRecovery(t *testing.T) {
	const fenced, recovered = "The trustees have stopped", "The registry has been recovered"
	l := newLiar(t)
	l.writable(t)
	b := l.asAlice(t)
	b.press("Edit these details")
	b.fill("descr", "Half typed")
	answer := b.newTab().open(alices)
	answer.sees(proven, "ALICE")
	evaluate[bool](answer, `document.querySelector(".ageing").classList.add("before") ?? true`)

	closed := l.honest.Clone()
	closed.Fence(trusttest.Approve(l.honest.Trust.Current().Fence("a theft")))
	l.serve(showing(closed, nil))
	home := l.visit(t, "")
	home.sees(fenced, "If that is for an upkeep, nothing will be undone")

	l.honest.Recover(func(*trust.Record) {})
	l.serve(showing(l.honest, nil))
	home.reload()
	home.sees(recovered)
	home.lacks(fenced)

	for _, open := range []*tab{b, answer} {
		evaluate[bool](open, `document.dispatchEvent(new Event("visibilitychange"))`)
		open.sees(recovered)
	}
	answer.sees(proven, "ALICE")
	if evaluate[bool](answer, `!!document.querySelector(".before")`) {
		t.Error("an answer from before the recovery was not read again")
	}
	b.sees("This is from before a recovery")
	b.inspect("mine-overtaken")
	if got := b.value("descr"); got != "Half typed" {
		t.Errorf("the form now has %q", got)
	}
}

func TestChangesShowsItsAgeAndItsLinkReadsItAgain(t *testing.T) {
	r := shared(t)
	m := r.member(t, "SAMPLE-56")
	b := r.at(t, m)
	b.menu("Changes")
	b.press("I confirm these changes")
	b.isAt("Confirmed")
	b.reload()
	b.sees("Nothing has changed")
	r.cadastre(t, "route", "add", "10.56.0.0/24", "AS64666", "--key", m.file)
	evaluate[chromedp.Void](b, skipHours)
	b.sees("may be out of date", "The log was read 3 hours ago")
	b.menu("Changes")
	b.sees("AS64666")
}

func TestAVerdictIsOnTheLastFileThatWasGiven(t *testing.T) {
	l := newLiar(t)
	b := l.visit(t, alices)
	b.press("What was proven")
	good := b.download("Save this answer with its proof")
	genuine, err := os.ReadFile(good)
	must(t, err)
	tampered := writeFile(t, "tampered", bytes.Replace(genuine, []byte("registry.example"), []byte("registry.exampla"), 1))
	b.menu("Verify")

	asked, given := make(chan struct{}), make(chan struct{})
	tell, honest := sync.OnceFunc(func() { close(asked) }), showing(l.honest, nil)
	l.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tell()
		select {
		case <-given:
		case <-r.Context().Done():
		}
		honest.ServeHTTP(w, r)
	}))
	b.choose("Choose a file to verify", good)
	b.awaits(asked)
	b.give(tampered)
	close(given)
	b.sees("tampered")
	b.lacks("is genuine")

	b.choose("Choose a file to verify", good)
	b.sees("is genuine")
	b.drop("Choose a file to verify", tampered, tampered)
	b.sees("Give one at a time")
	b.lacks("is genuine")
}

func TestAPageWhoseStorageIsClearedAsksForAReload(t *testing.T) {
	r := shared(t)
	b := r.visit(t, "#/lookup?q=10.57.0.1")
	b.sees(proven)
	command(b, storage.ClearDataForOrigin, storage.ClearDataForOriginParams{Origin: strings.TrimSuffix(r.page, "/"), StorageTypes: "indexeddb"})
	b.lookUp("10.58.0.1")
	b.sees("closed or cleared this page’s storage. Reload the page.")
	b.reload()
	b.sees(proven, "SAMPLE-58")
}
