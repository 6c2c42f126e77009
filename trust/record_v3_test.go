package trust_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// draftV3 returns a draft that lists all that it may, after edit has had its turn.
func draftV3(t testing.TB, chain *trust.Chain, head uint64, vouches []*trust.Vouch, edit func(*trust.Record)) *trust.Record {
	t.Helper()
	r := tt.Recovery(chain.Current(), log.Tree(head))
	if r.Vouches = vouches; edit != nil {
		edit(r)
	}
	r.Bases = chain.BasesFor(r)
	if err := r.SetEdge(log); err != nil {
		t.Fatal(err)
	}
	return r
}

func listedSizes(r *trust.Record) (sizes []uint64) {
	for _, b := range r.Bases {
		sizes = append(sizes, b.Size)
	}
	return sizes
}

func TestBasesOutliveTheirTrusteesButNotTheTheftOfTheirKeys(t *testing.T) {
	first := tt.Found(t, tt.Escrowing(4, 3))
	vouches := slices.Concat(tt.Vouch(first, 10, 0, 1, 2, 3), tt.Vouch(first, 20, 1, 2, 3), tt.Vouch(first, 25, 0, 1))
	newBoard := draftV3(t, first, 30, vouches, func(r *trust.Record) {
		for i := 3; i < 5; i++ { // the names stay, and the keys do not
			r.Config.Trustees[i].Key = tt.Key(fmt.Sprint("successor-", i)).Public()
		}
	})
	carried, err := trust.ParseRecord(trust.MarshalDraft(newBoard))
	if err != nil || first.CheckBases(carried) != nil || !reflect.DeepEqual(carried.Vouches, vouches) || carried.Version() != 3 {
		t.Fatalf("the draft does not survive its journey: %v", err)
	}
	second := tt.Extend(t, first, carried)
	third := tt.Extend(t, second, draftV3(t, second, 40, nil, nil))
	for name, c := range map[string]struct {
		ruling rules.Ruling
		want   []uint64
	}{
		"no theft":                             {rules.Ruling{}, []uint64{10, 20}},
		"a retired signer's key":               {stolen("trustee-3"), []uint64{10}},
		"two signers' keys":                    {stolen("trustee-0", "trustee-3"), nil},
		"the key of a signer's later namesake": {stolen("successor-3"), []uint64{10, 20}},
	} {
		if got := vouchedSizes(third.Bases(nil, trust.Newest{}, c.ruling)); !slices.Equal(got, c.want) {
			t.Errorf("%s: vouched %v, want %v", name, got, c.want)
		}
	}
	dropping := draftV3(t, third, 50, nil, nil)
	dropping.Bases = dropping.Bases[:1]
	fourth := tt.Extend(t, third, dropping)
	if got := vouchedSizes(fourth.Bases(vouches, trust.NewestToSigners(fourth.Current()), rules.Ruling{})); !slices.Equal(got, []uint64{10}) {
		t.Errorf("after a record has dropped one, with its old vouches at hand: %v", got)
	}
}

func TestARecordCarriesNoBaseThatItReaches(t *testing.T) {
	first := tt.Found(t, tt.Escrowing(4, 3))
	oldHole := trust.Hole{First: 4, End: 8}
	chain := tt.Extend(t, first, draftV3(t, first, 9, nil, func(r *trust.Record) { r.Lost = []trust.Hole{oldHole} }))
	vouches := slices.Concat(tt.Vouch(chain, 16, 0, 1, 2), tt.Vouch(chain, 17, 0, 1, 2), tt.Vouch(chain, 31, 0, 1, 2))
	for name, c := range map[string]struct {
		edit func(*trust.Record)
		want []uint64
	}{
		"nothing":         {nil, []uint64{16, 17}},
		"a void":          {func(r *trust.Record) { r.Ruling.Void = []rules.Void{{Index: 16}} }, []uint64{16}},
		"a theft":         {func(r *trust.Record) { r.Ruling.Stolen = []rules.Theft{{Key: tt.Key("member").Public(), From: 15}} }, nil},
		"a new hole":      {func(r *trust.Record) { r.Lost = []trust.Hole{{First: 16, End: 20}} }, []uint64{16}},
		"the old hole":    {func(r *trust.Record) { r.Lost = []trust.Hole{oldHole} }, []uint64{16, 17}},
		"a wider hole":    {func(r *trust.Record) { r.Lost = []trust.Hole{{First: 0, End: 8}} }, nil},
		"adopted verdict": {func(r *trust.Record) { r.Adopted = trust.Hash{1} }, nil},
	} {
		if got := listedSizes(draftV3(t, chain, 30, vouches, c.edit)); !slices.Equal(got, c.want) {
			t.Errorf("%s: it may list %v, want %v", name, got, c.want)
		}
	}
}

