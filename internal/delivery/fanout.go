package delivery

import (
	"cmp"
	"context"
	"io"
	"sync"
	"sync/atomic"
)

// A consumer may fall blocksAhead behind before it holds up the others. With no slack, every
// pause of a disk or a link would stop the whole chain. The blocks are reused, since new
// memory costs more than the network.
const blockSize, blocksAhead = 1 << 20, 16

// fanOut gives what produce writes to each consumer, on a goroutine of its own.
// One that fails stops them all, and one that returns early holds up none.
func fanOut(produce func(io.Writer) error, consumers ...func(io.Reader) error) error {
	failed, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	f := &fan{failed: failed, free: make(chan *block, blocksAhead)}
	for range blocksAhead {
		f.free <- new(block)
	}
	var running sync.WaitGroup
	for _, consume := range consumers {
		o := &outlet{fan: f, queue: make(chan *block, blocksAhead)}
		f.outlets = append(f.outlets, o)
		running.Go(func() {
			if err := consume(o); err != nil {
				fail(err)
			}
			_, _ = o.WriteTo(io.Discard) // it fails only as the fan does
		})
	}
	if err := produce(f); err != nil {
		fail(err)
	}
	f.flush()
	for _, o := range f.outlets {
		close(o.queue)
	}
	running.Wait()
	return context.Cause(failed)
}

type block struct {
	data []byte
	// readers counts the outlets that are not done with it.
	readers atomic.Int32
}

// A fan is the producer's end.
type fan struct {
	failed  context.Context
	free    chan *block
	outlets []*outlet
	filling *block
}

func (f *fan) Write(b []byte) (n int, err error) {
	for n < len(b) {
		if f.filling == nil {
			f.filling = <-f.free
			if f.filling.data == nil {
				f.filling.data = make([]byte, 0, blockSize)
			}
		}
		if err := context.Cause(f.failed); err != nil {
			return n, err
		}
		taken := min(len(b)-n, blockSize-len(f.filling.data))
		f.filling.data = append(f.filling.data, b[n:n+taken]...)
		n += taken
		if len(f.filling.data) == blockSize {
			f.flush()
		}
	}
	return n, nil
}

func (f *fan) flush() {
	if f.filling == nil {
		return
	}
	f.filling.readers.Store(int32(len(f.outlets)))
	for _, o := range f.outlets {
		o.queue <- f.filling
	}
	f.filling = nil
}

// An outlet is a consumer's end.
type outlet struct {
	*fan
	queue  chan *block
	held   *block
	unread []byte
}

// fill waits until there is something unread.
func (o *outlet) fill() error {
	for len(o.unread) == 0 {
		if o.held != nil && o.held.readers.Add(-1) == 0 {
			o.held.data = o.held.data[:0]
			o.free <- o.held
		}
		o.held = <-o.queue
		if o.held == nil {
			// A stream that failed must not look whole.
			return cmp.Or(context.Cause(o.failed), io.EOF)
		}
		o.unread = o.held.data
	}
	return nil
}

func (o *outlet) Read(p []byte) (int, error) {
	err := o.fill()
	n := copy(p, o.unread)
	o.unread = o.unread[n:]
	return n, err
}

// WriteTo spares io.Copy a copy, and makes its writes large.
func (o *outlet) WriteTo(w io.Writer) (total int64, err error) {
	for o.fill() == nil {
		n, err := w.Write(o.unread)
		o.unread, total = o.unread[n:], total+int64(n)
		if err != nil {
			return total, err
		}
	}
	return total, context.Cause(o.failed)
}

func copyFrom(r io.Reader) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.Copy(w, r)
		return err
	}
}
