package client

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
)

// A BatchKind says who noted a Batch, and ends its file's name. Only its writer knows whether a batch may be sent again.
type BatchKind string

// The kinds of Batch.
const (
	OfSync      BatchKind = ".batch"
	OfReconcile BatchKind = ".steps"
	OfBundle    BatchKind = ".bundle"
)

// A Batch is a note of changes that were sent together, and may yet be saved. It has no documents.
type Batch struct {
	Changes []*entry.Change
	path    string
	kind    BatchKind
}

// KeepBatch notes a sync's changes, which a later sync may send again.
func (p Pending) KeepBatch(changes []*entry.Change) (*Batch, error) {
	return p.KeepBatchOf(OfSync, changes)
}

// KeepBatchOf notes that changes, of which there is at least one, are about to be sent.
func (p Pending) KeepBatchOf(kind BatchKind, changes []*entry.Change) (*Batch, error) {
	if err := durable.Reporting.MkdirAll(p.dir, 0o700); err != nil {
		return nil, err
	}
	// Two runs can make the very same change, and neither may end the other's note.
	b := &Batch{path: filepath.Join(p.dir, changes[0].ID().Short()+"-"+rand.Text()+string(kind)), kind: kind}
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

// Batches returns those that KeepBatch has noted.
func (p Pending) Batches() ([]*Batch, error) { return p.BatchesOf(OfSync) }

// BatchesOf returns the batches of these kinds that are noted.
func (p Pending) BatchesOf(kinds ...BatchKind) (batches []*Batch, _ error) {
	for _, kind := range kinds {
		paths, err := p.list(string(kind))
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			changes, err := durable.Load(path, parseBatch)
			if err != nil {
				return nil, unreadNote(err)
			}
			if len(changes) > 0 {
				batches = append(batches, &Batch{changes, path, kind})
			}
		}
	}
	return batches, nil
}

func (p Pending) forgetInBundles(settled map[entry.ID]bool) error {
	bundles, err := p.BatchesOf(OfBundle)
	for _, b := range bundles {
		if left := slices.DeleteFunc(b.Changes, func(change *entry.Change) bool { return settled[change.ID()] }); len(left) < len(b.Changes) {
			err = errors.Join(err, b.Replace(left))
		}
	}
	return err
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
