package witness

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
)

// A Cost is the kind of work that a stranger's call of a route can cause. It decides which turn the call takes.
type Cost int

const (
	// Slight calls stream a file, or send a few bytes or shared ones. They need no turn.
	Slight Cost = iota + 1
	// Verifies calls check signatures in their body, or take the node's lock. See [Paced].
	Verifies
	// Computes calls have no body, and sign or build a reply. Each host has a few at work.
	Computes
	// ReadsLog calls decode a tile, which can take 16 MiB. All hosts share a few turns.
	ReadsLog
	// TakesTurns calls share Turns with other routes, and take one if their input needs it.
	TakesTurns
	// Signed calls are refused unless a known key signed them. Their guard has its own room for bodies.
	Signed
)

const (
	// logReads is how many ReadsLog calls of one route are at work at once.
	logReads = 8
	// ReplyRoom is a port's memory for the replies that their readers have yet to take.
	ReplyRoom = 128 << 20
)

// A Route is one call of a witness or mirror. Its Pattern is one of http.ServeMux.
type Route struct {
	Pattern string
	Cost    Cost
	Handler http.Handler
}

// A Table is some routes whose patterns do not conflict.
type Table []Route

// Add adds a route.
func (t *Table) Add(pattern string, cost Cost, handler http.Handler) {
	*t = append(*t, Route{pattern, cost, handler})
}

// NewPort serves each call from the first table that has its route, in the turn that its cost calls
// for. Unsigned bodies share uploadRoom bytes. It panics if a route has no cost.
func NewPort(uploadRoom int, tables ...Table) http.Handler {
	bodies, replies := NewUploads(uploadRoom), NewUploads(ReplyRoom)
	port := http.NewServeMux()
	mux := port
	for i, table := range tables {
		if i > 0 {
			next := http.NewServeMux()
			mux.Handle("/", next)
			mux = next
		}
		for _, route := range table {
			mux.Handle(route.Pattern, route.forPages(route.bounded(bodies, replies)))
		}
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Some caches keep a reply that says nothing for minutes, which would hide a fence or a new epoch.
		w.Header().Set("Cache-Control", "no-cache")
		port.ServeHTTP(w, r)
	})
}

// forPages lets any web page read what anyone may. No preflight is answered, so a page can make no signed call.
func (r Route) forPages(next http.Handler) http.Handler {
	if r.Cost == Signed || strings.HasPrefix(r.Pattern, http.MethodPost) || r.Pattern == "GET /metrics" {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		next.ServeHTTP(w, req)
	})
}

func (r Route) bounded(bodies, replies *Uploads) http.Handler {
	switch r.Cost {
	case Slight:
		return bodies.Charge(r.Handler)
	case Verifies:
		return bodies.Charge(Paced(r.Handler))
	case Computes:
		return finishFirst(newPace().before(r.Handler), replies)
	case ReadsLog:
		return finishFirst(NewTurns(logReads).before(r.Handler), replies)
	case TakesTurns:
		return finishFirst(bodies.Charge(r.Handler), replies)
	case Signed:
		return r.Handler
	}
	panic(fmt.Sprintf("the route %q declares no cost", r.Pattern))
}

// before runs next in a turn.
func (t *Turns) before(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		done, err := t.Await(r)
		if err != nil {
			http.Error(w, err.Error(), http.StatusTooManyRequests)
			return
		}
		defer done()
		next.ServeHTTP(w, r)
	})
}

// finishFirst lets next finish before its reply is sent, which frees its turn and its compressor.
// Anyone can ask and then not read, so what remains is charged as an upload is.
func finishFirst(next http.Handler, replies *Uploads) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		held := &heldReply{ResponseWriter: w}
		next.ServeHTTP(held, r)
		replies.Send(w, r, held.body.Bytes())
	})
}

// A heldReply keeps a reply's body back.
type heldReply struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (h *heldReply) Write(p []byte) (int, error) { return h.body.Write(p) }

// Unwrap lets deadlines reach the connection.
func (h *heldReply) Unwrap() http.ResponseWriter { return h.ResponseWriter }
