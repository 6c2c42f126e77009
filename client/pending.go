package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
)

const changeExt = ".change"

// Pending keeps, in a client's memory directory, the changes that were sent and
// are not known to be saved or refused. A program that is asked for the same
// thing again finds the change there, and settles it instead of making a second.
type Pending struct {
	dir string
	// patience is how long TakeTurn waits for a process that has stopped.
	patience time.Duration
}

// Pending returns this registry's unsettled changes.
func (c *Client) Pending() Pending {
	return Pending{filepath.Join(c.memory.dir, "pending"), c.options.Timeout}
}

// Path returns the file of the change that is kept for a request.
func (p Pending) Path(request entry.Hash) string {
	return filepath.Join(p.dir, request.Short()+changeExt)
}

// Keep notes that change is about to be sent for a request, which is a hash of
// the caller's choosing. It comes before the sending, since the process may die.
func (p Pending) Keep(request entry.Hash, change *Change) error {
	if err := durable.Reporting.MkdirAll(p.dir, 0o700); err != nil {
		return err
	}
	sent := *change
	sent.InDoubt = true
	return durable.Reporting.WriteFile(p.Path(request), sent.Marshal(), 0o600)
}

// Find returns the change that is kept for a request, or nil.
func (p Pending) Find(request entry.Hash) (*Change, error) {
	return durable.Load(p.Path(request), ParseChange)
}

// MayBeOvertaken reports whether a later change was sent, and may be saved, that would write over a kept one.
func (p Pending) MayBeOvertaken(kept *Change) (bool, error) {
	noted, err := p.all()
	n := note{Change: kept, id: kept.ID()}
	return slices.ContainsFunc(noted, func(later Awaited) bool { return n.overtakenBy(later.Change, 0) }), err
}

// all returns the changes in every kind of note.
func (p Pending) all() (noted []Awaited, _ error) {
	paths, err := p.list(changeExt)
	for _, path := range paths {
		kept, err := durable.Load(path, ParseChange)
		if err != nil {
			return nil, unreadNote(err)
		}
		if kept != nil {
			noted = append(noted, Awaited{Change: kept, Path: path})
		}
	}
	batches, errBatches := p.BatchesOf(OfSync, OfReconcile, OfBundle)
	for _, batch := range batches {
		for _, change := range batch.Changes {
			noted = append(noted, Awaited{&Change{Change: change}, batch.path, batch.kind})
		}
	}
	return noted, errors.Join(err, errBatches)
}

// Has reports whether a change is kept, for any request. It was then sent before.
func (p Pending) Has(id entry.ID) (bool, error) {
	sent, err := p.Sent()
	return sent[id], err
}

// Settle forgets a change whose outcome is known. If it was saved, earlier ones that
// it may write over go too: to ask for one of them after this is to ask for it afresh.
func (p Pending) Settle(change *Change, saved bool) error {
	return p.SettleMany([]*Change{change}, saved)
}

// SettleMany is Settle for each of the changes.
func (p Pending) SettleMany(changes []*Change, saved bool) error {
	ids := map[entry.ID]bool{}
	for _, change := range changes {
		ids[change.ID()] = true
	}
	return errors.Join(p.ForgetIDs(ids), p.forgetInBundles(ids), p.forget(func(n note) bool {
		return ids[n.id] || saved && slices.ContainsFunc(changes, func(change *Change) bool { return n.overtakenBy(change, 0) })
	}))
}

// forgetOvertaken forgets the changes that the saved ones among changes have overtaken.
// Only those count that were noted before changes were sent: the others were asked for later.
func (c *Client) forgetOvertaken(ctx context.Context, before []note, changes []*Change, results []Result) error {
	if len(before) == 0 {
		return nil
	}
	return c.Pending().forget(func(n note) bool {
		if !slices.ContainsFunc(before, func(old note) bool { return old.id == n.id }) {
			return false
		}
		for i, change := range changes {
			if results[i].Err != nil {
				continue
			}
			// One that was in doubt may have been saved before the noted one, whatever its index.
			var after uint64
			if !change.InDoubt {
				after = results[i].Receipt.Index + 1
			}
			if n.overtakenBy(change, after) || n.Stamp.Less(change.Stamp) && c.refiles(ctx, change.Change, n.Op) {
				return true
			}
		}
		return false
	})
}

// A note is a change that is kept.
type note struct {
	*Change
	id   entry.ID
	path string
}

// overtakenBy reports whether a saved change may write over the noted one, and is later: it has a
// higher stamp, or it made the log this size after the noted one was drafted. A change
// that is kept under its own ID is never overtaken, since no request can mean another.
func (n note) overtakenBy(saved *Change, size uint64) bool {
	later := n.Stamp.Less(saved.Stamp) || n.Stamp.Seen < size
	return later && overtakes(saved.Op, n.Op) && saved.ID() != n.id && filepath.Base(n.path) != n.id.Short()+changeExt
}

// notes passes over a file that is damaged, which Find and Changes report.
func (p Pending) notes() (notes []note, err error) {
	paths, err := p.list(changeExt)
	for _, path := range paths {
		if kept, _ := durable.Load(path, ParseChange); kept != nil {
			notes = append(notes, note{kept, kept.ID(), path})
		}
	}
	return notes, err
}

// Changes returns all that Keep has noted. It fails if a note cannot be read, since that may be of any change.
func (p Pending) Changes() (changes []*Change, err error) {
	paths, err := p.list(changeExt)
	for _, path := range paths {
		kept, err := durable.Load(path, ParseChange)
		if err != nil {
			return nil, unreadNote(err)
		}
		if kept != nil {
			changes = append(changes, kept)
		}
	}
	return changes, err
}

func unreadNote(err error) error {
	return fmt.Errorf("reading a note of changes whose outcome is unknown: %w; if it is damaged, remove it", err)
}

func (p Pending) list(ext string) (paths []string, err error) {
	files, err := os.ReadDir(p.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) == ext {
			paths = append(paths, filepath.Join(p.dir, file.Name()))
		}
	}
	return paths, err
}

func (p Pending) forget(goes func(note) bool) error {
	notes, err := p.notes()
	for _, n := range notes {
		if goes(n) {
			err = cmp.Or(err, removeNote(n.path))
		}
	}
	return err
}

func removeNote(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.Reporting.SyncDir(filepath.Dir(path))
}
