// Package history checks what a replica says has happened to some numbers or to
// a holder. It does no I/O and reads no clock.
//
// Each item is a log entry with its inclusion proof, so a replica can invent
// nothing. It can leave items out: only reading the whole log shows that a
// history is complete. Whether a recovery set an entry aside is proven either
// way, against the quarantine root that the trustees signed.
package history

import (
	"fmt"
	"iter"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A Subject is what a history is about: Range if that is valid, Handle if that is set, or else Holder.
type Subject struct {
	Range  number.Range
	Holder entry.HolderID
	// Handle asks for the changes that gave any holder this handle, and that a recovery set
	// aside. They lead to a holder that the registry no longer has under that name.
	Handle string
}

// ParseSubject reads numbers as people write them, a holder's id, or a handle.
func ParseSubject(text string) (Subject, error) {
	q, err := state.ParseTyped(text)
	if err != nil {
		return Subject{}, err
	}
	if q.Kind != state.QueryNumbers && q.Kind != state.QueryHolder || q.After != "" || q.Limit != 0 {
		return Subject{}, fmt.Errorf("%.100q is not an address, prefix, range, AS number, holder's id or handle", text)
	}
	return Subject{q.Range, q.Holder, q.Handle}, nil
}

func (s Subject) String() string {
	if s.Range.Valid() {
		return s.Range.String()
	}
	if s.Handle != "" {
		return "holder:" + s.Handle
	}
	return "holder:" + s.Holder.String()
}

// MarshalText is String.
func (s Subject) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText is ParseSubject.
func (s *Subject) UnmarshalText(text []byte) (err error) {
	*s, err = ParseSubject(string(text))
	return err
}

// Meets reports whether s and t share a number, or are one holder.
func (s Subject) Meets(t Subject) bool {
	if s.Range.Family != 0 {
		return s.Range.Overlaps(t.Range)
	}
	return s == t
}

// A Scanner finds what entries are about. Reusing one saves allocations.
type Scanner struct {
	decoder entry.Decoder
	change  entry.Change
}

// Subjects yields the numbers and the holders that an entry names.
func (sc *Scanner) Subjects(logged []byte) iter.Seq[Subject] {
	return func(yield func(Subject) bool) { sc.each(logged, yield) }
}

// Concerns reports whether an entry belongs in the history of s.
func (sc *Scanner) Concerns(logged []byte, s Subject) (found bool) {
	if s.Handle != "" {
		return sc.givesHandle(logged, s.Handle)
	}
	sc.each(logged, func(t Subject) bool {
		found = s.Meets(t)
		return !found
	})
	return found
}

func (sc *Scanner) givesHandle(logged []byte, handle string) bool {
	if _, err := sc.decoder.Decode(logged, &sc.change); err != nil {
		return false
	}
	var fields entry.Fields
	switch op := sc.change.Op.(type) {
	case *entry.Enrol:
		fields = op.Fields
	case *entry.SetFields:
		fields = op.Fields
	}
	return rules.FoldHandle(fields.Map()[entry.FieldHandle]) == rules.FoldHandle(handle)
}

func (sc *Scanner) each(logged []byte, yield func(Subject) bool) {
	switch entry.TypeOf(logged) {
	case entry.TypeImport:
		_, items, _ := entry.ParseImport(logged) // junk names nothing
		for _, item := range items {
			if !eachImported(item, yield) {
				return
			}
		}
	case entry.TypeChange:
		if _, err := sc.decoder.Decode(logged, &sc.change); err != nil {
			return
		}
		if op, ok := sc.change.Op.(*entry.RecordOp); ok { // nearly all of a log
			_ = yield(Subject{Range: op.Addresses}) && yield(Subject{Holder: op.Holder})
			return
		}
		if r, ok := entry.Addresses(sc.change.Op); ok && !yield(Subject{Range: r}) {
			return
		}
		for _, id := range sc.change.Parties() {
			if !yield(Subject{Holder: id}) {
				return
			}
		}
	}
}

func eachImported(item entry.Imported, yield func(Subject) bool) bool {
	return (item.What == entry.ImportHolder || yield(Subject{Range: item.Name.Range})) &&
		(item.What == entry.ImportRecord || item.What == entry.ImportSet || yield(Subject{Holder: item.Holder}))
}
