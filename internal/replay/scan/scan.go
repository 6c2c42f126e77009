// Package scan is the first stage of a replay. It proves chunks of the log, checks
// their signatures, and sorts their entries out for the later stages. It needs no
// state, so any number of scanners run at once, in any order and on any machine.
package scan

import (
	"context"
	"fmt"

	"meridian.example/cadastre/internal/replay/stage"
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

// A Scanner scans spans of the log, on one goroutine. Keep it for the next span.
type Scanner struct {
	Plan *stage.Plan
	// Checked spares checking some signatures again.
	Checked stage.Checked
	// Stored may be nil. NewReader is called if a chunk cannot be had from there.
	Stored    stage.Stored
	NewReader func() stage.Reader

	read  stage.Reader
	plain plain
}

// Span scans the entries from first up to end, which lie in one segment.
func (s *Scanner) Span(ctx context.Context, first, end uint64, sink Sink) error {
	for first < end {
		c, err := sink.Take(ctx, first)
		if err != nil {
			return err
		}
		c.Reset(s.Plan, first, min(end, first&^(stage.ChunkSize-1)+stage.ChunkSize))
		first = c.End
		if err := s.fromReader(ctx, c, sink); err != nil {
			return err
		}
		sink.Filled(c)
		sink.Put(c)
	}
	return nil
}

// fromReader completes c from proven entries. The sink must have all the scanner's earlier chunks.
func (s *Scanner) fromReader(ctx context.Context, c *stage.Chunk, sink Sink) error {
	if s.read == nil {
		s.read = s.NewReader()
	}
	first, huge := c.Index(0), false
	entries, err := s.read(stage.WithTurn(ctx, func() {
		huge = true
		sink.AwaitTurn(ctx, c)
	}), first, c.End-first)
	if err != nil {
		return err
	}
	if uint64(len(entries)) != c.End-first {
		return fmt.Errorf("asked for entries %d to %d of the log, and got %d", first, c.End, len(entries))
	}
	s.plain.scan(s.Plan, s.Checked, c, entries)
	if huge { // let go of all that points into it
		s.read, s.plain = nil, plain{}
	}
	return nil
}
