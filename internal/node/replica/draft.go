package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/rules"
)

// Limits on one round. They bound a Raft message and the wait behind it.
const (
	maxRoundChanges = 20_000
	maxRoundBytes   = 16 << 20 // the change that crosses it still fits
	// The last smallRoom bytes are kept for changes of up to smallChange, so that one member's uploads shut no edit out.
	smallRoom, smallChange = 4 << 20, 64 << 10
)

var (
	errNotLeading = errors.New("the leader changed")
	errStarting   = errors.New("the new leader has no quorum of witnesses and mirrors yet: send the change again in a moment")
	errOverloaded = errors.New("the next round is full: send the change again in a moment")
)

// A draft is the changes admitted for one round.
type draft struct {
	entries   [][]byte
	documents []document.Document
	changes   map[entry.ID]uint64
	bytes     int
	largest   int // the bytes of one change

	done relay // starts when the round is committed, or err says why not
	err  error
}

func newDraft() *draft {
	return &draft{changes: map[entry.ID]uint64{}, done: newRelay()}
}

func (d *draft) end(err error) {
	d.err = err
	d.done.pass()
}

// takes reports whether the draft has room for a change of so many bytes, with its documents.
func (d *draft) takes(size int) bool { return d.takesAll([]int{size}) }

// takesAll is takes for several changes, one after another.
func (d *draft) takesAll(sizes []int) bool {
	bytes, largest := d.bytes, d.largest
	for _, size := range sizes {
		if size > smallChange && bytes >= maxRoundBytes-smallRoom || bytes-largest >= maxRoundBytes {
			return false
		}
		bytes, largest = bytes+size, max(largest, size)
	}
	return len(d.entries)+len(sizes) <= maxRoundChanges
}

// A place is where a change is, or will be if its draft is committed.
type place struct {
	index uint64
	draft *draft // nil once on the line
	// own is set if the bytes there are this submission's, not an earlier one's.
	own bool
}

// placeOf finds a change that was sent before. The caller holds m.mu.
func (m *admitter) placeOf(c logged) (place, bool) {
	for key := range c.keys {
		for _, d := range []*draft{m.next, m.last} {
			if index, ok := d.changes[key]; ok {
				return place{index: index, draft: d}, true
			}
		}
		if index, ok := m.finder.locate(key); ok {
			return place{index: index}, true
		}
	}
	return place{}, false
}

// closed returns why no new change is admitted just now, or nil. The caller holds m.mu.
func (m *admitter) closed() error {
	switch why := m.refusal(); {
	case why != nil:
		return why
	case m.stopping.Load():
		return errNotLeading
	case !m.next.takes(0):
		return errOverloaded
	}
	return nil
}

// closedTo returns why admit would turn every one of the changes away unseen, or nil. Denied is as in a pendingBatch.
func (m *admitter) closedTo(changes []logged, denied error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	why := cmp.Or(m.closed(), denied)
	if why == nil || slices.ContainsFunc(changes, func(c logged) bool { _, placed := m.placeOf(c); return placed }) {
		return nil
	}
	return why
}

