package modeltest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A choice is a field, and the values that it may be given.
type choice struct {
	names, values []string
}

// These have each name and value that version 5 tests for, and near misses.
var (
	holderChoices = []choice{
		{[]string{"name", "org-name", "country", "status"}, []string{"", "NL", "nl"}},
		{[]string{"routing-threshold"}, []string{"", "1", "2", "2", "2", "+2", "02", "3", "0", "-2", "2 ", "64", "65"}},
		{[]string{"last-resort-policy"}, []string{"", "required", "required", "Required"}},
		{[]string{"other-registry", "other-registry-rdap"}, []string{"", "x"}},
		{[]string{"handle"}, []string{"ORG-A", "org-a", "ORG-B", "OTHER-REGISTRY", "OTHER-REGISTRY-A", "other-registry-b", "OTHER-REGISTR"}},
		{[]string{"custody", "custody", "custody-id"}, []string{"", "ended", custodyMark, custodyMark}},
	}
	recordChoices = []choice{
		{[]string{"a", "a", "a", "b", "-a", model.MergeFlag}, []string{"", "", "x"}},
		{[]string{"status", "country", "created", "delegated-registry", "delegated-country", "delegated-date", "delegated-status", "delegated-tail", "delegated-x", "name"}, []string{"", "NL", "nl"}},
		{[]string{
			"as-providers", "reverse-ns", "reverse-ds", "as-set-aliases", "as-set-page", "as-set-page-0", "as-set-page-1", "as-set-page-3", "as-set-page-4",
			"route-as1", "route-as01", "route-as4294967296", "route-as", "route-as1x", "as1", "as-set-0123456789abcdef", "as-set-0123456789abcde", "as-set-edit-0f", "as-set-edit-0g",
		}, []string{"", "x", "x"}},
	}
	custodyMark = "first given to key " + custodian.String()
)

// A lax history has changes that lack some of the signatures which only a leader asks for,
// and merges and edits that arrive out of order.
type lax struct {
	*scene
	dice
	registrars []model.Key
	holders    []entry.Hash // the first three are imported, and each has two numbers
	fields     []choice     // of records: few, so that changes meet in them
	logged     []rules.Void
}

var laxKeys = memberKeys[1:4]

func asNumbers(first, last int) model.Range {
	return model.Range{Family: 1, First: model.Number{15: byte(first)}, Last: model.Number{15: byte(last)}}
}

func newLax(seed, version uint64) *lax {
	x := &lax{scene: newScene(registrar), dice: dice{rand.New(rand.NewPCG(seed, 10))}}
	x.appoint(spareKeys[3:5])
	chunk := append([]byte{4}, make([]byte, 32)...)
	text := func(values map[string]string) []byte {
		f := fieldsOf(values)
		return append([]byte{byte(len(f))}, f...)
	}
	var bindings []entry.Binding
	for i, id := range []string{"organisation ORG-A", "organisation org-b", "ORG-B"} {
		holder, r := model.Digest("cadastre/imported-holder/v1", []byte(id)), asNumbers(2*i, 2*i+1)
		chunk = slices.Concat(chunk,
			[]byte{1}, holder[:], text(map[string]string{"custody": oneOf(x.dice, "", custodyMark), "routing-threshold": oneOf(x.dice, "", "2", "2")}),
			theirRange(r).Append(append([]byte{2}, holder[:]...)),
			theirName(model.Name{Range: r}).Append([]byte{3}), text(x.values(recordChoices, 2)))
		x.holders = append(x.holders, entry.Hash(holder))
		for _, k := range laxKeys {
			bindings = append(bindings, entry.Binding{Holder: entry.Hash(holder), Key: sig.PublicKey(k)})
		}
	}
	x.Epochs[0].Version, x.Epochs[0].Import = version, entry.Hash(model.Digest("cadastre/import/v1", chunk))
	x.log(chunk)
	x.do(&entry.BindKeys{Bindings: bindings}, trusteeKeys[0])
	return x
}

// upgrade moves to a version of the rules by an upkeep, unless it is in force.
func (s *scene) upgrade(version uint64) {
	upkeep := s.Epochs[len(s.Epochs)-1]
	if upkeep.Version == version {
		return
	}
	upkeep.Index, upkeep.Version, upkeep.Pool, upkeep.Import = s.Size, version, nil, entry.Hash{}
	s.Epochs = append(s.Epochs, upkeep)
	s.Size++
}

// appoint names the registrars of the newest epoch.
func (x *lax) appoint(registrars []model.Key) {
	pool := everyRole(registrars...)
	pool.TransferThreshold = oneOf[uint8](x.dice, 1, 2, 2)
	pool.Contacts = append(pool.Contacts, entry.Contact{Key: sig.PublicKey(laxKeys[0]), Roles: entry.RoleEdit | entry.RoleManage})
	x.registrars, x.Epochs[len(x.Epochs)-1].Pool = registrars, &pool
}

