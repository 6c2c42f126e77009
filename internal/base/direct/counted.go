package direct

import (
	"io"
	"sync/atomic"
)

// Counted returns a reader that adds each byte of r to total, where another goroutine can watch a reply arrive.
func Counted(r io.Reader, total *atomic.Int64) io.Reader { return counted{r, total} }

type counted struct {
	from  io.Reader
	total *atomic.Int64
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.from.Read(p)
	c.total.Add(int64(n))
	return n, err
}
