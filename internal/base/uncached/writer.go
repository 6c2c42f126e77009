package uncached

import (
	"io"
	"os"
)

const (
	// stretch is how much the disk is given at once, and stretches how many may wait for it.
	stretch   = 4 << 20
	stretches = 4
)

// Write fills an empty file with what produce writes, keeping the disk busy meanwhile.
// It does not sync the file.
func Write(f *os.File, produce func(io.Writer) error) error {
	Set(f, true)
	w := &writer{full: make(chan []byte, stretches), written: make(chan written, stretches)}
	for range stretches {
		w.written <- written{}
	}
	var failure error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for b := range w.full {
			if failure == nil {
				failure = writeAny(f, b)
			}
			w.written <- written{b[:0], failure}
		}
	}()
	err := produce(w)
	if err == nil && len(w.filling) > 0 {
		w.full <- w.filling
	}
	close(w.full)
	<-ended
	if err != nil {
		return err
	}
	return failure
}

// writeAny goes through the cache for what the disk does not take around it: the
// file's ragged end, or everything if the disk wants a larger alignment.
func writeAny(f *os.File, b []byte) error {
	n, _ := f.Write(b[:len(b)/Align*Align]) // a lasting failure shows again below
	if n == len(b) {
		return nil
	}
	Set(f, false)
	_, err := f.Write(b[n:])
	return err
}

type writer struct {
	filling []byte
	full    chan []byte
	written chan written
}

// written is a buffer that may be filled again, or nil if it is yet to be made, and the first failure so far.
type written struct {
	buffer []byte
	err    error
}

func (w *writer) Write(b []byte) (n int, err error) {
	for n < len(b) {
		if w.filling == nil {
			free := <-w.written
			if free.err != nil {
				w.written <- free // for a caller who writes again
				return n, free.err
			}
			w.filling = free.buffer
		}
		if w.filling == nil {
			w.filling = Buffer(stretch)[:0]
		}
		taken := min(len(b)-n, stretch-len(w.filling))
		w.filling = append(w.filling, b[n:n+taken]...)
		n += taken
		if len(w.filling) == stretch {
			w.full <- w.filling
			w.filling = nil
		}
	}
	return n, nil
}
