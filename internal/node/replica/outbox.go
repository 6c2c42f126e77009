package replica

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/replica/fairqueue"
	"meridian.example/cadastre/internal/node/server"
)

const (
	// parcelGap is the least time between two parcels. A request that finds the outbox idle leaves at once.
	parcelGap = 5 * time.Millisecond
	// A parcel of several requests holds at most so many changes, and so many bytes of them.
	parcelChanges, parcelBytes = 256, 256 << 10
	// One parcel at a time awaits admission, and one more for each parcelSpacing of the way to the leader and back.
	parcelSpacing, mostParcels = 50 * time.Millisecond, 4
	// queuePatience is how long a request may wait to leave in an overload. Later, it would have too little time for its outcome.
	queuePatience = 2 * time.Second
)

var errBacklog = errors.New("changes are coming faster than the registry can save them: send this one again in a moment")

// An outbox joins a replica's requests into parcels for the leader. The next parcel leaves once the leader
// has admitted the last. So the excess of an overload stays here, where a refusal costs the leader nothing.
type outbox struct {
	// deliver answers every request of a parcel. It calls admitted as soon as the leader has room for more.
	deliver   func(parcel []*request, admitted func())
	roundTrip func() time.Duration
	// returning counts the requests that are between two tries.
	returning atomic.Int64
	refusedAt atomic.Pointer[time.Time]

	mu         sync.Mutex
	queue      fairqueue.Queue[*request]
	unadmitted int  // parcels
	resting    bool // during parcelGap
}

// A request is one client's changes, on their way to the leader of one term.
type request struct {
	to      consensus.Status
	batch   []server.Submission
	wire    []byte // the batch, encoded
	queued  time.Time
	taken   atomic.Bool     // into a parcel, or back by its caller
	decided chan []decision // has room for the one answer
}

func newRequest(to consensus.Status, batch []server.Submission) *request {
	return &request{to: to, batch: batch, wire: appendBatch(nil, batch), queued: time.Now(), decided: make(chan []decision, 1)}
}

func (q *request) answerAll(d decision) { q.decided <- slices.Repeat([]decision{d}, len(q.batch)) }

// refuses reports whether a client's new request would wait too long.
func (o *outbox) refuses(client netip.Prefix) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	refuses := o.queue.Refuses(client, now) || o.queue.StillRefuses(client, int(o.returning.Load()), now)
	if refuses {
		o.refusedAt.Store(new(now))
	}
	return refuses
}

// isOverloaded reports whether a request was refused of late. Refusals come in bursts, a round or two apart.
func (o *outbox) isOverloaded() bool {
	last := o.refusedAt.Load()
	return last != nil && time.Since(*last) < 3*time.Second
}

// send puts a batch to a leader, and waits for its decisions. There are none if the batch waited too long to leave.
func (o *outbox) send(ctx context.Context, to consensus.Status, batch []server.Submission) []decision {
	q := newRequest(to, batch)
	o.update(func() { o.queue.Push(batch[0].From, q, len(batch), time.Now()) })
	select {
	case decisions := <-q.decided:
		return decisions
	case <-ctx.Done():
	}
	if q.taken.CompareAndSwap(false, true) {
		return slices.Repeat([]decision{undone(errNotLeading)}, len(batch))
	}
	return slices.Repeat([]decision{inDoubt(context.Cause(ctx))}, len(batch))
}

// update makes a change under the lock, and sends a parcel if one may leave now.
func (o *outbox) update(change func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change()
	if o.resting || o.unadmitted > 0 && o.unadmitted >= min(1+int(o.roundTrip()/parcelSpacing), mostParcels) {
		return
	}
	parcel := o.pack()
	if parcel == nil {
		return
	}
	o.resting = true
	time.AfterFunc(parcelGap, func() { o.update(func() { o.resting = false }) })
	o.unadmitted++
	admitted := sync.OnceFunc(func() { o.update(func() { o.unadmitted-- }) })
	go func() {
		defer admitted()
		defer context.AfterFunc(parcel[0].to.Reign, admitted)() // a leader that hangs must not keep requests from the next
		o.deliver(parcel, admitted)
	}()
}

// pack takes requests for one leader out of the queue. The caller holds o.mu.
func (o *outbox) pack() (parcel []*request) {
	changes, bytes, now, patience := 0, 0, time.Now(), queuePatience+o.roundTrip()
	fits := func(q *request) bool {
		return parcel == nil || q.to.Reign == parcel[0].to.Reign && changes+len(q.batch) <= parcelChanges && bytes+len(q.wire) <= parcelBytes
	}
	for {
		q, ok := o.queue.PopIf(fits, now)
		switch {
		case !ok:
			return parcel
		case !q.taken.CompareAndSwap(false, true):
		case q.to.Reign.Err() != nil:
			q.answerAll(undone(errNotLeading))
		case now.Sub(q.queued) > patience && o.queue.IsLong(): // the last still leave, or a slow leader would get nothing
			o.refusedAt.Store(&now)
			q.decided <- nil
		default:
			parcel, changes, bytes = append(parcel, q), changes+len(q.batch), bytes+len(q.wire)
		}
	}
}
