package witness

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/node/witness/gate"
)

const (
	// turnPatience is how long a request waits for a turn at costly work.
	turnPatience = 4 * time.Second
	// pacedCalls is how many calls of one kind a host may have at work. A leader has two rounds open at most.
	pacedCalls = 4
	// pacedRead holds a whole note, so that only a long upload needs a second turn.
	pacedRead = 256 << 10
)

var errNoTurn = gate.Refuse(http.StatusTooManyRequests, "too many such requests at once: try again")

// Turns shares some costly work among the hosts that ask for it. They are served in rotation,
// so a request waits for one of each other host, however many those have sent.
type Turns struct {
	perHost int

	mu       sync.Mutex
	free     int
	hosts    map[string]*turnTaker // that have a turn or wait for one
	rotation []*turnTaker          // that wait
}

type turnTaker struct {
	host    string
	held    int
	waiting []chan struct{} // oldest first; each is closed when it gets its turn
}

// NewTurns returns Turns that let so many requests work at once.
func NewTurns(n int) *Turns { return &Turns{perHost: n, free: n, hosts: map[string]*turnTaker{}} }

// newPace returns Turns at which a host waits only for its own calls.
func newPace() *Turns {
	turns := NewTurns(math.MaxInt)
	turns.perHost = pacedCalls
	return turns
}

// Take waits a few seconds for a turn.
func (t *Turns) Take(r *http.Request) (done func(), _ error) {
	ctx, cancel := context.WithTimeout(r.Context(), turnPatience)
	defer cancel()
	return t.await(ctx, hostOf(r.RemoteAddr))
}

// Await waits for a turn for as long as r's sender does.
func (t *Turns) Await(r *http.Request) (done func(), _ error) {
	return t.await(r.Context(), hostOf(r.RemoteAddr))
}

// TakeToParse is Take for a body that may take many times its size once parsed. A small one needs
// no turn, so junk cannot keep it out. Read the body first, so that no sender decides how long a turn lasts.
func (t *Turns) TakeToParse(r *http.Request, body []byte) (done func(), _ error) {
	if len(body) <= smallBundle {
		return func() {}, nil
	}
	return t.Take(r)
}

func (t *Turns) await(ctx context.Context, host string) (done func(), _ error) {
	var taker *turnTaker
	granted := make(chan struct{})
	t.change(func() *turnTaker {
		if taker = t.hosts[host]; taker == nil {
			taker = &turnTaker{host: host}
			t.hosts[host] = taker
		}
		if taker.waiting = append(taker.waiting, granted); len(taker.waiting) == 1 {
			t.rotation = append(t.rotation, taker)
		}
		return taker
	})
	leave := func() { t.change(func() *turnTaker { return t.leave(taker, granted) }) }
	select {
	case <-granted:
	case <-ctx.Done():
	}
	select {
	case <-granted:
		return leave, nil
	default:
		leave()
		return nil, errNoTurn
	}
}

// leave gives up a request's place in the queue, or else its turn. It needs t.mu.
func (t *Turns) leave(taker *turnTaker, granted chan struct{}) *turnTaker {
	i := slices.Index(taker.waiting, granted)
	if i < 0 {
		taker.held--
		t.free++
	} else if taker.waiting = slices.Delete(taker.waiting, i, i+1); len(taker.waiting) == 0 {
		t.rotation = slices.DeleteFunc(t.rotation, func(other *turnTaker) bool { return other == taker })
	}
	return taker
}

// change runs an edit of one host's standing, and then gives out the turns that are free.
func (t *Turns) change(edit func() *turnTaker) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if taker := edit(); taker.held == 0 && len(taker.waiting) == 0 {
		delete(t.hosts, taker.host)
	}
	for ; t.free > 0; t.free-- {
		i := slices.IndexFunc(t.rotation, func(taker *turnTaker) bool { return taker.held < t.perHost })
		if i < 0 {
			return
		}
		next := t.rotation[i]
		t.rotation = slices.Delete(t.rotation, i, i+1)
		close(next.waiting[0])
		next.held++
		if next.waiting = next.waiting[1:]; len(next.waiting) > 0 {
			t.rotation = append(t.rotation, next)
		}
	}
}

// Paced lets each host have only a few calls at work in next, which anyone may call and which
// verifies signatures or takes the node's lock. A flood then waits for itself, and not ahead of the leader.
// A call has no turn while it waits for its body or sends its reply, since behind a proxy all senders are one host.
func Paced(next http.Handler) http.Handler {
	turns := newPace()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := &pacedBody{ReadCloser: r.Body, take: func() (func(), error) { return turns.Await(r) }}
		defer body.endTurn()
		paced := *r
		paced.Body = body
		next.ServeHTTP(pacedReply{w, body}, &paced)
	})
}

// A pacedReply ends its call's turn before it writes, since the sender may never read.
type pacedReply struct {
	http.ResponseWriter
	body *pacedBody
}

func (w pacedReply) Write(p []byte) (int, error) {
	w.body.endTurn()
	return w.ResponseWriter.Write(p)
}

// A pacedBody gives its reader bytes, and its end, only during a turn.
type pacedBody struct {
	io.ReadCloser
	take    func() (done func(), _ error)
	done    func() // nil between turns
	arrived bytes.Buffer
	err     error // that follows arrived
}

func (b *pacedBody) Read(p []byte) (int, error) {
	if b.arrived.Len() == 0 && b.err == nil {
		b.endTurn()
		_, b.err = io.CopyN(&b.arrived, b.ReadCloser, pacedRead)
		var err error
		if b.done, err = b.take(); err != nil { // The sender has gone, or its room has.
			b.arrived.Reset()
			b.err = ErrCrowdedOut
		}
	}
	if b.arrived.Len() == 0 {
		return 0, b.err
	}
	return b.arrived.Read(p)
}

func (b *pacedBody) endTurn() {
	if b.done != nil {
		b.done()
		b.done = nil
	}
}
