package stitch

import (
	"slices"
	"sync"

	"meridian.example/cadastre/internal/base/memory"
)

// A Capped source gives up on a read that takes far more time or memory than a
// chunk should, so that a hostile copy costs little while another will do. True
// entries can be huge too, and an honest link slow. So before a Pool calls
// anything missing, it asks again patiently.
type Capped interface {
	Source
	// GaveUp reports whether any read has been cut short.
	GaveUp() bool
	// Patient returns the same source without those limits.
	Patient() Source
}

// patientReads bounds the chunks being read patiently. Each may hold a block of 128 MiB, both as stored and as decoded.
func patientReads() int { return int(min(max(memory.Allowed()>>30, 1), 4)) }

// patience is a Pool's second try.
type patience struct {
	once  sync.Once
	pool  *Pool
	turns chan struct{}
}

func gaveUp(src Source) bool {
	capped, ok := src.(Capped)
	return ok && capped.GaveUp()
}

// trickles reports whether a source says that it gave up on a node that was below a fair rate.
func trickles(src Source) bool {
	slow, ok := src.(interface{ Trickles() bool })
	return ok && slow.Trickles()
}

// patient returns a pool that reads the same sources patiently, or nil if capping
// has cost nothing. It shares no cache with p, which remembers cut reads.
func (p *Pool) patient() *Pool {
	if !slices.ContainsFunc(p.sources, gaveUp) {
		return nil
	}
	p.patience.once.Do(func() {
		sources := slices.Clone(p.sources)
		for i, src := range sources {
			if capped, ok := src.(Capped); ok {
				sources[i] = capped.Patient()
			}
		}
		p.patience.pool = p.over(sources...)
		p.patience.pool.guide.landmarks = p.guide.landmarks
		p.patience.turns = make(chan struct{}, patientReads())
	})
	return p.patience.pool
}

// patiently calls read with a patient reader, and reports whether it did: it does
// not if the caps have cost nothing. The reader is a new one, so that its large buffers are not kept.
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
