package state

import (
	"iter"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trie"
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
	for h := range s.AllHoldings() {
		b.PutHolding(h)
	}
}

// AllHoldings yields every holding, in the order of their keys. It skims the state on all cores,
// where Holdings would build and hash each stored node, for the few that lie among its records.
func (s *State) AllHoldings() iter.Seq[rules.Holding] {
	return func(yield func(rules.Holding) bool) {
		for _, part := range s.skimHoldings() {
			for it, rest := part.cut(); len(it.body) > 0; it, rest = rest.cut() {
				if h, _ := decodeHolding(it); !yield(h) { // a state has none that is malformed
					return
				}
			}
		}
	}
}

// CutEvery parts the holdings and records into intervals of about so many bytes.
func (s *State) CutEvery(bytes int) Cuts {
	return Cuts{trie.CutEvery(1, slices.DeleteFunc(s.tree.Sample(bytes), func(k trie.Key) bool { return k.Compare(otherKeys) >= 0 }))}
}

// RecordsWhere lists the records that are wanted, which it asks on all cores. Unlike Records, it builds no stored node.
func (x *Txn) RecordsWhere(wanted func(entry.Name, rules.Record) bool) []entry.Name {
	s := x.Commit()
	cuts := s.CutEvery(4 << 20)
	parts := make([][]entry.Name, cuts.Intervals())
	var skimming errgroup.Group
	skimming.SetLimit(runtime.GOMAXPROCS(0))
	for n := range parts {
		skimming.Go(func() error {
			return s.Skimmer().Interval(cuts, n, func(name entry.Name, rec rules.Record) {
				if wanted(name, rec) {
					parts[n] = append(parts[n], name)
				}
			})
		})
	}
	trie.MustHaveRead(skimming.Wait())
	return slices.Concat(parts...)
}

// skimHoldings returns their items, in parts.
func (s *State) skimHoldings() []bucket {
	cuts := s.CutEvery(4 << 20)
	parts := make([]bucket, cuts.Intervals())
	var skimming errgroup.Group
	skimming.SetLimit(runtime.GOMAXPROCS(0))
	for n := range parts {
		skimming.Go(func() error {
			return s.Skimmer().buckets(cuts, n, func(b bucket) {
				for it, rest := b.cut(); len(it.body) > 0; it, rest = rest.cut() {
					if it.Kind == kindHeld {
						parts[n] = append(it.appendHead(parts[n]), it.body...)
					}
				}
			})
		})
	}
	trie.MustHaveRead(skimming.Wait())
	return parts
}
