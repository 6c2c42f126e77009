package ceremony_test

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/ceremony"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestTrusteeIsNotOfferedARecordThatGivesAStolenKeyARole(t *testing.T) {
	thief := tt.Key("thief").Public()
	ruling := rules.Ruling{Stolen: []rules.Theft{{Key: thief, From: 5}}}
	founded := tt.Found(t, tt.Founding(4, 3, 3))
	ruled := tt.Recovery(founded.Current(), log.Tree(10))
	ruled.Ruling = ruling
	later := tt.Extend(t, founded, ruled)

	drafts := map[string]func() (*trust.Record, *trust.Chain){
		"the recovery that rules it stolen": func() (*trust.Record, *trust.Chain) {
			r := tt.Recovery(founded.Current(), log.Tree(10))
			r.Ruling = ruling
			return r, founded
		},
		"a later recovery": func() (*trust.Record, *trust.Chain) { return tt.Recovery(later.Current(), log.Tree(10)), later },
		"a later upkeep": func() (*trust.Record, *trust.Chain) {
			r := tt.Recovery(later.Current(), log.Tree(10))
			r.Kind, r.Pool, r.StateRoot = trust.Upkeep, entry.Setup{}, trust.Hash{}
			return r, later
		},
	}
	roles := map[string]func(*trust.Config) *sig.PublicKey{
		"the log key": func(c *trust.Config) *sig.PublicKey { return &c.LogKey },
		"trustee":     func(c *trust.Config) *sig.PublicKey { return &c.Trustees[1].Key },
		"witness":     func(c *trust.Config) *sig.PublicKey { return &c.Witnesses.Members[3].Key },
		"mirror":      func(c *trust.Config) *sig.PublicKey { return &c.Mirrors.Members[2].Key },
	}
	for name, draft := range drafts {
		for role, seat := range roles {
			record, chain := draft()
			*seat(&record.Config) = tt.Key("newcomer").Public()
			if _, err := ceremony.NewReview(record, chain); err != nil {
				t.Fatalf("%s, with an innocent key as %s: %v", name, role, err)
			}
			*seat(&record.Config) = thief
			if _, err := ceremony.NewReview(record, chain); err == nil || !strings.Contains(err.Error(), "is ruled stolen, and would be "+role) {
				t.Errorf("%s, with the stolen key as %s: %v", name, role, err)
			}
		}
	}
}
