package verdict

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/crypto/merkle"
)

// MaxListed is the most verdicts that a certificate or the findings list. An
// intruder can cause any number, so more are only ever held in a Store.
const MaxListed = 1 << 18

// keptLevel is the lowest level of the tree whose hashes a Store keeps.
const keptLevel = 6

// A Store is a quarantine of any length. A long one is kept in a temporary file,
// with under 2 bytes of memory for each verdict. Any number of goroutines may
// read it while none adds to it.
type Store struct {
	list *spill.List
	// levels[i] holds the hashes of level keptLevel+i, and open the leaves after them.
	levels [][]merkle.Hash
	open   merkle.Edge
	b      []byte
}

// NewStore returns an empty store that overflows into dir, or the system's
// temporary directory if that is "".
func NewStore(dir string) *Store { return &Store{list: spill.New(dir)} }

// Store returns the list as a store. It stays in memory, as the list does, so
// that a full disk cannot cut it short.
func (l List) Store() *Store {
	s := &Store{list: spill.InMemory()}
	for i := range l {
		s.Add(&l[i])
	}
	return s
}

// Add appends a verdict on a later entry than the last. Check Err afterwards.
func (s *Store) Add(v *Verdict) {
	s.b = v.Append(s.b[:0])
	s.add(v.Index, s.b)
}

func (s *Store) add(index uint64, b []byte) {
	s.list.Add(index, b)
	if s.Err() != nil {
		return
	}
	s.open.Append(merkle.Leaf(b))
	if s.open.Size() < 1<<keptLevel {
		return
	}
	h := s.open.Root()
	s.open = merkle.Edge{}
	for level := 0; ; level++ {
		if level == len(s.levels) {
			s.levels = append(s.levels, nil)
		}
		row := append(s.levels[level], h)
		s.levels[level] = row
		if len(row)%2 == 1 {
			return
		}
		h = merkle.Node(row[len(row)-2], h)
	}
}

// Err is why verdicts could not be added.
func (s *Store) Err() error { return s.list.Err() }

// Len is the number of verdicts.
func (s *Store) Len() int { return s.list.Len() }

// Root is the quarantine root, as List.Root gives it.
func (s *Store) Root() entry.Hash {
	root, _ := merkle.Root(hashes{s}, uint64(s.Len())) // hashes never fails
	return entry.Hash(root)
}

// Prove returns the verdict at a place, counting from 0, and its audit path.
func (s *Store) Prove(place int) (Verdict, []merkle.Hash) {
	proof, _ := merkle.ProveInclusion(hashes{s}, uint64(place), uint64(s.Len()))
	return stored(s.list.At(place).Record), proof
}

type hashes struct{ *Store }

func (h hashes) Hash(level int, n uint64) (merkle.Hash, error) {
	if level >= keptLevel {
		return h.levels[level-keptLevel][n], nil
	}
	var edge merkle.Edge
	for c := h.list.At(int(n << level)); edge.Size() < 1<<level; c.Next() {
		edge.Append(merkle.Leaf(c.Record))
	}
	return edge.Root(), nil
}

func stored(b []byte) Verdict {
	v, _ := Cut(b)
	return v
}

// All yields the verdicts in order.
func (s *Store) All() iter.Seq[Verdict] {
	return func(yield func(Verdict) bool) {
		for c := s.list.At(0); !c.Done() && yield(stored(c.Record)); {
			c.Next()
		}
	}
}

// List returns the verdicts in memory, at about 100 bytes each.
func (s *Store) List() List { return slices.AppendSeq(slices.Grow(List(nil), s.Len()), s.All()) }

// Find is the verdict on the entry at index, or nil.
func (s *Store) Find(index uint64) *Verdict {
	if b, found := s.list.Find(index); found {
		return new(stored(b))
	}
	return nil
}

// A Finder looks up verdicts for one goroutine, quickest in order of index.
// The zero Finder finds none.
type Finder struct{ cursor *spill.Cursor }

// Finder returns a new one. The store may be nil.
func (s *Store) Finder() Finder {
	if s == nil || s.Len() == 0 {
		return Finder{}
	}
	return Finder{s.list.At(0)}
}

// Find is the verdict on the entry at index, or nil.
func (f Finder) Find(index uint64) *Verdict {
	if f.cursor == nil || !f.cursor.Seek(index) {
		return nil
	}
	return new(stored(f.cursor.Record))
}

// Next is the index of the first verdict at index or later, or else the highest number.
func (f Finder) Next(index uint64) uint64 {
	if f.cursor == nil {
		return math.MaxUint64
	}
	f.cursor.Seek(index)
	if f.cursor.Done() {
		return math.MaxUint64
	}
	return f.cursor.Key
}

// From is the first verdict at index or later, or nil, and its place.
func (f Finder) From(index uint64) (*Verdict, int) {
	if f.cursor == nil {
		return nil, 0
	}
	f.cursor.Seek(index)
	if f.cursor.Done() {
		return nil, f.cursor.Place
	}
	return new(stored(f.cursor.Record)), f.cursor.Place
}

// WriteTo writes what List.Append would.
func (s *Store) WriteTo(w io.Writer) (int64, error) {
	out := bufio.NewWriter(w)
	total, _ := out.Write(binary.AppendUvarint(nil, uint64(s.Len()))) // Flush reports errors
	for c := s.list.At(0); !c.Done(); c.Next() {
		n, _ := out.Write(c.Record)
		total += n
	}
	return int64(total), errors.Join(s.Err(), out.Flush())
}
