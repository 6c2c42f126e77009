package owncopy

import (
	"runtime"
	"sync"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A Background adds chunks to a copy as far as the disk keeps up, and never holds up the replay that proves
// them. It is for chunks from a local disk, which cost less to read again than to wait for. It is safe for concurrent use.
type Background struct {
	to *Copy
	// idle has a buffer for each write that may still begin.
	idle    chan []byte
	writing sync.WaitGroup
}

// NewBackground returns one that has a chunk in flight for every other core, since each waits for two syncs.
func NewBackground(to *Copy) *Background {
	b := &Background{to: to, idle: make(chan []byte, runtime.GOMAXPROCS(0)/2+4)}
	for range cap(b.idle) {
		b.idle <- nil
	}
	return b
}

// Offer starts to keep a whole, proven chunk, unless the disk is behind. It leaves out
// the hints, since their file is written anew for each chunk, and the sources have them.
func (b *Background) Offer(logSize, chunk uint64, root merkle.Hash, p *segment.Packed) {
	select {
	case buf := <-b.idle:
		buf = append(append(buf[:0], p.Tiles...), p.Blocks...)
		kept := segment.Packed{Words: p.Words, Tiles: buf[:len(p.Tiles)], Blocks: buf[len(p.Tiles):]}
		b.writing.Go(func() {
			b.to.KeepPacked(logSize, chunk, root, kept)
			b.idle <- buf
		})
	default:
	}
}

// Wait returns once every chunk that was offered is on the disk, or is left out.
func (b *Background) Wait() { b.writing.Wait() }
