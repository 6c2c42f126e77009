package modeltest

import (
	"math/rand/v2"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// These histories are for the remarks in a base that tangles never meet.

// laxHistory has the irregular kinds of version 5, before and after a recovery.
func laxHistory(seed uint64) *History {
	x := newLax(seed, 4+seed%5)
	x.grow(100)
	if seed%2 == 1 {
		x.recover(registrar, rules.Ruling{
			Stolen:        []rules.Theft{{Key: sig.PublicKey(oneOf(x.dice, laxKeys[1], x.registrars[0])), From: x.Size - 50, Except: []uint64{x.Size - 20}}},
			VoidIrregular: &rules.Stretch{First: 30, End: x.Size - 20},
		})
		x.appoint(spareKeys[5:7])
	}
	x.grow(100)
	return &x.History
}

var factChoices = []choice{
	{[]string{"status"}, []string{"", "LEGACY", "LEGACY", " legacy", "ALLOCATED PA", "allocated  pa", "ALLOCATEDPA", "ASSIGNED PA", "aſſıgned\u00a0pi", "ASSIGNED PI"}},
	{[]string{"country", "country", "created", "delegated-country", "delegated-date", "delegated-x", "a"}, []string{"", "NL", "NL", "nl ", "N L", "\u2003NL\n", " ", "IS", "ıS", "iſ", "SK", "S\u212a"}},
}

// claimingHistory has holders that choose their countries, receive numbers, and state facts in assignments.
func claimingHistory(seed uint64) *History {
	s, d, own := newScene(registrar), dice{rand.New(rand.NewPCG(seed, 13))}, laxKeys[0]
	family, imported := oneOf[byte](d, 1, 4), model.Hash{1}
	numbers := func(first, last int) model.Range {
		r := asNumbers(first, last)
		r.Family = family
		return r
	}
	chunk := theirRange(numbers(0, 3)).Append(slices.Concat([]byte{4}, make([]byte, 32), []byte{1}, imported[:], []byte{0, 2}, imported[:]))
	s.Epochs[0].Version, s.Epochs[0].Import = oneOf[uint64](d, 5, 8, 8), entry.Hash(model.Digest("cadastre/import/v1", chunk))
	s.log(chunk)
	s.do(&entry.BindKeys{Bindings: []entry.Binding{{Holder: entry.Hash(imported), Key: sig.PublicKey(own)}}}, trusteeKeys[0])
	s.do(&entry.AddNumbers{Range: theirRange(numbers(4, 5))}, registrar)
	other := s.do(&entry.Enrol{Fields: entry.Fields{}.With("handle", "h"), Setup: everyRole(own), LastResort: true}, own, registrar).ID
	holders, x := []entry.Hash{entry.Hash(imported), other, entry.Pool}, lax{dice: d}
	// Every other history has no records, so that choices of a country often meet transfers.
	rolls := []int{100, 27}[seed%2]
	for i := range 200 {
		var op entry.Op
		keys := oneOf(d, []model.Key{own}, []model.Key{own}, []model.Key{own}, []model.Key{own}, []model.Key{own, registrar}, []model.Key{own, trusteeKeys[0]})
		switch roll := d.IntN(rolls); {
		case roll < 15:
			op = &entry.SetFields{Holder: pick(d, holders), Fields: entry.Fields{}.With("country", oneOf(d, "", "NL", "nl", "DE"))}
		case roll < 27:
			from := d.IntN(3)
			op = &entry.Transfer{From: holders[from], To: holders[(from+1+d.IntN(2))%3], Range: theirRange(numbers(oneOf(d, 3, 4, 4, 4, 5), 5)), KeepAssignments: d.percent(50)}
			keys = append(keys, registrar)
		default:
			name := model.Name{Assignment: d.percent(70), Range: oneOf(d, numbers(0, 3), numbers(0, 1), numbers(0, 1), numbers(1, 2), numbers(2, 4))}
			first := int(name.Range.First[15]) + d.IntN(2)
			record := &entry.RecordOp{
				Action: oneOf[entry.Code](d, 32, 32, 33, 33, 33, 33, 34), Holder: holders[0], Name: theirName(name),
				Addresses: theirRange(oneOf(d, name.Range, name.Range, name.Range, numbers(first, first))),
			}
			if op = record; record.Action != model.DeleteRecord {
				record.Fields = fieldsOf(x.values(factChoices, 1+d.IntN(3)))
			}
			if record.Action == model.CreateRecord && d.percent(30) {
				record.Fields = merging(record.Fields)
			}
		}
		c := s.draft(op)
		c.Stamp.Seen -= min(s.Size, oneOf(d, 0, 0, d.Uint64N(30)))
		if op.Code() == model.Move {
			c.Stamp.Seen = s.Size - min(s.Size, d.Uint64N(12))
		}
		s.log(signed(c, keys))
		if i == 60 && seed%3 == 2 {
			s.recover(registrar, rules.Ruling{})
		}
	}
	return &s.History
}

// custodyHistory also has orders that give holders to custodians.
func custodyHistory(seed uint64) *History {
	m := &movingIn{scene: newScene(registrar), dice: dice{rand.New(rand.NewPCG(seed, 9))}}
	m.Epochs[0].Version = oneOf[uint64](m.dice, 2, 4, 5, 8, 8)
	for range 120 {
		if m.change(); len(m.holders) == 0 || m.percent(70) {
			continue
		}
		holder := rarely(m.dice, pick(m.dice, m.holders[max(0, len(m.holders)-3):]), entry.Pool)
		binding := entry.Binding{Holder: holder, Key: sig.PublicKey(m.key())}
		m.do(oneOf[entry.Op](m.dice,
			&entry.BindKeys{Bindings: []entry.Binding{binding}},
			&entry.BindKeys{Bindings: []entry.Binding{{Holder: holder}, binding}},
			&entry.BindKeys{Bindings: []entry.Binding{binding, {Holder: holder, Key: sig.PublicKey(m.key())}}},
			&entry.BindKeys{Bindings: []entry.Binding{binding, binding}},
			&entry.SetRole{Holder: holder, Key: binding.Key, Role: entry.RoleManage, Grant: true},
			&entry.AddContact{Holder: holder, Contact: everyRole(m.key()).Contacts[0], Put: m.percent(50)}), trusteeKeys[0])
	}
	return &m.History
}

// delayedSetsHistory has changes to one AS set that are logged long after they were drafted, some even before its import.
func delayedSetsHistory(seed uint64) *History {
	s, d := newScene(registrar), dice{rand.New(rand.NewPCG(seed, 14))}
	holder, set := model.Hash{1}, model.SetOf(asNumbers(1, 1), "AS-A")
	as := theirRange(set.AS).Append(nil)
	chunk := slices.Concat([]byte{4}, make([]byte, 32), []byte{1}, holder[:], []byte{0, 2}, holder[:], as, []byte{4}, as, sized(set.Name), []byte{0}, sized("AS2"))
	s.Epochs[0].Import = entry.Hash(model.Digest("cadastre/import/v1", chunk))
	s.log(chunk)
	s.do(&entry.BindKeys{Bindings: []entry.Binding{{Holder: entry.Hash(holder), Key: sig.PublicKey(laxKeys[0])}, {Holder: entry.Hash(holder), Key: sig.PublicKey(laxKeys[1])}}}, trusteeKeys[0])
	for range 60 {
		values := map[string]string{"-set": oneOf(d, "add", "add", "remove", "replace", "end"), "-set-name": set.Name, model.FieldFor(set.Name): ""}
		if values["-set"] != "end" {
			values["members-0"] = "AS3"
		}
		c := s.draft(&entry.RecordOp{Action: model.EditRecord, Holder: entry.Hash(holder), Name: theirName(model.Name{Range: set.AS}), Addresses: theirRange(set.AS), Fields: fieldsOf(values)})
		c.Stamp = entry.Stamp{Seen: s.Size - min(s.Size, d.Uint64N(5)), Seq: d.Uint64N(4)}
		s.log(signed(c, []model.Key{oneOf(d, laxKeys[0], laxKeys[0], laxKeys[0], laxKeys[1], laxKeys[1], trusteeKeys[0])}))
	}
	return &s.History
}
