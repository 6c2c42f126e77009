package browser

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"meridian.example/cadastre/entry"
)

// beside opens another tab of the member's browser, at the same screen.
func (b *tab) beside() *tab {
	b.t.Helper()
	return b.newTab().open(evaluate[string](b, "location.href"))
}

func (b *tab) back() {
	b.t.Helper()
	evaluate[chromedp.Void](b, `new Promise((moved) => (addEventListener("hashchange", () => moved(), { once: true }), history.back()))`)
}

func TestAFormWritesOverNothingThatItDidNotShow(t *testing.T) {
	r := shared(t)
	m := r.member(t, "SAMPLE-50")
	r.cadastre(t, "record", "create", "10.50.0.0/28", "descr=Branch", "--key", m.file)
	first := r.at(t, m)
	details := first.beside()
	first.press("Manage 10.50.0.0*", "Edit assignment*")
	second := first.beside()

	first.fill("descr", "Branch\nFirst line")
	first.press("Review the record")
	first.signs()
	second.fill("descr", "Branch\nSecond line")
	second.press("Review the record")
	second.sees("descr has changed since this form was opened", "First line")
	second.inspect("record-moved")

	r.cadastre(t, "holder", "set", m.handle, "descr=From a script", "--key", m.file)
	details.press("Edit these details")
	details.fill("descr", "From the page")
	details.press("Review the details")
	details.sees("descr has changed since this form was opened", "From a script")
}

func TestOfTwoTabsThatSignAtOnceTheSecondIsStopped(t *testing.T) {
	l := newLiar(t)
	honest := l.writable(t)
	l.honest.Describe("ALICE", entry.KindAssignment, "10.1.1.0/24", "netname", "OLD")
	first := l.asAlice(t)
	first.press("Manage 10.1.0.0/16", "Edit assignment*")
	second := first.beside()
	for name, b := range map[string]*tab{"FIRST": first, "SECOND": second} {
		b.fill("netname", name)
		b.press("Review the record")
	}
	second.choose("Key file", aliceKeyFile(t))

	// The first change is on a slow link until the second has been signed.
	sent, signed := make(chan struct{}), make(chan struct{})
	tell := sync.OnceFunc(func() { close(sent) })
	l.serve(submitting(honest, func(w http.ResponseWriter, r *http.Request) {
		tell()
		select {
		case <-signed:
		case <-r.Context().Done():
		}
		honest.ServeHTTP(w, r)
	}))
	first.press("Sign")
	first.awaits(sent)
	second.press("Sign")
	second.until("showsMeanwhile", "Signed Contact of")
	close(signed)
	first.sees("Saved as entry")
	second.sees("has changed since this was drafted", "FIRST")
	second.lacks("Saved as entry")
	second.inspect("review-overtaken")
	second.lookUp("10.1.1.1")
	second.sees("FIRST")
}

func TestAFormDoesNotBringARemovedContactBack(t *testing.T) {
	r := shared(t)
	m := r.member(t, "SAMPLE-51")
	_, script, err := r.NewKey("removed")
	must(t, err)
	key := script.Public().String()
	r.cadastre(t, "contact", "add", m.handle, key, "--range", "10.51.0.0/26", "--roles", "edit", "--key", m.file)
	b := r.at(t, m)
	b.press("Edit " + key)
	b.fill("Only for these numbers", "10.51.0.0/25")
	reviewing := b.beside()
	reviewing.fill("Only for these numbers", "10.51.0.0/24")
	reviewing.press("Review the contact", "Replace it")
	reviewing.choose("Key file", m.file)

	r.cadastre(t, "contact", "remove", m.handle, key, "--key", m.file)
	b.press("Review the contact")
	reviewing.press("Sign")
	b.sees("has been removed")
	reviewing.sees("Nothing was signed", "has been removed")
	b.reload()
	b.sees("has been removed")
	r.shows(t, m.handle, key, false)
}

func TestAReplacementDoesWhatItsReviewSays(t *testing.T) {
	r := shared(t)
	m := r.member(t, "SAMPLE-52")
	b := r.at(t, m)
	b.press("Manage 10.52.0.0*", "Add a record")
	b.fill("Numbers", "10.52.0.0/28")
	b.fill("netname", "SECOND")
	b.press("Review the record")
	b.sees("Your signature")
	r.cadastre(t, "record", "create", "10.52.0.0/28", "netname=FIRST", "descr=Goes away", "--key", m.file)
	b.press("Sign")
	b.sees("Nothing was signed", "go back to its form")
	b.press("Review it again")
	b.lacks("Your signature")
	b.back()
	b.press("Review the record", "Replace it")
	b.sees("What would be lost", "descr")
	b.signs()
	r.shows(t, "10.52.0.0/28", "SECOND", true)
	r.shows(t, "10.52.0.0/28", "Goes away", false)
}

func TestAFormIsKeptWhileItsKeyIsOpenedAndItsDraftIsReviewed(t *testing.T) {
	r := shared(t)
	m := r.member(t, "SAMPLE-53")
	r.cadastre(t, "route", "add", "10.53.0.0/24", "AS64666", "--key", m.file)
	b := r.visit(t, "#/changes")
	b.fill("Handle", m.handle)
	b.press("Continue")
	b.tick("This was not me: entry " + b.entryOf("AS64666"))
	const note = "A laptop was taken."
	b.fill("Note for the trustees", note)
	b.press("Review the dispute", "open or make your key")
	b.choose("Choose a key file", m.file)
	b.sees("Your key is open")
	b.back()
	b.lacks("No key is open")
	b.press("Review the dispute")
	b.sees("Your signature", note, "AS64666")
	b.back()
	if got := b.value("Note for the trustees"); got != note {
		t.Errorf("the note is now %q", got)
	}
	b.menu("Changes")
	b.sees("AS64666")
	b.lacks("Note for the trustees")
}

// entryOf returns the index of the first listed entry that has the text.
func (b *tab) entryOf(text string) string {
	b.t.Helper()
	b.sees(text)
	for _, item := range evaluate[[]string](b, `Array.from(document.querySelectorAll(".entries > li"), (li) => li.innerText)`) {
		if strings.Contains(item, text) {
			return strings.Fields(item)[1]
		}
	}
	b.t.Fatalf("no entry has %q. The page shows:\n%s", text, b.text())
	return ""
}