func (x *lax) values(choices []choice, n int) map[string]string {
	values := map[string]string{}
	for range n {
		c := pick(x.dice, choices)
		values[pick(x.dice, c.names)] = pick(x.dice, c.values)
	}
	return values
}

// partner returns the one with which a holder trades its numbers.
func (x *lax) partner(i int) entry.Hash { return []entry.Hash{entry.Pool, entry.Pool, x.holders[0]}[i] }

func (x *lax) record(i int) entry.Op {
	if x.fields == nil || x.percent(4) {
		x.fields = nil
		for _, c := range recordChoices {
			x.fields = append(x.fields, choice{[]string{pick(x.dice, c.names)}, c.values})
		}
	}
	name, number := model.Name{Assignment: x.percent(20), Range: asNumbers(2*i, 2*i+1)}, 2*i+x.IntN(2)
	op := &entry.RecordOp{
		Action: oneOf[entry.Code](x.dice, 32, 32, 32, 33, 33, 33, 34), Holder: x.holders[i], Name: theirName(name),
		Addresses: theirRange(oneOf(x.dice, name.Range, name.Range, name.Range, asNumbers(number, number))),
	}
	if x.percent(5) {
		op.Holder = x.partner(i)
	}
	values := x.values(x.fields, 1+x.IntN(2))
	if op.Action == model.EditRecord && x.percent(30) {
		for _, c := range x.fields[x.IntN(2):][:2] {
			values[c.names[0]] = ""
		}
	}
	if op.Action == model.CreateRecord && x.percent(70) {
		values[model.MergeFlag] = ""
	}
	if op.Action != model.DeleteRecord {
		op.Fields = fieldsOf(values)
	}
	return op
}

func (x *lax) op() entry.Op {
	i, key := x.IntN(3), sig.PublicKey(laxKeys[2])
	holder := oneOf(x.dice, entry.Pool, x.holders[i], x.holders[i], x.holders[len(x.holders)-1])
	switch roll := x.IntN(100); {
	case roll < 7:
		values := map[string]string{"handle": fmt.Sprint("h", x.Size)}
		maps.Copy(values, x.values(holderChoices, x.IntN(3)))
		return &entry.Enrol{Fields: fieldsOf(values), Setup: everyRole(laxKeys[0], oneOf(x.dice, laxKeys[1], laxKeys[1], custodian)), LastResort: x.percent(60)}
	case roll < 8:
		return &entry.SetFields{Fields: entry.Fields{}.With("custodian-keys", oneOf(x.dice, "", custodian.String()))}
	case roll < 30:
		return &entry.SetFields{Holder: holder, Fields: fieldsOf(x.values(holderChoices, 1+x.IntN(2)))}
	case roll < 38:
		return &entry.AddContact{Holder: holder, Contact: entry.Contact{Key: key, Roles: entry.Roles(oneOf(x.dice, 0, x.IntN(8)))}}
	case roll < 42:
		return &entry.SetRole{Holder: holder, Key: key, Role: entry.Roles(pick(x.dice, model.Roles)), Grant: x.percent(50)}
	case roll < 44:
		return oneOf[entry.Op](x.dice, &entry.RemoveContact{Holder: holder, Key: key},
			&entry.SetThreshold{Holder: holder, Role: entry.RoleTransfer, Need: oneOf[uint8](x.dice, 1, 2)})
	case roll < 46:
		return &entry.Transfer{From: x.holders[i], To: x.partner(i), Range: theirRange(asNumbers(2*i, 2*i+x.IntN(2))), KeepAssignments: x.percent(50)}
	case roll < 54:
		return &entry.Transfer{From: x.partner(i), To: x.holders[i], Range: theirRange(asNumbers(2*i, 2*i+1))}
	}
	return x.record(i)
}

func (x *lax) grow(n int) {
	for range n {
		var keys []model.Key
		for i, k := range slices.Concat(laxKeys, x.registrars, trusteeKeys[:1]) {
			if x.percent([]int{75, 40, 30, 40, 25, 6}[i]) {
				keys = append(keys, k)
			}
		}
		c := x.draft(x.op())
		if x.percent(30) {
			c.Stamp.Seen -= x.Uint64N(min(x.Size, 25))
		}
		x.logged = append(x.logged, rules.Void{Index: x.Size, ID: c.ID()})
		if c.Op.Code() == model.Enrol {
			x.holders = append(x.holders, c.ID())
		}
		b := signed(c, keys)
		if x.log(b); x.percent(5) {
			x.log(oneOf(x.dice, b, x.Entries[pick(x.dice, x.logged).Index]))
		}
	}
}

