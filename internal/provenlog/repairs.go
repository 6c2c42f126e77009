package provenlog

import (
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// Repairs is a directory of segments with the chunks that no one source holds whole.
// They are written as they are proven, since the whole log may be such, and a seed
// needs them. It only saves time: Deliver stitches again whatever it lacks.
type Repairs struct {
	dir string
	// closed repairs are only read.
	closed bool
	// fingerprints are of the chunks that this process has added as they were stored.
	fingerprints *stored.Fingerprints

	mu   sync.Mutex
	open map[uint64]*repairing
}

// A repairing is a segment that chunks are being added to.
type repairing struct {
	sync.Mutex
	writer *segment.Writer
	added  int
}

// NewRepairs returns the repairs in dir, which is made when it is first needed.
func NewRepairs(dir string) *Repairs {
	_ = durable.RemoveTemps(dir) // usually there is no such directory
	return &Repairs{dir: dir, fingerprints: stored.NewFingerprints(), open: map[uint64]*repairing{}}
}

// forReading returns the same repairs for one who will not Flush, and so must add nothing.
func (r *Repairs) forReading() *Repairs {
	if r == nil {
		return nil
	}
	return &Repairs{dir: r.dir, closed: true, fingerprints: r.fingerprints}
}

func (r *Repairs) keepEntries(chunk uint64, entries [][]byte) {
	r.keep(chunk, func(w *segment.Writer) error {
		_, err := w.Add(chunk, entries, nil)
		return err
	})
}

func (r *Repairs) keepPacked(chunk uint64, root merkle.Hash, p *segment.Packed) {
	r.keep(chunk, func(w *segment.Writer) error {
		r.fingerprints.Add(root, p)
		return w.AddPacked(chunk, root, p)
	})
}

// keep adds a chunk if it can. A full disk must not end an audit.
func (r *Repairs) keep(chunk uint64, add func(*segment.Writer) error) {
	if r == nil || r.closed {
		return
	}
	n := chunk / segment.Chunks
	seg, stale := r.segment(n)
	stale.commit()
	seg.Lock()
	var err error
	if seg.writer == nil {
		seg.writer, err = extendSegment(r.dir, n)
	}
	if err == nil && !seg.writer.Holds(chunk) {
		err = add(seg.writer)
	}
	if err != nil && seg.writer != nil {
		seg.writer.Abort()
		seg.writer = nil
	}
	seg.added++
	full := seg.added == segment.Chunks
	seg.Unlock()
	if full {
		seg.commit()
	}
}

// segment returns segment n, and perhaps an old one to commit, so that few are open.
func (r *Repairs) segment(n uint64) (seg, stale *repairing) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open[n] == nil {
		if len(r.open) > 2*runtime.GOMAXPROCS(0) {
			oldest := slices.Min(slices.Collect(maps.Keys(r.open)))
			stale = r.open[oldest]
			delete(r.open, oldest)
		}
		r.open[n] = new(repairing)
	}
	return r.open[n], stale
}

func (seg *repairing) commit() {
	if seg == nil {
		return
	}
	seg.Lock()
	defer seg.Unlock()
	if seg.writer != nil {
		_ = seg.writer.Commit() // as in keep
		seg.writer.Abort()
		seg.writer = nil
	}
}

// Flush commits what has been kept. Call it once the readers are done.
func (r *Repairs) Flush() {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var wg sync.WaitGroup
	for _, seg := range r.open {
		wg.Go(seg.commit)
	}
	wg.Wait()
	clear(r.open)
}

// extendSegment returns a writer that has the chunks which segment n has now.
func extendSegment(dir string, n uint64) (*segment.Writer, error) {
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	w, err := segment.NewWriter(dir, n)
	if err != nil {
		return nil, err
	}
	if err := w.Keep(math.MaxUint64); err != nil {
		w.Abort()
		return nil, err
	}
	return w, nil
}
