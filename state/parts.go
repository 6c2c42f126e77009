package state

import (
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// RecordParts returns a family's records in at most about count parts, which can be read
// at the same time. One after another they are Records(f.All()). They are cut where
// the family's holdings start, which the caller gives in order.
func (s *State) RecordParts(f number.Family, holdings []rules.Holding, count int) (parts []iter.Seq2[entry.Name, rules.Record]) {
	rest := f.All()
	for some := range slices.Chunk(holdings, len(holdings)/count+1) {
		if part, ok := rest.Below(some[0].Range); ok {
			parts = append(parts, s.recordsStartingIn(part))
			rest.First = some[0].Range.First
		}
	}
	return append(parts, s.recordsStartingIn(rest))
}

func (s *State) recordsStartingIn(r number.Range) iter.Seq2[entry.Name, rules.Record] {
	return func(yield func(entry.Name, rules.Record) bool) {
		for name, record := range s.Records(r) {
			if !name.Range.First.Less(r.First) && !yield(name, record) {
				return
			}
		}
	}
}

// WithoutRecords returns the layers above the records, which are a small part of a
// state. A change to anything but a record has the same outcome in them as in s.
func (s *State) WithoutRecords() (*State, error) {
	b := NewSerialBuilder()
	s.CopyUpper(b)
	return b.Build()
}

// An UpperWriter takes the layers above the records.
type UpperWriter interface {
	PutMeta(m rules.Meta)
	PutHolder(id entry.HolderID, h rules.Holder)
	PutContact(id entry.HolderID, key sig.PublicKey, c rules.Contact)
	PutMark(m rules.Mark)
	PutOrdered(subject rules.Subject, stamp entry.Stamp)
	PutHolding(h rules.Holding)
}

// CopyUpper gives b all of those layers, each holder before anything that names it.
func (s *State) CopyUpper(b UpperWriter) {
	b.PutMeta(*s.Meta())
	for id, h := range s.Holders() {
		b.PutHolder(id, h)
		for _, contacts := range []iter.Seq2[sig.PublicKey, rules.Contact]{s.Contacts(id), s.Tombstones(id)} {
			for key, c := range contacts {
				b.PutContact(id, key, c)
			}
		}
	}
	for m := range s.Marks() {
		b.PutMark(m)
	}
	for subject, stamp := range s.Orders() {
		b.PutOrdered(subject, stamp)
	}
	for _, family := range number.Families {
		for _, h := range s.Holdings(family.All(), nil) {
			b.PutHolding(h)
		}
	}
}
