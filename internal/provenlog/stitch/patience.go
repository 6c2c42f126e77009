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

// patientReads bounds the chunks being read without haste.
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
		p.patience.pool = p.over(sources...)
		p.patience.pool.guide.landmarks = p.guide.landmarks
		p.patience.turns = make(chan struct{}, patientReads)
	})
	return p.patience.pool
}

// patiently calls read with a reader that has no haste, and reports whether it did: it does
// not if haste has cost nothing. The reader is a new one, so that its large buffers are not kept.
func (r *Reader) patiently(read func(*Reader)) bool {
	t := r.tree
	pool := t.pool.patient()
	if pool == nil {
		return false
	}
	if r.BeforePatience != nil {
		r.BeforePatience()
	}
	t.pool.patience.turns <- struct{}{}
	defer func() { <-t.pool.patience.turns }()
	same := newTree(pool, t.size, t.root)
	// The right edge stays proven, even if the sources now fail to send it.
	t.mu.Lock()
	for node := (Span{0, t.size}); t.splits[node] != nil; _, node = node.children() {
		if _, _, complete := node.complete(); complete {
			break
		}
		same.splits[node] = t.splits[node]
	}
	t.mu.Unlock()
	read(same.NewReader())
	return true
}
