package holds

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Three replicas can go on without what Raft committed. So the list's home is where that of the
// checkpoints is: a quorum of witnesses stores it before an operator is answered, and a new
// leader hears them before it admits a change.
//
// An edition that a leader left with a few witnesses must never beat one that is confirmed later. So:
//
//  1. A leader signs number n+1 only when a quorum keeps n or more, and it has led since.
//  2. A new leader that hears of m and no more thus knows that nothing beyond m+1 exists.
//     It offers m, m+1 and m+2, and confirms nothing before m+2.

// unhurried keeps a new leader's offers out of the way of its first rounds.
const unhurried = 3 * time.Second

var (
	// ErrEnded means that the leadership or its epoch has ended. Ask the next keeper.
	ErrEnded = errors.New("the leader changed")
	// ErrUnheard means that the list cannot be known yet.
	ErrUnheard = errors.New("too few witnesses have said what the operators hold")

	errUnconfirmed = errors.New("the replicas follow this for now, but could lose it, since too few witnesses have stored it: repeat it when cadastre status shows their quorum")
	errKeyless     = errors.New("the replicas follow this for now, but could lose it, since the leader lacks the log key: repeat it when writes have resumed")
)

// Config is what a Keeper needs of its leader.
type Config struct {
	Chain *trust.Chain
	// LogKey is nil if the leader lacks it. The keeper can then hear the list and hand it on, but confirms no edit.
	LogKey *sig.PrivateKey
	// Copy returns this replica's copy. Commit returns once a majority has another, and so has this replica.
	Copy   func() *Copy
	Commit func(*Copy) error
	// Leads reports whether a majority has followed this leader since the call began.
	Leads func() bool
	// Latest, if set, is closed if [IsLatest] was true, and Raft can have lost nothing since that was asked. Later edits are in Raft.
	Latest <-chan struct{}
	// Ask is cosign.Client.Holds.
	Ask func(context.Context, trust.Cosigner, *trust.Chain, gate.HoldsRequest) (*gate.HoldList, error)
	// Teach is cosign.Client.OpenEpoch.
	Teach func(context.Context, trust.Cosigner, *trust.Chain) error
}

// A Keeper keeps the list with the witnesses, for one leader in one epoch.
type Keeper struct {
	Config
	Tickets Tickets

	epoch   *trust.Epoch
	ctx     context.Context
	stop    context.CancelCauseFunc
	running sync.WaitGroup
	heard   chan struct{} // closed once Copy has what the witnesses keep
	wake    chan struct{} // an edit is waiting
	// witnessed is the signed list of this epoch that the witnesses showed, if any. It is set before heard closes.
	witnessed *gate.HoldList
	handing   atomic.Pointer[handing] // nil until an upkeep is about to open an epoch; set under mu

	editing sync.Mutex // held from reading the copy to committing the next

	mu        sync.Mutex
	waiting   []chan struct{}    // for the next edition that confirms
	readAgain context.CancelFunc // has read start afresh, if that has begun
}

// Start starts a keeper for the newest epoch of c.Chain. Close it.
func Start(c Config) *Keeper {
	k := &Keeper{Config: c, epoch: c.Chain.Current(), heard: make(chan struct{}), wake: make(chan struct{}, 1)}
	k.ctx, k.stop = context.WithCancelCause(context.Background())
	k.running.Go(func() {
		if k.hear() && k.LogKey != nil && k.awaitNeed() {
			k.keep()
		}
	})
	return k
}

// Close returns when the keeper, which may be nil, can commit nothing more.
func (k *Keeper) Close() {
	if k == nil {
		return
	}
	k.stop(ErrEnded)
	k.running.Wait()
	k.editing.Lock()
	defer k.editing.Unlock()
}

// AwaitHeard returns nil once this keeper has heard the witnesses, and so knows their editions.
func (k *Keeper) AwaitHeard(ctx context.Context) error { return k.await(ctx, nil) }

// AwaitComplete returns nil once the copy has all that was ever confirmed. Until then the leader must admit nothing.
func (k *Keeper) AwaitComplete(ctx context.Context) error { return k.await(ctx, k.Latest) }

func (k *Keeper) await(ctx context.Context, or <-chan struct{}) error {
	if k.hasHeard() {
		return nil
	}
	select {
	case <-k.heard:
	case <-or:
	case <-k.ctx.Done():
		return ErrEnded
	case <-ctx.Done():
		return ErrUnheard
	}
	return nil
}

func (k *Keeper) hasHeard() bool {
	select {
	case <-k.heard:
		return true
	default:
		return false
	}
}

// Apply puts an edit in force at once, and returns when a quorum of witnesses keeps the result.
func (k *Keeper) Apply(ctx context.Context, edit Edit) error {
	if !k.hasHeard() {
		if _, err := k.commit(edit, gate.Edition{}); err != nil {
			return err
		}
		if err := k.AwaitHeard(ctx); errors.Is(err, ErrUnheard) {
			return k.unconfirmed()
		}
	}
	if _, err := k.commit(edit, gate.Edition{}); err != nil { // again, if the witnesses' list has replaced the copy
		return err
	}
	if k.LogKey == nil {
		return errKeyless
	}
	stored := make(chan struct{})
	k.mu.Lock()
	k.waiting = append(k.waiting, stored)
	k.mu.Unlock()
	select {
	case k.wake <- struct{}{}:
	default:
	}
	select {
	case <-stored:
		return nil
	case <-k.ctx.Done():
		return ErrEnded
	case <-ctx.Done():
		return k.unconfirmed()
	}
}

