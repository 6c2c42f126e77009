package reading_test

import (
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/state"
)

func TestAMarkCountsOnlyInARegistryWithACustodian(t *testing.T) {
	key := trusttest.Key("keeper").Public()
	for _, hasCustodian := range []bool{false, true} {
		r := servertest.New(t)
		if hasCustodian {
			r.Do(&entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With(fields.CustodianKeys, key.String())}, "trustee-1", "trustee-2", "trustee-3")
		}
		enrolment := r.Change(&entry.Enrol{
			Fields:     entry.Fields{}.With(fields.Custody, fields.CustodyMark(key)).With(entry.FieldHandle, "WARD"),
			Setup:      entry.Setup{Contacts: []entry.Contact{{Key: key, Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1},
			LastResort: true,
		}, "keeper", "registrar")
		r.Forge(enrolment, enrolment) // as a leader of 0.8.0 would log it

		web, text := protocols(t, r)
		shown := map[string]bool{
			"RDAP":      strings.Contains(web.proven(t, r, "/entity/ward"), "is custodial"),
			"WHOIS":     strings.Contains(text.proven(t, r, "ward"), "is custodial"),
			"an export": r.View().State.ShowHolder(enrolment.ID()).Custodial,
		}
		for reader, answer := range lookups(t, r, state.Query{Kind: state.QueryHolder, Handle: "WARD"}) {
			shown[reader] = answer.Holder.Custodial
			if answer.Holder.CustodyUnconfirmed {
				t.Errorf("%s leaves the custody unconfirmed", reader)
			}
		}
		for reader, custodial := range shown {
			if custodial != hasCustodian {
				t.Errorf("with a custodian: %t; custodial in %s: %t", hasCustodian, reader, custodial)
			}
		}
	}
}

// lookups answers q in each way that gives a state.Answer.
func lookups(t *testing.T, r *servertest.Registry, q state.Query) map[string]*state.Answer {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{r.URL()}})
	check(err)
	defer c.Close()
	one, err := c.Lookup(t.Context(), q)
	check(err)
	many, err := c.LookupMany(t.Context(), []state.Query{q})
	check(err)
	own, err := r.View().State.Lookup(q)
	check(err)
	return map[string]*state.Answer{"a lookup": one.Answer, "a bulk lookup": many[0].Answer, "the replica's JSON": own}
}
