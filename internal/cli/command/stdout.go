package command

import (
	"io"
	"sync/atomic"
)

// checkedOutput remembers the first failed write to standard output, so that a
// command whose text was lost fails, whichever code wrote that text.
type checkedOutput struct {
	to     io.Writer
	failed atomic.Pointer[error]
}

func (o *checkedOutput) Write(b []byte) (int, error) {
	n, err := o.to.Write(b)
	if err != nil {
		o.failed.CompareAndSwap(nil, &err)
	}
	return n, err
}

func (o *checkedOutput) err() error {
	if failed := o.failed.Load(); failed != nil {
		return *failed
	}
	return nil
}
