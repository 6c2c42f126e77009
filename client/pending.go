package client

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/durable"
)

// Pending keeps, in a client's memory directory, the changes that were sent and
// are not known to be saved or refused. A program that is asked for the same
// thing again finds the change there, and settles it instead of making a second.
type Pending struct{ dir string }

// Pending returns this registry's unsettled changes.
func (c *Client) Pending() Pending { return Pending{filepath.Join(c.memory.dir, "pending")} }

// Path returns the file of the change that is kept for a request.
func (p Pending) Path(request entry.Hash) string {
	return filepath.Join(p.dir, request.Short()+".change")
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

// Settle forgets a change whose outcome is known. If it was saved, those about the
// same thing go too: to ask for one of them after this is to ask for it afresh.
func (p Pending) Settle(change *Change, saved bool) error {
	files, err := os.ReadDir(p.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".change" {
			continue
		}
		path := filepath.Join(p.dir, file.Name())
		// A file that is damaged is reported when it is asked for.
		kept, _ := durable.Load(path, ParseChange)
		if kept == nil || kept.ID() != change.ID() && (!saved || !sameObject(kept, change)) {
			continue
		}
		if removal := os.Remove(path); !errors.Is(removal, fs.ErrNotExist) {
			err = cmp.Or(err, removal, durable.Reporting.SyncDir(p.dir))
		}
	}
	return err
}

// sameObject reports whether two changes are about the same numbers, or about one
// holder itself.
func sameObject(a, b *Change) bool {
	numbersA, hasA := entry.Addresses(a.Op)
	numbersB, hasB := entry.Addresses(b.Op)
	if hasA || hasB {
		return hasA && hasB && numbersA.Overlaps(numbersB)
	}
	return slices.ContainsFunc(a.Op.Parties(), func(id entry.HolderID) bool { return slices.Contains(b.Op.Parties(), id) })
}
