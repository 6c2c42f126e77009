package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/rules"
)

// A decision is a leader's word on one submission.
type decision struct {
	Outcome api.Outcome `json:"outcome"`
	Index   uint64      `json:"index,omitempty"`
	Own     bool        `json:"own,omitempty"` // see place
	Reason  string      `json:"reason,omitempty"`
	Retry   bool        `json:"retry,omitempty"`
	Busy    bool        `json:"busy,omitempty"`
	// Final means that no submission of the change was saved, or ever can be.
	Final bool `json:"-"`
	// Again means that the leader changed, and the next one should be asked.
	Again bool `json:"again,omitempty"`
	// Starting comes with Again. It means that the same leader is worth asking, once it has had a quorum.
	Starting bool `json:"starting,omitempty"`
	// Reads is how many holdings and records the leader read to judge the change.
	Reads int `json:"reads,omitempty"`
}

// undone is the decision on a change that did not enter the log, because of err.
func undone(err error) decision {
	_, atFault := errors.AsType[*rules.Refusal](err)
	starting := errors.Is(err, errStarting)
	again := starting || errors.Is(err, errNotLeading) || errors.Is(err, consensus.ErrNotProposed)
	return decision{
		Outcome:  api.Refused,
		Reason:   err.Error(),
		Retry:    !atFault,
		Busy:     errors.Is(err, errBacklog) || errors.Is(err, errOverloaded) || errors.Is(err, errWideBusy),
		Again:    again,
		Starting: starting,
	}
}

// inDoubt is the decision on a change that may be in the log.
func inDoubt(err error) decision {
	return decision{Outcome: api.Unknown, Reason: err.Error() + "; sending the same change again is safe"}
}

// A submission is a change's bytes and documents, checked against each other.
type submission struct {
	entry     []byte
	documents map[entry.Hash][]byte
	size      int
	fault     error
	target    erasureTarget
	group     *group // or nil

	asSeen, noAssignments bool
}

func prepare(s server.Submission) submission {
	out := submission{entry: s.Change.Bytes(), asSeen: s.AsSeen, noAssignments: s.NoAssignments}
	out.size = len(out.entry) + documentBytes(s)
	needed := s.Change.Documents()
	if len(needed)+len(s.Documents) == 0 {
		return out
	}
	sent := map[entry.Hash][]byte{}
	for _, d := range s.Documents {
		if len(d) < entry.SaltSize || len(d) > entry.MaxDocument {
			out.fault = documentFault("a document has %d bytes, and must have %d to %d", len(d), entry.SaltSize, entry.MaxDocument)
			return out
		}
		sent[entry.Document(d).Hash()] = d
	}
	out.documents = map[entry.Hash][]byte{}
	for _, d := range needed {
		out.documents[d.Hash] = sent[d.Hash]
		if sent[d.Hash] == nil {
			out.fault = documentFault("the change names document %s: send it along", d.Hash)
		}
	}
	if out.fault == nil && len(sent) > len(out.documents) {
		out.fault = documentFault("a document was sent that the change does not name")
	}
	return out
}

func documentBytes(s server.Submission) (size int) {
	for _, d := range s.Documents {
		size += len(d)
	}
	return size
}

func documentFault(format string, args ...any) error {
	return &rules.Refusal{Code: "document", Reason: fmt.Sprintf(format, args...)}
}

var errBadSignature = &rules.Refusal{Code: "bad-signature", Reason: "a signature on the change does not verify: sign it again"}

// admitAtOnce is how many changes, or new keys, end one hold of the lock.
const admitAtOnce = 256

