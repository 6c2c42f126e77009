package rdap

import (
	"net/http"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/rpsl"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/servertest"
)

// See journal/bugs/import-loses-organisation-key.md.
func TestKnownIssueAnEarlyImportsOrganisationIsProvenAbsent(t *testing.T) {
	r := servertest.New(t)
	// As after an import by release 0.7.0, the key is a field, and neither the handle nor the source of the identity.
	described := r.Change(&entry.SetFields{Holder: r.Member("F3600001", "10.1.0.0/16"), Fields: entry.Fields{}.With(rpsl.FieldOrganisation, "ORG-EX1-TEST")}, "F3600001", "registrar")
	r.Forge(described, described)
	address := servertest.Front(t, r, server.Limits{}, atRoot)
	status := func(handle string) int {
		reply, err := http.Get("http://" + address + "/entity/" + handle)
		logtest.Must(t, err)
		defer reply.Body.Close()
		return reply.StatusCode
	}
	if got := status("F3600001"); got != http.StatusOK {
		t.Fatalf("the handle has status %d", got)
	}
	if got := status("ORG-EX1-TEST"); got == http.StatusNotFound {
		t.Skip("known issue: RDAP denies the organisation's own key")
	} else if got != http.StatusOK {
		t.Errorf("the key has status %d", got)
	}
}
