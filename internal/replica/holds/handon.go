package holds

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

// stockPatience is the wait for a quorum that stock witnesses, which keep no list, may put out of reach.
const stockPatience = 2 * time.Second

// HandOn returns once the witnesses of the epoch that an upkeep is about to open keep the list. That epoch's
// leaders hear only them. The error is ErrUnheard if the present witnesses have not said what the list is.
func (k *Keeper) HandOn(ctx context.Context, next trust.Group) error {
	if err := k.AwaitHeard(ctx); err != nil {
		return err
	}
	k.next.Store(&next) // before the copy is read, so that no edit falls between
	list, err := k.listToHandOn()
	if err != nil || list == nil {
		return err
	}
	if err := k.offerToNext(ctx, list); err != nil {
		return fmt.Errorf("too few witnesses of the next epoch have stored the pause and the holds: start them (%w)", err)
	}
	return nil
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
	next := k.next.Load()
	if next == nil {
		return nil
	}
	ask := func(w trust.Cosigner) (*gate.HoldList, error) {
		_, err := k.Ask(k.ctx, w, k.Chain, gate.HoldsRequest{Offer: list, Have: list.Edition})
		elsewhere, refused := errors.AsType[*gate.Refusal](err)
		switch {
		case !refused || elsewhere.Status != http.StatusConflict:
			return nil, err
		case elsewhere.At > k.epoch.Number: // It has the next record already, and takes a list only from that epoch's keeper.
			return nil, nil
		}
		return nil, errors.Join(err, k.Teach(k.ctx, w, k.Chain)) // A newcomer may have an old trust file.
	}
	if slices.ContainsFunc(next.Members, func(w trust.Cosigner) bool { return w.Stock }) {
		ctx, cancel := context.WithTimeout(ctx, stockPatience)
		defer cancel()
		_, _ = k.poll(ctx, *next, next.Quorum, ask) // the wait below is the one that must end
	}
	_, err := k.poll(ctx, *next, inAnyRound(*next), ask)
	return err
}
