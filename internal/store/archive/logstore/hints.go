package logstore

import (
	"bytes"
	"context"

	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// MendHints gives the sealed chunks of segment n true hints, where theirs are absent
// or false. It takes the entries here for true, so call it after Check.
func (l *Log) MendHints(ctx context.Context, n uint64) error {
	buf := chunkBuffers.Get().(*segment.Buffer)
	defer chunkBuffers.Put(buf)
	var hinter batch.Hinter
	var mended []segment.Hints
	held := segment.ReadHints(l.dir, n)
	for chunk, end := l.sealedIn(n); chunk < end; chunk++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		// Only a whole chunk of ordinary size is ever scanned with hints.
		root, whole := l.StoredHash(chunk)
		entries := buf.Reset(segment.ChunkSize)
		if !whole || l.segments.Read(chunk*segment.ChunkSize, entries, buf) != nil {
			continue
		}
		old := held[chunk%segment.Chunks]
		if hints := hinter.Mend(old.Bytes, entries); old.Root != root || !bytes.Equal(hints, old.Bytes) {
			mended = append(mended, segment.Hints{Chunk: chunk, Root: root, Bytes: hints})
		}
	}
	l.files.Lock() // sealing adds to the same file
	defer l.files.Unlock()
	return segment.PutHints(l.dir, mended...)
}
