package stored

import (
	"math"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/uncached"
)

const (
	align = uncached.Align
	// usualChunk is a little more than a chunk of changes with one signature each.
	usualChunk = 8 << 20
	// A source says how long its chunk is, and could say 64 MiB of each. So those
	// longer than largeChunk are held only up to largeBytes in all.
	largeChunk = 18 << 20
	largeBytes = 512 << 20
	// idleTime is how long buffers are kept after the last was used.
	idleTime = time.Second
)

// buffers reuses memory for reads. It is not a sync.Pool, which would keep a
// spare for each core, and drop them all in the middle of a replay.
type buffers struct {
	unit int // every buffer's size is a multiple

	mu    sync.Mutex
	free  [][]byte
	large int
	idle  *time.Timer
}

// get returns room for an aligned read of length bytes, or nil if that is too much now.
func (b *buffers) get(length int) []byte { return b.getWithin(length, largeBytes) }

// anyBytes is the bound for a chunk that a reader waits for. Those are as few as the readers.
const anyBytes = math.MaxInt

func (b *buffers) getWithin(length, mostLarge int) []byte {
	size := (length + 2*align + b.unit - 1) / b.unit * b.unit
	b.mu.Lock()
	var buf []byte
	if last := len(b.free) - 1; size <= largeChunk && last >= 0 {
		buf, b.free[last] = b.free[last], nil
		b.free = b.free[:last]
	}
	if size > largeChunk {
		if b.large+size > mostLarge {
			b.mu.Unlock()
			return nil
		}
		b.large += size
	}
	b.mu.Unlock()
	if len(buf) < size {
		buf = uncached.Buffer(size)
	}
	return buf
}

func (b *buffers) put(buf []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(buf) > largeChunk {
		b.large -= len(buf)
	} else if buf != nil {
		b.free = append(b.free, buf)
	}
	if b.idle == nil {
		b.idle = time.AfterFunc(idleTime, b.drop)
	}
	b.idle.Reset(idleTime)
}

func (b *buffers) drop() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free = nil
}
