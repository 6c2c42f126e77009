package notices

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// chunksAtOnce bounds the memory that a search takes.
const chunksAtOnce = 64

var errUnread = errors.New("no source holds all of the log")

// A loggedChange is one that a search found.
type loggedChange struct {
	index uint64
	*entry.Change
}

// search shows visit, in order, the changes from index first on that pick takes. All cores call pick
// at once, and it keeps nothing of the change. The error is errUnread if an entry is missing that was not given up.
func (r *Recovery) search(ctx context.Context, first uint64, pick func(*entry.Change) bool, visit func(uint64, *entry.Change)) error {
	var chunks []uint64
	for n := first / stitch.ChunkSize; n < r.tree.Chunks(); n++ {
		chunks = append(chunks, n)
	}
	for some := range slices.Chunk(chunks, chunksAtOnce) {
		found, err := readEach(ctx, r.tree, some, func(reader *stitch.Reader, n uint64) ([]loggedChange, error) {
			return r.searchChunk(reader, n, first, pick)
		})
		if err != nil {
			return err
		}
		for _, c := range slices.Concat(found...) {
			visit(c.index, c.Change)
		}
	}
	return nil
}

func (r *Recovery) searchChunk(reader *stitch.Reader, n, first uint64, pick func(*entry.Change) bool) (found []loggedChange, _ error) {
	var decoder entry.Decoder
	var change entry.Change
	span, entries, single := r.tree.ChunkSpan(n), reader.Chunk(n).Entries, r.tree.NewReader()
	for index := max(first, span.First); index < span.End; index++ {
		var logged []byte
		if at := index - span.First; at < uint64(len(entries)) {
			logged = entries[at]
		}
		if logged == nil && !r.isLost(index) { // a huge chunk is not held whole
			if logged = single.Entry(index); logged == nil {
				return nil, fmt.Errorf("%w, such as entry %d", errUnread, index)
			}
		}
		if entry.TypeOf(logged) != entry.TypeChange {
			continue
		}
		if _, err := decoder.Decode(logged, &change); err != nil || !pick(&change) {
			continue
		}
		if own, err := entry.ParseChange(bytes.Clone(logged)); err == nil {
			found = append(found, loggedChange{index, own})
		}
	}
	return found, nil
}
