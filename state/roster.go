package state

import (
	"maps"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A Roster is a holder with every key that is, or was, its contact.
type Roster struct {
	Exists        bool
	Holder        rules.Holder
	Live, Removed map[sig.PublicKey]rules.Contact
}

func (v *view) roster(id entry.HolderID) *Roster {
	r := &Roster{Live: maps.Collect(v.Contacts(id)), Removed: maps.Collect(v.Tombstones(id))}
	r.Holder, r.Exists = v.Holder(id)
	return r
}

// ProveRoster returns the proof of a holder's Roster.
func (s *State) ProveRoster(id entry.HolderID) []byte {
	var v view
	v.reader.Trace(s.tree)
	v.roster(id)
	return v.reader.AppendProof(nil)
}

// VerifyRoster returns a holder's Roster in the state with this root.
func VerifyRoster(root [32]byte, id entry.HolderID, proof []byte) (*Roster, error) {
	var v view
	if err := v.reader.Open(root, proof); err != nil {
		return nil, err
	}
	r := v.roster(id)
	if err := v.reader.Finish(); err != nil {
		return nil, err
	}
	return r, nil
}
