package records

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
)

// An import chunk has only a few records for each shard. So those of consecutive chunks are
// gathered, and their places in the table are fetched together.

// An imported is a record of the import chunk at index. period is that of the last change before it.
type imported struct {
	entry.Imported
	index, period uint64
}

// gatherImported takes the records of the import chunk at index, if that was applied. Call addImported before anything else is done.
func (s *Shard) gatherImported(index uint64, records stage.ImportedRecords) {
	if s.lastImport.Kind != stage.Imported || s.lastImport.Index != index {
		return
	}
	for item := range records.All {
		item.Fields = rules.ImportedFields(&s.upper.meta, item)
		s.imported = append(s.imported, imported{item, index, uint64(s.lastImport.Holder)})
		if len(s.imported) == groupSize {
			s.addImported()
		}
	}
}

// addImported creates the records that were gathered. They fill the places of tombstones that had expired.
func (s *Shard) addImported() {
	if len(s.imported) == 0 {
		return
	}
	s.reserve(2*groupSize, 0) // an import prunes nothing, and may come amid a group
	s.fetchImported()
	var held *title
	for i := range s.imported {
		item := &s.imported[i]
		r, k := s.find(&item.Name)
		was := s.packedOf(r)
		if len(was) > 0 {
			was = s.reader.final(r, was, &item.Name, item.period*stage.ChunkSize)
		}
		if r.tag == 0 {
			s.claim(r, k, &item.Name)
			held = s.upper.covering(&item.Name.Range, held)
			r.title = idOf(held)
		}
		is := s.editor.Import(item.Imported, was, item.index)
		if s.plan.TakesNotes() {
			s.notes = s.notes.AddImport(item.index, item.Name, is)
		}
		s.store(r, is)
	}
	clear(s.imported) // nothing may still point into the chunk
	s.imported = s.imported[:0]
}

func (s *Shard) fetchImported() {
	var homes [groupSize]*record
	var chains [groupSize]*chain
	for i := range s.imported {
		name := &s.imported[i].Name
		k := s.keyOf(name)
		homes[i], chains[i] = &s.table.records[s.home(k.bits, k.tag)], s.chainOf(&name.Range)
	}
	for i := range s.imported {
		s.warmed += homes[i].bits + uint64(chains[i].length)
	}
}
