package rules_test

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func TestReplicasAdmitNoSignatureThatAReplayDiscounts(t *testing.T) {
	l := newLeader(t)
	// An earlier release could leave a stolen key among the trustees.
	rules.OpenEpoch(l.txn, rules.Epoch{
		Index: l.size, Version: rules.Version, Trustees: entry.Trustees{Keys: []sig.PublicKey{trustee}, Threshold: 1},
		Ruling: rules.Ruling{Stolen: []rules.Theft{{Key: trustee}, {Key: anna}}},
	})
	l.size++
	edit := l.record(entry.CodeEditRecord, "10.0.0/23", "new")
	l.want(rules.StolenKey.String(), l.draft(edit, trustee))
	l.want(rules.StolenKey.String(), l.draft(edit, anna, alice))
	l.want("", l.draft(edit, alice))
}
