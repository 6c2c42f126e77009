package ceremony_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/incident/ceremony"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

var log = tt.NewLog(20, 20)

func TestTrusteeNeverSignsTwoRecordsForOneEpoch(t *testing.T) {
	chain, ledger := tt.Found(t, tt.Founding(4, 3, 1)), filepath.Join(t.TempDir(), "ledger")
	declined := errors.New("declined")
	for _, step := range []struct {
		head   uint64
		key    string
		answer error
		want   string
	}{
		{12, "trustee-0", declined, "declined"}, // and so leaves no note
		{10, "registrar", nil, "not that of a trustee"},
		{10, "trustee-0", nil, ""},
		{10, "trustee-0", nil, ""},
		{11, "trustee-0", nil, "signed a different record"},
	} {
		r, err := ceremony.NewReview(tt.Recovery(chain.Current(), log.Tree(step.head)), chain)
		if err != nil {
			t.Fatal(err)
		}
		err = r.Sign(tt.Key(step.key), ledger, func() error { return step.answer })
		if signed := len(r.Signers()) == 1; signed != (step.want == "") || err != nil && !strings.Contains(err.Error(), step.want) {
			t.Errorf("%+v: %v, signed by %v", step, err, r.Signers())
		}
	}
}

func TestSwappedWitnessKeyIsPointedOut(t *testing.T) {
	chain := tt.Found(t, tt.Founding(40, 25, 3))
	record := tt.Recovery(chain.Current(), log.Tree(10))
	record.Config.Witnesses.Members[17].Key = tt.Key("thief").Public()
	r, err := ceremony.NewReview(record, chain)
	if err != nil || len(r.Changes) != 4 || !strings.Contains(r.String(), "+ Witness:         "+tt.Key("thief").Public().String()) {
		t.Fatal(r, err)
	}
}

func TestStatementsThatDoNotFitTheTrustFileAreNotOffered(t *testing.T) {
	chain, other := tt.Found(t, tt.Founding(4, 3, 1)), tt.Found(t, tt.Founding(5, 3, 0))
	short := tt.Recovery(chain.Current(), log.Tree(10))
	second := tt.Extend(t, chain, tt.Recovery(chain.Current(), log.Tree(10)))
	short.Answers = short.Answers[1:]
	for want, s := range map[string]trust.Statement{
		"2 witnesses answered": short,
		"does not follow":      tt.Recovery(other.Current(), log.Tree(10)),
		"not for":              other.Current().Fence(""),
		"trust add":            second.Current().Fence(""),
	} {
		if _, err := ceremony.NewReview(s, chain); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
