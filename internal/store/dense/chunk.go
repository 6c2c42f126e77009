package dense

import (
	"errors"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
)

// A chunk is its length in bytes, and then each entry by its kind. A change has one encoding, so
// whatever parses as one can be put together again from its parts. All else goes as it is.
const (
	kindUnknown = iota // spelled out
	kindSeal           // the root
	kindChange         // the form, context, stamp, operation and signatures
)

// chunkMemory is what the entries so far tell of the next.
type chunkMemory struct {
	// sealed is the size of the log after each seal.
	sealed              []uint64
	sinceSeal           int
	lastBack, lastPlace int
}

// kindContext lets the length of a batch, if it is regular, predict its seal.
func (m *chunkMemory) kindContext() int { return min(m.sinceSeal, 15) }

func (m *chunkMemory) note(kind byte, index uint64) {
	if m.sinceSeal++; kind == kindSeal {
		m.sealed, m.sinceSeal = append(m.sealed, index+1), 0
	}
}

type chunkEncoder struct {
	encoder
	chunkMemory
	stamps  []timed
	scratch []byte
}

type chunkDecoder struct {
	decoder
	chunkMemory
	pace pace
}

// contextID is the column of partID for changes' contexts. Those before it are for keys and blobs.
const contextID = 1 + blobKinds*runs

// appendForm appends an operation's code, and the names of its fields if it is on a record.
func appendForm(b []byte, op entry.Op) []byte {
	b = append(b, byte(op.Code()))
	if op, ok := op.(*entry.RecordOp); ok {
		for name, _, rest := op.Fields.Cut(); len(name) > 0; name, _, rest = rest.Cut() {
			b = codec.AppendBytes(b, name)
		}
	}
	return b
}

func isOnRecord(code entry.Code) bool {
	return code >= entry.CodeCreateRecord && code <= entry.CodeDeleteRecord
}

// parseChange returns the body of a change, or nil if b is none.
func parseChange(parser *entry.Decoder, b []byte, c *entry.Change) []byte {
	if entry.TypeOf(b) != entry.TypeChange {
		return nil
	}
	parser.Reuse = true
	body, _ := parser.Decode(b, c)
	return body
}

// AddChunk shows the survey the entries of a chunk. Where that starts does not matter to this version.
func (s *Survey) AddChunk(_ uint64, entries [][]byte) {
	var parser entry.Decoder
	var c entry.Change
	for _, b := range entries {
		if parseChange(&parser, b, &c) == nil {
			continue
		}
		s.scratch = appendForm(s.scratch[:0], c.Op)
		s.forms.add(s.scratch)
		s.ids.add(c.Context[:])
		var holder entry.HolderID // the first party, once they are all counted
		for _, holder = range slices.Backward(c.Op.Parties()) {
			s.ids.add(holder[:])
		}
		s.addSigners(holder, c.Signatures)
		if op, ok := c.Op.(*entry.RecordOp); ok {
			s.addPlace(op)
			for name, value, rest := op.Fields.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
				s.addText(value)
			}
		}
	}
}

func (e *chunkEncoder) chunk(first uint64, entries [][]byte, length int) {
	var parser entry.Decoder
	var c entry.Change
	e.number(partHeader, 0, uint64(length))
	for i, b := range entries {
		index, kind := first+uint64(i), byte(kindUnknown)
		if root, ok := entry.ParseSeal(b); ok {
			kind = kindSeal
			e.put(partRandom, randomValue, root[:])
		} else if body := parseChange(&parser, b, &c); body != nil {
			kind = kindChange
			e.change(index, &c, body)
		} else {
			e.spell(partKind, b)
		}
		e.symbol(partKind, e.kindContext(), kind)
		e.note(kind, index)
	}
	e.seqs(e.stamps)
}

func (d *chunkDecoder) chunk(first uint64, count int) [][]byte {
	d.length, d.pace = d.upTo(partHeader, 0, MaxPlain), d.reader.pace()
	b, entries := make([]byte, 0, d.length), make([][]byte, count)
	for i := 0; i < count && d.goesOn(b); i++ {
		index, start, kind := first+uint64(i), len(b), d.symbol(partKind, d.kindContext())
		switch kind {
		case kindSeal:
			b = append(append(b, byte(entry.TypeSeal)), d.take(partRandom, randomValue, idLength)...)
		case kindChange:
			b = d.change(b, index)
		default:
			b = append(b, d.spell(partKind)...)
		}
		entries[i] = b[start:len(b):len(b)]
		d.note(kind, index)
	}
	if len(b) != d.length {
		d.fail(errLength)
	}
	return entries
}

func (e *chunkEncoder) change(index uint64, c *entry.Change, body []byte) {
	e.scratch = appendForm(e.scratch[:0], c.Op)
	e.pick(partForm, 0, &e.forms, e.scratch)
	e.pick(partID, contextID, &e.ids, c.Context[:])
	e.seen(index, c.Stamp.Seen)
	e.stamps = append(e.stamps, timed{c.Stamp, index})

	var holder int
	if op, ok := c.Op.(*entry.RecordOp); ok {
		holder = e.address(op)
		for name, value, rest := op.Fields.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
			e.text(name, value)
		}
	} else {
		e.scratch = c.Stamp.Append(e.scratch[:0])
		holder = e.blob(foldedBlob(int(c.Op.Code())), body[2+len(c.Context)+len(e.scratch):], 0)
	}
	e.signatures(c.Op.Code(), holder, c.Signatures)
}

func (d *chunkDecoder) change(b []byte, index uint64) []byte {
	first, names := d.form(0)
	code := entry.Code(first)
	context, _ := d.pick(partID, contextID, &d.ids)
	seen := d.seen(index)
	b = append(append(b, byte(entry.TypeChange), first), context...)
	b = entry.Stamp{Seen: seen, Seq: d.seq(&d.pace, index, seen)}.Append(b)

	var holder int
	if isOnRecord(code) {
		var start int
		b, holder = d.address(b)
		for b, start = openLength(b); len(names) > 0 && d.goesOn(b); {
			var name []byte
			name, names = cutName(names)
			b = d.text(b, name)
		}
		b = closeLength(b, start)
	} else {
		b, holder = d.blob(foldedBlob(int(code)), b, len(b))
	}
	return d.signatures(b, code, holder)
}

func (d *decoder) form(context int) (first byte, names []byte) {
	form, _ := d.pick(partForm, context, &d.forms)
	if len(form) == 0 {
		d.fail(errors.New("a form is empty"))
		return 0, nil
	}
	return form[0], form[1:]
}
