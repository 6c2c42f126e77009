package ruling

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func TestAReplacementThatEndsAListUnseenIsLeftToTheTrustees(t *testing.T) {
	key, asn := sig.KeyFromSeed([32]byte{3}), number.Single(number.ASN, number.From64(1))
	var l incidenttest.Log
	holder := l.Enrol("ALPHA", key)
	change := func(action rules.SetAction) entry.Op {
		op, err := rules.SetChange{Action: action, Name: "AS1:AS-A", Text: "AS2"}.Op(holder)
		incidenttest.Check(t, err)
		return op
	}
	l.Add(&entry.AddNumbers{Range: asn}, incidenttest.RegistrarsKey)
	l.Add(&entry.Transfer{From: entry.Pool, To: holder, Range: asn}, incidenttest.RegistrarsKey, key)
	added, _ := l.Add(change(rules.SetAdd), key)
	stale := &entry.Change{Stamp: entry.Stamp{Seen: added, Seq: 2}, Op: change(rules.SetReplace)}
	stale.Sign(key)
	l.Entries = append(l.Entries, stale.Bytes())
	l.Add(change(rules.SetReplace), key)

	found := slices.Collect(findIrregular(l.Replay(t), 0, nil))
	if len(found) != 1 || found[0].index != added+1 || found[0].kind != rules.EndsUnseen || found[0].kind.IsVoidedByStretch() {
		t.Errorf("found %+v, and not entry %d alone", found, added+1)
	}
}
