package browser

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"meridian.example/cadastre/internal/drill/cluster"
)

func TestAMemberFindsATheftAndDisputesIt(t *testing.T) {
	r := shared(t)
	m := r.member(t, "SAMPLE-9")
	stolenFile, stolen, err := r.NewKey("stolen")
	must(t, err)
	key := stolen.Public().String()
	r.cadastre(t, "contact", "add", m.handle, key, "--roles", "edit", "--key", m.file)
	r.cadastre(t, "route", "add", "10.9.0.0/24", "AS4200000009", "--key", m.file)

	b := r.at(t, m)
	b.menu("Changes")
	b.sees("This list is proven complete", "AS4200000009")
	b.inspect("changes")
	earlier := b.entryOf("AS4200000009")
	b.press("I confirm these changes")
	b.isAt("Confirmed")

	r.cadastre(t, "route", "add", "10.9.0.0/24", "AS64666", "--key", stolenFile)
	b.reload()
	b.sees("Since you confirmed", "Let AS64666 announce 10.9.0.0/24", "Check this")
	b.lacks("AS4200000009")
	b.tick("This was not me*")
	b.lacks("I confirm these changes")
	b.tick(key + " was stolen")
	b.fill("Note for the trustees", "A laptop was taken.")
	b.inspect("dispute")
	b.sees("It is a contact of SAMPLE-9")
	b.fill("Later entries that you did make with a stolen key", earlier)
	b.press("Review the dispute")
	b.sees("nothing disowns it")
	b.fill("Later entries that you did make with a stolen key", "")
	b.press("Review the dispute")
	b.sees("AS64666", key)
	b.choose("Key file", m.file)
	b.inspect("review-dispute")
	b.press("Sign")
	dispute, err := os.ReadFile(b.download("Save as a file"))
	must(t, err)
	if !strings.Contains(string(dispute), key) {
		t.Errorf("the dispute does not name the stolen key:\n%s", dispute)
	}

	b.menu("Changes")
	b.press("Show everything")
	b.sees("AS64666", "AS4200000009")
}

func TestAFlaggedEntryComesFirstAndNoEverydayOneIsLeftOut(t *testing.T) {
	r := shared(t)
	m := r.member(t, "SAMPLE-12")
	r.cadastre(t, "route", "add", "10.12.0.0/24", "AS64666", "--key", m.file)
	rows := "range,netname\n"
	for i := range 1100 {
		rows += fmt.Sprintf("2001:db8:c:%x::/64,NET-%d\n", i, i)
	}
	r.cadastre(t, "record", "sync", m.handle, writeFile(t, "customers.csv", []byte(rows)), "--key", m.file)
	b := r.at(t, m)
	b.menu("Changes")
	b.sees("This list is proven complete")
	if first := evaluate[string](b, `document.querySelector(".entries > li").innerText`); !strings.Contains(first, "AS64666") || !strings.Contains(first, "UTC") {
		t.Errorf("the first entry is:\n%s", first)
	}
	b.screenshot("changes-long", chromedp.CaptureScreenshot())
	for range 5 {
		b.press("Show older ones*")
	}
	if n := strings.Count(b.text(), "NET-"); n != 1100 {
		t.Errorf("%d of the edits are listed", n)
	}
}

func TestChangesAndADisputeNeedOnlyTheMirrorsAndSayIfThoseAreSilent(t *testing.T) {
	r := ownRegistry(t, cluster.Options{})
	m := r.member(t, "SAMPLE-13")
	b := r.at(t, m)
	b.menu("Changes")
	b.press("I confirm these changes")
	b.isAt("Confirmed")
	r.cadastre(t, "route", "add", "10.13.0.0/24", "AS64666", "--key", m.file)

	must(t, r.Pause(r.Mirrors...))
	b.menu("Changes")
	b.sees("No mirror answers")
	must(t, errors.Join(r.Resume(r.Mirrors...), r.Pause(r.Replicas...)))
	b.press("Try again")
	b.sees("AS64666", "No replica answered")
	b.tick("This was not me*")
	b.press("Review the dispute")
	b.sees("AS64666", "Your signature")
	b.press("Sign")
	file, err := os.ReadFile(b.download("Save as a file"))
	must(t, errors.Join(err, r.Resume(r.Replicas...)))

	// It is the very statement that a replica's answers would have given.
	b.menu("Changes")
	b.tick("This was not me*")
	b.press("Review the dispute", "Sign")
	if online, err := os.ReadFile(b.download("Save as a file")); string(online) != string(file) {
		t.Errorf("from the mirrors:\n%s\nfrom a replica (%v):\n%s", file, err, online)
	}
}
