package witness

import (
	"cmp"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

var errCrowdedOut = errors.New("the upload was dropped to make room for others: try again")

// uploads bounds the memory of the large bodies that are arriving. Anyone may
// send one, so a body is charged only for the bytes that have come. When room
// runs out, the host that holds the most loses its oldest upload. So an idle
// sender keeps nobody out, and a busy one crowds out only itself.
type uploads struct {
	room int

	mu   sync.Mutex
	open []*upload // oldest first
}

// An upload is a request's body that is charged to uploads.
type upload struct {
	io.ReadCloser
	all  *uploads
	host string
	wake func() // ends a read that is waiting

	// These are guarded by all.mu.
	size    int
	dropped bool
}

// admit charges r's body until done is called.
func (u *uploads) admit(w http.ResponseWriter, r *http.Request) (body *upload, done func()) {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	body = &upload{ReadCloser: r.Body, all: u, host: host}
	body.wake = func() { _ = http.NewResponseController(w).SetReadDeadline(time.Now()) } // else the next read ends it
	u.mu.Lock()
	defer u.mu.Unlock()
	u.open = append(u.open, body)
	return body, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.remove(body)
	}
}

func (u *uploads) remove(body *upload) {
	u.open = slices.DeleteFunc(u.open, func(other *upload) bool { return other == body })
}

func (b *upload) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.all.mu.Lock()
	defer b.all.mu.Unlock()
	b.size += n
	b.all.makeRoom()
	if b.dropped {
		return 0, errCrowdedOut
	}
	return n, err
}

// wasDropped reports whether the upload lost its room.
func (b *upload) wasDropped() bool {
	b.all.mu.Lock()
	defer b.all.mu.Unlock()
	return b.dropped
}

// makeRoom drops uploads until the rest fit. The caller holds u.mu.
func (u *uploads) makeRoom() {
	for {
		total, byHost := 0, map[string]int{}
		for _, b := range u.open {
			total += b.size
			byHost[b.host] += b.size
		}
		if total <= u.room {
			return
		}
		oldest := slices.MaxFunc(u.open, func(a, b *upload) int { return cmp.Compare(byHost[a.host], byHost[b.host]) })
		oldest.dropped = true
		oldest.wake()
		u.remove(oldest)
	}
}
