package ceremony_test

import (
	"strings"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/ceremony"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestTrusteeRefusesARecordWhoseHeadIsNotProven(t *testing.T) {
	chain, fork := tt.Found(t, tt.Founding(4, 3, 0)), tt.NewLog(20, 5)
	answered := log.Tree(10)
	for name, c := range map[string]struct {
		head  checkpoint.Tree
		proof []checkpoint.Hash
		good  bool
	}{
		"the answered tree":     {answered, nil, true},
		"a proven extension":    {log.Tree(20), log.Proof(10, 20), false}, // which every answer excludes
		"an unproven extension": {log.Tree(20), nil, false},
		"a longer fork":         {fork.Tree(20), fork.Proof(10, 20), false},
		"a made-up size":        {checkpoint.Tree{Size: 1 << 40, Root: checkpoint.Hash{1}}, nil, false},
	} {
		for _, kind := range []trust.Kind{trust.Recovery, trust.Upkeep} {
			record := tt.Recovery(chain.Current(), answered)
			record.Kind, record.Head, record.Config.Mirrors = kind, c.head, tt.Group("mirror", 1, 1)
			if kind == trust.Upkeep {
				record.Pool, record.StateRoot = entry.Setup{}, trust.Hash{}
			}
			if c.proof != nil {
				record.Proofs = []trust.Prefix{{Tree: answered, Proof: c.proof}}
			}
			mailed := strings.ReplaceAll(string(trust.MarshalDraft(record)), "\n", " \r\n")
			s, err := trust.ParseStatement([]byte(mailed))
			if err != nil {
				t.Fatal(err)
			}
			if _, err := ceremony.NewReview(s, chain); (err == nil) != c.good {
				t.Errorf("%s, in a record of kind %s: %v", name, kind, err)
			}
		}
	}
}
