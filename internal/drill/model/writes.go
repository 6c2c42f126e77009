package model

import (
	"encoding/binary"
	"slices"
)

// write names a, as under "Values" in docs/spec/state.md.
func (s *State) write(a Act) Write {
	order := s.order(a.firstParty(), a.Keys) || a.Op == Move && s.order(a.Buyer, a.Keys)
	if a.Op == Enrol || a.Op == SetDetails && slices.Contains(a.Keys, a.Member.Key) {
		order = false
	}
	return Write{a.At, binary.BigEndian.Uint32(a.Keys[0][:]), order}
}

// writeOver is the write with which a replaces that of a holder, a contact or a contact's tombstone.
func (s *State) writeOver(a Act, old Write) Write {
	w := s.write(a)
	if s.Version >= 7 && old.Signer != w.Signer && old != (Write{}) && old.Index >= a.Stamp.Seen {
		w.Signer = 0
		s.Met[Case{What: "a write overlooked"}]++
	}
	return w
}
