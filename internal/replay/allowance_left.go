package replay

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// A replay without a ruling applies the changes that fell under it. However narrow each is, a flood of
// them would fill its memory, so their size is taken from the allowance beforehand.
const (
	// fallenBytes is what a change takes in a state, besides its own bytes.
	fallenBytes = 128
	// tableContactBytes is what each further contact of one change takes, in the state and in every shard of the records.
	// A replay of authority builds no state, and has one shard.
	tableContactBytes, authorityContactBytes = 1 << 10, 200
)

// AllowanceLeft is what the verdicts from an index on leave of an allowance for WithoutRuling, or ErrTooWide.
func (l *Ledger) AllowanceLeft(from uint64, allowance Cost) (Cost, error) {
	return l.allowanceLeft(from, allowance, tableContactBytes, func(*Line) bool { return true })
}

// AuthorityLeft is AllowanceLeft for JudgeAuthority.
func (l *Ledger) AuthorityLeft(from uint64, allowance Cost) (Cost, error) {
	var decoder entry.Decoder
	var change entry.Change
	return l.allowanceLeft(from, allowance, authorityContactBytes, func(line *Line) bool {
		if !line.Decode(&decoder, &change) {
			return false
		}
		_, byNumber := entry.Addresses(change.Op)
		return !byNumber
	})
}

func (l *Ledger) allowanceLeft(from uint64, left Cost, eachContact int64, applies func(*Line) bool) (Cost, error) {
	_, first := l.Finder().From(from)
	for line := range l.Lines(first) {
		if failsUnderAnyRuling(line.Fault) || !applies(line) {
			continue
		}
		left.Bytes -= line.fallenSize(eachContact)
		if left.Bytes < 0 {
			return left, ErrTooWide
		}
	}
	return left, l.Err()
}

// FloodedAt is the index at which the changes that fell, from one index on, take more than so many bytes, or else end.
func (l *Ledger) FloodedAt(from, end uint64, bytes int64) (uint64, error) {
	_, first := l.Finder().From(from)
	for line := range l.Lines(first) {
		if line.Index >= end {
			break
		}
		if !failsUnderAnyRuling(line.Fault) {
			bytes -= line.fallenSize(tableContactBytes)
		}
		if bytes < 0 {
			return line.Index, nil
		}
	}
	return end, l.Err()
}

func (l *Line) fallenSize(eachContact int64) int64 {
	contacts := 0
	if code := l.Code(); code == entry.CodeEnrol || code == entry.CodeBindKeys {
		contacts = furtherContacts(opOf(l.action))
	}
	return fallenSize(l.Size(), contacts, eachContact)
}

// fallenSize is about what a change that fell takes in a state that has it.
func fallenSize(bytes, contacts int, eachContact int64) int64 {
	return fallenBytes + int64(bytes) + eachContact*int64(contacts)
}

// furtherContacts counts the contacts that a change adds, after its first.
func furtherContacts(op entry.Op) int {
	switch op := op.(type) {
	case *entry.Enrol:
		return max(0, len(op.Setup.Contacts)-1)
	case *entry.BindKeys:
		return max(0, len(op.Bindings)-1)
	}
	return 0
}

func failsUnderAnyRuling(fault rules.Fault) bool {
	switch fault {
	case rules.Malformed, rules.Unsigned, rules.WrongContext, rules.FutureStamp, rules.Expired:
		return true
	}
	return false
}