// admit gives a well-signed change a place in the log, or says why not. The
// error is a *fault if the change is at fault. The caller holds m.mu.
func (m *admitter) admit(c logged, s submission, allowed *allowance) (place, error) {
	if at, ok := m.placeOf(c); ok {
		return at, nil
	}
	if err := m.closed(); err != nil {
		return place{}, err
	}
	if m.clocks.Load() == nil {
		return place{}, errStarting
	}
	if allowed.denied != nil {
		return place{}, allowed.denied
	}
	if s.fault != nil {
		return place{}, &fault{s.fault, m.run, 1}
	}
	d := m.next
	if !d.takes(s.size) {
		return place{}, errOverloaded
	}
	if len(s.documents) > 0 { // a committed round cannot be dropped, so it would stop all writes
		if err := m.copies.checkProven(m.sealed.chain); err != nil {
			return place{}, err
		}
	}
	c.index = m.sealed.size() + uint64(len(d.entries))
	act := c.act()
	act.AsSeen, act.NoAssignments, act.Overlooked = s.asSeen, s.noAssignments, m.overlooked
	limit := allowed.limit
	if rules.IsOrder(m.txn, act) { // or a holder could keep it out, by taking every turn
		limit = unlimitedReads
		act.RanksSharedFrom = rules.RanksSharedFrom(m.sealed.chain.Effects())
	}
	earlier := &earlierChanges{m: m, inTurn: limit == unlimitedReads}
	act.Logged = earlier.at
	reads, err := rules.AdmitWithin(m.txn, act, m.witnessedNow(), limit)
	allowed.reads += reads
	if errors.Is(err, rules.ErrTooWide) || err != nil && earlier.needsTurn {
		return place{}, rules.ErrTooWide
	}
	if err != nil {
		return place{}, m.blame(act, err)
	}
	if err := m.heldBack(c.Change, act); err != nil {
		return place{}, &fault{err, m.run, 1}
	}
	if err := m.checkErasure(act, s.target); err != nil {
		return place{}, err
	}
	// This costs a multiplication for each key, so only an authorized change gets here.
	if err := rules.CheckNewKeys(act.Op); err != nil {
		return place{}, &fault{err, m.run, 1}
	}
	if s.group != nil && s.group.undo == nil { // this costs some hashing, so only an authorized change gets here
		s.group.undo = m.savepoint()
	}
	m.overlooked.Note(m.txn, act)
	rules.Apply(m.txn, act)
	d.entries = append(d.entries, s.entry)
	d.changes[c.keyIn(m.sealed.epoch())] = c.index
	d.bytes, d.largest = d.bytes+s.size, max(d.largest, s.size)
	for hash, data := range s.documents {
		d.documents = append(d.documents, document.Document{Key: document.Key{Index: c.index, Hash: hash}, Data: data})
	}
	m.awaken()
	return place{index: c.index, draft: d, own: true}, nil
}

// seal closes the draft, and returns it with the sealed state that it makes. An empty
// draft gives nil, unless a round is needed to shut out one that this leader lacks.
func (m *admitter) seal() (*draft, *sealedState, error) {
	defer m.metrics.time("seal")()
	m.mu.Lock()
	defer m.mu.Unlock()
	select {
	case <-m.wake: // for changes that are in this draft
	default:
	}
	d, from := m.next, m.sealed
	if len(d.entries) == 0 && !m.outlook.OwesRound(from.size()) {
		return nil, nil, nil
	}
	rd := &round{from: from.tree, entries: append(slices.Clip(d.entries), entry.Seal(m.txn.Root())), documents: d.documents}
	var err error
	if rd.to, err = grow(m.entries, from.size(), rd.entries); err != nil {
		return nil, nil, err
	}
	m.sealed = &sealedState{chain: from.chain, tree: rd.to, state: m.txn.Commit(), round: rd, changes: d.changes}
	m.last, m.next = d, newDraft()
	m.quota.Sealed(len(d.entries), rd.to.Size, time.Now())
	return d, m.sealed, nil
}

// restart drops the draft, for the given reason, and goes on from p. Unless the
// leader is new, the caller holds m.mu.
func (m *admitter) restart(p *sealedState, why error) {
	if m.next != nil {
		m.next.end(why)
	}
	m.sealed, m.txn, m.next, m.last = p, p.state.Begin(), newDraft(), newDraft()
	m.overlooked = rules.Overlooked{}
}

// refuse turns away the changes that are not yet sealed, and all that follow until accept.
func (m *admitter) refuse(why error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.problem == nil && !errors.Is(why, errNotLeading) {
		m.log.Warn("refusing writes", "cause", why)
	}
	m.problem = why
	m.run.end(why)
	m.run = newRun()
	last := m.last
	m.restart(m.sealed, why)
	m.last = last
}

// withdraw takes a refusal back, unless another has taken its place, or the leader has never had a quorum.
func (m *admitter) withdraw(refusal error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if refusal != nil && errors.Is(m.problem, refusal) && m.proven.Load() {
		m.log.Info("accepting writes again, though the cosigners are slow")
		m.problem = nil
	}
}

// accept notes a round that had its quorum.
func (m *admitter) accept(saved *sealedState) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.problem != nil {
		m.log.Info("accepting writes again")
	}
	m.problem = nil
	m.proven.Store(true)
	m.quota.Saved(saved.size(), time.Now())
	m.run.reach(saved.size())
}

// noteEarlier notes a saved size that came with no quorum of votes, and wakes the changes that await
// the clocks. Until a leader has had such a quorum, that size lets no refusal stand.
func (m *admitter) noteEarlier(saved uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.quota.Saved(saved, time.Now())
	if !m.proven.Load() {
		saved = 0
	}
	m.run.reach(saved)
}
