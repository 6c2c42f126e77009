package browser

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/dom"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/cdproto/webauthn"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"meridian.example/cadastre/internal/testenv"
)

//go:embed testdata/driver.js
var driver string

// patience only ends a wait that would never end.
const patience = 5 * time.Minute

// A tab is one person's view of the page.
type tab struct {
	t         testing.TB
	ctx       context.Context
	url       string // of the page
	downloads string
}

// newBrowser starts a Chromium of its own, with empty storage, which can resolve no name but localhost. It opens nothing yet.
func newBrowser(t testing.TB, url string) *tab {
	t.Helper()
	return newBrowserWith(t, url, "EXCLUDE 127.0.0.1")
}

// newBrowserWith reaches only localhost, and what some rules of Chromium's resolver allow.
func newBrowserWith(t testing.TB, url string, rules ...string) *tab {
	t.Helper()
	program, err := exec.LookPath("chromium")
	if err != nil {
		testenv.Lacks(t, "chromium is not installed")
	}
	// chromedp turns background networking off, and the sandbox too if it runs as root.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.DisableGPU, chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("host-resolver-rules", strings.Join(rules, ", ")+", MAP * ~NOTFOUND, EXCLUDE localhost"),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("hide-scrollbars", true))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	return (&tab{t: t, ctx: ctx, url: url, downloads: t.TempDir()}).newTab()
}

// newTab adds a tab to the same browser, and opens nothing yet.
func (b *tab) newTab() *tab {
	b.t.Helper()
	ctx, closeTab := chromedp.NewContext(b.ctx)
	b.t.Cleanup(closeTab)
	b = &tab{t: b.t, ctx: ctx, url: b.url, downloads: b.downloads}
	b.do()
	b.failOnConsoleErrors()
	command(b, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: driver})
	command(b, emulation.SetFocusEmulationEnabled, emulation.SetFocusEmulationEnabledParams{Enabled: true})
	b.display(desk)
	return b
}

func (b *tab) failOnConsoleErrors() {
	ctx, stop := context.WithCancel(b.ctx)
	messages := chromedp.Console(ctx)
	var reading sync.WaitGroup
	reading.Go(func() {
		for m, err := range messages {
			if err != nil {
				return
			}
			// The browser logs each refusal by a node, and each node that is down. Those are the Go client's to judge.
			ofANode := m.Source == "network" && !strings.HasPrefix(m.URL, b.url)
			if (m.Type == "error" || m.IsException()) && !ofANode {
				b.t.Errorf("the console has: %v", m)
			}
		}
	})
	b.t.Cleanup(func() { stop(); reading.Wait() })
}

// withPasskeys gives the tab an authenticator that has the PRF extension, and a person who always consents.
func (b *tab) withPasskeys() *tab {
	b.t.Helper()
	command(b, webauthn.Enable, webauthn.EnableParams{})
	command(b, webauthn.AddVirtualAuthenticator, webauthn.AddVirtualAuthenticatorParams{Options: &webauthn.VirtualAuthenticatorOptions{
		Protocol: "ctap2", Ctap2version: "ctap2_1", Transport: "internal",
		HasResidentKey: true, HasUserVerification: true, IsUserVerified: true, HasPrf: true, AutomaticPresenceSimulation: true,
	}})
	return b
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	must(b.t, chromedp.Do(b.ctx, steps...))
}

func command[P, R any](b *tab, c cdp.Command[P, R], parameters P) R {
	b.t.Helper()
	result, err := chromedp.Call(b.ctx, c, parameters)
	must(b.t, err)
	return result
}

func evaluate[T any](b *tab, script string) T {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](script, chromedp.EvalAwaitPromise))
	must(b.t, err)
	return result
}

// giveUpAt leaves time to say what the page shows, before `go test` ends the run.
func (b *tab) giveUpAt() time.Time {
	if t, isTest := b.t.(*testing.T); isTest {
		if end, ok := t.Deadline(); ok && time.Until(end) < patience {
			return end.Add(-5 * time.Second)
		}
	}
	return time.Now().Add(patience)
}

// until waits for a function of testdata/driver.js to have no complaint.
func (b *tab) until(function string, arguments ...string) {
	b.t.Helper()
	list, err := json.Marshal(append([]string{}, arguments...))
	must(b.t, err)
	for end := b.giveUpAt(); ; time.Sleep(20 * time.Millisecond) {
		complaint := evaluate[string](b, fmt.Sprintf("driver.patiently(driver.%s(...%s))", function, list))
		if complaint == "" {
			return
		}
		if time.Now().After(end) {
			b.t.Fatalf("%s %q: %s. The page shows:\n%s", function, arguments, complaint, b.text())
		}
	}
}

// awaits waits for a stand-in for a node to be asked.
func (b *tab) awaits(asked <-chan struct{}) {
	b.t.Helper()
	select {
	case <-asked:
	case <-time.After(time.Until(b.giveUpAt())):
		b.t.Fatalf("nothing was sent. The page shows:\n%s", b.text())
	}
}