func TestWrongLinesOfVersion3AreRefused(t *testing.T) {
	chain := tt.Found(t, tt.Escrowing(4, 3))
	vouches := slices.Concat(tt.Vouch(chain, 10, 0, 1, 2), tt.Vouch(chain, 20, 0, 1, 2))
	for _, c := range []struct {
		spoil func(*trust.Record)
		want  string
	}{
		{func(r *trust.Record) { r.Edge[1][0]++ }, "edge does not give"},
		{func(r *trust.Record) { r.Edge = append(r.Edge[:0], r.Head.Root) }, "edge does not give"},
		{func(r *trust.Record) { r.Edge = nil }, "only a record of version 3"},
		{func(r *trust.Record) { r.Config.Mirrors = trust.Group{} }, "lists mirrors"},
		{func(r *trust.Record) { slices.Reverse(r.Bases) }, "out of order"},
		{func(r *trust.Record) { r.Bases[1] = r.Bases[0] }, "repeated"},
		{func(r *trust.Record) { r.Bases[1].Size = 31 }, "not within the head"},
		{func(r *trust.Record) { r.Bases[0].Epoch = 2 }, "earlier epoch"},
		{func(r *trust.Record) { r.Bases[0].Epoch = 0 }, "earlier epoch"},
		{func(r *trust.Record) { r.Bases = slices.Repeat(r.Bases[:1], trust.MaxBases+1) }, "over the limit"},
	} {
		r := draftV3(t, chain, 30, vouches, nil)
		c.spoil(r)
		_, errParse := trust.ParseRecord(tt.Approve(r).Marshal())
		if _, err := chain.Extend(r); err == nil || errParse == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("want %q; parsing gives %v, and the chain %v", c.want, errParse, err)
		}
	}
	second := tt.Extend(t, chain, draftV3(t, chain, 30, vouches, nil))
	if _, err := second.Extend(tt.Approve(tt.Recovery(second.Current(), log.Tree(40)))); err == nil || !strings.Contains(err.Error(), "of version 2") {
		t.Errorf("going back to version 2: %v", err)
	}
	if b, err := chain.ParseBundle(second.Current().Record.Marshal()); err != nil || len(b.Records) != 1 {
		t.Errorf("a node is sent the record: %v", err)
	}
}

func FuzzParseRecordOfVersion3(f *testing.F) {
	chain := tt.Found(f, tt.Escrowing(1, 1))
	f.Add(trust.MarshalDraft(draftV3(f, chain, 30, tt.Vouch(chain, 10, 0, 1, 2), nil)))
	f.Fuzz(func(t *testing.T, file []byte) {
		r, err := trust.ParseRecord(file)
		if err != nil {
			return
		}
		if again, err := trust.ParseRecord(trust.MarshalDraft(r)); err != nil || again.Digest() != r.Digest() {
			t.Fatalf("it does not read back: %v", err)
		}
		if chain.CheckBases(r) == nil && slices.ContainsFunc(r.Bases, func(b trust.SignedBase) bool { return b.BaseID != tt.Base(10) }) {
			t.Fatalf("it may list %v", r.Bases)
		}
	})
}
