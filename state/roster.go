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

// Contact returns the listed contact with this key, without its stamps, or else the zero one.
func (h *Holder) Contact(key sig.PublicKey) rules.Contact {
	for _, c := range h.Contacts {
		if c.Key == key {
			return rules.Contact{Live: true, Roles: c.Roles, Range: c.Range, Details: c.Details}
		}
	}
	return rules.Contact{}
}

// Authorizes reports whether keys have the authority that the rules ask of the listed contacts for op.
func (h *Holder) Authorizes(op entry.Op, keys []sig.PublicKey) bool {
	listed := func(key sig.PublicKey) (entry.Roles, bool) {
		c := h.Contact(key)
		return c.Roles.For(op, c.Range), c.Live
	}
	return rules.Party{Transfer: h.TransferThreshold, Manage: h.ManageThreshold, Contact: listed}.Authorizes(op, keys)
}

// Signatories returns the roster's holder, which has this identity, with its live contacts.
func (r *Roster) Signatories(id entry.HolderID) rules.Signatories {
	return rules.Signatories{ID: id, Holder: r.Holder, Contacts: r.Live}
}
