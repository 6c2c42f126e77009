package incident

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain/explaintest"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func TestAFloodHidesNoClaimedHolderThatLosesTheCustodiansChanges(t *testing.T) {
	s, custodian := explaintest.New(t), sig.GenerateKey()
	s.Do(&entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With(fields.CustodianKeys, custodian.Public().String())}, s.Pool.Key)
	unclaimed, claimed := s.EnrolWith("UNCLAIMED", custodian, s.Pool.Key), s.EnrolWith("CLAIMED", custodian, s.Pool.Key)
	s.AddKey(claimed, entry.AllRoles)
	s.Ruling.Stolen = []rules.Theft{{Key: custodian.Public(), From: s.Next()}}
	edit := func(a explaintest.Actor) uint64 {
		return s.Do(&entry.SetFields{Holder: a.ID, Fields: entry.Fields{}.With("remarks", "edited")}, custodian)
	}
	for range 5 {
		edit(unclaimed)
	}
	genuine := edit(claimed)
	s.MostListed = 2
	c, state, log := s.Audit()
	losses := findClaimedLosses(inquiry{c, state, log})
	if c.Unlisted == 0 || len(losses) != 1 || losses[0].Holder != claimed.ID || !slices.Equal(losses[0].Entries, []uint64{genuine}) {
		t.Errorf("with %d verdicts unlisted, the losses are %+v", c.Unlisted, losses)
	}
}