// compare resumes a replay, and counts what the changes since the latest recovery were.
func (x *lax) compare(t *testing.T, from *replay.Result, seen *tally) *replay.Result {
	l, job := model.Read(x.Entries), x.Job(x.Size, len(x.Epochs))
	job.From = from
	got := agreed(t, "kept", l, job)
	s, _ := expect(l, job)
	seen.met(s)
	for index, kind := range s.Irregular {
		seen.add(1, "%s: %v", kind, entry.Code(model.ParseChange(x.Entries[index]).Op))
	}
	return got
}

func TestMergesAndMissingApprovalsDoNotDiffer(t *testing.T) {
	testenv.Slow(t)
	var seen tally
	Seeds(t, 18, func(t *testing.T, seed uint64) {
		seen.add(1, "histories")
		// Version 5 comes with the founding, an upkeep or the recovery.
		x := newLax(seed, []uint64{5, 4, 4}[seed%3])
		x.grow(60)
		if seed%3 == 1 {
			x.upgrade(5)
		}
		x.grow(200)
		kept := x.compare(t, nil, &seen)

		ruling := rules.Ruling{
			Stolen:        []rules.Theft{{Key: sig.PublicKey(oneOf(x.dice, laxKeys[1], x.registrars[0])), From: x.Size - 120}},
			Void:          []rules.Void{pick(x.dice, x.logged), pick(x.dice, x.logged)},
			VoidIrregular: &rules.Stretch{First: 30, End: x.Size - 20, Except: []uint64{100}},
		}
		job := x.Job(x.Size, len(x.Epochs))
		job.Pending, job.From = ruling, kept
		agreed(t, "under a draft", model.Read(x.Entries), job)

		x.recover(registrar, ruling)
		x.appoint(spareKeys[5:7])
		x.grow(300)
		x.compare(t, kept, &seen)
	})
	cases := slices.Clone(mergeCases)
	for kind, ops := range map[string][]entry.Code{
		"taken-handle":    {model.Enrol, model.SetFields},
		"breaks-custody":  {model.Enrol},
		"part-of-name":    {model.EditRecord},
		"unapproved-fact": {model.SetFields, model.CreateRecord, model.EditRecord, model.DeleteRecord},
		"too-few-keys":    {model.SetFields, model.AddContact, model.SetRole, model.Move, model.CreateRecord, model.EditRecord, model.DeleteRecord},
		"breaks-policy":   {model.Enrol, model.SetFields, model.AddContact, model.Move},
	} {
		for _, op := range ops {
			cases = append(cases, fmt.Sprintf("%s: %v", kind, op))
		}
	}
	seen.require(t, append(cases, "a merge into an imported cell", "a merge into a newer cell", "a merge's flag that is not one")...)
}

// mergeCases are those that tangles meet too.
var mergeCases = []string{
	"a merge into a live cell", "a merge that replaces a cell", "a merge that creates a cell", "a merge by order", "a merge's flag before version 5",
	"an edit that creates a cell", "an edit that empties a cell", "an edit that empties what was not there",
}

// Random histories seldom meet this.
func TestACellThatALateEditEmptiesLetsNoOlderWriteBack(t *testing.T) {
	numbers := theirRange(asNumbers(0, 0))
	edit := func(name, value string) entry.Op {
		return &entry.RecordOp{Action: model.EditRecord, Name: entry.Name{Range: numbers}, Addresses: numbers, Fields: entry.Fields{}.With(name, value)}
	}
	s := newScene(registrar)
	s.do(&entry.AddNumbers{Range: numbers}, registrar)
	s.do(edit("a", "x"), registrar)
	late := signed(s.draft(edit("a", "")), []model.Key{registrar})
	s.Size++
	older := s.do(edit("b", "x"), registrar)
	s.do(edit("b", ""), registrar)
	s.log(late)
	s.log(s.Entries[older.Index])
	s.superseded(t, s.Size-1)
}

// Random histories seldom write a fact's own value over it.
func TestRepeatingAFactIsIrregularOnlyForTheRegistryAndTheTail(t *testing.T) {
	for fact, want := range map[string]string{"status": "", "delegated-registry": "unapproved-fact", "delegated-tail": "unapproved-fact"} {
		s, own, numbers := newScene(registrar), laxKeys[0], theirRange(asNumbers(0, 0))
		holder := s.do(&entry.Enrol{Fields: entry.Fields{}.With("handle", "h"), Setup: everyRole(own)}, own, registrar).ID
		s.do(&entry.AddNumbers{Range: numbers}, registrar)
		s.do(&entry.Transfer{To: holder, Range: numbers}, own, registrar)
		edit := &entry.RecordOp{Action: model.EditRecord, Holder: holder, Name: entry.Name{Range: numbers}, Addresses: numbers, Fields: entry.Fields{}.With(fact, "x")}
		s.do(edit, own, registrar)
		again := s.do(edit, own)
		s.superseded(t)
		if got, _ := expect(model.Read(s.Entries), s.Job(s.Size, 1)); got.Irregular[again.Index] != want {
			t.Errorf("repeating %s is %q, want %q", fact, got.Irregular[again.Index], want)
		}
	}
}
