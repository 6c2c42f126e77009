package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// These are how long a round, and an upkeep, wait for witnesses to answer about the holds.
const holdsPatience, handOnPatience = 2 * time.Second, 6 * time.Second

// heldBack is where the pause and the holds are enforced: it returns the refusal
// of a change that they cover. The caller holds m.mu.
func (m *admitter) heldBack(c *entry.Change, act *rules.Act) error {
	list := m.holdsCopy.Load().In(m.sealed.epoch().Number)
	if list.IsEmpty() {
		return nil
	}
	if refusal := list.Refusal(c, m.witnessedNow(), rules.RoutingEnded(m.txn, c.Op)...); refusal != nil && !rules.IsOrder(m.txn, act) {
		return refusal
	}
	return nil
}

// holdsShown returns the holds for answers to show. This machine's clock ends none.
func (r *Replica) holdsShown() []api.Hold {
	c := r.holdsCopy.Load()
	if c == nil || len(c.Holds) == 0 {
		return nil
	}
	now := r.witnessedAtLeast()
	if l := r.leader.Load(); l != nil {
		now = l.holdsEndBy()
	}
	return holds.List{Holds: c.Holds}.At(now).Holds
}

func holdsCommand(c *holds.Copy) []byte { return append([]byte{commandHolds}, c.Marshal()...) }

func (a *advancer) applyHolds(body []byte) error {
	c, err := holds.ParseCopy(body)
	if err != nil {
		return errors.Join(err, ErrInvalid)
	}
	a.holdsCopy.Store(c)
	if c == nil || len(c.Replaced) == 0 {
		return nil
	}
	return a.node.Load().Recall(c.Replaced)
}

// keepHoldsIn starts the keeper of chain's newest epoch, in place of any other.
func (l *leader) keepHoldsIn(chain *trust.Chain, logKey *sig.PrivateKey, latest <-chan struct{}) {
	l.keeper.Load().Close()
	l.keeper.Store(holds.Start(holds.Config{
		Chain: chain, LogKey: logKey, Ask: l.replica.cosigners.Holds, Teach: l.replica.cosigners.OpenEpoch, Leads: l.raft.Confirm, Copy: l.holdsCopy.Load,
		Latest: latest, Commit: func(c *holds.Copy) error { return l.raft.Propose(0, holdsCommand(c)) },
	}))
	go l.squareReplacements(l.keeper.Load())
}

// awaitHolds returns nil once this leader knows the holds. It asked the witnesses beside its first round or before, so that takes no further trip.
func (l *leader) awaitHolds(patience time.Duration) error {
	ctx, cancel := context.WithTimeout(l.ctx, patience)
	defer cancel()
	return l.keeper.Load().AwaitComplete(ctx)
}

// handHoldsOn comes before an upkeep, which may change the witnesses. No replica can tell that its own copy
// of the list is current, so only the operator can say that the upkeep is to go on withoutOld witnesses.
func (l *leader) handHoldsOn(ctx context.Context, next *trust.Record, withoutOld bool) error {
	// Until the record is verified, its URLs are anybody's. The chain also has the trust file's addresses.
	chain, err := withUpkeep(l.line.Load().tip().chain, next, next.Head)
	if err != nil {
		return err
	}
	k := l.keeper.Load()
	switch {
	case k == nil || k.Chain.Current().Number+1 < next.Epoch: // the tip's keeper is about to start
		return errNotLeading
	case k.Chain.Current().Number >= next.Epoch:
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, l.replica.group.Patience(handOnPatience))
	defer cancel()
	err = k.HandOn(ctx, chain.Current().Config.Witnesses)
	if !errors.Is(err, holds.ErrUnheard) {
		return err
	}
	if withoutOld {
		l.log.Warn("going on without the old witnesses, as an operator asked: a pause or hold that only they keep is lost")
		return nil
	}
	return fmt.Errorf("%w, so the upkeep could drop a pause or a hold: start any witnesses of epoch %d that are down. If they are gone for good, "+
		"add --without-old-witnesses, and then check the pause and the holds in cadastre status", err, next.Epoch-1)
}

func (l *leader) ticket(context.Context, struct{}) (operator.Ticket, error) {
	if k := l.keeper.Load(); k != nil {
		return k.Tickets.Next(), nil
	}
	return operator.Ticket{}, errNotLeading
}

// editCall is inJSON for an edit of the holds. An expired ticket is no failure, since the command may take another.
func editCall[Request any](do func(*leader, context.Context, Request) (*operator.Held, error)) leaderCall {
	return inJSON(func(l *leader, ctx context.Context, request Request) (*operator.Held, error) {
		reply, err := do(l, ctx, request)
		if errors.Is(err, holds.ErrExpired) {
			return &operator.Held{Expired: true}, nil
		}
		return reply, err
	})
}

func (l *leader) pause(ctx context.Context, request operator.Pausing) (*operator.Held, error) {
	asked, edit := holds.Request{Ticket: request.Ticket, Subject: "transfers", Wish: "resume"}, holds.Resume
	if request.Paused {
		asked.Wish, edit = "pause: "+request.Reason, holds.Pause(request.Reason, l.witnessedNow())
	}
	reply, err := l.editHolds(ctx, asked, edit)
	if err != nil {
		return nil, err
	}
	l.log.Warn("an operator has paused or resumed transfers", "paused", request.Paused, "reason", request.Reason)
	var placed holds.List
	if request.Paused {
		placed.Pause = new(api.Pause)
	}
	return reply, l.awaitCovered(ctx, placed)
}

