package client

import (
	"crypto/rand"
	"encoding/json"
	"path/filepath"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
)

const batchExt = ".batch"

// A Batch is a note of changes that were sent together, and may yet be saved. It has no documents.
type Batch struct {
	Changes []*entry.Change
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

// Path returns the note's file.
func (b *Batch) Path() string { return b.path }

// Replace leaves only these changes in the note. With none, the note goes.
func (b *Batch) Replace(changes []*entry.Change) error {
	b.Changes = changes
	if len(changes) == 0 {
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
			batches = append(batches, &Batch{Changes: changes, path: path})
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
