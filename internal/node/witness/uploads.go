package witness

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/node/witness/gate"
)

// ErrCrowdedOut is what reading a body gives once its room went to others.
var ErrCrowdedOut = gate.Refuse(http.StatusTooManyRequests, "the upload was dropped to make room for others: try again")

// Uploads bounds the memory of the bodies that are in transit. Anyone may send
// one, so a body is charged only for the bytes that have come. When room runs out,
// the host that holds the most loses the oldest of its larger uploads. So an idle
// sender keeps nobody out, and a busy one crowds out only itself.
type Uploads struct {
	room int

	mu    sync.Mutex
	open  []*upload // oldest first
	total int
}

// NewUploads returns Uploads with room for so many bytes.
func NewUploads(room int) *Uploads { return &Uploads{room: room} }

// Charge charges each request's body until next returns. If the body is dropped, the
// request's context ends too, so that it does not wait for a turn uncharged.
func (u *Uploads) Charge(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet || r.Method == http.MethodHead { // whose bodies nobody reads
			next.ServeHTTP(w, r)
			return
		}
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		body, done := u.admit(r, func() {
			cancel()
			_ = http.NewResponseController(w).SetReadDeadline(time.Now()) // else the next read ends it
		})
		defer done()
		r = r.WithContext(ctx)
		r.Body = body
		next.ServeHTTP(w, r)
	})
}

// Send writes a reply's body, and charges it until the reader has taken it. One
// that is dropped loses its connection.
func (u *Uploads) Send(w http.ResponseWriter, r *http.Request, reply []byte) {
	sending, done := u.admit(r, func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Now()) })
	defer done()
	sending.charge(len(reply))
	_, _ = w.Write(reply) // The client has gone.
}

// An upload is a request's body that is charged to uploads.
type upload struct {
	io.ReadCloser
	all  *Uploads
	host string
	wake func() // ends a read or write that is waiting

	// These are guarded by all.mu.
	size    int
	dropped bool
}

// admit charges r's body until done is called.
func (u *Uploads) admit(r *http.Request, wake func()) (body *upload, done func()) {
	body = &upload{ReadCloser: r.Body, all: u, host: hostOf(r.RemoteAddr), wake: wake}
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
	if i := slices.Index(u.open, body); i >= 0 {
		u.open = slices.Delete(u.open, i, i+1)
		u.total -= body.size
	}
}

func (b *upload) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if !b.charge(n) {
		return 0, ErrCrowdedOut
	}
	return n, err
}

// charge adds n bytes, and reports whether the upload still has its room.
func (b *upload) charge(n int) bool {
	u := b.all
	u.mu.Lock()
	defer u.mu.Unlock()
	if !b.dropped {
		b.size += n
		u.total += n
	}
	for u.total > u.room {
		victim := u.victim()
		victim.dropped = true
		victim.wake()
		u.remove(victim)
	}
	return !b.dropped
}

// victim returns the upload to drop. Behind a proxy all senders are one host, so
// it spares those that are small for their host, such as a fence order among junk.
func (u *Uploads) victim() *upload {
	bytes, count := map[string]int{}, map[string]int{}
	heaviest := u.open[0].host
	for _, b := range u.open {
		bytes[b.host] += b.size
		count[b.host]++
		if bytes[b.host] > bytes[heaviest] {
			heaviest = b.host
		}
	}
	large := bytes[heaviest] / count[heaviest] / 2
	return u.open[slices.IndexFunc(u.open, func(b *upload) bool { return b.host == heaviest && b.size >= large })]
}
