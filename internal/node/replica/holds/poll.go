package holds

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

const (
	firstRetry, lastRetry = 25 * time.Millisecond, 400 * time.Millisecond
	// offerEvery is how often a witness is offered the list again, in case it was away or has lost its disk.
	offerEvery = time.Minute
)

// An answer is one witness's reply to a request.
type answer struct {
	from  sig.PublicKey
	later *gate.HoldList // if it has one that is later than the request's
}

// read returns the latest list that is later than have. It ends once no more witnesses are silent than a quorum
// can spare, so an honest one of any quorum that stored a list has answered. The witnesses of any round are enough.
func (k *Keeper) read(have gate.Edition) (*gate.HoldList, error) {
	group := k.epoch.Config.Witnesses
	for {
		ctx, stop := context.WithCancel(k.ctx)
		k.mu.Lock()
		k.readAgain = stop
		k.mu.Unlock()
		// A witness that an upkeep is moving may be at either of its URLs.
		anywhere := trust.Group{Members: slices.Concat(group.Members, k.movedWitnesses())}
		later, err := k.poll(ctx, anywhere, inAnyRound(group), k.asking(gate.HoldsRequest{Have: have}))
		if stop(); err == nil || k.ctx.Err() != nil {
			return later, err
		}
	}
}

// Read returns the list that the witnesses keep, for a replica that need not lead. Of c it needs only Chain and Ask.
func Read(ctx context.Context, c Config) (list List, _ error) {
	k := &Keeper{Config: c, epoch: c.Chain.Current(), ctx: ctx}
	signed, err := k.read(gate.Edition{})
	if err != nil || signed == nil || json.Unmarshal(signed.Body, &list) != nil {
		return List{}, err
	}
	return list, nil
}

// FormerReplacements returns those in the list that the last recovery voided, as far as the witnesses still have it. Of c it needs only Chain and Ask.
func FormerReplacements(ctx context.Context, c Config) ([][]byte, error) {
	if c.Chain.Current().Context == c.Chain.Epoch(1).Context {
		return nil, nil
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	k, group := &Keeper{Config: c, ctx: ctx}, c.Chain.Current().Config.Witnesses
	signed, err := k.poll(ctx, group, inAnyRound(group), k.asking(gate.HoldsRequest{Former: true}))
	var list List
	if err != nil || signed == nil || json.Unmarshal(signed.Body, &list) != nil {
		return nil, err
	}
	// The intruder may have filled the list, and the next must have room for holds.
	size := 0
	return slices.DeleteFunc(list.Replaced, func(sealed []byte) bool {
		size += len(sealed) + 8 // even an empty one takes room
		return size > gate.MaxHoldList/8
	}), nil
}

// IsLatest reports whether the witnesses keep no later list than the copy, for a replica that need not lead. Of c it needs only Chain, Ask and Copy.
func IsLatest(ctx context.Context, c Config) bool {
	later, err := (&Keeper{Config: c, epoch: c.Chain.Current(), ctx: ctx}).read(c.Copy().edition())
	return err == nil && later == nil
}

// inAnyRound returns how many witnesses that are not stock every quorum has.
func inAnyRound(group trust.Group) int {
	n := group.Quorum
	for _, w := range group.Members {
		if w.Stock {
			n--
		}
	}
	return n
}

// offer returns once a quorum of the epoch's witnesses keeps list. The rest are asked until ctx ends.
func (k *Keeper) offer(ctx context.Context, list *gate.HoldList) (later *gate.HoldList, _ error) {
	group := k.epoch.Config.Witnesses
	return k.poll(ctx, group, group.Quorum, k.asking(gate.HoldsRequest{Offer: list, Have: list.Edition}))
}

// A question is one call to a witness, which may answer with a later list.
type question func(trust.Cosigner) (*gate.HoldList, error)

// asking returns the question that puts req. A call outlasts its poll, since ending it would close a connection that the rounds use.
func (k *Keeper) asking(req gate.HoldsRequest) question {
	return func(w trust.Cosigner) (*gate.HoldList, error) { return k.Ask(k.ctx, w, k.Chain, req) }
}

// poll asks the witnesses that are not stock until ctx ends, and returns once need have answered, with the latest list of any.
func (k *Keeper) poll(ctx context.Context, group trust.Group, need int, ask question) (latest *gate.HoldList, _ error) {
	answers, enough := make(chan answer, len(group.Members)), make(chan struct{})
	defer close(enough)
	for _, w := range group.Members {
		if !w.Stock {
			go k.keepAsking(ctx, w, ask, answers, enough)
		}
	}
	for heard := map[sig.PublicKey]bool{}; len(heard) < need; {
		select {
		case a := <-answers:
			heard[a.from] = true
			if a.later != nil && (latest == nil || latest.Less(a.later.Edition)) {
				latest = a.later
			}
		case <-ctx.Done():
			return latest, context.Cause(ctx)
		}
	}
	return latest, nil
}

// keepAsking sends one witness's first answer. It is in no hurry once enough have answered.
func (k *Keeper) keepAsking(ctx context.Context, w trust.Cosigner, ask question, answers chan<- answer, enough <-chan struct{}) {
	for pauses, answered := retry.Doubling(2*firstRetry, offerEvery), false; ; {
		list, err := ask(w)
		if err == nil && !answered {
			answers <- answer{w.Key, list}
			answered = true
		}
		longest := lastRetry
		select {
		case <-enough:
			longest = offerEvery
		default:
		}
		pause := min(pauses.Next(), longest)
		if answered {
			pause = offerEvery
		}
		if !sleep.For(ctx, pause) {
			return
		}
	}
}
