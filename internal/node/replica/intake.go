package replica

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/witness"
)

// An intake takes in parcels for the leader, whether or not this replica leads.
type intake struct {
	leader *atomic.Pointer[leader]
	finder *changeFinder
	// arriving bounds the memory of the parcels that are being read.
	arriving *witness.Uploads
	// undecided is the memory of those that were read, and await their decisions.
	undecided atomic.Int64
	// unanswered has an *atomic.Int64 for each key: the memory of its parcels that were read, until their replies are written.
	unanswered sync.Map
}

// parcelRoom is far more than honest replicas have on the way, since nearly all parcels are within parcelBytes.
const parcelRoom = 8 * api.MaxRequest

// senderRoom is for one key's unanswered parcels. It is more than parcelRoom, so an honest sender is told that the leader is busy first.
const senderRoom = parcelRoom + 2*api.MaxRequest

// receive reads a parcel. It is charged as arriving only until then, so none is dropped while it is being decided.
func (in *intake) receive(w http.ResponseWriter, req *http.Request, most int) (p parcel, err error) {
	in.arriving.Charge(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		p, err = readParcel(http.MaxBytesReader(w, req.Body, api.MaxRequest), most)
		p.markAsSeen(req.URL.Query().Get(asSeenArgument))
	})).ServeHTTP(w, req)
	return p, err
}

func (in *intake) serveClosed(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, in.refusalOfAll())
}

// refusalOfAll is this replica's answer to askIfClosed.
func (in *intake) refusalOfAll() *decision {
	l := in.leader.Load()
	if l == nil {
		return new(undone(errNotLeading))
	}
	if why := l.closedTo(nil, nil); why != nil {
		return new(undone(why))
	}
	// It could not seal a change yet. One that stays with its sender meanwhile can
	// be refused on time, and does not fall into doubt if this leader is toppled.
	if !l.proven.Load() {
		return new(undone(errStarting))
	}
	return nil
}

// decideParcel returns when every batch is decided. It admits none unless this replica leads in the attempt's term.
func (in *intake) decideParcel(ctx context.Context, p parcel) {
	l := in.leader.Load()
	if l == nil || l.raft.Term() != p.term || !l.senders.note(p.attempt) {
		p.admitted()
		for i, batch := range p.batches {
			p.decided(i, slices.Repeat([]decision{undone(errNotLeading)}, len(batch)))
		}
		return
	}
	// The sender should hear the reason before its own time runs out.
	ctx, cancel := context.WithTimeoutCause(ctx, l.submitLimit()-time.Second/4, errTooSlow)
	defer cancel()
	defer in.undecided.Add(-p.memory)
	if in.undecided.Add(p.memory) > parcelRoom && p.memory > 0 {
		in.turnAway(ctx, p)
		return
	}
	l.decideParcel(ctx, p)
}

// turnAway refuses those of p's changes that are not in the log. It waits for no search, since p has no room to wait in.
func (in *intake) turnAway(ctx context.Context, p parcel) {
	ctx, cancel := context.WithCancelCause(ctx)
	cancel(errOverloaded)
	p.admitted()
	for i, batch := range p.batches {
		p.decided(i, in.finder.refuseAll(ctx, batch, undone(errOverloaded)))
	}
}

// decideForwarded is decideParcel for another replica. That one looks for an order's
// own copy too, but may have yet to learn of the trustees who signed the order.
func (in *intake) decideForwarded(ctx context.Context, p parcel) {
	catchUp, reply := sync.OnceValue(func() error { return in.finder.reachWitnessed(ctx) }), p.decided
	p.decided = func(batch int, decisions []decision) {
		for i, d := range decisions {
			if d.Outcome == api.Saved && !d.Own {
				decisions[i] = in.finder.unlessLoggedAsLess(ctx, p.batches[batch][i].Change, d, catchUp)
			}
		}
		reply(batch, decisions)
	}
	in.decideParcel(ctx, p)
}

func (in *intake) serveParcel(w http.ResponseWriter, req *http.Request) {
	p, err := in.receive(w, req, parcelChanges)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	stored, _ := in.unanswered.LoadOrStore(peer.CallerKey(req), new(atomic.Int64))
	unanswered := stored.(*atomic.Int64)
	defer unanswered.Add(-p.memory)
	if unanswered.Add(p.memory) > senderRoom {
		http.Error(w, "this key has too many parcels unanswered: read their replies first", http.StatusTooManyRequests)
		return
	}
	admitted, answers := make(chan struct{}), make(chan answer, len(p.batches))
	p.admitted = func() { close(admitted) }
	p.decided = func(i int, decisions []decision) { answers <- answer{uint(i), decisions} }
	go in.decideForwarded(req.Context(), p)
	<-admitted
	lines, reply := json.NewEncoder(w), http.NewResponseController(w)
	for range p.batches {
		var a answer
		select {
		case a = <-answers:
		case <-time.After(answerGap):
			_ = reply.Flush() // the sender sees a broken reply
			a = <-answers
		}
		_ = lines.Encode(a) // likewise
	}
}

// answerGap lets the answers that one round releases share a write.
const answerGap = time.Millisecond
