package segment

import (
	"encoding/binary"
	"unicode/utf8"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// A form is what many record changes of a block have in common.
type form struct {
	code, kind, part byte
	// names has each field's name after its length. Each has a capacity of at least 32.
	names   [][]byte
	decodes bool
	// isPlain says that the form is for all of a record, and that package entry
	// parses every change of it whose range and values are valid.
	isPlain bool
}

const (
	maxFormLength = 3 + maxFormFields*(1+entry.MaxFieldName)
	maxKnownForms = 1024
)

// formOf remembers forms, since each block defines the same ones anew.
func (d *blockDecoder) formOf(definition []byte) *form {
	if len(definition) < 3 || len(definition) > maxFormLength {
		return new(form)
	}
	f := d.knownForms[string(definition)]
	if f == nil {
		if d.knownForms == nil || len(d.knownForms) == maxKnownForms {
			d.knownForms = map[string]*form{}
		}
		f = parseForm(definition)
		d.knownForms[string(definition)] = f
	}
	return f
}

func parseForm(definition []byte) *form {
	f := &form{code: definition[0], kind: definition[1], part: definition[2]}
	names := append(make([]byte, 0, len(definition)+32), definition[3:]...)
	var emptyFields entry.Fields
	for len(names) > 0 {
		end := 1 + int(names[0])
		if end > len(names) {
			return f
		}
		f.names = append(f.names, names[:end])
		emptyFields = append(append(emptyFields, names[:end]...), 0)
		names = names[end:]
	}
	f.decodes = true

	// The parser itself judges one change of the form, so its rules are not written again here.
	name := entry.Name{Kind: entry.Kind(f.kind), Range: number.IPv4.All()}
	sample := entry.Change{Op: &entry.RecordOp{Action: entry.Code(f.code), Name: name, Addresses: name.Range, Fields: emptyFields}}
	if parsed, err := entry.ParseChange(sample.Bytes()); err == nil && f.part == 0 {
		_, f.isPlain = parsed.Op.(*entry.RecordOp)
	}
	return f
}

// validValues reports whether every value in a text column is one that entry.Fields
// allows, but for its length. The zeros between them cannot lie inside a character.
func validValues(text []byte) bool {
	var all, control uint64
	rest := text
	for ; len(rest) >= 8; rest = rest[8:] {
		w := binary.LittleEndian.Uint64(rest)
		all, control = all|w, control|forbidden(w)
	}
	for _, c := range rest {
		all, control = all|uint64(c), control|forbidden(uint64(c))
	}
	return control&highBits == 0 && (all&highBits == 0 || utf8.Valid(text))
}

const (
	everyByte = 0x0101010101010101
	highBits  = 0x80 * everyByte
)

// forbidden sets the high bit of each byte that is a control character, other than zero or a newline.
func forbidden(w uint64) uint64 {
	low := w &^ highBits
	notZero, notNewline := low+0x7f*everyByte, (low^'\n'*everyByte)+0x7f*everyByte
	printable, isDelete := low+0x60*everyByte, low+everyByte
	return (notZero&notNewline&^printable | isDelete) &^ w
}
