package dense

import (
	"fmt"
	"sync"
)

// A Survey finds what some chunks, or some pieces, have in common. The zero Survey is ready
// for use by one goroutine. It keeps none of the memory that it is shown.
type Survey struct {
	ids, forms, spans        stringTally
	values, templates, words stringTally
	places                   tally[spread]
	// signers counts a holder's id followed by a key that signed for it.
	signers tally[struct{}]
	clock   clockSurvey

	scratch []byte
	tokens  [][]byte
}

// A Prelude codes and decodes, for many goroutines at once.
type Prelude struct {
	// ids are of holders, keys and contexts.
	ids table
	// A form is a first byte and the names of some fields. A span is a range's kind and size.
	forms, spans             table
	values, templates, words table
	places                   places
	signers                  signers
	clock                    clock

	indexed sync.Once
}

// tables returns the tables in the order in which they are sent, each with the part that its ranks go in.
func (p *Prelude) tables(yield func(part, *table) bool) {
	_ = yield(partID, &p.ids) && yield(partForm, &p.forms) && yield(partSpan, &p.spans) &&
		yield(partValue, &p.values) && yield(partTemplate, &p.templates) && yield(partWord, &p.words)
}

// index makes the maps that only an encoder needs.
func (p *Prelude) index() {
	for _, t := range p.tables {
		t.index()
	}
	p.places.index()
}

// Prelude returns what the survey has found so far, as it is sent. The same calls give the same bytes.
func (s *Survey) Prelude() []byte {
	// What is seen once costs less where it stands. A whole value must also beat its own words.
	const twice, often = 2, 4
	p := &Prelude{
		ids: s.ids.table(twice), forms: s.forms.table(twice), spans: s.spans.table(twice),
		values: s.values.table(often), templates: s.templates.table(twice), words: s.words.table(twice),
		clock: s.clock.clock(),
	}
	p.ids.index()
	p.places, p.signers = newPlaces(s.places.ranked(twice), &p.ids), newSigners(s.signers.ranked(twice), &p.ids)
	b, err := p.encode()
	if err != nil { // It is too large, and the empty one codes any input too.
		b, _ = new(Prelude).encode()
	}
	return b
}

func (p *Prelude) encode() ([]byte, error) {
	var w writer
	for part, t := range p.tables {
		w.table(part, t)
	}
	w.placeList(p.places)
	w.signerLists(p.signers)
	w.clockStamps(p.clock)
	return w.finish(MaxPrelude)
}

// ReadPrelude reads what Survey.Prelude returned, or fails.
func ReadPrelude(b []byte) (*Prelude, error) {
	p, r := new(Prelude), newReader(b, MaxPrelude)
	for part, t := range p.tables {
		*t = r.table(part)
	}
	p.places = r.placeList(p.ids.len())
	p.signers = r.signerLists(p.ids.len())
	p.clock = r.clockStamps()
	if err := r.finish(); err != nil {
		return nil, fmt.Errorf("a dense prelude is malformed: %w", err)
	}
	return p, nil
}
