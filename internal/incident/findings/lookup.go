package findings

import (
	"iter"
	"runtime"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/verdict"
)

// Skipped is the quarantined change at index, listed or not, or nil.
func (f *Findings) Skipped(index uint64) *Change {
	if f.foldedQuarantine != nil && f.lines != nil && f.lines.LineFinder()(index) == nil {
		return nil // which is quicker to learn than by decoding
	}
	if c := findIn(f.Quarantine, f.foldedQuarantine, index); c != nil || f.Unlisted == 0 || f.lines == nil {
		return c
	}
	if line := f.lines.LineFinder()(index); line != nil {
		return new(f.describe(line))
	}
	return nil
}

// SkippedErasures yields the quarantined erasures, listed or not, with their indexes.
func (f *Findings) SkippedErasures() iter.Seq2[uint64, *entry.Erase] {
	return func(yield func(uint64, *entry.Erase) bool) {
		next := func(c Change) bool {
			change, err := entry.ParseChange(c.Unsigned)
			if err != nil {
				return true
			}
			op, isErasure := change.Op.(*entry.Erase)
			return !isErasure || yield(c.Index, op)
		}
		if f.lines == nil {
			for _, c := range f.Quarantine {
				if !next(c) {
					return
				}
			}
			return
		}
		for line := range f.lines.Lines(0) {
			if line.Code() == entry.CodeErase && !next(DescribeLine(line)) {
				return
			}
		}
	}
}

// Where yields the quarantined changes that match, listed or not, in order. Of a
// change, match may read only its ID, Parties and Range. All cores call it at once.
func (f *Findings) Where(match func(*Change) bool) iter.Seq[*Change] { return f.where(match, true) }

// WhereID is Where for a match that reads only the ID, which spares parsing every change.
func (f *Findings) WhereID(match func(*Change) bool) iter.Seq[*Change] { return f.where(match, false) }

func (f *Findings) where(match func(*Change) bool, parse bool) iter.Seq[*Change] {
	return func(yield func(*Change) bool) {
		if f.lines == nil {
			for i := range f.Quarantine {
				if c := &f.Quarantine[i]; match(c) && !yield(c) {
					return
				}
			}
			return
		}
		// Callers stop after a list's worth, and ask for one more to learn if there is any.
		for some := range slices.Chunk(f.indexesWhere(match, parse), verdict.MaxListed+1) {
			changes, _ := f.describeAll(some) // the lines stand in for a damaged list
			for i := range changes {
				if !yield(&changes[i]) {
					return
				}
			}
		}
	}
}

func (f *Findings) indexesWhere(match func(*Change) bool, parse bool) []uint64 {
	parts := make([][]uint64, runtime.GOMAXPROCS(0))
	parallel.InParts(f.Quarantined, len(parts), func(n, from, to int) {
		var c Change
		var decoder entry.Decoder
		var change entry.Change
		for line := range f.lines.Between(from, to) {
			c = Change{ID: line.ID}
			if parse && line.Decode(&decoder, &change) {
				c.place(&change)
			}
			if match(&c) {
				parts[n] = append(parts[n], line.Index)
			}
		}
	})
	return slices.Concat(parts...)
}

// All yields every verdict, in the form that the quarantine root commits to.
func (f *Findings) All() iter.Seq[verdict.Verdict] {
	return func(yield func(verdict.Verdict) bool) {
		if f.lines != nil {
			for line := range f.lines.Lines(0) {
				if !yield(line.Verdict) {
					return
				}
			}
			return
		}
		for i := range f.Quarantine {
			if !yield(f.Quarantine[i].verdict()) {
				return
			}
		}
	}
}

// Verdicts returns them all at once.
func (f *Findings) Verdicts() verdict.List { return slices.Collect(f.All()) }
