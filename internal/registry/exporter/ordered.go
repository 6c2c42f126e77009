package exporter

import (
	"io"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	batchItems = 1024
	// batchBytes is how much a batch may hold back until its turn. One record
	// can stand for a thousand objects.
	batchBytes = 4 << 20
)

// writeAll formats batches of items on all cores, and writes them in order.
// It returns the sum of what format returns.
func writeAll[T any](w io.Writer, items iter.Seq[T], format func(io.Writer, []T) int) (int, error) {
	out := &output{w: w}
	turn := make(chan struct{})
	close(turn)
	buffers := make(chan []byte, runtime.GOMAXPROCS(0)+1)
	for range cap(buffers) {
		buffers <- nil
	}
	var running sync.WaitGroup
	var total atomic.Int64
	start := func(batch []T) {
		p := &part{out, turn, <-buffers}
		done := make(chan struct{})
		turn = done
		running.Go(func() {
			total.Add(int64(format(p, batch)))
			p.flush()
			close(done)
			buffers <- p.held
		})
	}
	batch := make([]T, 0, batchItems)
	for item := range items {
		batch = append(batch, item)
		if len(batch) == batchItems {
			start(batch)
			batch = make([]T, 0, batchItems)
		}
	}
	start(batch)
	running.Wait()
	return int(total.Load()), out.err
}

// An output is used by one part at a time.
type output struct {
	w   io.Writer
	err error
}

// A part is one batch's share of the output. Writing to it never fails.
type part struct {
	*output
	turn <-chan struct{}
	held []byte
}

func (p *part) Write(b []byte) (int, error) {
	p.held = append(p.held, b...)
	if len(p.held) > batchBytes {
		p.flush()
	}
	return len(b), nil
}

func (p *part) flush() {
	<-p.turn
	if p.err == nil {
		_, p.err = p.w.Write(p.held)
	}
	p.held = p.held[:0]
}