func (k *Keeper) unconfirmed() error {
	if group := k.epoch.Config.Witnesses; inAnyRound(group) < group.Quorum {
		return fmt.Errorf("%w without the stock witnesses, which cannot store it: start more of the others", errUnconfirmed)
	}
	return errUnconfirmed
}

// commit edits the copy, and gives it an edition unless that is zero.
func (k *Keeper) commit(edit Edit, edition gate.Edition) (*Copy, error) {
	k.editing.Lock()
	defer k.editing.Unlock()
	if k.ctx.Err() != nil {
		return nil, ErrEnded
	}
	old := k.Copy()
	list, err := edit(old.In(k.epoch.Number))
	if err != nil {
		return nil, err
	}
	if edition == (gate.Edition{}) {
		edition = old.edition()
	}
	if err := list.checkSize(); err != nil {
		return nil, err
	}
	c := newCopy(list, k.epoch.Number, edition)
	return c, k.Commit(c)
}

// insist is commit for the keeper's own edits, which fail only during a handover. It returns nil if the keeper ends.
func (k *Keeper) insist(edit Edit, edition gate.Edition) *Copy {
	for {
		if c, err := k.commit(edit, edition); err == nil {
			return c
		}
		if !sleep.For(k.ctx, lastRetry) {
			return nil
		}
	}
}

// hear takes the witnesses' list in place of the copy, if the replicas have lost an edition.
func (k *Keeper) hear() bool {
	have := k.Copy().edition()
	if k.LogKey == nil { // it cannot sign its copy, and so needs the witnesses' own to hand on
		have = gate.Edition{}
	}
	later, err := k.read(have)
	if err != nil {
		return false
	}
	if later != nil && later.Epoch == k.epoch.Number {
		k.witnessed = later
	}
	if later != nil && !k.Copy().edition().Less(later.Edition) {
		later = nil
	}
	var list List
	// Only a thief of the log key signs a body that does not parse or fit, and that must stop no write.
	if later != nil && (json.Unmarshal(later.Body, &list) != nil || list.checkSize() != nil) {
		list = k.Copy().In(k.epoch.Number)
	}
	if later != nil && k.insist(func(List) (List, error) { return list, nil }, later.Edition) == nil {
		return false
	}
	close(k.heard)
	return true
}

// awaitNeed waits until there is a reason to offer a list.
func (k *Keeper) awaitNeed() bool {
	var due <-chan time.Time
	switch c, r := k.Copy(), k.epoch.Record; {
	case c.edition().Number > 0 && c.Edition.Epoch != k.epoch.Number: // the witnesses may be new
		return true
	case c != nil || r.Kind == trust.Upkeep: // Even an empty list outranks any by an earlier epoch's log key.
		due = time.After(unhurried)
	}
	select {
	case <-k.wake:
	case <-due:
	case <-k.ctx.Done():
	}
	return k.ctx.Err() == nil
}

// keep offers one edition after another, by the two rules above.
func (k *Keeper) keep() {
	var heard uint64
	if e := k.Copy().edition(); e.Epoch == k.epoch.Number {
		heard = e.Number
	}
	supersede := func() {}
	for number := max(heard, 1); ; number++ {
		offering, stop := context.WithCancel(k.ctx)
		supersede()
		supersede = stop
		covered := k.takeWake()
		c := k.insist(Unchanged, gate.Edition{Epoch: k.epoch.Number, Number: number})
		if c == nil {
			return
		}
		list := k.sign(c)
		switch later, err := k.offer(offering, list); {
		case err != nil:
			return
		case later != nil && later.Epoch == k.epoch.Number: // from a witness that the read did not wait for
			heard, number = later.Number, later.Number-1
		case number >= heard+2 && (k.offerToNext(offering, list) != nil || !k.confirm(covered)):
			return
		}
	}
}

// takeWake returns how many edits wait. Each is in the copy already.
func (k *Keeper) takeWake() int {
	select {
	case <-k.wake:
	default:
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.waiting)
}

// confirm answers the first n edits that wait, and reports whether another came.
func (k *Keeper) confirm(n int) bool {
	// A successor may have heard the witnesses before they stored this edition.
	if !k.Leads() {
		k.stop(ErrEnded)
		return false
	}
	k.mu.Lock()
	for _, stored := range k.waiting[:n] {
		close(stored)
	}
	k.waiting = k.waiting[n:]
	k.mu.Unlock()
	select {
	case <-k.wake:
		return true
	case <-k.ctx.Done():
		return false
	}
}

func (k *Keeper) sign(c *Copy) *gate.HoldList {
	return gate.NewHoldList(k.epoch, c.Edition.Number, c.In(k.epoch.Number).marshal(), k.LogKey)
}
