package custody

import (
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/state"
)

var member, keeper, ward = trusttest.Key("member"), trusttest.Key("custodian").Public(), entry.ImportedHolder("WARD")

func signed(ops ...entry.Op) client.Bundle {
	changes := NewDrafter(state.Empty(), 5, time.Unix(1, 0)).Draft(ops...)
	for _, c := range changes {
		c.Sign(member)
	}
	return changes
}

func claim(t testing.TB) []entry.Op {
	holder := &state.Holder{ID: ward, Custodial: true, Contacts: []state.Contact{{Key: keeper}}}
	ops, err := Claim(holder, &state.Holder{Fields: map[string]string{fields.CustodianKeys: keeper.String()}}, member.Public())
	if err != nil || len(ops) != 3 {
		t.Fatal(ops, err)
	}
	return ops
}

func TestAFileCannotHideOtherChangesFromItsSigners(t *testing.T) {
	ops, altered := claim(t), signed(claim(t)...)
	altered[0].Op.(*entry.AddContact).Contact.Key = keeper
	naming := &entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With(fields.CustodianKeys, keeper.String())}
	bind := func(b ...entry.Binding) entry.Op { return entry.Appointing(b) }
	for name, changes := range map[string]client.Bundle{
		"nothing":             nil,
		"another key":         altered,
		"a mark that stays":   signed(ops[:2]...),
		"another holder":      signed(ops[0], &entry.RemoveContact{Key: keeper}, ops[2]),
		"an enrolment":        signed(ops[0], &entry.Enrol{}, ops[2]),
		"two custodians":      signed(naming, bind(entry.Binding{Holder: ward, Key: member.Public()})),
		"an unnamed key":      signed(bind(entry.Binding{Holder: ward, Key: keeper})),
		"a holder locked out": signed(naming, bind(entry.Binding{Holder: entry.Pool}, entry.Binding{Holder: ward, Key: keeper})),
	} {
		if _, err := NewFile(changes); err == nil {
			t.Errorf("a file with %s passes", name)
		}
	}
}

func FuzzParseFile(f *testing.F) {
	seed := signed(claim(f)...).Marshal()
	if _, err := ParseFile(seed); err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, b []byte) {
		file, err := ParseFile(b)
		if err != nil {
			return
		}
		if again, err := ParseFile(file.Changes.Marshal()); err != nil || again.Key != file.Key || !slices.Equal(again.Holders, file.Holders) {
			t.Fatalf("it reads differently once written: %v", err)
		}
	})
}

func TestNoClaimTakesTheHolderThatKeepsTheDates(t *testing.T) {
	pool := &state.Holder{Fields: map[string]string{fields.CustodianKeys: keeper.String()}}
	holder := &state.Holder{ID: ward, Handle: fields.OldDatabaseHandle, Custodial: true, Contacts: []state.Contact{{Key: keeper}}}
	if _, err := Claim(holder, pool, member.Public()); err == nil {
		t.Error("the claim is drafted")
	}
	file, err := NewFile(signed(claim(t)...))
	if err != nil {
		t.Fatal(err)
	}
	if file.Check(Proven{entry.Pool: pool, ward: holder}, nil) == nil {
		t.Error("a claim that was drafted elsewhere is approved")
	}
}
