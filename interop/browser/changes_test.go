package browser

import (
	"os"
	"strings"
	"testing"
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
