package findings

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// A claimant holds one AS number, and has given its assignment the country US without the registrar.
type claimant struct {
	incidenttest.Log
	id    entry.HolderID
	key   *sig.PrivateKey
	claim uint64
}

func newClaimant(holdersCountry string, holdings entry.Fields) *claimant {
	c := &claimant{key: sig.KeyFromSeed([32]byte{3})}
	c.id = c.Enrol("CLAIMANT", c.key)
	c.moveTo(holdersCountry)
	own := c.write(entry.CodeCreateRecord, entry.KindHolding, holdings)
	c.Add(&entry.AddNumbers{Range: own.Addresses}, incidenttest.RegistrarsKey)
	c.Add(&entry.Transfer{From: entry.Pool, To: c.id, Range: own.Addresses}, incidenttest.RegistrarsKey, c.key)
	c.Add(own, c.key, incidenttest.RegistrarsKey)
	c.claim, _ = c.Add(c.write(entry.CodeCreateRecord, entry.KindAssignment, entry.Fields{}.With("country", "US")), c.key)
	return c
}

func (c *claimant) write(action entry.Code, kind entry.Kind, fields entry.Fields) *entry.RecordOp {
	asn := number.Single(number.ASN, number.From64(64496))
	return &entry.RecordOp{Action: action, Holder: c.id, Name: entry.Name{Kind: kind, Range: asn}, Addresses: asn, Fields: fields}
}

func (c *claimant) moveTo(country string) {
	c.Add(&entry.SetFields{Holder: c.id, Fields: entry.Fields{}.With("country", country)}, c.key, incidenttest.RegistrarsKey)
}

func (c *claimant) isListed(t *testing.T) bool {
	for remark := range c.Replay(t).Remarks(0) {
		if remark.Index == c.claim {
			return remark.FalseClaim
		}
	}
	t.Fatal("the replay did not note the claim")
	return false
}

func TestAHoldersNewCountryExcusesOnlyAClaimThatMayHaveRepeatedItsOld(t *testing.T) {
	for fact, want := range map[[2]string]bool{{"country", "KE"}: true, {"status", "ASSIGNED"}: false} {
		c := newClaimant("US", entry.Fields{}.With(fact[0], fact[1]))
		if c.moveTo("UG"); c.isListed(t) != want {
			t.Errorf("where the holding has %v, listed is %v", fact, !want)
		}
	}
}

func TestAFalseClaimStaysListedOnceItsHoldingIsRestated(t *testing.T) {
	c := newClaimant("KE", entry.Fields{}.With("country", "KE"))
	if !c.isListed(t) {
		t.Fatal("the claim is not listed at once")
	}
	c.Add(c.write(entry.CodeEditRecord, entry.KindHolding, entry.Fields{}.With("status", "ASSIGNED")), c.key, incidenttest.RegistrarsKey)
	if !c.isListed(t) {
		t.Error("the false country still stands, and is no longer listed")
	}
}
