package logstore

import (
	"slices"
	"sync"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A log ends at its first damaged entry until another copy supplies that one. The entries behind it may be the last
// of their kind, so a node also shows its whole disk, to a recovery and to peers that lack other entries.

// A Live is the log of a running node.
type Live interface {
	// WholeDisk returns the log, and then whatever its disk has behind damage. A damaged entry there is wrong or empty.
	WholeDisk() Source
}

// WholeDisk implements Live.
func (v view) WholeDisk() Source { return wholeDisk{v} }

// Stranded reports whether the disk has entries past the log's end, and lists those of them that are damaged.
func (v view) Stranded() (damage []Range, isAny bool) {
	own, end := v.l.stranded.find(v.l)
	if own == nil {
		return nil, false
	}
	size := v.Size()
	return slices.DeleteFunc(own.TailDamage(), func(r Range) bool { return r.End <= size || r.First >= end }), true
}

// LeaveStranded hides from readers what was set aside past the log's end, as a cut does. It is for an
// owner who knows that no saved entry lies there. It reads the directory once for each load of the log.
func (l *Log) LeaveStranded() error {
	loads := l.loads.Load()
	if l.leftAtLoad.Swap(loads) == loads {
		return nil
	}
	if all, err := listSetAside(l.dir); len(all) == 0 {
		return err
	}
	own, err := OpenCopy(l.dir)
	if size := l.Size(); err == nil && own.Size() > size {
		err = leaveSetAside(l.dir, size/segment.ChunkSize)
		l.loads.Add(1) // so that the disk is read again
	}
	return err
}

// stranded remembers what a directory has past its log's end, since anyone may ask.
type stranded struct {
	mu sync.Mutex
	// own is the directory as it was when the log had that size, and reached end. It is nil if it had no more.
	own       *Copy
	size, end uint64
	// loads is how often the log had been loaded. Only that finds damage.
	loads uint64
}

func (s *stranded) find(l *Log) (own *Copy, end uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	loads, size := l.loads.Load(), l.Size()
	if loads == s.loads && (s.own == nil || size == s.size) {
		return s.own, s.end
	}
	s.own, s.end = nil, 0
	if all, err := listSetAside(l.dir); err == nil && len(all) == 0 && !l.hasUncutTail() {
		s.loads = loads
		return nil, 0
	}
	own, err := OpenCopy(l.dir)
	if err != nil {
		s.loads = 0 // so that the next call tries again
		return nil, 0
	}
	if s.loads, s.size = loads, size; own.unbrokenFrom(size) > l.Size() {
		s.own, s.end = own, own.unbrokenFrom(size)
	}
	return s.own, s.end
}

func (l *Log) hasUncutTail() bool {
	l.write.Lock()
	defer l.write.Unlock()
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.ContainsFunc(l.tails, func(t *tail) bool { return t.uncut })
}

// unbrokenFrom is Size, but ends with a part of a chunk that has this index. Whatever follows that is of a branch
// which a release before 0.20.0 has left.
func (c *Copy) unbrokenFrom(index uint64) uint64 {
	chunk := index / segment.ChunkSize
	if t := c.tails[chunk]; t != nil && len(t.entries) < segment.ChunkSize {
		if _, held, _ := c.segments.Roots(chunk / segment.Chunks); !held[chunk%segment.Chunks] {
			return t.end()
		}
	}
	return c.size
}

type wholeDisk struct{ view }

func (d wholeDisk) Size() uint64 {
	_, end := d.l.stranded.find(d.l)
	return max(end, d.view.Size())
}

func (d wholeDisk) Hashes(level int, first uint64, count int) ([]merkle.Hash, error) {
	return HashesOf(d, level, first, count)
}

func (d wholeDisk) Hash(level int, n uint64) (merkle.Hash, error) {
	if own, end := d.l.stranded.find(d.l); own != nil && n >= d.view.Size()>>level && n < end>>level {
		return own.Hash(level, n)
	}
	return d.view.Hash(level, n)
}

func (d wholeDisk) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	own, end := d.l.stranded.find(d.l)
	if last := first + uint64(count); own == nil || last <= d.view.Size() || last > end {
		return d.view.Read(first, count, buf)
	}
	out, err := own.Read(first, count, buf)
	if own.tails[first/segment.ChunkSize] == nil || segment.Unread(err) || buf.Full() {
		return out, err
	}
	for i := range out { // or one lost frame would hide its whole tile
		if out[i] == nil && !givenUp(own.holes, 0, first+uint64(i)) {
			out[i] = []byte{}
		}
	}
	return out, nil
}
