package node

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/output"
)

const (
	// linePatience is how long a log call waits for its line, and exitPatience how long a stopping node waits for the rest.
	linePatience, exitPatience = 100 * time.Millisecond, 2 * time.Second
	// logRoom is for the lines that wait, in bytes.
	logRoom = 1 << 20
)

// nodeLogger returns a server's logger, which writes one JSON object a line to cmd's standard error. Call flush before exiting.
func nodeLogger(cmd *cobra.Command) (log *slog.Logger, flush func()) {
	output.SurviveClosedOutput() // or a log shipper that restarts would take the node with it
	q := &logQueue{out: cmd.ErrOrStderr()}
	cmd.SetErr(lastWords{q})
	return slog.New(slog.NewJSONHandler(q, nil)), q.flush
}

// lastWords takes the error that ends a node. The node must exit even if nobody reads that.
type lastWords struct{ queue *logQueue }

func (w lastWords) Write(line []byte) (int, error) {
	w.queue.add(line)
	w.queue.flush()
	return len(line), nil
}

// A logQueue keeps a log that hangs from stopping its node. The log may be on the very disk
// for which a leader must hand over, or be a pipe that nobody reads.
//
// A call waits for its line only if no other is being written, so a crash can lose the last few.
type logQueue struct {
	out io.Writer

	mu      sync.Mutex
	lines   [][]byte
	size    int
	dropped int
	drained chan struct{} // nil unless drain is running
}

func (q *logQueue) Write(line []byte) (int, error) {
	if drained := q.add(line); drained != nil {
		awaitDrained(drained, linePatience)
	}
	return len(line), nil
}

// add returns nil if earlier lines are late already, so that only the first call waits for a log that hangs.
func (q *logQueue) add(line []byte) (drained chan struct{}) {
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

func (q *logQueue) drain() {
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
func (q *logQueue) take() (lines [][]byte, dropped int) {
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

func (q *logQueue) flush() {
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
