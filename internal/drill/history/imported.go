package history

import (
	"fmt"

	"meridian.example/cadastre/entry"
)

// An imported registry has all its holders, blocks and records from the founding.
// The trustees then give each holder its keys, and everything after that is an edit.

func handleOf(holder int32) string { return fmt.Sprintf("ORG-%d", holder+1) }

// manifest returns the import of the whole layout, and the hash of its first chunk.
func (w *world) manifest() (first entry.Hash, chunks [][]byte, err error) {
	var m entry.Manifest
	text := newRandom(w.Seed, streamImport, 0)
	add := func(item entry.Imported) {
		if err == nil {
			err = m.Add(item)
		}
	}
	for holder := range int32(w.layout.holders) {
		fields := entry.Fields{}.With(entry.FieldHandle, handleOf(holder)).With("name", w.words.text(text.next()))
		add(entry.Imported{What: entry.ImportHolder, Holder: entry.ImportedHolder(handleOf(holder)), Fields: fields})
	}
	for _, b := range w.layout.blocks {
		add(entry.Imported{What: entry.ImportHolding, Holder: entry.ImportedHolder(handleOf(b.home)), Name: entry.Name{Range: b.Range}})
	}
	for _, n := range w.layout.byBlock {
		fields := entry.Fields{}.With("descr", w.words.text(text.next())).With("netname", w.words.text(text.next()))
		add(entry.Imported{What: entry.ImportRecord, Name: w.layout.name(w.layout.places[n]), Fields: fields})
	}
	first, chunks = m.Finish()
	return first, chunks, err
}

// adoptImport starts the planner with all that was imported.
func (p *planner) adoptImport() {
	for holder := range int32(p.layout.holders) {
		p.members = append(p.members, member{owner: p.keys, staff: p.keys + 1, id: entry.ImportedHolder(handleOf(holder))})
		p.keys += 2
	}
	for _, b := range p.layout.blocks {
		p.owners = append(p.owners, b.home)
	}
	founded := momentAt(p.size-1, p.size-1)
	for _, place := range p.layout.places {
		p.slots = append(p.slots, slot{floor: founded, signer: p.members[p.owners[place.block]].owner, block: place.block})
	}
}

// bind gives the next imported holder its keys.
func (p *planner) bind(m *move) {
	m.kind = moveBind
	m.holder = int32(len(p.memberMoves))
	p.memberMoves = append(p.memberMoves, movesOfMember{enrolment: *m})
}
