package history

import (
	"cmp"
	"errors"
	"fmt"

	"meridian.example/cadastre/entry"
)

// An imported registry has all its holders, blocks and records from the founding.
// The trustees then give each holder its keys, and the everyday traffic begins.

const (
	maxRecords = 200_000_000
	// recordsPerHolder is that of the five regional registries together.
	recordsPerHolder = 167
	// maxBound is the most holders that one order gives their keys.
	maxBound = 128
)

func (w *world) imports() bool { return w.Records > 0 || w.shape.imported }

// sizeImport fills in whichever of Records and Holders follows from the other.
func (o *Options) sizeImport() error {
	if o.Records == 0 && o.Holders == 0 {
		return nil
	}
	o.Records = cmp.Or(o.Records, min(o.Holders, maxRecords/recordsPerHolder)*recordsPerHolder)
	o.Holders = cmp.Or(o.Holders, max(o.Records/recordsPerHolder, 1))
	switch {
	case o.Holders < 1 || o.Records < o.Holders || o.Records > maxRecords:
		return fmt.Errorf("cannot import %d records of %d holders: ask for at least one for each holder, and at most %d", o.Records, o.Holders, maxRecords)
	case o.RecordFactor != 1:
		return errors.New("--records says how many records there are: leave out --record-factor")
	case o.boundAtOnce() > maxBound:
		return fmt.Errorf("%d changes are too few to give %d holders their keys: ask for at least %d", o.Changes, o.Holders, 4*(o.Holders/maxBound+1))
	}
	return nil
}

// boundAtOnce is how many holders get their keys in one order, so that the orders are at most a quarter of the changes.
func (o Options) boundAtOnce() int { return (max(o.Holders, 1)-1)/int(o.Changes/4) + 1 }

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
		var fields entry.Fields
		if w.Records > 0 {
			fields = w.regionalFields(&text)
		} else {
			fields = fields.With("descr", w.words.text(text.next())).With("netname", w.words.text(text.next()))
		}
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
	if p.mix.trades > 0 { // a restore would repeat every deed, so such a history needs a carrier
		p.deeds = make([]move, len(p.owners))
	}
	founded := momentAt(p.size-1, p.size-1)
	for _, place := range p.layout.places {
		p.slots = append(p.slots, slot{floor: founded, signer: p.members[p.owners[place.block]].owner, block: place.block})
	}
}

// bind gives the next imported holders their keys.
func (p *planner) bind(m *move) {
	m.kind = moveBind
	m.holder = int32(len(p.memberMoves))
	m.subject = int32(min(p.boundAtOnce(), len(p.members)-len(p.memberMoves)))
	for range m.subject {
		p.memberMoves = append(p.memberMoves, movesOfMember{enrolment: *m})
	}
}
