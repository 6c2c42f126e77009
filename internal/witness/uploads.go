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

	"meridian.example/cadastre/internal/witness/gate"
)

var errCrowdedOut = errors.New("the upload was dropped to make room for others: try again")

// Uploads bounds the memory of the large bodies that are arriving. Anyone may
// send one, so a body is charged only for the bytes that have come. When room
// runs out, the host that holds the most loses its oldest upload. So an idle
// sender keeps nobody out, and a busy one crowds out only itself.
type Uploads struct {
	room int

	mu   sync.Mutex
	open []*upload // oldest first
}

// NewUploads returns Uploads with room for so many bytes.
func NewUploads(room int) *Uploads { return &Uploads{room: room} }

// ReadUpTo returns r's body as far as it comes, up to limit bytes. They stay charged until release.
func (u *Uploads) ReadUpTo(w http.ResponseWriter, r *http.Request, limit int64) (body []byte, release func(), err error) {
	upload, release := u.admit(w, r)
	body, _ = io.ReadAll(io.LimitReader(upload, limit)) // the caller makes what it can of a part
	if upload.wasDropped() {
		release()
		return nil, nil, gate.Refuse(http.StatusTooManyRequests, "%v", errCrowdedOut)
	}
	return body, release, nil
}

// An upload is a request's body that is charged to uploads.
type upload struct {
	io.ReadCloser
	all  *Uploads
	host string
	wake func() // ends a read that is waiting

	// These are guarded by all.mu.
	size    int
	dropped bool
}

// admit charges r's body until done is called.
func (u *Uploads) admit(w http.ResponseWriter, r *http.Request) (body *upload, done func()) {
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

func (u *Uploads) remove(body *upload) {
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
func (u *Uploads) makeRoom() {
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
