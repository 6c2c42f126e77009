package holds

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// stockPatience is the wait for a quorum that stock witnesses, which keep no list, may put out of reach.
const stockPatience = 2 * time.Second

// A handing is the list's way to the witnesses of the epoch that an upkeep is about to open.
// It outlasts the operator's request, so that the next run does not start again at slow witnesses.
type handing struct {
	to     trust.Group
	stop   context.CancelFunc
	stored chan struct{} // closed once they keep the list; keep gives them each later edition before it confirms that
}

// HandOn returns once the witnesses of the epoch that an upkeep is about to open keep the list. That epoch's
// leaders hear only them. The error is ErrUnheard if the present witnesses have not said what the list is.
func (k *Keeper) HandOn(ctx context.Context, next trust.Group) error {
	h := k.handingTo(next)
	if err := k.AwaitHeard(ctx); err != nil {
		return err
	}
	select {
	case <-h.stored:
		return nil
	case <-k.ctx.Done():
		return ErrEnded
	case <-ctx.Done():
		return errors.New("too few witnesses of the next epoch have stored the pause and the holds so far: start any that are down")
	}
}

// handingTo returns the handing to next. If it has to start that, it ends any to a rival record's witnesses.
func (k *Keeper) handingTo(next trust.Group) *handing {
	k.mu.Lock()
	defer k.mu.Unlock()
	if h := k.handing.Load(); h != nil {
		if h.to.Quorum == next.Quorum && slices.Equal(h.to.Members, next.Members) {
			return h
		}
		h.stop()
	}
	ctx, stop := context.WithCancel(k.ctx)
	h := &handing{to: next, stop: stop, stored: make(chan struct{})}
	k.handing.Store(h) // before the copy is read, so that no edit falls between
	if k.readAgain != nil && len(k.movedWitnesses()) > 0 {
		k.readAgain()
	}
	go func() {
		defer stop()
		for k.handOn(ctx) != nil {
			if !sleep.For(ctx, lastRetry) {
				return
			}
		}
		close(h.stored)
	}()
	return h
}

func (k *Keeper) handOn(ctx context.Context) error {
	if err := k.AwaitHeard(ctx); err != nil {
		return err
	}
	list, err := k.listToHandOn()
	if err != nil || list == nil {
		return err
	}
	return k.offerToNext(ctx, list)
}

// movedWitnesses returns the present witnesses to which the next epoch gives other URLs, at those URLs.
func (k *Keeper) movedWitnesses() (moved []trust.Cosigner) {
	h := k.handing.Load()
	if h == nil {
		return nil
	}
	for _, next := range h.to.Members {
		if w, role := k.epoch.CosignerByKey(next.Key); role == trust.Witness && w.URL != next.URL {
			w.URL = next.URL
			moved = append(moved, w)
		}
	}
	return moved
}

// listToHandOn returns nil if no edit was ever confirmed.
func (k *Keeper) listToHandOn() (*gate.HoldList, error) {
	if k.Copy() == nil {
		return nil, nil
	}
	c, err := k.commit(Unchanged, gate.Edition{}) // which makes a pause of release 0.7.0 last
	switch {
	case err != nil || c.Edition.Number == 0:
		return nil, err
	case k.LogKey == nil:
		return k.witnessed, nil
	case c.Edition.Epoch != k.epoch.Number: // keep is about to give it this very edition
		c = newCopy(c.In(k.epoch.Number), k.epoch.Number, gate.Edition{Epoch: k.epoch.Number, Number: 1})
	}
	return k.sign(c), nil
}

// offerToNext is offer for the next epoch's witnesses, once HandOn has named them.
func (k *Keeper) offerToNext(ctx context.Context, list *gate.HoldList) error {
	h := k.handing.Load()
	if h == nil {
		return nil
	}
	next := h.to
	ask := func(w trust.Cosigner) (*gate.HoldList, error) {
		_, err := k.Ask(k.ctx, w, k.Chain, gate.HoldsRequest{Offer: list, Have: list.Edition})
		elsewhere, refused := errors.AsType[*gate.Refusal](err)
		switch {
		case !refused || elsewhere.Status != http.StatusConflict:
			return nil, err
		case elsewhere.At > k.epoch.Number: // It has seen the next epoch's first round, or its release takes no list once it has the record.
			return nil, nil
		}
		return nil, errors.Join(err, k.Teach(k.ctx, w, k.Chain)) // A newcomer may have an old trust file.
	}
	if slices.ContainsFunc(next.Members, func(w trust.Cosigner) bool { return w.Stock }) {
		ctx, cancel := context.WithTimeout(ctx, stockPatience)
		defer cancel()
		_, _ = k.poll(ctx, next, next.Quorum, ask) // the wait below is the one that must end
	}
	_, err := k.poll(ctx, next, inAnyRound(next), ask)
	return err
}

// Carry makes sure that the witnesses of the keeper's own epoch, which an upkeep is opening, keep the list. They
// may have refused it from HandOn. Once they have seen that epoch's first round, no leader asks the old witnesses,
// so that round must wait until carried is closed.
func (k *Keeper) Carry() (carried <-chan struct{}) {
	done := make(chan struct{})
	go func() {
		if k.carry() == nil {
			close(done)
		}
	}()
	return done
}

func (k *Keeper) carry() error {
	ctx, stop := context.WithCancel(k.ctx)
	defer stop()
	if err := k.AwaitHeard(ctx); err != nil {
		return err
	}
	c, witnesses := k.Copy(), k.epoch.Config.Witnesses
	if c.edition().Number == 0 {
		return nil
	}
	// No edit is confirmed under number 1, so this edition undoes none.
	list := gate.NewHoldList(k.epoch, 1, c.In(k.epoch.Number).marshal(), k.LogKey)
	_, err := k.poll(ctx, witnesses, inAnyRound(witnesses), func(w trust.Cosigner) (*gate.HoldList, error) {
		return nil, k.leaveWith(w, list)
	})
	return err
}

// leaveWith offers a list to a witness, unless that keeps the same in any edition.
func (k *Keeper) leaveWith(w trust.Cosigner, list *gate.HoldList) error {
	kept, err := k.Ask(k.ctx, w, k.Chain, gate.HoldsRequest{})
	if err != nil || kept != nil && bytes.Equal(k.redated(kept.Body), list.Body) {
		return err
	}
	_, err = k.Ask(k.ctx, w, k.Chain, gate.HoldsRequest{Offer: list, Have: list.Edition})
	if gate.StatusOf(err) == http.StatusConflict {
		return errors.Join(err, k.Teach(k.ctx, w, k.Chain))
	}
	return err
}

// redated returns a list's body as the keeper's epoch would have it, or nil if it does not parse.
func (k *Keeper) redated(body []byte) []byte {
	var list List
	if json.Unmarshal(body, &list) != nil {
		return nil
	}
	list.Pause = dated(list.Pause, k.epoch.Number)
	return list.marshal()
}
