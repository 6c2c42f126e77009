package notices

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

func TestOnlyAChangeThatEveryPartyWantedIsOfferedAgain(t *testing.T) {
	const stolenFrom, voided, excepted = 10, 20, 30
	seller, buyer := entry.HolderID{1}, entry.HolderID{2}
	sellers, buyers, registrars := sig.PublicKey{1}, sig.PublicKey{2}, sig.PublicKey{3}
	stolen, forgers := sig.PublicKey{4}, sig.PublicKey{5}
	contacts := map[entry.HolderID][]sig.PublicKey{
		seller:     {sellers, stolen, forgers},
		buyer:      {buyers},
		entry.Pool: {registrars},
	}
	builder := state.NewBuilder()
	for id, keys := range contacts {
		for _, key := range keys {
			builder.PutContact(id, key, rules.Contact{Live: true, Roles: entry.AllRoles})
		}
	}
	s, err := builder.Build()
	if err != nil {
		t.Fatal(err)
	}
	innocence := &Innocence{
		State:   s,
		Forgers: map[sig.PublicKey]bool{forgers: true},
		Rulings: []rules.Ruling{{
			Stolen:        []rules.Theft{{Key: stolen, From: stolenFrom, Except: []uint64{excepted}}},
			Void:          []rules.Void{{Index: voided}},
			VoidIrregular: &rules.Stretch{First: excepted, End: excepted + 1},
		}},
	}

	type signers = []sig.PublicKey
	sale, allocation := []entry.HolderID{seller, buyer}, []entry.HolderID{entry.Pool, buyer}
	withStolen := signers{sellers, stolen, buyers}
	for _, c := range []struct {
		name    string
		index   uint64
		class   verdict.Class
		parties []entry.HolderID
		keys    signers
		offered bool
	}{
		{"both parties signed", 15, verdict.Dependent, sale, signers{sellers, buyers}, true},
		{"one party did not sign", 15, verdict.Dependent, sale, signers{buyers}, false},
		{"only a stolen key signed for a party", 15, verdict.Dependent, sale, signers{stolen, buyers}, false},
		{"a forger signed too", 15, verdict.Dependent, sale, signers{sellers, forgers, buyers}, false},
		{"the registrar and a member signed", 15, verdict.Dependent, allocation, signers{registrars, buyers}, true},
		{"the registrar did not sign", 15, verdict.Dependent, allocation, signers{buyers}, false},
		{"the registrar acted alone", 15, verdict.Dependent, []entry.HolderID{entry.Pool}, signers{registrars}, false},
		{"voided for a stolen key beside a good one", 15, verdict.Voided, sale, withStolen, true},
		{"voided before the key was stolen", stolenFrom - 1, verdict.Voided, sale, withStolen, false},
		{"voided by name", voided, verdict.Voided, sale, withStolen, false},
		{"voided as irregular where the stolen key counts", excepted, verdict.Voided, sale, withStolen, false},
	} {
		if got := innocence.Covers(c.index, c.class, nil, c.parties, c.keys); got != c.offered {
			t.Errorf("%s: offered is %v", c.name, got)
		}
	}
}
