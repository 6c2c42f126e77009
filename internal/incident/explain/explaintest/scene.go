// Package explaintest writes small logs, and audits them in memory, for the tests of questions about findings.
package explaintest

import (
	"context"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// An Actor is a holder, and a key that signs for it.
type Actor struct {
	ID  entry.HolderID
	Key *sig.PrivateKey
}

// With returns the same holder with another key.
func (a Actor) With(key *sig.PrivateKey) Actor { return Actor{a.ID, key} }

// A Scene is a registry whose pool began with 10.0.0.0/8.
type Scene struct {
	*testing.T
	Chain  *trust.Chain
	Pool   Actor
	Ruling rules.Ruling
	// MostListed is as in the findings.
	MostListed int

	entries [][]byte
}

// New founds one.
func New(t *testing.T) *Scene {
	t.Helper()
	s := &Scene{T: t, Chain: trusttest.Found(t, trusttest.Founding(7, 5, 0)), Pool: Actor{entry.Pool, trusttest.Key("registrar")}}
	s.entries = entry.EpochParts(s.Chain.Current().Record.Marshal())
	s.Do(&entry.AddNumbers{Range: s.Block("10.0.0.0/8")}, s.Pool.Key)
	return s
}

// Block parses a range.
func (s *Scene) Block(text string) number.Range {
	r, err := number.Parse(text)
	incidenttest.Check(s, err)
	return r
}

// Next is the index of the next entry.
func (s *Scene) Next() uint64 { return uint64(len(s.entries)) }

func (s *Scene) add(op entry.Op, keys ...*sig.PrivateKey) entry.ID {
	change := &entry.Change{Context: s.Chain.Current().Context, Stamp: entry.Stamp{Seen: 1, Seq: s.Next()}, Op: op}
	for _, key := range keys {
		change.Sign(key)
	}
	s.entries = append(s.entries, change.Bytes())
	return change.ID()
}

// Do logs a change, and returns its index. Its stamp claims to be as old as the registry, as a thief's may.
func (s *Scene) Do(op entry.Op, keys ...*sig.PrivateKey) uint64 {
	s.add(op, keys...)
	return s.Next() - 1
}

// Enrol logs a holder with a new key.
func (s *Scene) Enrol(handle string) Actor { return s.EnrolWith(handle, sig.GenerateKey(), s.Pool.Key) }

// EnrolWith logs a holder with this key, and this key's approval.
func (s *Scene) EnrolWith(handle string, key, approver *sig.PrivateKey) Actor {
	setup := entry.Setup{TransferThreshold: 1, ManageThreshold: 1, Contacts: []entry.Contact{{Key: key.Public(), Roles: entry.AllRoles}}}
	return Actor{s.add(&entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, handle), Setup: setup, LastResort: true}, key, approver), key}
}

// AddKey has an actor add a contact, and returns the holder with that key.
func (s *Scene) AddKey(by Actor, roles entry.Roles) Actor {
	added := by.With(sig.GenerateKey())
	s.Do(&entry.AddContact{Holder: by.ID, Contact: entry.Contact{Key: added.Key.Public(), Roles: roles}}, by.Key)
	return added
}

// Sell logs a transfer that Pool's key approves, and returns its index.
func (s *Scene) Sell(from, to Actor, block string) uint64 {
	return s.Do(&entry.Transfer{From: from.ID, To: to.ID, Range: s.Block(block)}, from.Key, to.Key, s.Pool.Key)
}

// Member enrols a holder, and allocates a block to it.
func (s *Scene) Member(handle, block string) Actor {
	a := s.Enrol(handle)
	s.Sell(s.Pool, a, block)
	return a
}

// Audit replays the log under its Ruling.
func (s *Scene) Audit() (explain.Case, *state.State, explain.Log) {
	s.Helper()
	log := explain.Log{NewReader: func() replay.Reader {
		return func(_ context.Context, first, count uint64) ([][]byte, error) { return s.entries[first:][:count], nil }
	}}
	input := replay.Log{Size: s.Next(), Epochs: s.Chain.Effects(), NewReader: log.NewReader, Machine: replay.Machine{Scratch: s.TempDir()}}
	result, err := replay.Replay(s.Context(), input, replay.Options{Pending: s.Ruling})
	incidenttest.Check(s, err)
	f := &findings.Findings{Ruling: s.Ruling, Trust: string(s.Chain.Marshal()), MostListed: s.MostListed}
	f.Version, f.Head.Size, f.Classes = findings.Version, s.Next(), map[verdict.Class]int{}
	f.AddReplay(result, 0)
	f.AddPeople(s.Chain, result.State, nil)
	f.AddHarms(result, nil, 0, func(index uint64) []byte { return s.entries[index] })
	return explain.NewCase(f), result.State, log
}
