package segment

import (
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