// decideParcel checks all of a parcel's signatures together, and then decides each batch beside
// the others. So no batch waits for another's turn, search or round.
func (m *admitter) decideParcel(ctx context.Context, p parcel) {
	var changes []logged
	largest := 0
	for _, s := range slices.Concat(p.batches...) {
		changes = append(changes, m.finder.submitted(s.Change))
		largest = max(largest, documentBytes(s))
	}
	denied := m.awaitRoom(largest)
	if why := m.closedTo(changes, denied); why != nil { // before the signatures, or refusing would cost as much as saving
		p.admitted()
		var refusing sync.WaitGroup
		for i, batch := range p.batches {
			refusing.Go(func() { p.decided(i, m.finder.refuseAll(ctx, batch, undone(why))) })
		}
		refusing.Wait()
		return
	}
	bad := badlySigned(changes)
	batches := make([]*pendingBatch, len(p.batches))
	for i, batch := range p.batches {
		batches[i] = m.newPendingBatch(p.attempt, batch, changes[:len(batch)], bad[:len(batch)])
		batches[i].number, batches[i].denied = i, denied
		changes, bad = changes[len(batch):], bad[len(batch):]
	}
	m.admitPlain(ctx, batches)
	var admitting, deciding sync.WaitGroup
	start := func(b *pendingBatch) {
		stepAside := func() {}
		if b.next < len(b.changes) {
			admitting.Add(1)
			stepAside = sync.OnceFunc(admitting.Done)
		}
		deciding.Go(func() {
			m.contain(b, func() { m.decide(ctx, b, stepAside) })
			stepAside()
			p.decided(b.number, b.decisions)
		})
	}
	var early []*pendingBatch // these await a new leader's clocks together, and are admitted together
	for _, b := range batches {
		if b.plain && b.next == 0 && len(b.changes) <= admitAtOnce && m.awaitsClocks(b) != nil {
			early = append(early, b)
		} else {
			start(b)
		}
	}
	admitting.Wait()
	p.admitted()
	if early != nil {
		inFirstRound := m.awaitClocks(ctx, early[0])
		m.admitPlain(ctx, early)
		inFirstRound()
	}
	for _, b := range early {
		start(b)
	}
	deciding.Wait()
}

// A pendingBatch is one request's changes, on their way through admission.
type pendingBatch struct {
	attempt    attempt
	number     int // in its parcel
	changes    []logged
	prepared   []submission
	admissions []admission
	decisions  []decision // those with an outcome need no admission
	groups     []*group
	// plain means that admission needs nothing from the log, and checks no new key.
	plain bool

	next   int   // the first change that is yet to be admitted or refused
	denied error // why the rest are turned away
}

// An admission is a change's place, or why it has none.
type admission struct {
	allowance
	place   place
	refusal error
}

// newPendingBatch refuses the changes that bad marks as badly signed.
func (m *admitter) newPendingBatch(a attempt, batch []server.Submission, changes []logged, bad []bool) *pendingBatch {
	b := &pendingBatch{
		attempt: a, changes: changes, plain: true,
		prepared: make([]submission, len(batch)), admissions: make([]admission, len(batch)), decisions: make([]decision, len(batch)),
	}
	for i, c := range changes {
		if bad[i] {
			b.decisions[i] = undone(errBadSignature)
			continue
		}
		b.prepared[i] = prepare(batch[i])
		b.plain = b.plain && c.Op.Code() != entry.CodeErase && !m.finder.mayRepeat(c) && (batch[i].Group == 0 || !m.finder.mayBeOld(c)) && len(rules.NewKeys(c.Op)) == 0
	}
	b.formGroups(batch)
	return b
}

// contain keeps a panic to the batch that caused it. Otherwise one change could end each leader in turn.
func (m *admitter) contain(b *pendingBatch, work func()) {
	defer func() {
		if cause := recover(); cause != nil {
			m.log.Error("a change caused a panic", "cause", cause, "stack", string(debug.Stack()))
			b.next = len(b.changes)
			b.decisions = slices.Repeat([]decision{inDoubt(errors.New("the leader failed on this request"))}, len(b.changes))
		}
	}()
	work()
}

// admitPlain admits the plain batches of a parcel under one hold of the lock. Handing the
// lock from one goroutine to the next, and growing each one's stack, would take longer than the rules.
func (m *admitter) admitPlain(ctx context.Context, batches []*pendingBatch) {
	if m.clocks.Load() == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, b := range batches {
		if b.plain {
			m.contain(b, func() { m.admitRun(ctx, b, min(len(b.changes), admitAtOnce), rules.FewReads) })
		}
	}
}

// decide takes a batch's changes, in order, through to their outcomes. It calls
// stepAside once they are admitted, and before it waits for anything but the lock.
func (m *admitter) decide(ctx context.Context, b *pendingBatch, stepAside func()) {
	if !b.plain {
		stepAside()
		m.consultLog(ctx, b)
	}
	inFirstRound := func() {}
	if m.clocks.Load() == nil {
		stepAside()
		inFirstRound = m.awaitClocks(ctx, b)
	}
	m.admitRest(ctx, b, func() { inFirstRound(); stepAside() })
	leads := sync.OnceValue(m.raft.Confirm)
	for i, c := range b.changes {
		switch result := b.admissions[i]; {
		case b.decisions[i].Outcome != "":
		case result.refusal != nil:
			b.decisions[i] = m.finder.unlessSaved(ctx, c, undone(m.settle(ctx, result.refusal, leads)))
		default:
			b.decisions[i] = m.await(ctx, c, result.place)
		}
		b.decisions[i].Reads = b.admissions[i].reads
	}
	for _, g := range b.groups {
		keepTogether(b.decisions[g.first:g.end])
	}
}

