package modeltest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A flood is a history that crosses one limit again and again, as a tangle never does.
type flood struct {
	*scene
	dice
}

func (f flood) span() number.Range {
	first, last := byte(f.IntN(8)), byte(8+f.IntN(9))
	return theirRange(model.Range{Family: 1, First: model.Number{15: first}, Last: model.Number{15: last}})
}

func (f flood) handle() entry.Op {
	part := func() string {
		return oneOf(f.dice, "", "", "AS", "asn", "A") + oneOf(f.dice, "1", "01", "2", "4294967295", "4294967296", "1.0", "65535.65536", "1.2.3.4", "1.2.3.04", "1.2.3.256", "0.0.0.0")
	}
	handle := oneOf(f.dice, part(), part()+"-"+part(), part()+"-"+part(), oneOf(f.dice, "_a", "a_", "a b", "Pool", "a-", "ſ"), strings.Repeat("h", 63+f.IntN(2)))
	fields := entry.Fields{}.With("handle", handle)
	return oneOf[entry.Op](f.dice, &entry.Enrol{Fields: fields, Setup: everyRole(registrar)}, &entry.SetFields{Fields: fields})
}

func (f flood) contact() entry.Op {
	key := func(i int) model.Key { return model.Key{2, byte(i), byte(i >> 8)} }
	switch roll := f.IntN(100); {
	case roll < 2:
		keys := []model.Key{registrar}
		for i := range 255 + f.IntN(2) {
			keys = append(keys, key(i))
		}
		return &entry.Enrol{Fields: entry.Fields{}.With("handle", fmt.Sprint("h", f.Size)), Setup: everyRole(keys...)}
	case roll < 10:
		return &entry.RemoveContact{Key: sig.PublicKey(key(f.IntN(1000)))}
	}
	return addition(key(f.IntN(1000)), entry.RoleEdit)
}

func (f flood) evidence() entry.Op {
	return &entry.AddEvidence{Range: f.span(), Document: entry.Hash{1, byte(f.IntN(256)), byte(f.IntN(4))}}
}

func (f flood) record() entry.Op {
	name := entry.Name{Kind: oneOf(f.dice, entry.KindHolding, entry.KindAssignment), Range: f.span()}
	return &entry.RecordOp{Action: oneOf[entry.Code](f.dice, model.CreateRecord, model.DeleteRecord), Name: name, Addresses: name.Range}
}

// text writes values of which four are within a few bytes of the limit on a table.
func (f flood) text() entry.Op {
	var fields entry.Fields
	for _, i := range f.Perm(4)[:oneOf(f.dice, 1, 1, 2, 4)] {
		fields = fields.With(string(rune('a'+i)), strings.Repeat("x", 8183+f.IntN(6)))
	}
	name := entry.Name{Range: theirRange(model.Range{Family: 1, Last: model.Number{15: 16}})}
	action := oneOf[entry.Code](f.dice, model.CreateRecord, model.EditRecord, model.EditRecord)
	return oneOf[entry.Op](f.dice,
		&entry.SetFields{Fields: fields},
		&entry.Enrol{Fields: fields.With("handle", fmt.Sprint("h", f.Size)), Setup: everyRole(registrar)},
		&entry.RecordOp{Action: action, Name: name, Addresses: name.Range, Fields: fields},
		&entry.RecordOp{Action: action, Name: name, Addresses: f.span(), Fields: fields})
}

func newFlood(seed uint64) flood {
	f := flood{newScene(registrar), dice{rand.New(rand.NewPCG(seed, 8))}}
	f.do(&entry.AddNumbers{Range: theirRange(model.Range{Family: 1, Last: model.Number{15: 15}})}, registrar)
	next := []func() entry.Op{f.handle, f.contact, f.evidence, f.record, f.text}[seed%5]
	for range 420 {
		f.do(next(), oneOf(f.dice, registrar, registrar, registrar, registrar, registrar, registrar, registrar, trusteeKeys[0]))
	}
	return f
}

func TestTheLimitsOnRegularChangesDoNotDiffer(t *testing.T) {
	var seen tally
	Seeds(t, 5, func(t *testing.T, seed uint64) {
		f := newFlood(seed)
		l, job := model.Read(f.Entries), f.Job(f.Size, 1)
		kept := agreed(t, "kept", l, job)
		s, _ := expect(l, job)
		seen.add(1, "histories")
		for _, kind := range s.Irregular {
			seen.add(1, "%s", kind)
		}

		ruling := rules.Ruling{VoidIrregular: &rules.Stretch{First: 1, End: f.Size, Except: []uint64{f.Size - 50}}}
		job.Pending, job.From = ruling, kept
		agreed(t, "voided by a draft", l, job)
		f.recover(registrar, ruling)
		agreed(t, "voided by a recovery", l, f.Job(f.Size, 2))
	})
	seen.require(t, "bad-handle", "taken-handle", "too-many-contacts", "too-much-evidence", "part-of-name", "crowded", "too-large")
}
