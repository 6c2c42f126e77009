package stitch

import (
	"slices"
	"sync"
)

// A Hasty source gives up on a read that takes far more time or memory than a
// chunk should, so that a hostile copy costs little while another will do. True
// entries can be huge too, and an honest link slow. So before a Pool calls
// anything missing, it asks again without haste.
type Hasty interface {
	Source
	// GaveUp reports whether any read has been cut short.
	GaveUp() bool
	// Patient returns the same source without those limits.
	Patient() Source
}

// patientReads bounds the chunks being read without limits, each of up to 4 GiB.
const patientReads = 4

// patience is a Pool's second try.
type patience struct {
	once  sync.Once
	pool  *Pool
	turns chan struct{}
}

func gaveUp(src Source) bool {
	hasty, ok := src.(Hasty)
	return ok && hasty.GaveUp()
}

// patient returns the pool of the same sources without haste, or nil if haste
// has cost nothing. It shares no cache with p, which remembers cut reads.
func (p *Pool) patient() *Pool {
	if !slices.ContainsFunc(p.sources, gaveUp) {
		return nil
	}
	p.patience.once.Do(func() {
		sources := slices.Clone(p.sources)
		for i, src := range sources {
			if hasty, ok := src.(Hasty); ok {
				sources[i] = hasty.Patient()
			}
		}
		p.patience.pool = NewPool(p.ctx, sources...)
		p.patience.turns = make(chan struct{}, patientReads)
	})
	return p.patience.pool
}

// patientChunk reads a proven chunk without haste, if haste may be why no source
// held it. The reader is a new one, so that its large buffers are not kept.
func (r *Reader) patientChunk(s Span, want Hash) (Chunk, bool) {
	t := r.tree
	pool := t.pool.patient()
	if pool == nil {
		return Chunk{}, false
	}
	if r.BeforePatience != nil {
		r.BeforePatience()
	}
	t.pool.patience.turns <- struct{}{}
	defer func() { <-t.pool.patience.turns }()
	same := &Tree{pool: pool, size: t.size, root: t.root, splits: map[Span]func() [2]Hash{}}
	return same.NewReader().proven(s, want), true
}
