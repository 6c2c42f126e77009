package browser

import (
	"net/http"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
)

func TestAKeyIsNotAskedToSignBeyondItsRangeOrRole(t *testing.T) {
	r := shared(t)
	m := r.member(t, "SAMPLE-60")
	file, key, err := r.NewKey("customer")
	must(t, err)
	customer := member{m.handle, file, key.Public().String()}
	manager := r.at(t, m)
	manager.press("Add a contact")
	manager.fill("Public key", customer.key)
	manager.tick("edit")
	manager.fill("Only for these numbers", "10.61.0.0/25")
	manager.press("Review the contact")
	manager.sees("SAMPLE-60 does not hold all of 10.61.0.0/25")
	manager.back()
	manager.fill("Only for these numbers", "10.60.0.0/25")
	manager.press("Review the contact")
	manager.lacks("does not hold")
	manager.signs()

	b := r.at(t, customer)
	b.reviewRoute("10.60.0.0/24", "AS64496")
	b.sees("does not cover this change")
	b.lacks("Your signature")
	b.inspect("review-beyond")
	b.menu("My holder")
	b.press("Remove " + customer.key)
	b.sees("does not cover this change")
	b.reviewRoute("10.60.0.0/25", "AS64496")
	b.signs()
}

func TestWhatTheLeaderWouldRefuseIsRefusedWhileDrafting(t *testing.T) {
	r := shared(t)
	m := r.member(t, "SAMPLE-62")
	r.cadastre(t, "record", "create", "10.62.0.0/24", "netname=CAFE", "--key", m.file)
	b := r.at(t, m)
	b.menu("Sell")
	b.fill("Numbers", "10.62.0.0/25")
	b.fill("Buyer", "SAMPLE-63")
	b.press("Review the sale")
	b.sees("straddles the edge of 10.62.0.0/25")

	b.open("#/join")
	b.fill("Organisation’s name", "Another")
	for handle, why := range map[string]string{"sample-63": "belongs to holder", "two words": "must be 1 to 63"} {
		b.fill("New handle", handle)
		b.press("Review the enrolment")
		b.sees(why)
	}
}

func TestARoutedBlockCanBeNamedAndKeepsItsRoute(t *testing.T) {
	r := shared(t)
	b := r.at(t, r.member(t, "SAMPLE-64"))
	const block = "2001:db8:40::/48"
	b.press("Manage "+block, "Add a route")
	b.fill("Prefix", block)
	b.fill("Origin", "AS64496")
	b.fill("Maximum length", "/56")
	b.press("Review the route")
	b.signs()
	b.press("Go to my holder", "Manage "+block, "Add a record")
	b.fill("Numbers", block)
	b.tick("The holding itself")
	b.fill("descr", "First line")
	b.press("Review the record")
	b.lacks("What would be lost")
	b.signs()

	b.press("Go to my holder", "Manage "+block, "Edit holding*", "Add another field")
	b.fill("Field’s name", "Descr")
	b.fill("Value", "Second line")
	b.press("Review the record")
	b.sees(`"First line\nSecond line" Until now: "First line"`)
	b.inspect("review-edit")
	b.signs()
	for _, text := range []string{"First line", "Second line", "AS64496 max-length 56"} {
		r.shows(t, block, text, true)
	}
}

func TestAReloadFindsASignedDraftAsItStands(t *testing.T) {
	l := newLiar(t)
	honest := l.writable(t)
	b := l.asAlice(t)
	b.reviewRoute("10.1.0.0/24", "AS64496")
	sent := make(chan struct{})
	tell := sync.OnceFunc(func() { close(sent) })
	l.serve(submitting(honest, func(w http.ResponseWriter, r *http.Request) { tell(); down(w, r) }))
	b.press("Sign")
	b.awaits(sent)
	b.reload()
	b.sees("This was sent, and its outcome is unknown")
	l.serve(honest)
	for range 2 {
		b.press("Settle: *")
		b.reload()
		b.sees("This was sent, and its outcome is unknown")
	}
	b.press("Settle it")
	b.sees("Saved as entry")
	b.reload()
	b.sees("This is in the log already")
	b.inspect("review-logged")
	b.press("Get its receipt")
	b.sees("Saved as entry")
}

func TestAnUnknownOutcomeIsSettledAfterARecovery(t *testing.T) {
	const banner = "A change of yours has an unknown outcome"
	r := ownRegistry(t, cluster.Options{})
	b := r.at(t, r.member(t, "SAMPLE-67"))
	b.reviewRoute("10.67.0.0/24", "AS64496")
	must(t, r.Pause(r.Mirrors...))
	b.press("Sign")
	b.sees(banner)
	must(t, r.Stop(r.Replicas...))
	must(t, r.Resume(r.Mirrors...))
	r.recover(t)

	b.open("")
	b.sees("The registry has been recovered")
	b.press("Settle: *")
	b.reload()
	b.sees("This was sent, and its outcome is unknown")
	b.lacks("; draft it again")
	b.press("Settle it")
	b.lacks(banner)
	b.inspect("settled-recovered")
}

func TestASalesReviewNamesWhatItEndsAndIsSignedOnce(t *testing.T) {
	r := shared(t)
	m, buyer := r.member(t, "SAMPLE-65"), r.member(t, "SAMPLE-66")
	_, key, err := r.NewKey("tenant")
	must(t, err)
	tenant := key.Public().String()
	r.cadastre(t, "record", "create", "10.65.0.0/28", "netname=CAFE", "--key", m.file)
	r.cadastre(t, "contact", "add", m.handle, tenant, "--range", "10.65.0.0/28", "--roles", "edit", "--key", m.file)
	b := r.at(t, m)
	b.menu("Sell")
	b.fill("Numbers", "10.65.0.0/24")
	b.fill("Buyer", buyer.handle)
	b.press("Review the sale", "Drop*")
	b.sees(`10.65.0.0/28 ("CAFE")`, tenant+", which may edit 10.65.0.0/28, will no longer work")
	b.inspect("review-sale-losses")
	b.press("Sign")
	sale := b.download("Save as a file")
	b.press("Call this sale off", "Review the withdrawal")
	b.sees("The sale Transfer 10.65.0.0/24 from SAMPLE-65 to SAMPLE-66")
	b.back()
	b.reload()
	b.sees("Signed Contact of")

	r.cadastre(t, append([]string{"change", "sign", sale, "--key", buyer.file}, keyFlags(r.Keys.Registrars...)...)...)
	r.cadastre(t, "change", "submit", sale, "--timeout", patience.String())
	b.reload()
	b.sees("This is in the log already")
	b.lacks("Your signature")
}

func TestAMemberIsToldNothingInGosOwnWords(t *testing.T) {
	l := newLiar(t)
	b := l.visit(t, "")
	b.lookUp("10.1.0.256")
	b.sees("That cannot be used")
	b.lacks("ParseAddr")
	b.lookUp("França Telecom")
	b.sees(`"França Telecom"`, "There is no search by name")
	l.serve(down)
	b.lookUp("10.1.0.1")
	b.sees(refused, "could not be reached")
	b.lacks("net/http")
	b.lacks("context deadline")
}
