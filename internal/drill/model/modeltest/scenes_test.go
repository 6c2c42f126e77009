package modeltest

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A scene is a short history written out by hand.
type scene struct{ History }

func everyRole(keys ...model.Key) entry.Setup {
	s := entry.Setup{TransferThreshold: 1, ManageThreshold: 1}
	for _, k := range keys {
		s.Contacts = append(s.Contacts, entry.Contact{Key: sig.PublicKey(k), Roles: entry.AllRoles})
	}
	return s
}

func newScene(registrar model.Key) *scene {
	s := &scene{History{Entries: map[uint64][]byte{}}}
	s.recover(registrar, rules.Ruling{})
	return s
}

func (s *scene) recover(registrar model.Key, r rules.Ruling) {
	s.Epochs = append(s.Epochs, rules.Epoch{
		Index: s.Size, Version: rules.Version, Context: entry.Hash{1, byte(len(s.Epochs))}, Pool: new(everyRole(registrar)), Ruling: r,
		Trustees: entry.Trustees{Keys: []sig.PublicKey{sig.PublicKey(trusteeKeys[0])}, Threshold: 1},
	})
	s.Size++
}

func (s *scene) draft(op entry.Op) *entry.Change {
	return &entry.Change{Context: s.Epochs[len(s.Epochs)-1].Context, Stamp: entry.Stamp{Seen: s.Size, Seq: 1}, Op: op}
}

func signed(c *entry.Change, keys []model.Key) []byte {
	body := c.AppendBody(nil)
	return entry.AppendSignatures(body, sign(body, keys))
}

// do logs op, and returns what would void it.
func (s *scene) do(op entry.Op, keys ...model.Key) rules.Void {
	c := s.draft(op)
	s.log(signed(c, keys))
	return rules.Void{Index: s.Size - 1, ID: c.ID()}
}

func TestResumingBeforeTwoRecoveriesKeepsTheFirstsVerdicts(t *testing.T) {
	s := newScene(memberKeys[0])
	forged := s.do(&entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With("name", "forged")}, memberKeys[1])
	s.recover(memberKeys[2], rules.Ruling{})
	s.recover(memberKeys[3], rules.Ruling{Void: []rules.Void{forged}})
	job := s.Job(s.Size, 3)
	job.From = must(s.Job(forged.Index, 1).Replay(t.Context()))
	agreed(t, "resumed", model.Read(s.Entries), job)
}

// Random histories seldom meet this.
func TestAHiddenRemovalLosesToLaterDetailsOnlyBeforeVersionThree(t *testing.T) {
	registrar, contact := memberKeys[0], sig.PublicKey(memberKeys[2])
	s := newScene(registrar)
	s.do(&entry.AddContact{Holder: entry.Pool, Contact: entry.Contact{Key: contact}}, registrar)
	hidden := signed(s.draft(&entry.RemoveContact{Holder: entry.Pool, Key: contact}), []model.Key{registrar})
	s.Size++
	s.do(&entry.SetDetails{Holder: entry.Pool, Key: contact, Details: entry.Hash{1}}, registrar)
	s.log(hidden)

	if got := agreed(t, "a hidden removal", model.Read(s.Entries), s.Job(s.Size, 1)).Quarantine; len(got) != 0 {
		t.Errorf("under the newest rules the scene gave %+v", got)
	}
	s.Epochs[0].Version = 2
	got := agreed(t, "a hidden removal", model.Read(s.Entries), s.Job(s.Size, 1)).Quarantine
	if len(got) != 1 || got[0].Fault != rules.Superseded {
		t.Errorf("the scene gave %+v", got)
	}
}

func TestEdgesOfTheFormatDoNotDiffer(t *testing.T) {
	text := func(n int) []byte { return bytes.Repeat([]byte{'a'}, n) }
	list := func(n int, item []byte) []byte {
		return append(binary.AppendUvarint(nil, uint64(n)), bytes.Repeat(item, n)...)
	}
	change := func(op byte, rest ...[]byte) []byte {
		return slices.Concat([]byte{1, op}, text(32), []byte{0, 0}, slices.Concat(rest...))
	}
	set := func(pairs ...[]byte) []byte {
		var fields []byte
		for _, b := range pairs {
			fields = append(fields, sized(b)...)
		}
		return change(model.SetFields, text(32), sized(fields), []byte{0})
	}
	key := append([]byte{1}, text(32)...)
	// Each is well formed with 0, and just past a limit with 1.
	for name, build := range map[string]func(over int) []byte{
		"name":   func(over int) []byte { return set(text(32+over), nil) },
		"value":  func(over int) []byte { return set(text(1), text(8192+over)) },
		"repeat": func(over int) []byte { return set(text(1), nil, text(2-over), nil) },
		"signatures": func(over int) []byte {
			return change(model.Withdraw, text(64), list(64+over, append(key, text(64)...)))
		},
		"evidence": func(over int) []byte {
			return change(model.Move, text(32), make([]byte, 32), []byte{4}, text(8), []byte{0, 0}, list(16+over, text(32)), []byte{0})
		},
		"size": func(over int) []byte {
			var pairs [][]byte
			for i := range 8 {
				pairs = append(pairs, text(1+i), text(8192))
			}
			pairs[1] = text(8192 - (len(set(pairs...)) - model.MaxEntry) + over)
			return set(pairs...)
		},
	} {
		if !sameParse(t, build(0)) || sameParse(t, build(1)) {
			t.Errorf("the limit on %s is not where it should be", name)
		}
	}
}

func TestLinksAndCausesAreCutAlike(t *testing.T) {
	s := newScene(memberKeys[0])
	span := func(first, last byte) number.Range {
		return theirRange(model.Range{Family: 1, First: model.Number{15: first}, Last: model.Number{15: last}})
	}
	write := func(r number.Range, action entry.Code) {
		s.do(&entry.RecordOp{Action: action, Name: entry.Name{Kind: entry.KindAssignment, Range: span(0, 99)}, Addresses: r, Fields: entry.Fields{}.With("a", "x")}, memberKeys[0])
	}
	for i := range byte(100) {
		s.do(&entry.AddNumbers{Range: span(99-i, 99-i)}, memberKeys[1])
	}
	write(span(0, 99), model.CreateRecord)
	write(span(0, 49), model.CreateRecord)
	write(span(50, 99), model.CreateRecord)
	s.do(&entry.AddNumbers{Range: span(0, 99)}, memberKeys[0])
	write(span(0, 99), model.EditRecord)
	q := agreed(t, "a hundred causes", model.Read(s.Entries), s.Job(s.Size, 1)).Quarantine
	if links, causes := q[100].ReliedOn, q.Causes()[s.Size-1]; len(links) != 64 || len(causes) != 64 {
		t.Errorf("%d links and %d causes", len(links), len(causes))
	}
}
