package browser

import (
	"strings"
	"testing"
)

// signs signs the draft under review with the open key file, which is all that it needs.
func (b *tab) signs() {
	b.t.Helper()
	b.press("Sign")
	b.sees("Saved", "Save the receipt")
}

// shows fails unless a lookup on the command line has the text, or lacks it.
func (r *registry) shows(t *testing.T, query, text string, want bool) {
	t.Helper()
	if answer := r.cadastre(t, "lookup", query); strings.Contains(answer, text) != want {
		t.Fatalf("that the lookup of %s has %q should be %v:\n%s", query, text, want, answer)
	}
}

func TestAMemberEditsRecordsAndRoutes(t *testing.T) {
	r := shared(t)
	b := r.at(t, r.member(t, "SAMPLE-2"))
	b.inspect("mine")
	manage := func() { b.menu("My holder"); b.press("Manage 10.2.0.0*") }

	manage()
	b.press("Add a route")
	b.fill("Prefix", "10.2.0.0/24")
	b.fill("Origin", "AS4200000002")
	b.press("Review the route")
	b.sees("Let AS4200000002 announce 10.2.0.0/24", "Your signature")
	b.isAt("Review")
	r.shows(t, "10.2.0.0/24", "AS4200000002", false)
	b.inspect("review-route")
	b.signs()
	b.isAt("Saved")
	b.inspect("saved")
	r.cadastre(t, "verify", b.download("Save the receipt"))
	r.shows(t, "10.2.0.0/24", "AS4200000002", true)

	manage()
	b.press("Add a record")
	b.fill("Numbers", "10.3.0.0/28")
	b.fill("netname", "CAFE")
	b.fill("descr", hostile)
	b.inspect("record")
	b.fill("Numbers", "10.2.0.0/28")
	b.press("Review the record")
	b.sees("CAFE", "<img src=x")
	b.inspect("review-record")
	b.signs()

	manage()
	b.sees(hostileShown)
	b.press("Add a route")
	b.inspect("numbers")
	b.press("Edit assignment 10.2.0.0/28")
	if got := b.value("descr"); got != hostile {
		t.Errorf("the editor has %q, and the registry %q", got, hostile)
	}
	b.fill("netname", "BISTRO")
	b.press("Review the record")
	b.sees("BISTRO")
	b.signs()
	r.shows(t, "10.2.0.0/28", "BISTRO", true)

	b.lookUp("10.2.0.1")
	b.sees(hostileShown)
	b.inspect("lookup-hostile")
	b.press("History")
	b.sees("<img src=x")
	b.inspect("history-hostile")

	manage()
	b.press("Delete assignment 10.2.0.0/28")
	b.sees("What would be lost")
	b.signs()
	manage()
	b.press("Remove 10.2.0.0/24 from AS4200000002")
	b.signs()
	r.shows(t, "10.2.0.0/28", "BISTRO", false)
	r.shows(t, "10.2.0.0/24", "AS4200000002", false)
}

func TestAMemberManagesItsContacts(t *testing.T) {
	r := shared(t)
	b := r.at(t, r.member(t, "SAMPLE-3"))
	_, colleague, err := r.NewKey("colleague")
	must(t, err)
	key := colleague.Public().String()

	b.press("Add a contact")
	b.fill("Public key", key)
	b.tick("edit")
	b.inspect("contact")
	b.press("Review the contact")
	b.signs()

	b.press("Go to my holder", "Edit "+key)
	b.inspect("contact-roles")
	b.press("Grant transfer")
	b.signs()
	r.shows(t, "SAMPLE-3", key+"  edit,transfer ", true)

	b.press("Go to my holder", "Edit these details")
	b.fill("descr", "A regional network")
	b.press("Review the details")
	b.signs()
	r.shows(t, "SAMPLE-3", "A regional network", true)

	b.press("Go to my holder", "Remove "+key)
	b.sees("What would be lost")
	b.inspect("review-removal")
	b.signs()
	r.shows(t, "SAMPLE-3", key, false)

	b.press("Go to my holder", "Change how many must sign")
	b.fill("Signatures needed", "many")
	b.press("Review the threshold")
	b.sees("That cannot be used")
	b.inspect("mine-threshold")
}
