package verdict

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/spill"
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
	tape *spill.Tape
	// levels[i] holds the hashes of level keptLevel+i, and open the leaves after them.
	levels [][]merkle.Hash
	open   merkle.Edge
	b      []byte
}

// NewStore returns an empty store that overflows into dir, or the system's
// temporary directory if that is "".
func NewStore(dir string) *Store { return &Store{tape: spill.New(dir)} }

// Store returns the list as a store. It stays in memory, as the list does, so
// that a full disk cannot cut it short.
func (l List) Store() *Store {
	s := &Store{tape: spill.InMemory()}
	for i := range l {
		s.Add(&l[i])
	}
	return s
}

// Add appends a verdict on a later entry than the last. Check Err afterwards.
func (s *Store) Add(v *Verdict) {
	s.b = v.Append(s.b[:0])
	if s.tape.Add(v.Index, s.b); s.Err() != nil {
		return
	}
	if s.open.Append(merkle.Leaf(s.b)); s.open.Size() < 1<<keptLevel {
		return
	}
	h := s.open.Root()
	s.open = merkle.Edge{}
	for level := 0; ; level++ {
		if level == len(s.levels) {
			s.levels = append(s.levels, nil)
		}
		row := append(s.levels[level], h)
		if s.levels[level] = row; len(row)%2 == 1 {
			return
		}
		h = merkle.Node(row[len(row)-2], h)
	}
}

// Err is why verdicts could not be added.
func (s *Store) Err() error { return s.tape.Err() }

// Len is the number of verdicts.
func (s *Store) Len() int { return s.tape.Len() }

// Root is the quarantine root, as List.Root gives it.
func (s *Store) Root() entry.Hash {
	root, _ := merkle.Root(hashes{s}, uint64(s.Len())) // hashes never fails
	return entry.Hash(root)
}

// Prove returns the verdict at a place, counting from 0, and its audit path.
func (s *Store) Prove(place int) (Verdict, []merkle.Hash) {
	proof, _ := merkle.ProveInclusion(hashes{s}, uint64(place), uint64(s.Len()))
	return stored(s.tape.At(place).Record), proof
}

type hashes struct{ *Store }

func (h hashes) Hash(level int, n uint64) (merkle.Hash, error) {
	if level >= keptLevel {
		return h.levels[level-keptLevel][n], nil
	}
	var edge merkle.Edge
	for c := h.tape.At(int(n << level)); edge.Size() < 1<<level; c.Next() {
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
		for c := s.tape.At(0); !c.Done() && yield(stored(c.Record)); {
			c.Next()
		}
	}
}

// List returns the verdicts in memory, at about 100 bytes each.
func (s *Store) List() List { return slices.AppendSeq(slices.Grow(List(nil), s.Len()), s.All()) }

// Find is the verdict on the entry at index, or nil.
func (s *Store) Find(index uint64) *Verdict {
	if b, found := s.tape.Find(index); found {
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
	return Finder{s.tape.At(0)}
}

// Find is the verdict on the entry at index, or nil.
func (f Finder) Find(index uint64) *Verdict {
	if f.cursor == nil || !f.cursor.Seek(index) {
		return nil
	}
	return new(stored(f.cursor.Record))
}

// From is the first verdict at index or later, or nil, and its place.
func (f Finder) From(index uint64) (*Verdict, int) {
	if f.cursor == nil {
		return nil, 0
	}
	if f.cursor.Seek(index); f.cursor.Done() {
		return nil, f.cursor.Place
	}
	return new(stored(f.cursor.Record)), f.cursor.Place
}

// WriteTo writes what List.Append would.
func (s *Store) WriteTo(w io.Writer) (int64, error) {
	out := bufio.NewWriter(w)
	total, _ := out.Write(binary.AppendUvarint(nil, uint64(s.Len()))) // Flush reports errors
	for c := s.tape.At(0); !c.Done(); c.Next() {
		n, _ := out.Write(c.Record)
		total += n
	}
	return int64(total), errors.Join(s.Err(), out.Flush())
}

// ReadStore reads what WriteTo writes, from anyone. dir is as for NewStore.
func ReadStore(in io.Reader, dir string) (*Store, error) {
	s := NewStore(dir)
	err := scan(in, func(v *Verdict) error {
		s.Add(v)
		return s.Err()
	})
	if err != nil {
		s.tape.Discard()
		return nil, err
	}
	return s, nil
}

// ReadRoot returns the root and the length of what WriteTo writes, and keeps none of it.
func ReadRoot(in io.Reader) (entry.Hash, int, error) {
	var edge merkle.Edge
	var b []byte
	err := scan(in, func(v *Verdict) error {
		b = v.Append(b[:0])
		edge.Append(merkle.Leaf(b))
		return nil
	})
	return entry.Hash(edge.Root()), int(edge.Size()), err
}

// scan parses a list of verdicts through a window, which widens for a long one.
func scan(in io.Reader, visit func(*Verdict) error) error {
	const widest = 1 << 30
	window := bufio.NewReaderSize(in, 1<<16)
	var v Verdict
	var count, next uint64
	parse := func(what func(*codec.Reader)) error {
		for size := max(window.Buffered(), 1); ; size *= 2 {
			if size > window.Size() {
				window = bufio.NewReaderSize(window, size)
			}
			b, errRead := window.Peek(size)
			r := codec.NewReader(b)
			what(&r)
			used := len(b) - r.Len()
			r.Take(uint64(r.Len()))
			switch err := r.Finish(); {
			case err == nil:
				_, err = window.Discard(used)
				return err
			case errRead != nil && !errors.Is(errRead, io.EOF):
				return errRead
			case errRead != nil || errors.Is(err, errVerdict) || size >= widest:
				return fmt.Errorf("malformed list of verdicts: %w", err)
			}
		}
	}
	err := parse(func(r *codec.Reader) { count = r.Uint() })
	for ; count > 0 && err == nil; count-- {
		err = parse(func(r *codec.Reader) {
			if v = read(r); v.Class < Unauthorized || v.Class > Dependent || !v.Fault.Known() || v.Index < next || v.Index == ^uint64(0) {
				r.Fail(errVerdict)
			}
		})
		if next = v.Index + 1; err == nil {
			err = visit(&v)
		}
	}
	if _, errEnd := window.Peek(1); err == nil && !errors.Is(errEnd, io.EOF) {
		return errors.Join(errors.New("malformed list of verdicts: it does not end after the last"), errEnd)
	}
	return err
}

var errVerdict = errors.New("a verdict is out of order or of an unknown class")