// consultLog reads what the admission of a batch needs from the log.
func (m *admitter) consultLog(ctx context.Context, b *pendingBatch) {
	for i, c := range b.changes {
		if b.decisions[i].Outcome != "" {
			continue
		}
		if op, erases := c.Op.(*entry.Erase); erases {
			b.prepared[i].target = m.readTarget(c, op)
		}
		if m.finder.mayRepeat(c) || b.prepared[i].group != nil {
			b.decisions[i] = m.finder.findRepeat(ctx, c)
		}
	}
}

// admitRest admits what is left of a batch. Once a change has missed its turn, the rest are turned away too,
// since they may build on it. It calls admitted when it ends, and before anything that may take seconds.
func (m *admitter) admitRest(ctx context.Context, b *pendingBatch, admitted func()) {
	defer admitted()
	admitUpTo := func(end, limit int) (held time.Duration) {
		m.mu.Lock()
		defer m.mu.Unlock()
		began := time.Now()
		m.admitRun(ctx, b, end, limit)
		return time.Since(began)
	}
	for giveUp := time.Now().Add(widePatience); b.next < len(b.changes); {
		if !errors.Is(b.admissions[b.next].refusal, rules.ErrTooWide) {
			end, manyKeys := endOfRun(b.changes, b.next)
			if manyKeys {
				admitted()
			}
			admitUpTo(end, rules.FewReads)
			continue
		}
		admitted()
		if m.wide.take(ctx, actingHolder(b.awaitingTurn()), giveUp) {
			m.wide.end(admitUpTo(b.next+1, unlimitedReads))
		} else {
			b.denied, b.admissions[b.next].refusal = errWideBusy, nil
		}
	}
}

// admitRun admits a batch's changes up to end, or to the first that needs more than limit reads.
// A group counts as one change. The caller holds m.mu.
func (m *admitter) admitRun(ctx context.Context, b *pendingBatch, end, limit int) {
	if b.next > 0 { // a long request stops when its sender's time is up
		b.denied = cmp.Or(b.denied, context.Cause(ctx))
	}
	stands := m.senders.note(b.attempt) // under the lock, so that the attempt which voids it sees what it did
	for b.next < end {
		result, next := &b.admissions[b.next], b.next+1
		result.limit, result.denied = limit, b.denied
		switch g := b.prepared[b.next].group; {
		case g != nil:
			next = g.end
			if why := m.admitGroup(b, g, limit, stands); errors.Is(why, errOverloaded) {
				b.denied = why
			}
		case !stands:
			result.refusal = errNotLeading
		case b.decisions[b.next].Outcome == "":
			result.place, result.refusal = m.admit(b.changes[b.next], b.prepared[b.next], &result.allowance)
		}
		if errors.Is(result.refusal, rules.ErrTooWide) {
			return
		}
		if errors.Is(result.refusal, errOverloaded) { // or the next draft would take the rest before this one
			b.denied = result.refusal
		}
		b.next = next
	}
}

// endOfRun returns where the hold of the lock that starts at first ends, and whether new keys end it.
func endOfRun(changes []logged, first int) (end int, manyKeys bool) {
	keys := 0
	for end = first; end < min(first+admitAtOnce, len(changes)) && keys < admitAtOnce; end++ {
		keys += len(rules.NewKeys(changes[end].Op))
	}
	return end, keys >= admitAtOnce
}

// await waits until the change at a place is saved, or will not be by this leader.
func (m *admitter) await(ctx context.Context, c logged, at place) decision {
	if d := at.draft; d != nil {
		select {
		case <-d.done:
			d.done.pass()
		case <-ctx.Done():
			return inDoubt(context.Cause(ctx))
		}
		if errors.Is(d.err, consensus.ErrInDoubt) {
			return decision{Outcome: api.Unknown, Again: true}
		} else if d.err != nil {
			return undone(d.err)
		}
	}
	if !m.reach(ctx, m.ctx, at.index+1) && m.ctx.Err() == nil {
		return inDoubt(errors.New("the change is in the log, but not yet cosigned by a quorum"))
	}
	// An open round can be replaced, so its index alone proves nothing.
	if !m.finder.recent.shows(c, at.index) || m.line.Load().base().size() <= at.index {
		return decision{Outcome: api.Unknown, Again: true}
	}
	return decision{Outcome: api.Saved, Index: at.index, Own: at.own}
}
