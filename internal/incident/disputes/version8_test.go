package disputes

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

func TestACustomersKeyCannotVoidASaleByHavingCosignedIt(t *testing.T) {
	s := newRobbery(t)
	customer, numbers := s.owner.With(sig.GenerateKey()), s.Block("10.1.4.0/24")
	s.Do(&entry.AddContact{Holder: s.owner.ID, Contact: entry.Contact{Key: customer.Key.Public(), Roles: entry.RoleEdit}, Range: numbers}, s.owner.Key)
	own := s.Do(&entry.RecordOp{
		Action: entry.CodeCreateRecord, Holder: s.owner.ID, Name: entry.Name{Kind: entry.KindAssignment, Range: numbers}, Addresses: numbers,
	}, customer.Key)
	sale := s.Do(&entry.Transfer{From: s.owner.ID, To: s.thief.ID, Range: s.Block("10.1.2.0/24")}, s.owner.Key, s.thief.Key, s.Pool.Key, customer.Key)
	want(t, s.weigh(s.file(customer, notMine(sale)))[0], Held, "manage role")
	want(t, s.weigh(s.file(customer, notMine(own)))[0], Held, "UNCONFIRMED")
}
