package uncached

import (
	"os"
	"slices"
	"sync"
)

var stretchBuffers = sync.Pool{New: func() any { return new(Buffer(stretch)) }}

// WriteAt is f.WriteAt, but only the ragged ends of b go through the page cache. Nothing else may use f meanwhile.
func WriteAt(f *os.File, b []byte, offset int64) error {
	done := min(len(b), int(-offset&(Align-1)))
	if _, err := f.WriteAt(b[:done], offset); err != nil {
		return err
	}
	aligned := stretchBuffers.Get().(*[]byte)
	defer stretchBuffers.Put(aligned)
	Set(f, true)
	for part := range slices.Chunk(b[done:][:(len(b)-done)/Align*Align], stretch) {
		if _, err := f.WriteAt(append((*aligned)[:0], part...), offset+int64(done)); err != nil {
			break // This disk may want a larger alignment. A lasting failure shows again below.
		}
		done += len(part)
	}
	Set(f, false)
	_, err := f.WriteAt(b[done:], offset+int64(done))
	return err
}
