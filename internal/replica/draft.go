package replica

import (
	"errors"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/rules"
)

// Limits on one round. They bound a Raft message and the wait behind it.
const (
	maxRoundChanges = 20_000
	maxRoundBytes   = 16 << 20 // the change that crosses it still fits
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

func (d *draft) full() bool { return len(d.entries) >= maxRoundChanges || d.bytes >= maxRoundBytes }

// A place is where a change is, or will be if its draft is committed.
type place struct {
	index uint64
	draft *draft // nil once on the line
	// own is set if the bytes there are this submission's, not an earlier one's.
	own bool
}

// placeOf finds a change that was sent before. The caller holds l.mu.
func (l *leader) placeOf(c logged) (place, bool) {
	for key := range c.keys {
		for _, d := range []*draft{l.next, l.last} {
			if index, ok := d.changes[key]; ok {
				return place{index: index, draft: d}, true
			}
		}
		if index, ok := l.locate(key); ok {
			return place{index: index}, true
		}
	}
	return place{}, false
}

// closed returns why no new change is admitted just now, or nil. The caller holds l.mu.
func (l *leader) closed() error {
	switch {
	case l.problem != nil:
		return l.problem
	case l.stopping.Load():
		return errNotLeading
	case l.next.full():
		return errOverloaded
	}
	return nil
}

// closedTo returns why admit would turn every one of the changes away unseen, or nil.
func (l *leader) closedTo(changes []logged) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	why := l.closed()
	if why == nil || slices.ContainsFunc(changes, func(c logged) bool { _, placed := l.placeOf(c); return placed }) {
		return nil
	}
	return why
}

// admit gives a well-signed change a place in the log, or says why not. The
// error is a *fault if the change is at fault. The caller holds l.mu.
func (l *leader) admit(c logged, s submission, allowed *allowance) (place, error) {
	if at, ok := l.placeOf(c); ok {
		return at, nil
	}
	if err := l.closed(); err != nil {
		return place{}, err
	}
	if l.clocks.Load() == nil {
		return place{}, errStarting
	}
	if allowed.denied != nil {
		return place{}, allowed.denied
	}
	if s.fault != nil {
		return place{}, &fault{s.fault, l.run, 1}
	}
	d := l.next
	c.index = l.sealed.size() + uint64(len(d.entries))
	act := c.act()
	limit := allowed.limit
	if rules.IsOrder(l.txn, act) { // or a holder could keep it out, by taking every turn
		limit = unlimitedReads
	}
	reads, err := rules.AdmitWithin(l.txn, act, l.witnessedNow(), limit)
	allowed.reads += reads
	if errors.Is(err, rules.ErrTooWide) {
		return place{}, err
	}
	if err != nil {
		return place{}, l.blame(act, err)
	}
	if err := l.heldBack(c.Change, act); err != nil {
		return place{}, &fault{err, l.run, 1}
	}
	if err := l.checkErasure(act, s.target); err != nil {
		return place{}, err
	}
	// This costs a multiplication for each key, so only an authorized change gets here.
	if err := rules.CheckNewKeys(act.Op); err != nil {
		return place{}, &fault{err, l.run, 1}
	}
	rules.Apply(l.txn, act)
	d.entries = append(d.entries, s.entry)
	d.changes[c.keyIn(l.sealed.epoch())] = c.index
	d.bytes += len(s.entry)
	for hash, data := range s.documents {
		d.documents = append(d.documents, document.Document{Key: document.Key{Index: c.index, Hash: hash}, Data: data})
		d.bytes += len(data)
	}
	l.awaken()
	return place{index: c.index, draft: d, own: true}, nil
}

// seal closes the draft, and returns it with the sealed state that it makes. An empty
// draft gives nil, unless a round is needed to shut out one that this leader lacks.
func (l *leader) seal() (*draft, *sealedState, error) {
	defer l.metrics.time("seal")()
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-l.wake: // for changes that are in this draft
	default:
	}
	d, from := l.next, l.sealed
	if len(d.entries) == 0 && !l.outlook.OwesRound(from.size()) {
		return nil, nil, nil
	}
	rd := &round{from: from.tree, entries: append(slices.Clip(d.entries), entry.Seal(l.txn.Root())), documents: d.documents}
	var err error
	if rd.to, err = grow(l.archive.Log, from.size(), rd.entries); err != nil {
		return nil, nil, err
	}
	l.sealed = &sealedState{chain: from.chain, tree: rd.to, state: l.txn.Commit(), round: rd, changes: d.changes}
	l.last, l.next = d, newDraft()
	return d, l.sealed, nil
}

// restart drops the draft, for the given reason, and goes on from p. Unless the
// leader is new, the caller holds l.mu.
func (l *leader) restart(p *sealedState, why error) {
	if l.next != nil {
		l.next.end(why)
	}
	l.sealed, l.txn, l.next, l.last = p, p.state.Begin(), newDraft(), newDraft()
}

// refuse turns away the changes that are not yet sealed, and all that follow until accept.
func (l *leader) refuse(why error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.problem == nil && !errors.Is(why, errNotLeading) {
		l.log.Warn("refusing writes", "cause", why)
	}
	l.problem = why
	l.run.end(why)
	l.run = newRun()
	last := l.last
	l.restart(l.sealed, why)
	l.last = last
}

// accept notes a round that had its quorum.
func (l *leader) accept(saved *sealedState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.problem != nil {
		l.log.Info("accepting writes again")
	}
	l.problem = nil
	l.proven.Store(true)
	l.run.reach(saved.size())
}