func (l *leader) hold(ctx context.Context, request operator.Holding) (*operator.Held, error) {
	scope, err := holds.Scope(request.What, l.line.Load().tip().state)
	if err != nil {
		return nil, err
	}
	var placed *api.Hold
	asked := holds.Request{Ticket: request.Ticket, Subject: scope.What(), Wish: fmt.Sprintf("hold for %v: %s", request.For, request.Reason)}
	place := func(now time.Time, guessed bool) (*operator.Held, error) {
		return l.editHolds(ctx, asked, func(old holds.List) (holds.List, error) {
			list, err := holds.Hold(scope, request.Reason, now, request.For)(old.At(l.holdsEndBy()))
			placed = list.Find(scope)
			if before := old.Find(scope); guessed && err == nil && before != nil && before.Until.After(placed.Until) {
				placed.Until = before.Until
			}
			return list, err
		})
	}
	reply, err := place(l.witnessedNow(), true)
	// The hold is in force at once, even with the witnesses away, but a guess shortens none, and is not confirmed.
	if err == nil {
		var now time.Time
		if now, err = l.askTime(ctx); err == nil && now.Add(request.For).Sub(placed.Until).Abs() > 2*time.Second {
			reply, err = place(now, false)
		}
	}
	if err != nil {
		return nil, err
	}
	l.log.Warn("an operator has placed a hold", "what", scope.What(), "until", placed.Until, "reason", request.Reason)
	reply.Hold = placed
	return reply, l.awaitCovered(ctx, holds.List{Holds: []api.Hold{*placed}})
}

func (l *leader) release(ctx context.Context, request operator.Holding) (*operator.Held, error) {
	scope, err := holds.Scope(request.What, l.line.Load().tip().state)
	if err != nil {
		return nil, err
	}
	var ended *api.Hold
	var others []api.Hold
	asked := holds.Request{Ticket: request.Ticket, Subject: scope.What(), Wish: "release"}
	reply, err := l.editHolds(ctx, asked, func(list holds.List) (holds.List, error) {
		now := l.holdsEndBy()
		if h := list.At(now).Find(scope); h != nil {
			ended = h
		}
		list, err := holds.Release(scope, now)(list)
		others = list.Overlapping(scope)
		return list, err
	})
	if err != nil {
		return nil, err
	}
	l.log.Warn("an operator has released a hold", "what", scope.What(), "found", ended != nil)
	reply.Hold, reply.Overlapping = ended, others
	return reply, l.awaitCovered(ctx, holds.List{})
}

func (l *leader) editHolds(ctx context.Context, asked holds.Request, edit holds.Edit) (*operator.Held, error) {
	k := l.keeper.Load()
	if k == nil { // it is about to start
		return nil, errNotLeading
	}
	ctx, cancel := context.WithTimeout(ctx, drainFor)
	defer cancel()
	inOrder, made := k.Tickets.InOrder(asked, edit), false
	err := k.Apply(ctx, func(list holds.List) (holds.List, error) {
		list, err := inOrder(list)
		made = made || err == nil
		return list, err
	})
	if made && err != nil {
		l.log.Warn("an operator's request is not confirmed, but may be in force", "what", asked.Subject, "request", asked.Wish, "cause", err)
	}
	return new(operator.Held), err
}

// awaitCovered returns once the changes that list covers, and that were admitted before it, are saved or dropped.
// An edit that places nothing waits too, since a round that the leader lacks may be an upkeep's, whose epoch has another list.
func (l *leader) awaitCovered(ctx context.Context, list holds.List) error {
	for giveUp := time.Now().Add(drainFor); ; {
		// A round that is taken back goes from the cosigners to the line, so they are looked at in that order.
		err := l.checkLacksNoRound(ctx, giveUp)
		if err == nil && l.awaitsCovered(list) {
			err = errEarlierOpen
		}
		switch {
		case err == nil:
			return nil
		case l.ctx.Err() != nil:
			return errNotLeading
		case time.Now().After(giveUp) || !sleep.For(ctx, 50*time.Millisecond):
			return fmt.Errorf("that is in force, but %w", err)
		}
	}
}

// awaitsCovered reports whether a change that list covers may yet be saved.
func (m *admitter) awaitsCovered(list holds.List) bool {
	// A route that the saved state lacks comes from an unsaved change, which is covered itself. So the state is read second.
	entries := m.unsaved()
	saved := m.line.Load().base().state
	return slices.ContainsFunc(entries, func(b []byte) bool {
		c, err := entry.ParseChange(b)
		return err == nil && list.Refusal(c, time.Time{}, rules.RoutingEnded(saved, c.Op)...) != nil
	})
}

// unsaved returns the entries of the draft and of the open rounds.
func (m *admitter) unsaved() [][]byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	entries := slices.Clone(m.next.entries)
	for _, p := range m.openRounds() {
		if p.round != nil {
			entries = append(entries, p.round.entries...)
		}
	}
	return entries
}
