// Package scan is the first stage of a replay. It proves chunks of the log, checks
// their signatures, and sorts their entries out for the later stages. It needs no
// state, so any number of scanners run at once, in any order and on any machine.
package scan

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A Sink takes a scanner's chunks, and bounds the memory that they hold.
type Sink interface {
	// HasRoom reports whether Take would return at once for the chunk that begins at first.
	HasRoom(first uint64) bool
	// Take returns memory for that chunk.
	Take(ctx context.Context, first uint64) (*stage.Chunk, error)
	// AwaitTurn waits until every chunk before c has passed all stages.
	AwaitTurn(ctx context.Context, c *stage.Chunk)
	// Filled says that c lacks only its bad signatures, and Put that it is complete.
	Filled(c *stage.Chunk)
	Put(c *stage.Chunk)
}

// A Splitter is a Sink that takes a huge chunk in pieces, so that the later stages never hold all of it.
type Splitter interface {
	// PieceBytes is about how many bytes of entries a piece should have.
	PieceBytes() int
	// PutPiece is Put for a chunk whose End was brought forward. It waits until that has
	// passed all stages, and makes c the next piece, which Put or PutPiece takes in turn.
	PutPiece(ctx context.Context, c *stage.Chunk) error
}

// A MemoryLimiter is a Sink that must be asked for more memory than a chunk usually takes.
type MemoryLimiter interface {
	// AwaitRoom waits until c may take size bytes in all, and reports false if the replay has ended.
	// The caller's oldest chunk that it has not put, which may be c, begins at oldest.
	AwaitRoom(c *stage.Chunk, oldest uint64, size int) bool
}

const (
	// mostRead is about the most that a Reader takes for a chunk without awaiting its turn.
	mostRead = 128 << 20
	// usualRead is more than the entries of an ordinary chunk take.
	usualRead = 24 << 20
)

// A Scanner scans spans of the log, on one goroutine. Keep it for the next span.
type Scanner struct {
	Plan *stage.Plan
	// Checked spares checking some signatures again.
	Checked stage.Checked
	// Names has each chunk's Named filled in.
	Names bool
	// Stored may be nil. NewReader is called if a chunk cannot be had from there.
	Stored    stage.Stored
	NewReader func() stage.Reader
	// Verifiers, unless nil, is shared with the other scanners of the log.
	Verifiers *batch.Group

	read   stage.Reader
	sorter sorter
	plain  *plain
	packed *packed
	// unsettled are filled chunks whose signatures' check is not finished. Each
	// has its position here as its batch's id.
	unsettled []*stage.Chunk
}

// Span scans the entries from first up to end, which lie in one segment.
func (s *Scanner) Span(ctx context.Context, first, end uint64, sink Sink) error {
	err := s.span(ctx, first, end, sink)
	if err != nil { // or the next span would settle this one's batches
		s.sorter, s.unsettled = sorter{}, nil
	}
	return err
}

func (s *Scanner) span(ctx context.Context, first, end uint64, sink Sink) error {
	for first < end {
		// Room comes only as chunks pass on, so never wait for it with some in hand.
		if len(s.unsettled) > 0 && !sink.HasRoom(first) {
			if err := s.settle(ctx, sink); err != nil {
				return err
			}
		}
		c, err := sink.Take(ctx, first)
		if err != nil {
			return err
		}
		c.First = first
		c.End = min(end, first&^(stage.ChunkSize-1)+stage.ChunkSize)
		first = c.End
		if err := s.fill(ctx, c, sink); err != nil {
			return err
		}
	}
	return s.settle(ctx, sink)
}

// fill scans c, and either leaves it unsettled or puts it.
func (s *Scanner) fill(ctx context.Context, c *stage.Chunk, sink Sink) error {
	if s.fromStored(ctx, c, sink, true) {
		s.unsettled = append(s.unsettled, c)
		sink.Filled(c)
		return nil
	}
	if err := s.settle(ctx, sink); err != nil {
		return err
	}
	if err := s.fromReader(ctx, c, sink); err != nil {
		return err
	}
	sink.Put(c)
	return nil
}

