package rules

import (
	"bytes"
	"iter"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
)

// Table is the fields of a holder or record, each with the stamp of its last
// write: (length, name, length, value, seen, seq), in ascending order of name.
// The stamp is zero until the first edit. A removed field has an empty value.
type Table []byte

// Field is one row of a Table. Name and Value alias it.
type Field struct {
	Name, Value []byte
	Stamp       entry.Stamp
}

// Rows yields every row, removed fields included.
func (t Table) Rows() iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for r := codec.NewReader(t); r.Len() > 0; {
			if f := (Field{r.Bytes(), r.Bytes(), entry.Stamp{Seen: r.Uint(), Seq: r.Uint()}}); len(f.Name) == 0 || !yield(f) {
				return
			}
		}
	}
}

// Get is the value of a field, or "".
func (t Table) Get(name string) string { return string(t.value(name)) }

func (t Table) value(name string) []byte {
	for f := range t.Rows() {
		if string(f.Name) == name {
			return f.Value
		}
	}
	return nil
}

// Map is the fields that have a value.
func (t Table) Map() map[string]string {
	m := make(map[string]string)
	for f := range t.Rows() {
		if len(f.Value) > 0 {
			m[string(f.Name)] = string(f.Value)
		}
	}
	return m
}

// hasValueBeyond reports whether t has a value in any field but those named.
func (t Table) hasValueBeyond(named entry.Fields) bool {
	name, _, rest := named.Cut()
	for f := range t.Rows() {
		for len(name) > 0 && bytes.Compare(name, f.Name) < 0 {
			name, _, rest = rest.Cut()
		}
		if len(f.Value) > 0 && !bytes.Equal(name, f.Name) {
			return true
		}
	}
	return false
}

// Outdated reports whether another field was written or removed after the one of that name.
func (t Table) Outdated(name string) bool {
	for f := range t.Rows() {
		if string(f.Name) == name {
			return f.Stamp.Less(t.highest(entry.Stamp{}))
		}
	}
	return false
}

// highest is the highest of floor and the rows' stamps.
func (t Table) highest(floor entry.Stamp) entry.Stamp {
	for at := 0; at < len(t); {
		_, nameEnd := codec.BytesAt(t, at)
		_, stampAt := codec.BytesAt(t, nameEnd)
		var stamp entry.Stamp
		stamp, at = readStamp(t, stampAt)
		floor = floor.Max(stamp)
	}
	return floor
}

func appendRow(b, name, value []byte, stamp entry.Stamp) []byte {
	return stamp.Append(codec.AppendBytes(codec.AppendBytes(b, name), value))
}

// appendTable appends the table of a new object.
func appendTable(b []byte, fields entry.Fields) []byte {
	for name, value, rest := fields.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
		if len(value) > 0 {
			b = appendRow(b, name, value, entry.Stamp{})
		}
	}
	return b
}

// appendEdited appends t with edits written over it. It reports false if stamp
// does not exceed that of every field named.
func (t Table) appendEdited(b []byte, edits entry.Fields, stamp entry.Stamp) ([]byte, bool) {
	for name, value, more := edits.Cut(); len(name) > 0; name, value, more = more.Cut() {
		at, stampAt, end := t.find(name)
		if end > at {
			if was, _ := readStamp(t, stampAt); !was.Less(stamp) {
				return b, false
			}
		}
		b = appendRow(append(b, t[:at]...), name, value, stamp)
		t = t[end:]
	}
	return append(b, t...), true
}

// withoutEmptied is t less the rows of removed fields whose stamps floor makes needless.
func (t Table) withoutEmptied(floor entry.Stamp) (kept Table) {
	for f := range t.Rows() {
		if len(f.Value) > 0 || floor.Less(f.Stamp) {
			kept = appendRow(kept, f.Name, f.Value, f.Stamp)
		}
	}
	return kept
}

func emptiesAField(edits entry.Fields) bool {
	for name, value, rest := edits.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
		if len(value) == 0 {
			return true
		}
	}
	return false
}

// find returns where a field's row begins, has its stamp and ends. If there is
// none, it begins and ends where it would go. Replay spends much of its time
// here, so the rows before it are passed over and not decoded.
func (t Table) find(name []byte) (at, stampAt, end int) {
	for ; at < len(t); at = end {
		nameAt, nameEnd := codec.BytesAt(t, at)
		_, stampAt = codec.BytesAt(t, nameEnd)
		end = codec.SkipPairAt(t, stampAt)
		if end > len(t) {
			break
		}
		if t[nameAt] < name[0] {
			continue
		}
		if order := bytes.Compare(t[nameAt:nameEnd], name); order == 0 {
			return at, stampAt, end
		} else if order > 0 {
			break
		}
	}
	return at, at, at
}

func readStamp(b []byte, at int) (s entry.Stamp, next int) {
	s.Seen, at = codec.UintAt(b, at)
	s.Seq, at = codec.UintAt(b, at)
	return s, at
}