// awaitsAddress waits for the tab to be at another site. No script runs while it is on its way.
func (b *tab) awaitsAddress(prefix string) {
	b.t.Helper()
	for end := b.giveUpAt(); ; time.Sleep(20 * time.Millisecond) {
		at, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.readyState === "complete" ? location.href : ""`))
		if err == nil && strings.HasPrefix(at, prefix) {
			return
		}
		if time.Now().After(end) {
			b.t.Fatalf("the tab is at %q, and not at %s: %v", at, prefix, err)
		}
	}
}

// open loads the page afresh, at an address such as "#/lookup?q=10.1.0.0", or at a whole link.
func (b *tab) open(address string) *tab {
	b.t.Helper()
	if !strings.HasPrefix(address, "http") {
		address = b.url + address
	}
	b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(address))
	b.until("idle")
	return b
}

func (b *tab) reload() {
	b.t.Helper()
	b.do(chromedp.Reload())
	b.until("idle")
}

func (b *tab) text() string {
	b.t.Helper()
	return evaluate[string](b, "document.body.innerText")
}

// sees waits until the page is at rest, and shows each text.
func (b *tab) sees(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.until("sees", text)
	}
}

// lacks waits until the page is at rest, and does not show the text.
func (b *tab) lacks(text string) {
	b.t.Helper()
	b.until("lacks", text)
}

// isAt waits until the focus is on something that begins with the text.
func (b *tab) isAt(text string) {
	b.t.Helper()
	b.until("focused", text)
}

// menu goes to a screen of the menu.
func (b *tab) menu(name string) {
	b.t.Helper()
	b.until("focus", "nav a", name)
	b.do(chromedp.KeyEvent(kb.Enter))
}

// press works each of the buttons, links or folds with these names, in turn. A name may end in *.
func (b *tab) press(names ...string) {
	b.t.Helper()
	for _, name := range names {
		b.until("focus", "main :is(a, button, summary)", name)
		b.do(chromedp.KeyEvent(kb.Enter))
	}
}

// tick toggles a checkbox, or chooses a radio button.
func (b *tab) tick(label string) {
	b.t.Helper()
	b.until("focus", "input[type=checkbox], input[type=radio]", label)
	b.do(chromedp.KeyEvent(" "))
}

// fill replaces the text of the field with that label.
func (b *tab) fill(label, text string) {
	b.t.Helper()
	b.until("focus", "input, textarea", label)
	b.do(chromedp.KeyEvent(kb.Delete))
	command(b, input.InsertText, input.InsertTextParams{Text: text})
}

// value returns the text of the field with that label.
func (b *tab) value(label string) string {
	b.t.Helper()
	b.until("focus", "input, textarea", label)
	return evaluate[string](b, "document.activeElement.value")
}

// choose gives files to the picker with that label.
func (b *tab) choose(label string, files ...string) {
	b.t.Helper()
	b.until("focus", "input[type=file]", label)
	b.give(files...)
}

// give gives files to the picker that has the focus, even while the page is busy.
func (b *tab) give(files ...string) {
	b.t.Helper()
	// The page may replace the picker at once, so nothing more is asked about it.
	picker := evaluate[*runtime.RemoteObject](b, "document.activeElement")
	command(b, dom.SetFileInputFiles, dom.SetFileInputFilesParams{Files: files, ObjectID: picker.ObjectID})
}

// drop drags files onto the picker with that label.
func (b *tab) drop(label string, files ...string) {
	b.t.Helper()
	b.until("focus", "input[type=file]", label)
	at := evaluate[[]float64](b, "(({ x, y, width, height }) => [x + width / 2, y + height / 2])(document.activeElement.getBoundingClientRect())")
	data := &input.DragData{Items: []*input.DragDataItem{}, Files: files, DragOperationsMask: 1}
	command(b, input.DispatchDragEvent, input.DispatchDragEventParams{Type: "dragEnter", X: at[0], Y: at[1], Data: data})
	command(b, input.DispatchDragEvent, input.DispatchDragEventParams{Type: "drop", X: at[0], Y: at[1], Data: data})
}

// download presses a button, and returns the path of the file that the browser then saves.
func (b *tab) download(name string) string {
	b.t.Helper()
	_, err := chromedp.CallBrowser(b.ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allowAndName", DownloadPath: b.downloads, EventsEnabled: new(true)})
	must(b.t, err)
	ctx, stop := context.WithDeadline(b.ctx, b.giveUpAt())
	defer stop()
	events := chromedp.BrowserEvents(ctx, browser.DownloadProgress)
	b.press(name)
	for event, err := range events {
		if err != nil || event.State == "canceled" {
			break
		}
		if event.State == "completed" {
			return filepath.Join(b.downloads, event.GUID)
		}
	}
	b.t.Fatalf("%q saved no file. The page shows:\n%s", name, b.text())
	return ""
}

// writeFile makes a file for a picker, and returns its path.
func writeFile(t testing.TB, name string, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	must(t, os.WriteFile(path, content, 0o600))
	return path
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
