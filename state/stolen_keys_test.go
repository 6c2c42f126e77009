package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func TestSkimmingFindsTheHoldersOfStolenKeysAsAskingEachDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	b := NewBuilder()
	b.StoreIn(new(disk))
	b.PutMeta(rules.Meta{Version: rules.Version})
	for n := range 1000 {
		id := entry.HolderID{byte(n), byte(n >> 8), 1}
		b.PutHolder(id, rules.Holder{})
		for _, key := range rng.Perm(200)[:3] {
			c := rules.Contact{Floor: entry.Stamp{Seen: 1}}
			if rng.IntN(2) == 0 {
				c = rules.Contact{Live: true, Roles: entry.AllRoles}
			}
			b.PutContact(id, sig.PublicKey{byte(key)}, c)
		}
	}
	s, err := b.Build()
	if err != nil {
		t.Fatal(err)
	}
	stolen := []rules.Theft{{Key: sig.PublicKey{0}}, {Key: sig.PublicKey{77}}, {Key: sig.PublicKey{250}}}
	for _, theft := range stolen {
		want := map[bool][]entry.HolderID{}
		for id := range s.Holders() {
			if c := s.Contact(id, theft.Key); c != (rules.Contact{}) {
				want[c.Live] = append(want[c.Live], id)
			}
		}
		live, former := s.HoldersOf(stolen)[theft.Key], s.FormerHoldersOf(stolen)[theft.Key]
		if !slices.Equal(live, want[true]) || !slices.Equal(former, want[false]) || len(want) == 2 != (theft.Key[0] < 200) {
			t.Errorf("key %d has %d holders and %d former ones, and should have %d and %d", theft.Key[0], len(live), len(former), len(want[true]), len(want[false]))
		}
	}
	epoch, plain := rules.Epoch{Index: 9, Version: rules.Version, Ruling: rules.Ruling{Stolen: stolen}}, s.Begin()
	if rules.OpenEpoch(plain, epoch); s.OpenEpoch(epoch).Root() != plain.Root() {
		t.Error("the epoch opens with another state than by the plain rules")
	}
}
