package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/internal/base/durable"
)

const (
	fillingName   = "filling"
	fillingFormat = "cadastre filling from %d"
	notFilling    = math.MaxUint64
)

// A fillingNote is a file that exists from when an archive takes entries without their documents until it is next complete.
type fillingNote struct {
	path string
	// inTool says that the archive erases nothing, and so excuses no document and needs no note.
	inTool bool

	unwritten atomic.Bool // stands in for the file, if that could not be written
	writing   sync.Mutex
}

// from returns the first entry that came without its documents, or notFilling. The copies were heard
// out on those before it. It looks at the disk each time, since an operator may delete the file.
func (n *fillingNote) from() uint64 {
	file, err := readFile(n.path, 1<<10)
	if n.unwritten.Load() {
		return 0
	}
	if errors.Is(err, fs.ErrNotExist) {
		return notFilling
	}
	var first uint64
	if _, err := fmt.Sscanf(string(file), fillingFormat, &first); err != nil || string(file) != fillingStamp(first) {
		return 0
	}
	return first
}

func fillingStamp(first uint64) string { return durable.Stamp(fmt.Sprintf(fillingFormat, first)) }

func (n *fillingNote) begin(first uint64) {
	n.writing.Lock()
	defer n.writing.Unlock()
	if !n.inTool && first < n.from() {
		n.unwritten.Store(durable.WriteFile(n.path, []byte(fillingStamp(first)), 0o644) != nil)
	}
}

func (n *fillingNote) end() {
	n.unwritten.Store(false)
	_ = os.Remove(n.path) // If it stays or comes back, the copies are only heard out again.
}
