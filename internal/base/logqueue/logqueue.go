// Package logqueue stands between a node and the file or pipe that takes its log lines.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// LinePatience is how long a log call waits for its line, and exitPatience how long a stopping node waits for the rest.
	LinePatience, exitPatience = 100 * time.Millisecond, 2 * time.Second
	// logRoom is for the lines that wait, in bytes.
	logRoom = 1 << 20
)

// A Queue keeps a log that hangs from stopping its node. The log may be on the very disk
// for which a leader must hand over, or be a pipe that nobody reads.
//
// A call waits for its line only if no other is being written, so a crash can lose the last few.
type Queue struct {
	out io.Writer

	mu      sync.Mutex
	lines   [][]byte
	size    int
	dropped int
	drained chan struct{} // nil unless drain is running
}

// New returns a queue that writes to out.
func New(out io.Writer) *Queue { return &Queue{out: out} }

func (q *Queue) Write(line []byte) (int, error) {
	if drained := q.add(line); drained != nil {
		awaitDrained(drained, LinePatience)
	}
	return len(line), nil
}

// add returns nil if earlier lines are late already, so that only the first call waits for a log that hangs.
func (q *Queue) add(line []byte) (drained chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.size >= logRoom {
		q.dropped++
		return nil
	}
	q.lines = append(q.lines, bytes.Clone(line))
	q.size += len(line)
	if q.drained != nil {
		return nil
	}
	q.drained = make(chan struct{})
	go q.drain()
	return q.drained
}

func (q *Queue) drain() {
	for {
		lines, dropped := q.take()
		if len(lines) == 0 {
			return
		}
		for _, line := range lines {
			_, _ = q.out.Write(line) // There is nowhere to report it.
		}
		if dropped > 0 {
			slog.New(slog.NewJSONHandler(q.out, nil)).Warn("lines were dropped while this log took no writes", "lines", dropped)
		}
	}
}

// take empties the queue. If it was empty, the drain is over.
func (q *Queue) take() (lines [][]byte, dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines, dropped = q.lines, q.dropped
	q.lines, q.size, q.dropped = nil, 0, 0
	if len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines, dropped
}

// Flush waits a little for the lines that are left.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		awaitDrained(drained, exitPatience)
	}
}

func awaitDrained(drained <-chan struct{}, patience time.Duration) {
	select {
	case <-drained:
	case <-time.After(patience):
	}
}

// LastWords returns the writer for the error that ends a node. The node must exit even if nobody reads that.
func (q *Queue) LastWords() io.Writer { return lastWords{q} }

type lastWords struct{ queue *Queue }

func (w lastWords) Write(line []byte) (int, error) {
	w.queue.add(line)
	w.queue.Flush()
	return len(line), nil
}
