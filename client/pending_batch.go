package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/durable"
)

const (
	batchExt   = ".batch"
	awaitedExt = ".awaited" // follows a batch's name
)

// A Batch is a note of changes that were sent together, and may yet be saved. It has
// no documents, and is for a caller that overtakes such changes rather than resends them.
type Batch struct {
	Changes []*entry.Change
	// Awaited means that a running process was still waiting for their outcome when the note was read.
	Awaited bool
	path    string
}

// KeepBatch notes that changes, of which there is at least one, are about to be sent.
func (p Pending) KeepBatch(changes []*entry.Change) (*Batch, error) {
	if err := durable.Reporting.MkdirAll(p.dir, 0o700); err != nil {
		return nil, err
	}
	// Two runs can make the very same change, and neither may end the other's note.
	b := &Batch{path: filepath.Join(p.dir, changes[0].ID().Short()+"-"+rand.Text()+batchExt)}
	return b, b.Replace(changes)
}

// Await marks the batch as Awaited until done is called, or the process dies.
func (b *Batch) Await() (done func(), err error) {
	lock, err := durable.LockFile(b.path + awaitedExt)
	if err != nil {
		return nil, err
	}
	return func() {
		_ = os.Remove(b.path + awaitedExt) // one that stays is not locked, and goes with its note
		_ = lock.Close()
	}, nil
}

// Replace leaves only these changes in the note. With none, the note goes.
func (b *Batch) Replace(changes []*entry.Change) error {
	b.Changes = changes
	if len(changes) == 0 {
		_ = os.Remove(b.path + awaitedExt) // there is one only after a kill
		return removeNote(b.path)
	}
	entries := make([][]byte, len(changes))
	for i, change := range changes {
		entries[i] = change.Bytes()
	}
	file, err := json.Marshal(entries)
	if err != nil {
		return err
	}
	return durable.Reporting.WriteFile(b.path, file, 0o600)
}

// Batches returns the batches that are noted.
func (p Pending) Batches() (batches []*Batch, err error) {
	paths, err := p.list(batchExt)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		changes, err := durable.Load(path, parseBatch)
		if err != nil {
			return nil, unreadNote(err)
		}
		if len(changes) > 0 {
			batches = append(batches, &Batch{Changes: changes, Awaited: durable.IsLocked(path + awaitedExt), path: path})
		}
	}
	return batches, nil
}

func parseBatch(file []byte) (changes []*entry.Change, err error) {
	var entries [][]byte
	if err := json.Unmarshal(file, &entries); err != nil {
		return nil, err
	}
	for _, b := range entries {
		change, err := entry.ParseChange(b)
		if err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	return changes, nil
}

// ForgetOvertaken ends the notes of the changes that a saved change of the batches has overtaken, as its own reply would have.
func (c *Client) ForgetOvertaken(ctx context.Context, batches []*Batch) error {
	noted, err := c.Pending().notes()
	if err != nil {
		return err
	}
	for _, b := range batches {
		for _, change := range b.Changes {
			overtaken := func(n note) bool { return n.overtakenBy(&Change{Change: change}, 0) }
			numbers, ofNumbers := entry.Addresses(change.Op)
			if !ofNumbers || !slices.ContainsFunc(noted, overtaken) {
				continue
			}
			logged, err := c.FindLogged(ctx, history.Subject{Range: numbers}, change)
			if len(logged) > 0 {
				noted, err = slices.DeleteFunc(noted, overtaken), c.Pending().forget(overtaken)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
