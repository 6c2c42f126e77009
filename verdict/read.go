package verdict

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/rules"
)

// maxRanges bounds the skipped ranges of a verdict that is read. It is high since an
// intruder chooses their number, and must not make a true quarantine unreadable.
const maxRanges = 1 << 27

// ParseList reads what List.Append writes.
func ParseList(b []byte) (List, error) {
	l := List{}
	var one bytes.Buffer
	// A base has a list for each verdict, so a short one must cost little.
	err := scan(bufio.NewReaderSize(bytes.NewReader(b), longestPiece), &one, func(uint64) error {
		l = append(l, stored(one.Next(one.Len())))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return l, nil
}

// ReadStore reads what WriteTo writes, from anyone. dir is as for NewStore.
func ReadStore(in io.Reader, dir string) (*Store, error) {
	s := NewStore(dir)
	var one bytes.Buffer
	err := scan(bufio.NewReaderSize(in, readAhead), &one, func(index uint64) error {
		s.add(index, one.Next(one.Len()))
		return s.Err()
	})
	if err != nil {
		s.list.Discard()
		return nil, err
	}
	return s, nil
}

// ReadRoot returns the root and the length of what WriteTo writes. Its memory
// grows neither with the list nor with any verdict in it.
func ReadRoot(in io.Reader) (entry.Hash, int, error) {
	var edge merkle.Edge
	leaf := sha256.New()
	prefix := []byte{0}
	sum := make([]byte, 0, sha256.Size) // as in merkle.Leaf
	leaf.Write(prefix)
	err := scan(bufio.NewReaderSize(in, readAhead), leaf, func(uint64) error {
		edge.Append(merkle.Hash(leaf.Sum(sum)))
		leaf.Reset()
		leaf.Write(prefix)
		return nil
	})
	return entry.Hash(edge.Root()), int(edge.Size()), err
}

// scan checks a list of verdicts. It copies each to out a piece at a time, and
// then calls done with its index.
func scan(in *bufio.Reader, out io.Writer, done func(index uint64) error) error {
	s := &scanner{in: in}
	var count, next uint64
	s.piece(io.Discard, func() { count = s.Uint() })
	for ; count > 0 && s.err == nil; count-- {
		var index, ranges uint64
		s.piece(out, func() {
			index, _ = s.Uint(), s.Hash()
			if class, fault := Class(s.Byte()), rules.Fault(s.Byte()); class < Unauthorized || class > Inapplicable || class == Unwitnessed || !fault.Known() || index < next || index == ^uint64(0) {
				s.Fail(errors.New("a verdict is out of order or of an unknown class"))
			}
			ranges = s.count(index, "ranges", maxRanges)
		})
		for ; ranges > 0 && s.err == nil; ranges-- {
			s.piece(out, func() { s.Range() })
		}
		s.piece(out, func() {
			for range s.count(index, "links", MaxLinks) {
				s.Uint()
			}
		})
		next = index + 1
		if s.err == nil {
			s.err = done(index)
		}
	}
	if s.err != nil {
		return s.err
	}
	if _, err := s.in.Peek(1); !errors.Is(err, io.EOF) {
		return errors.Join(errors.New("malformed list of verdicts: it does not end after the last"), err)
	}
	return nil
}

// longestPiece holds MaxLinks links. readAhead is the buffer for a stream.
const longestPiece, readAhead = 1 << 10, 1 << 16

// A scanner lets a codec.Reader work on a stream. Its first failure stands.
type scanner struct {
	codec.Reader
	in  *bufio.Reader
	err error
}

// piece runs read on what comes next, and copies the bytes that it consumed to out.
func (s *scanner) piece(out io.Writer, read func()) {
	if s.err != nil {
		return
	}
	b, err := s.in.Peek(longestPiece)
	if err != nil && !errors.Is(err, io.EOF) {
		s.err = err
		return
	}
	s.Reset(b)
	read()
	used := len(b) - len(s.Take(uint64(s.Len())))
	if err := s.Finish(); err != nil {
		s.err = fmt.Errorf("malformed list of verdicts: %w", err)
		return
	}
	_, s.err = out.Write(b[:used])
	_, _ = s.in.Discard(used) // they are in the buffer
}

func (s *scanner) count(index uint64, what string, limit uint64) uint64 {
	n := s.Uint()
	if n > limit {
		s.Fail(fmt.Errorf("the verdict on entry %d has %d %s, and the limit is %d", index, n, what, limit))
		return 0
	}
	return n
}
