package ceremony_test

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/incident/ceremony"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

func TestNoDraftLaundersABase(t *testing.T) {
	draft := func(chain *trust.Chain, head uint64, vouches []*trust.Vouch) *trust.Record {
		r := tt.Recovery(chain.Current(), log.Tree(head))
		r.Vouches, r.Proofs = vouches, chain.Current().ProveHead(r, log)
		r.Bases = chain.BasesFor(r)
		if err := r.SetEdge(log); err != nil {
			t.Fatal(err)
		}
		return r
	}
	first := tt.Found(t, tt.Escrowing(4, 3))
	chain := tt.Extend(t, first, draft(first, 9, tt.Vouch(first, 4, 2, 3, 4)))
	true12 := tt.Vouch(chain, 12, 0, 1, 2)
	list := func(epoch uint64, vouches []*trust.Vouch, signers ...string) func(*trust.Record) {
		return func(r *trust.Record) {
			r.Vouches = slices.Concat(r.Vouches, vouches)
			r.Bases = append(r.Bases, trust.SignedBase{BaseID: tt.Base(15), Epoch: epoch, Signers: signers})
		}
	}
	theft := func(name string) func(*trust.Record) {
		return func(r *trust.Record) {
			r.Ruling.Stolen = []rules.Theft{{Key: tt.Key(name).Public(), From: 19}}
			r.Config.Trustees = slices.DeleteFunc(r.Config.Trustees, func(t trust.Trustee) bool { return t.Name == name })
		}
	}
	three := []string{"trustee-0", "trustee-1", "trustee-2"}
	for name, spoil := range map[string]func(*trust.Record){
		"no vouch":                       list(2, nil, three...),
		"two trustees":                   list(2, tt.Vouch(chain, 15, 0, 1), three[:2]...),
		"two, and a third by name only":  list(2, tt.Vouch(chain, 15, 0, 1), three...),
		"said to be listed before":       list(1, nil, three...),
		"a closed epoch's vouches":       list(1, tt.Vouch(first, 15, 0, 1, 2), three...),
		"another digest at a true size":  func(r *trust.Record) { r.Bases[0].Digest[0]++ },
		"more signers than there were":   func(r *trust.Record) { r.Bases[0].Signers = append(three, "trustee-3", "trustee-4") },
		"the comments are gone":          func(r *trust.Record) { r.Vouches = nil },
		"a signer's key is ruled stolen": theft("trustee-0"),
		"an earlier signer's key is too": theft("trustee-4"),
		"the ruling reaches a true base": func(r *trust.Record) { r.Ruling.Void = []rules.Void{{Index: 11}} },
	} {
		r := draft(chain, 20, true12)
		spoil(r)
		if _, err := ceremony.NewReview(r, chain); err == nil || !strings.Contains(err.Error(), "it lists the base") {
			t.Errorf("%s: %v", name, err)
		}
	}

	r := draft(chain, 20, true12)
	r.Bases = r.Bases[1:]
	review, err := ceremony.NewReview(r, chain)
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{review.String(), review.DescribeChecked("")} {
		if !strings.Contains(text, "at entry 12, vouched in epoch 2 by trustee-0, trustee-1, trustee-2") || !strings.Contains(text, "at entry 4: thinned out, or left out") {
			t.Errorf("a trustee is not told what is listed and what is dropped:\n%s", text)
		}
	}

	r = draft(first, 9, tt.Vouch(first, 4, 2, 3, 4))
	r.Bases, r.Edge = nil, nil
	if review, err = ceremony.NewReview(r, first); err != nil || !strings.Contains(review.String(), "at entry 4: a record of version 2 lists none") {
		t.Errorf("a trustee is not told why a record of version 2 drops a base: %v\n%v", err, review)
	}
}