// settle finishes the checks of the unsettled chunks, and puts them. Each key's
// share of those checks costs the same for many chunks as for one.
func (s *Scanner) settle(ctx context.Context, sink Sink) error {
	if len(s.unsettled) == 0 {
		return nil
	}
	failed := s.sorter.verifier.Settle()
	for id, c := range s.unsettled {
		// A chunk keeps no signatures, so one that holds more bad ones is scanned again.
		if slices.Contains(failed, id) && !s.fromStored(ctx, c, sink, false) {
			if err := s.fromReader(ctx, c, sink); err != nil {
				return err
			}
		}
		sink.Put(c)
	}
	clear(s.unsettled)
	s.unsettled = s.unsettled[:0]
	return nil
}

// awaitRoom waits until c may take size bytes.
func (s *Scanner) awaitRoom(c *stage.Chunk, sink Sink, size int) error {
	oldest := c.First
	if len(s.unsettled) > 0 {
		oldest = s.unsettled[0].First
	}
	if limiter, ok := sink.(MemoryLimiter); ok && !limiter.AwaitRoom(c, oldest, size) {
		return context.Canceled
	}
	return nil
}

// fromStored fills c from the first source that stores it truly, if there is one.
// If deferred is set, it may leave part of the signatures' check to settle.
func (s *Scanner) fromStored(ctx context.Context, c *stage.Chunk, sink Sink, deferred bool) bool {
	if s.Stored == nil || c.End-c.First != stage.ChunkSize {
		return false
	}
	if s.packed == nil {
		s.packed = new(packed)
	}
	return s.Stored.Offer(ctx, c.First/stage.ChunkSize, func(p *segment.Packed, want entry.Hash) bool {
		s.sorter.begin(s, c)
		verifier := s.sorter.verifier
		if deferred {
			verifier.WillDefer()
		}
		if !s.packed.scan(&s.sorter, p, want, func() error { return s.awaitRoom(c, sink, c.MemoryInFlight()) }) {
			return false
		}
		s.sorter.sizes.measure(c)
		// The batch ends here, while the hints last.
		if deferred {
			s.sorter.noteBad(verifier.Defer(len(s.unsettled)))
		} else {
			s.sorter.noteBad(verifier.Verify())
		}
		return true
	})
}

// fromReader completes c from proven entries. The sink must have all the scanner's earlier chunks.
func (s *Scanner) fromReader(ctx context.Context, c *stage.Chunk, sink Sink) error {
	if s.read == nil {
		s.read, s.plain = s.NewReader(), new(plain)
	}
	if err := s.awaitRoom(c, sink, mostRead); err != nil {
		return err
	}
	splitter, splits := sink.(Splitter)
	start, end, huge, large := c.Index(0), c.End, false, false
	turn := stage.WithTurn(ctx, func() {
		huge = true
		sink.AwaitTurn(ctx, c)
	})
	err := s.read.Each(turn, start, end-start, func(first uint64, entries [][]byte) error {
		last := first + uint64(len(entries))
		if last < end && (!huge || !splits) {
			return fmt.Errorf("asked for entries %d to %d of the log, and got %d", first, end, len(entries))
		}
		// The sink's charge is now brought up or down to what the entries will take once they are parsed.
		const parsed = 4
		size := 0
		if countWithin(entries, usualRead) < len(entries) {
			large = true
			for _, e := range entries {
				size += parsed * len(e)
			}
		}
		if err := s.awaitRoom(c, sink, size); err != nil {
			return err
		}
		for c.First < last {
			rest := entries[c.First-first:]
			if huge && splits {
				rest = rest[:countWithin(rest, splitter.PieceBytes())]
			}
			c.End = c.First + uint64(len(rest))
			s.sorter.begin(s, c)
			s.plain.scan(&s.sorter, rest)
			s.sorter.sizes.measure(c)
			sink.Filled(c)
			if c.End == end {
				break
			}
			if err := splitter.PutPiece(ctx, c); err != nil {
				return err
			}
		}
		return nil
	})
	if huge || large { // let go of all that points into it
		s.read = nil
		s.plain = nil
		s.sorter = sorter{}
	}
	return err
}

// countWithin counts the first entries, up to the one with which they reach so many bytes.
func countWithin(entries [][]byte, bytes int) int {
	for i, e := range entries {
		bytes -= len(e)
		if bytes <= 0 {
			return i + 1
		}
	}
	return len(entries)
}
