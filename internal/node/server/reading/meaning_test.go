package reading_test

import (
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
)

// says checks an answer, and that it has each of the parts but those that start with "!".
func (p protocol) says(t *testing.T, r *servertest.Registry, query string, parts ...string) {
	t.Helper()
	answer := p.ask(query)
	if _, err := p.verify(r.Trust, []byte(answer)); err != nil {
		t.Errorf("%s: %v", query, err)
	}
	for _, part := range parts {
		if text, absent := strings.CutPrefix(part, "!"); strings.Contains(answer, text) == absent {
			t.Errorf("%s: wrong about %s:\n%.2500s", query, part, answer)
		}
	}
}

func TestAStoredValueThatBreaksItsStandardIsOnlyARemark(t *testing.T) {
	r := servertest.Sample(t)
	r.Describe("ALPHA", entry.KindAssignment, "10.1.9.0/24", "country", "XX", "status", "banana", "abuse-mailbox", "none", "origin", "AS1\nbanana")
	r.Describe("ALPHA", entry.KindAssignment, "10.1.10.0/24", "abuse-mailbox", "Desk <desk@shop.example>")
	web, text := protocols(t, r)
	web.says(t, r, "/ip/10.1.9.1", `!"country":"XX"`, `"type":"assignment"`, `!"text","none"`, `"roles":["registrant","abuse"]`, `"description":["XX"]`)
	web.says(t, r, "/ip/10.1.10.1", `"text","desk@shop.example"`)
	text.says(t, r, "10.1.9.1", "remarks:        country: XX\n", "!\ncountry:", "!\nstatus:", "origin:         AS1\n", "remarks:        origin: banana\n")
	text.says(t, r, "-b 10.1.9.1", "!none", "abuse-mailbox:  abuse@alpha.example")
}

func TestANewAllocationHasItsHoldersCountryAndItsDate(t *testing.T) {
	r := servertest.Sample(t)
	beta := r.View().State.HoldersByHandle("BETA")[0]
	r.Do(&entry.SetFields{Holder: beta, Fields: entry.Fields{}.With("country", "KE")}, "BETA", "registrar")
	allocation := r.Change(&entry.Transfer{From: entry.Pool, To: beta, Range: servertest.Range("10.3.0.0/16")})
	allocation.Stamp.Seq = uint64(time.Date(2025, 3, 4, 5, 0, 0, 0, time.UTC).UnixMicro())
	allocation.Sign(trusttest.Key("BETA"))
	allocation.Sign(trusttest.Key("registrar"))
	r.Forge(allocation, allocation)
	web, text := protocols(t, r)
	text.says(t, r, "-r 10.3.0.1", "country:        KE\n")
	web.says(t, r, "/ip/10.3.0.1", `"country":"KE"`, `"registration","eventDate":"2025-03-04T`)
}
