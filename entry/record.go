package entry

import (
	"cmp"
	"errors"
	"fmt"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
)

// Kind says what a record describes.
type Kind uint8

// The kinds of record.
const (
	// KindHolding is a holding's own public fields. Every transfer drops it.
	KindHolding Kind = 0
	// KindAssignment is a use of part of a holding. A transfer may take it along.
	KindAssignment Kind = 1
)

func (k Kind) String() string {
	if k == KindHolding {
		return "holding"
	}
	return "assignment"
}

// MarshalText writes "holding" or "assignment".
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads what MarshalText writes.
func (k *Kind) UnmarshalText(text []byte) error {
	for *k = range KindAssignment + 1 {
		if k.String() == string(text) {
			return nil
		}
	}
	return fmt.Errorf("unknown kind of record %.40q: use holding or assignment", text)
}

// Name identifies a record for ever: its kind and the range it was created with.
type Name struct {
	Kind  Kind         `json:"kind"`
	Range number.Range `json:"range"`
}

func (n Name) String() string { return n.Kind.String() + " " + n.Range.String() }

// Append appends the kind's byte and the range.
func (n Name) Append(b []byte) []byte { return n.Range.Append(append(b, byte(n.Kind))) }

// Compare orders names by range, as number.Range.Compare does, then by kind.
func (n Name) Compare(m Name) int {
	return cmp.Or(n.Range.Compare(m.Range), cmp.Compare(n.Kind, m.Kind))
}

func (n *Name) read(r *codec.Reader) {
	n.Kind = Kind(r.Byte())
	r.RangeInto(&n.Range)
	if n.Kind > KindAssignment {
		r.Fail(fmt.Errorf("unknown kind of record %d", byte(n.Kind)))
	}
}

// RecordOp creates, edits or deletes a record at some of its addresses.
type RecordOp struct {
	// Action is CodeCreateRecord, CodeEditRecord or CodeDeleteRecord.
	Action Code
	Holder HolderID
	Name   Name
	// Addresses is Name.Range or a part of it.
	Addresses number.Range
	// Fields is all of a created record, what an edit writes, and empty for a delete.
	Fields Fields
}

// mergeFlag is the first field of a merge: the name "-merge", with no value. As a field,
// and not an opcode, it lets programs that do not know it still read and report the change.
const mergeFlag = "\x06-merge\x00"

// IsMerge reports whether o is a creation that keeps the other fields of a record that
// exists. That takes version 5 of the rules: before, it replaces, and only a forger
// or a leader of release 0.9.0 or earlier logs it.
func (o *RecordOp) IsMerge() bool { return o.Action == CodeCreateRecord && o.Fields.HasMergeFlag() }

// Replaces reports whether o wipes the fields that it does not name.
func (o *RecordOp) Replaces() bool { return o.Action != CodeEditRecord && !o.IsMerge() }

// HasMergeFlag reports whether a creation with these fields is a merge.
func (f Fields) HasMergeFlag() bool {
	return len(f) >= len(mergeFlag) && string(f[:len(mergeFlag)]) == mergeFlag
}

// WithMergeFlag returns the fields of a merge that writes f.
func (f Fields) WithMergeFlag() Fields { return append(Fields(mergeFlag), f...) }

// Code implements Op.
func (o *RecordOp) Code() Code { return o.Action }

// Parties implements Op.
func (o *RecordOp) Parties() []HolderID { return []HolderID{o.Holder} }

func (o *RecordOp) append(b []byte) []byte {
	part := o.Addresses != o.Name.Range
	b = codec.AppendBool(o.Name.Append(append(b, o.Holder[:]...)), part)
	if part {
		b = o.Addresses.Append(b)
	}
	return codec.AppendBytes(b, o.Fields)
}

func (o *RecordOp) read(r *codec.Reader) {
	o.Holder = r.Hash()
	o.Name.read(r)
	part := r.Bool()
	if part {
		o.Addresses = r.Range()
		if o.Addresses == o.Name.Range || !o.Name.Range.Contains(o.Addresses) {
			r.Fail(fmt.Errorf("addresses %s are not a smaller part of %s", o.Addresses, o.Name))
		}
	}
	if o.Action == CodeEditRecord {
		o.Fields = readEdits(r)
	} else {
		o.Fields = readFields(r)
	}
	if o.Action == CodeDeleteRecord && len(o.Fields) > 0 {
		r.Fail(errors.New("a delete carries no fields"))
	}
	if !part {
		o.Addresses = o.Name.Range // last, when the copy no longer stalls
	}
}

func (o *RecordOp) String() string {
	verb := map[Code]string{CodeCreateRecord: "create", CodeEditRecord: "edit", CodeDeleteRecord: "delete"}[o.Action]
	s := verb + " " + o.Name.String()
	if o.Addresses != o.Name.Range {
		s += " at " + o.Addresses.String()
	}
	s += " for " + o.Holder.Short()
	fields, keeps := o.Fields, ""
	if o.IsMerge() {
		fields, keeps = fields[len(mergeFlag):], " (keeps any other field, from rules version 5 on)"
	}
	if len(fields) > 0 {
		s += ": " + fields.String()
	}
	return s + keeps
}
