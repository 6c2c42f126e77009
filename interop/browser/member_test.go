package browser

import (
	"fmt"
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
	b.fill("Numbers", "10.2.0.0/28")
	b.fill("netname", "CAFE")
	b.fill("descr", hostile)
	b.press("Add another field")
	b.fill("Field’s name", "city")
	b.fill("Value", "Durban")
	b.inspect("record")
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
	r.shows(t, "10.2.0.0/28", "Durban", true)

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
	_, script, err := r.NewKey("script")
	must(t, err)
	key, scriptKey := colleague.Public().String(), script.Public().String()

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

	b.press("Go to my holder", "Change how many must sign")
	b.fill("Signatures needed", "many")
	b.press("Review the threshold")
	b.sees("That cannot be used")
	b.inspect("mine-threshold")
	b.fill("Signatures needed", "2")
	b.press("Review the threshold")
	b.signs()
	r.shows(t, "SAMPLE-3", "2 for a transfer", true)

	b.press("Go to my holder", "Add a contact")
	b.fill("Public key", scriptKey)
	b.tick("edit")
	b.fill("Only for these numbers", "10.3.0.0/26")
	b.press("Review the contact")
	b.sees("only in 10.3.0.0/26")
	b.signs()
	r.shows(t, "SAMPLE-3", scriptKey, true)
	b.press("Go to my holder", "Remove "+scriptKey)
	b.sees("What would be lost")
	b.inspect("review-removal")
	b.signs()
	r.shows(t, "SAMPLE-3", scriptKey, false)
}

func TestALongListOfRecordsIsPagedAndNarrowed(t *testing.T) {
	r := shared(t)
	m := r.member(t, "SAMPLE-11")
	rows := "range,netname\n"
	for i := range 1100 {
		rows += fmt.Sprintf("2001:db8:b:%x::/64,NET-%d-END\n", i, i)
	}
	r.cadastre(t, "record", "sync", m.handle, writeFile(t, "customers.csv", []byte(rows)), "--key", m.file)

	b := r.at(t, m)
	b.press("Manage 2001:db8:b::/48")
	b.sees("NET-0-END")
	b.press("Next page")
	b.lacks("NET-0-END")
	evaluate[any](b, "history.back()")
	b.sees("NET-0-END")
	b.fill("Show only these numbers", "2001:db8:b:400::/56")
	b.press("Show", "Edit assignment 2001:db8:b:44b::/64")
	if got := b.value("netname"); got != "NET-1099-END" {
		t.Errorf("the editor has the record %s", got)
	}
}
