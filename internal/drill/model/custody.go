package model

import (
	"encoding/hex"
	"slices"
	"strings"
)

// breaksCustody tests a, which would leave the state after.
func (s *State) breaksCustody(a Act, after *State) bool {
	custodians, forPool := s.custodians(), a.Op != Enrol && a.Holder == Pool
	key, writesMark := custodyMark(a.Fields["custody"])
	if s.Version >= 5 && a.Op == Enrol && !writesMark {
		return a.Fields["custody-id"] != "" || Count(a.Setup.Members, func(m Member) bool { return slices.Contains(custodians, m.Key) }) > 0
	}
	if len(custodians) == 0 && !forPool {
		return false
	}
	_, hasMark := custodyMark(s.Holders[a.Holder].Fields["custody"].Value)
	switch a.Op {
	case Enrol:
		proper := key == custodians[0] && len(a.Setup.Members) == 1 && a.Setup.Members[0].Key == key && a.Flag
		return writesMark && !proper
	case SetFields:
		isContact := func(k Key) bool { return s.Contacts[Seat{a.Holder, k}].Live }
		return writesMark || a.names("custody-id") ||
			a.names("custody") && hasMark && Count(custodians, isContact) > 0 ||
			a.names("custodian-keys") && forPool && len(custodians)+len(after.custodians()) > 0
	case AddContact, PutContact:
		approves := func(k Key) bool { return !slices.Contains(custodians, k) && s.Has(Pool, k, RoleTransfer) }
		return hasMark && Count(slices.Concat(a.Keys, a.discounted), approves) == 0
	}
	return false
}

func (s *State) custodians() (keys []Key) {
	for line := range strings.SplitSeq(s.Holders[Pool].Fields["custodian-keys"].Value, "\n") {
		if k, ok := hexKey(line); ok {
			keys = append(keys, k)
		}
	}
	return keys
}

func custodyMark(value string) (Key, bool) {
	text, marked := strings.CutPrefix(value, "first given to key ")
	k, ok := hexKey(text)
	return k, marked && ok
}

func hexKey(text string) (Key, bool) {
	b, err := hex.DecodeString(text)
	if err != nil || len(b) != len(Key{}) {
		return Key{}, false
	}
	return Key(b), true
}

// takesCustody reports whether the order a gives the custodian a holder which signs for itself, or any holder to a former custodian.
func (s *State) takesCustody(a Act) bool {
	custodians, given := s.custodians(), a.Seats
	if a.addsContact() {
		given = []Seat{a.Seat()}
	}
	signsForItself := func(holder Hash) bool {
		for seat, c := range s.Contacts {
			if seat.Holder == holder && c.Live && !slices.Contains(custodians, seat.Key) {
				return true
			}
		}
		_, hasMark := custodyMark(s.Holders[holder].Fields["custody"].Value)
		return !hasMark
	}
	return Count(given, func(seat Seat) bool {
		return slices.Contains(custodians, seat.Key) && (seat.Key != custodians[0] || signsForItself(seat.Holder))
	}) > 0
}
