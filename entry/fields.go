package entry

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"meridian.example/cadastre/internal/base/codec"
)

// Limits of one field.
const (
	MaxFieldName  = 32
	MaxFieldValue = 8192
)

// FieldHandle is the holder's field that carries its handle.
const FieldHandle = "handle"

// Fields is public text by name, in wire form: (length, name, length, value)
// pairs in ascending order of name. Names are made of a-z, 0-9 and "-". Values
// are UTF-8 with no ASCII control character but the newline, which separates
// the lines of a repeated attribute. Writing an empty value removes the field.
type Fields []byte

// NewFields encodes values. Check tells whether they are acceptable.
func NewFields(values map[string]string) Fields {
	var f Fields
	for _, name := range slices.Sorted(maps.Keys(values)) {
		f = f.With(name, values[name])
	}
	return f
}

// With appends a field whose name sorts after those already in f.
func (f Fields) With(name, value string) Fields {
	return codec.AppendBytes(codec.AppendBytes(f, name), value)
}

// Cut returns the first field and the rest. The name is empty if there is none.
func (f Fields) Cut() (name, value []byte, rest Fields) {
	nameAt, nameEnd := codec.BytesAt(f, 0)
	valueAt, end := codec.BytesAt(f, nameEnd)
	if end > len(f) {
		return nil, nil, nil
	}
	return f[nameAt:nameEnd:nameEnd], f[valueAt:end:end], f[end:]
}

// All yields each name and value in order.
func (f Fields) All() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for name, value, rest := f.Cut(); len(name) > 0 && yield(string(name), string(value)); {
			name, value, rest = rest.Cut()
		}
	}
}

// Map decodes f.
func (f Fields) Map() map[string]string { return maps.Collect(f.All()) }

func (f Fields) String() string {
	var parts []string
	for name, value := range f.All() {
		parts = append(parts, fmt.Sprintf("%s=%q", name, value))
	}
	return strings.Join(parts, ", ")
}

// Check reports the first field that breaks the rules above.
func (f Fields) Check() error {
	var previous []byte
	for len(f) > 0 {
		name, value, rest := f.Cut()
		switch {
		case value == nil:
			return errors.New("a field is cut short")
		case !validName(name):
			return fmt.Errorf("field name %.40q must be 1 to %d of a-z, 0-9 and -", name, MaxFieldName)
		case previous != nil && bytes.Compare(previous, name) >= 0:
			return fmt.Errorf("field %q is repeated or out of order", name)
		case len(value) > MaxFieldValue:
			return fmt.Errorf("field %q has %d bytes, and the limit is %d", name, len(value), MaxFieldValue)
		case !IsText(value):
			return fmt.Errorf("field %q must be UTF-8 with no control character but the newline", name)
		}
		previous, f = name, rest
	}
	return nil
}

var nameBytes = func() (allowed [256]bool) {
	for _, c := range "abcdefghijklmnopqrstuvwxyz0123456789-" {
		allowed[c] = true
	}
	return allowed
}()

func validName(name []byte) bool {
	for _, c := range name {
		if !nameBytes[c] {
			return false
		}
	}
	return len(name) > 0 && len(name) <= MaxFieldName
}

// IsText reports whether value is UTF-8 with no control character but the newline, as a field's must be.
func IsText(value []byte) bool {
	if len(value) < 8 {
		return validBytes(value)
	}
	// Eight bytes at a time; the last eight may overlap those before.
	all := binary.LittleEndian.Uint64(value[len(value)-8:])
	control := controls(all)
	for rest := value; len(rest) > 8; rest = rest[8:] {
		w := binary.LittleEndian.Uint64(rest)
		all, control = all|w, control|controls(w)
	}
	if control != 0 {
		return validBytes(value)
	}
	return all&(0x80*everyByte) == 0 || utf8.Valid(value)
}

const everyByte = 0x0101010101010101

// controls is not 0 if one of w's bytes is below 0x20 or is 0x7f.
func controls(w uint64) uint64 {
	low := w & (0x7f * everyByte)
	return (^(low + 0x60*everyByte) | (low + everyByte)) &^ w & (0x80 * everyByte)
}

func validBytes(value []byte) bool {
	for _, c := range value {
		if c < ' ' && c != '\n' || c == 0x7f {
			return false
		}
	}
	return utf8.Valid(value)
}

func readFields(r *codec.Reader) Fields {
	f := Fields(r.Bytes())
	r.Fail(f.Check())
	return f
}

// readEdits reads fields of which there must be at least one.
func readEdits(r *codec.Reader) Fields {
	f := readFields(r)
	if len(f) == 0 {
		r.Fail(errors.New("it names no field"))
	}
	return f
}
