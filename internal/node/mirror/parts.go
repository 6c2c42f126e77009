package mirror

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"meridian.example/cadastre/checkpoint"
)

// A document or a package of entries can be checked only whole, and may be larger than a proxy before the
// mirror lets through. Its round cannot be dropped, so the log key may send such a body in parts.

const (
	// partsPrefix goes before the path of the call that the whole body is for.
	partsPrefix = "/parts"

	digestParameter, lengthParameter, offsetParameter = "sha256", "length", "offset"

	// maxAssembled holds an upload that is nearly full, and then takes the largest package.
	maxAssembled = 24 << 20
	// maxAssemblies bounds the bodies that are kept, and also the calls that are open. A leader sends
	// one body at a time, but its predecessor may not have finished.
	maxAssemblies = 4
)

// An assembler joins parts in memory. A sender whose earlier parts it has lost starts again.
type assembler struct {
	turns chan struct{}

	mu     sync.Mutex
	bodies []assembly // the one that has been idle longest is first
}

type assembly struct {
	digest string
	data   []byte // only ever appended to, so it can be read without the lock
}

func newAssembler() *assembler { return &assembler{turns: make(chan struct{}, maxAssemblies)} }

// before returns a handler that takes parts, and gives next the whole body with the last one.
func (a *assembler) before(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		digest := query.Get(digestParameter)
		length, badLength := checkpoint.ParseSize(query.Get(lengthParameter))
		offset, badOffset := checkpoint.ParseSize(query.Get(offsetParameter))
		part, unread := io.ReadAll(r.Body) // the guard bounds it
		end := offset + uint64(len(part))
		if errors.Join(badLength, badOffset, unread) != nil || end > length || length > maxAssembled {
			http.Error(w, fmt.Sprintf("give the whole body's sha256 and length, of at most %d, and the part's offset within it", maxAssembled), http.StatusBadRequest)
			return
		}
		select {
		case a.turns <- struct{}{}:
			defer func() { <-a.turns }()
		default:
			http.Error(w, "too many uploads in parts at once: try again", http.StatusTooManyRequests)
			return
		}
		body, ok := a.add(digest, int(offset), part)
		if !ok {
			http.Error(w, "the parts before this one are not here: start again at offset 0", http.StatusRequestedRangeNotSatisfiable)
			return
		}
		if end < length {
			_, _ = fmt.Fprintln(w, len(body)) // so that the next leader can resume
			return
		}
		defer a.forget(digest) // Not sooner: while next is slow, the sender repeats the last part.
		if fmt.Sprintf("%x", sha256.Sum256(body)) != digest {
			http.Error(w, "the parts do not make the body that they name: start again at offset 0", http.StatusBadRequest)
			return
		}
		whole := r.Clone(r.Context())
		whole.Body, whole.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		next(w, whole)
	}
}

// add returns the body so far, unless the part would leave a gap. Parts may repeat and overlap.
func (a *assembler) add(digest string, offset int, part []byte) (body []byte, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	body = a.take(digest)
	if offset > len(body) {
		return nil, false
	}
	body = append(body, part[min(len(part), len(body)-offset):]...)
	if len(a.bodies) == maxAssemblies {
		a.take(a.bodies[0].digest)
	}
	a.bodies = append(a.bodies, assembly{digest, body})
	return body, true
}

func (a *assembler) forget(digest string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.take(digest)
}

// take removes a body and returns it, or nil. It needs a.mu.
func (a *assembler) take(digest string) []byte {
	i := slices.IndexFunc(a.bodies, func(b assembly) bool { return b.digest == digest })
	if i < 0 {
		return nil
	}
	data := a.bodies[i].data
	a.bodies = slices.Delete(a.bodies, i, i+1)
	return data
}
