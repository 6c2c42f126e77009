// Package incidenttest makes the logs, copies and witnesses that the tests of an audit's parts share.
package incidenttest

import (
	"context"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A Log is changes that follow a founding.
type Log struct {
	Entries [][]byte
	Ruling  rules.Ruling
}

// RegistrarsKey is the registrar's in every Log.
var RegistrarsKey = sig.KeyFromSeed([32]byte{1})

func setupOf(key *sig.PrivateKey) entry.Setup {
	return entry.Setup{TransferThreshold: 1, ManageThreshold: 1, Contacts: []entry.Contact{{Key: key.Public(), Roles: entry.AllRoles}}}
}

// Add logs a change that these keys sign.
func (l *Log) Add(op entry.Op, keys ...*sig.PrivateKey) (index uint64, id entry.ID) {
	index = uint64(len(l.Entries))
	change := &entry.Change{Stamp: entry.Stamp{Seen: index, Seq: 1}, Op: op}
	for _, key := range keys {
		change.Sign(key)
	}
	l.Entries = append(l.Entries, change.Bytes())
	return index, change.ID()
}

// Enrol logs a new holder with one key.
func (l *Log) Enrol(handle string, key *sig.PrivateKey) entry.HolderID {
	_, id := l.Add(&entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, handle), Setup: setupOf(key)}, key, RegistrarsKey)
	return id
}

// Entry returns one of the entries.
func (l *Log) Entry(index uint64) []byte { return l.Entries[index] }

// Replay replays the log under its Ruling.
func (l *Log) Replay(t *testing.T) *replay.Result {
	t.Helper()
	read := func(_ context.Context, first, count uint64) ([][]byte, error) { return l.Entries[first:][:count], nil }
	result, err := replay.Replay(t.Context(), replay.Log{
		Size: uint64(len(l.Entries)), Epochs: []rules.Epoch{{Version: rules.Version, Pool: new(setupOf(RegistrarsKey))}},
		NewReader: func() replay.Reader { return read }, Machine: replay.Machine{Scratch: t.TempDir()},
	}, replay.Options{Pending: l.Ruling})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// Check ends the test at an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
