package scan

import (
	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
)

// nameParties notes those of the change in hand. The common ones are spared the allocation in Parties.
func (s *sorter) nameParties(place uint16, id *entry.ID) {
	if !s.names {
		return
	}
	switch op := s.change.Op.(type) {
	case *entry.RecordOp:
		s.name(place, op.Holder)
	case *entry.SetFields:
		s.name(place, op.Holder)
	case *entry.AddContact:
		s.name(place, op.Holder)
	case *entry.RemoveContact:
		s.name(place, op.Holder)
	case *entry.Transfer:
		if s.name(place, op.From); op.To != op.From {
			s.name(place, op.To)
		}
	case *entry.Enrol:
		s.name(place, *id)
	default:
		s.name(place, bases.Distinct(op.Parties())...)
	}
}

// nameImported notes the holders in b, if that is an import chunk.
func (s *sorter) nameImported(place uint16, b []byte) {
	if !s.names || entry.TypeOf(b) != entry.TypeImport {
		return
	}
	if _, items, err := entry.AppendImport(s.items[:0], b); err == nil {
		s.items, s.holders = items, bases.AppendImported(s.holders[:0], items)
		s.name(place, bases.Distinct(s.holders)...)
	}
}

func (s *sorter) name(place uint16, holders ...entry.HolderID) {
	for _, holder := range holders {
		s.chunk.Named = append(s.chunk.Named, stage.Named{Place: place, Holder: holder})
	}
}
