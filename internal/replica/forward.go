package replica

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/bounded"
	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/internal/peer"
	"meridian.example/cadastre/internal/replica/consensus"
	"meridian.example/cadastre/internal/replica/lead"
	"meridian.example/cadastre/internal/server"
)

const (
	submitPath = "/replica/submit"
	closedPath = "/replica/closed"
	// quietAfter is longer than a working registry goes between checkpoints.
	quietAfter = lead.RefreshAfter + lead.StaleAfter
)

// An attempt labels a request to the leader. One that lingers in the network
// should not take effect long after its sender has moved on. So it is void in any other
// term, and once the leader has heard that its sender gave up on a request since.
type attempt struct {
	term   uint64
	sender uint64 // random for each start of a replica
	lost   uint64 // how many of the sender's requests have had no answer
}

// senders holds the highest count of lost requests that each sender gave in one term.
type senders struct {
	mu   sync.Mutex
	lost map[uint64]uint64
}

// note voids the attempts that a's sender made before its last loss, and reports whether a stands.
func (s *senders) note(a attempt) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lost[a.sender] = max(s.lost[a.sender], a.lost)
	return a.lost == s.lost[a.sender]
}

// ask puts a batch to the leader of one term. Patience bounds only the wait before the batch is sent.
func (r *Replica) ask(caller context.Context, status consensus.Status, batch []server.Submission, patience time.Duration) []decision {
	a := attempt{status.Term, r.sender, r.lostRequests.Load()}
	if refusal := r.askIfClosed(caller, status, patience); refusal != nil {
		return r.refuseAll(caller, batch, *refusal)
	}
	if status.Leader == r.group.Self() {
		return r.decideIn(caller, a, batch)
	}
	ctx, cancel := context.WithCancel(caller)
	defer cancel()
	defer context.AfterFunc(status.Reign, cancel)()
	reply, err := r.group.Client(status.Leader).Call(ctx, submitPath, appendForward(a, batch))
	var decisions []decision
	if err == nil && bounded.JSON(reply, &decisions, nil) == nil && len(decisions) == len(batch) {
		return decisions
	}
	if errors.Is(err, peer.ErrUnreached) {
		return slices.Repeat([]decision{undone(errNotLeading)}, len(batch))
	}
	if caller.Err() == nil { // a client that hangs up asks nothing more, and must not void others' requests
		r.lostRequests.Add(1)
	}
	return slices.Repeat([]decision{{Outcome: api.Unknown, Again: true}}, len(batch))
}

// refuseAll gives the refusal to each change that is not in the log already.
func (r *Replica) refuseAll(ctx context.Context, batch []server.Submission, refusal decision) []decision {
	decisions := make([]decision, len(batch))
	for i, s := range batch {
		decisions[i] = r.unlessSaved(ctx, r.submitted(s.Change), refusal)
	}
	return decisions
}

// askIfClosed returns the leader's refusal of all changes, or nil. In an outage
// leaders take turns, and a change that was sent to one as it left could only be
// called unknown. So once checkpoints have stopped, the question goes first, alone.
func (r *Replica) askIfClosed(ctx context.Context, status consensus.Status, patience time.Duration) (refusal *decision) {
	last := r.published.Load()
	if time.Since(last.at) < quietAfter {
		return nil
	}
	if status.Leader == r.group.Self() {
		if refusal = r.refusalOfAll(); refusal != nil && refusal.Starting {
			return refusal
		}
		return nil // no request can be lost on the way, so each change gets its own answer
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	defer context.AfterFunc(status.Reign, cancel)()
	reply, err := r.group.Client(status.Leader).Call(ctx, closedPath, nil)
	if err != nil || bounded.JSON(reply, &refusal, nil) != nil {
		return new(undone(errNotLeading))
	}
	if refusal != nil && !refusal.Again && !refusal.Busy {
		last.stopped.Store(refusal)
	}
	return refusal
}

func (r *Replica) serveClosed(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, r.refusalOfAll())
}

// refusalOfAll is this replica's answer to askIfClosed.
func (r *Replica) refusalOfAll() *decision {
	l := r.leader.Load()
	if l == nil {
		return new(undone(errNotLeading))
	}
	if why := l.closedTo(nil); why != nil {
		return new(undone(why))
	}
	// It could not seal a change yet. One that stays with its sender meanwhile can
	// be refused on time, and does not fall into doubt if this leader is toppled.
	if !l.proven.Load() {
		return new(undone(errStarting))
	}
	return nil
}

// decideIn decides only if this replica leads in the attempt's term.
func (r *Replica) decideIn(ctx context.Context, a attempt, batch []server.Submission) []decision {
	if l := r.leader.Load(); l != nil && l.raft.Term() == a.term && l.senders.note(a) {
		return l.decide(ctx, a, batch)
	}
	return slices.Repeat([]decision{undone(errNotLeading)}, len(batch))
}

func (r *Replica) serveForward(w http.ResponseWriter, req *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, req.Body, api.MaxRequest))
	a, batch, malformed := parseForward(body)
	if err = errors.Join(err, malformed); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	// The forwarder should hear the reason before its own time runs out.
	ctx, cancel := context.WithTimeoutCause(req.Context(), submitTimeout-time.Second, errTooSlow)
	defer cancel()
	decisions := r.decideIn(ctx, a, batch)
	// The forwarder checks this too, but may have yet to learn of the trustees who signed an order.
	catchUp := sync.OnceValue(func() error { return r.reachWitnessed(ctx) })
	for i, d := range decisions {
		if d.Outcome == api.Saved && !d.Own {
			decisions[i] = r.unlessLoggedAsLess(ctx, batch[i].Change, d, catchUp)
		}
	}
	writeJSON(w, decisions)
}

func appendForward(a attempt, batch []server.Submission) (b []byte) {
	for _, n := range []uint64{a.term, a.sender, a.lost, uint64(len(batch))} {
		b = binary.AppendUvarint(b, n)
	}
	for _, s := range batch {
		b = appendList(codec.AppendBytes(b, s.Change.Bytes()), s.Documents)
	}
	return b
}

func parseForward(body []byte) (a attempt, batch []server.Submission, err error) {
	in := codec.NewReader(body)
	a = attempt{term: in.Uint(), sender: in.Uint(), lost: in.Uint()}
	for range in.Count(2) {
		change, err := entry.ParseChange(in.Bytes())
		in.Fail(err)
		batch = append(batch, server.Submission{Change: change, Documents: readList(&in)})
	}
	return a, batch, in.Finish()
}

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // the caller sees a broken reply
}
