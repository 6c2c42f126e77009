package stage

import (
	"encoding/binary"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// Whether a claim is false depends on what several stages hold (rules/irregular_facts.go). So each
// stage notes what it does to the registry's facts. A note is never longer than its entry and verdict.

// Notes is a list of Note, in order of index.
type Notes []byte

// A Note is something that an entry did, on which a later claim may depend.
type Note struct {
	Index uint64
	Kind  NoteKind
	// Numbers are those that were transferred or written.
	Numbers number.Range
	// Holder received them, or set its country.
	Holder entry.HolderID
	// Seen is how many entries the transfer's signers answer for.
	Seen uint64
	// Record is the name of the holding's record that was written.
	Record number.Range
	// Text is the entry.Fields that were written, or else the country that the holder had before.
	Text []byte
}

// NoteKind says what a Note is about.
type NoteKind uint8

// The kinds of note.
const (
	// Transferred numbers lose their holding's facts.
	Transferred NoteKind = iota
	// SetCountry is for a holder's country.
	SetCountry
	// EditedFacts keeps the facts that it does not name, and ReplacedFacts removes them.
	EditedFacts
	ReplacedFacts
)

func (list Notes) begin(index uint64, kind NoteKind) Notes {
	return binary.AppendUvarint(append(list, byte(kind)), index)
}

// AddTransfer notes some numbers that a holder received.
func (list Notes) AddTransfer(index, seen uint64, numbers number.Range, to *entry.HolderID) Notes {
	return numbers.Append(binary.AppendUvarint(append(list.begin(index, Transferred), to[:]...), index-seen))
}

// AddCountry notes the country that a holder had until the change at index.
func (list Notes) AddCountry(index uint64, holder *entry.HolderID, former string) Notes {
	return codec.AppendBytes(append(list.begin(index, SetCountry), holder[:]...), former)
}

// AddWrite notes what a record change with this outcome did to a holding's facts.
func (list Notes) AddWrite(meta *rules.Meta, a *rules.Act, op *entry.RecordOp, out *rules.Outcome) Notes {
	facts, replaces, written := rules.FactsWritten(meta, a, op, out)
	kind := EditedFacts
	if replaces {
		kind = ReplacedFacts
	}
	for _, numbers := range written {
		list = list.begin(a.Index, kind).endFacts(op.Name.Range, numbers, facts)
	}
	return list
}

// AddImport notes the facts that the import chunk at index gave a record.
func (list Notes) AddImport(index uint64, name entry.Name, is rules.Record) Notes {
	if name.Kind != entry.KindHolding {
		return list
	}
	for p := range is.Pieces(name) {
		if cell := p.Cell.Open(); cell.Last.Index == index && cell.Fields.HasFacts() {
			var room [128]byte
			list = list.begin(index, ReplacedFacts).endFacts(name.Range, p.Range, cell.Fields.AppendFacts(room[:0]))
		}
	}
	return list
}

func (list Notes) endFacts(record, numbers number.Range, facts entry.Fields) Notes {
	return codec.AppendBytes(numbers.Append(record.Append(list)), facts)
}

// All yields the notes. Each lasts until the next, and its Text aliases the list.
func (list Notes) All(yield func(*Note) bool) {
	var n Note
	for r := codec.NewReader(list); r.Len() > 0; {
		n = Note{Kind: NoteKind(r.Byte()), Index: r.Uint()}
		switch n.Kind {
		case Transferred:
			n.Holder, n.Seen, n.Numbers = r.Hash(), n.Index-r.Uint(), r.Range()
		case SetCountry:
			n.Holder, n.Text = r.Hash(), r.Bytes()
		default:
			n.Record, n.Numbers, n.Text = r.Range(), r.Range(), r.Bytes()
		}
		if !yield(&n) {
			return
		}
	}
}
