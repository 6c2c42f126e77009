package client

import (
	"encoding/json"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
)

// idsExt ends the name of a JSON list of IDs. It notes changes that are too many for a note each, and that their caller keeps.
const idsExt = ".ids"

// KeepIDs notes that the changes with these IDs are about to be sent.
func (p Pending) KeepIDs(ids []entry.ID) error {
	if len(ids) == 0 {
		return nil
	}
	file, err := json.Marshal(ids)
	if err == nil {
		err = durable.Reporting.MkdirAll(p.dir, 0o700)
	}
	if err != nil {
		return err
	}
	// A list is named by its content and never edited, so commands that run together lose none of each other's.
	return durable.Reporting.WriteFile(filepath.Join(p.dir, entry.Sum("cadastre/pending-ids/v1\n", file).Short()+idsExt), file, 0o600)
}

// ForgetIDs takes changes whose outcome is known off the lists that KeepIDs wrote.
func (p Pending) ForgetIDs(settled map[entry.ID]bool) error {
	return p.eachList(func(path string, ids []entry.ID) error {
		left := slices.DeleteFunc(ids, func(id entry.ID) bool { return settled[id] })
		if len(left) == len(ids) {
			return nil
		}
		if err := p.KeepIDs(left); err != nil {
			return err
		}
		return removeNote(path)
	})
}

// Sent returns the IDs that Keep and KeepIDs have noted.
func (p Pending) Sent() (map[entry.ID]bool, error) {
	changes, err := p.Changes()
	if err != nil {
		return nil, err
	}
	sent := map[entry.ID]bool{}
	for _, change := range changes {
		sent[change.ID()] = true
	}
	return sent, p.eachList(func(_ string, ids []entry.ID) error {
		for _, id := range ids {
			sent[id] = true
		}
		return nil
	})
}

func (p Pending) eachList(do func(path string, ids []entry.ID) error) error {
	paths, err := p.list(idsExt)
	if err != nil {
		return err
	}
	for _, path := range paths {
		ids, err := durable.Load(path, func(file []byte) (ids []entry.ID, err error) {
			err = json.Unmarshal(file, &ids)
			return ids, err
		})
		if err != nil {
			return unreadNote(err)
		}
		if err := do(path, ids); err != nil {
			return err
		}
	}
	return nil
}
