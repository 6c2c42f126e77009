package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A key that is turned away must be needless in every set of signers, or some change could never be made in the page.
func TestAKeyThatDoesNotCountIsNeverNeeded(t *testing.T) {
	random := rand.New(rand.NewPCG(18, 18))
	inside, _ := number.Parse("10.1.0.0/24")
	outside, _ := number.Parse("10.2.0.0/24")
	route := func(r number.Range) entry.Op {
		return &entry.RecordOp{Action: entry.CodeEditRecord, Name: entry.Name{Kind: entry.KindHolding, Range: r}, Addresses: r, Fields: entry.Fields{}.With("route-as1", "24")}
	}
	ops := []entry.Op{route(inside), route(outside), &entry.Transfer{}, &entry.AddContact{}, &entry.RemoveContact{}, &entry.SetFields{}, &entry.Withdraw{}}
	turnedAway := 0
	for range 300 {
		party := &state.Holder{TransferThreshold: 1 + random.IntN(2), ManageThreshold: 1 + random.IntN(2), Fields: map[string]string{routes.FieldThreshold: fmt.Sprint(1 + random.IntN(3))}}
		for i := range 4 {
			contact := state.Contact{Key: sig.PublicKey{9, byte(i)}, Roles: entry.Roles(1+random.IntN(7)) & entry.AllRoles}
			if random.IntN(4) == 0 {
				contact.Roles, contact.Range = entry.RoleEdit, inside
			}
			party.Contacts = append(party.Contacts, contact)
		}
		op, key := ops[random.IntN(len(ops))], party.Contacts[0].Key
		if CountsFor(party, op, key) {
			continue
		}
		turnedAway++
		suffice := func(keys []sig.PublicKey) bool {
			return party.Authorizes(op, keys) && !lacksDemandedKeys(party, op, keys)
		}
		for set := range 8 {
			var others []sig.PublicKey
			for i, contact := range party.Contacts[1:] {
				if set>>i&1 == 1 {
					others = append(others, contact.Key)
				}
			}
			if !suffice(others) && suffice(slices.Concat(others, []sig.PublicKey{key})) {
				t.Fatalf("%s needs the first key of %+v", op, party)
			}
		}
	}
	if turnedAway < 50 {
		t.Errorf("only %d keys were turned away", turnedAway)
	}
}
