package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/trust"
)

// A headKeeper checks heads, and keeps the newest. Every head that it returns is on one history with all before it.
type headKeeper struct {
	trusted    *trust.Chain
	memory     *memory
	notify     func(Notice)
	background func() (context.Context, context.CancelFunc)
	// moved is called under the memory's mutex, each time that the newest head is replaced.
	moved func(toNewEpoch bool)

	// newest is on disk before it is here.
	newest atomic.Pointer[Head]
	// unsaved is the newest checkpoint that a watch has shown and could not save, or nil.
	unsaved   atomic.Pointer[checkpoint.Number]
	recent    recentHeads
	fetches   singleflight.Group
	checks    singleflight.Group
	fence     atomic.Pointer[trust.Fence] // see fenceOf
	confirmed sharedMoment                // when a replica last offered a head
}

func (k *headKeeper) chain() *trust.Chain {
	if h := k.newest.Load(); h != nil {
		return h.chain
	}
	return k.trusted
}

// setNewest makes h the floor before any call can be handed it. Otherwise a call could
// return a receipt at h, and the next lookup still accept an older checkpoint.
func (k *headKeeper) setNewest(h *Head) {
	old := k.newest.Swap(h)
	k.recent.add(h)
	if seen := k.unsaved.Load(); seen != nil && !h.Number.Less(*seen) {
		k.unsaved.CompareAndSwap(seen, nil)
	}
	k.moved(old == nil || old.chain.Current().Number != h.chain.Current().Number)
}

// ErrStale means that a replica answered from before a checkpoint already seen.
var ErrStale = errors.New("it answered from an older checkpoint than this client has seen")

// errHeadGone is not lasting: one URL may be several servers, and each has seen other checkpoints.
var errHeadGone = errors.New("it did not show the checkpoint that its reply names")

func (k *headKeeper) checkFresh(n checkpoint.Number, floor *Head) error {
	if n.Epoch < k.trusted.Current().Number { // even if it is the head remembered
		return fmt.Errorf("%w: checkpoint %s, and the trust file has epoch %d", trust.ErrOldEpoch, n, k.trusted.Current().Number)
	}
	if floor != nil && n.Less(floor.Number) {
		return fmt.Errorf("%w: %s, not %s", ErrStale, n, floor.Number)
	}
	if seen := k.unsaved.Load(); seen != nil && n.Less(*seen) {
		return fmt.Errorf("%w: %s, not %s", ErrStale, n, *seen)
	}
	return nil
}

// resolve returns the head that a reply from e names, if it is no older than
// floor. Concurrent callers share one fetch for each replica, so that a slow
// replica holds up only the calls that it answered.
func (k *headKeeper) resolve(ctx context.Context, e *endpoint, floor *Head, n checkpoint.Number, cosigned int64) (*Head, error) {
	return k.resolveWithin(ctx, e, floor, n, cosigned, 0)
}

// resolveWithin is resolve for a lookup that moves on, unless its patience is 0. The fetch goes on.
func (k *headKeeper) resolveWithin(ctx context.Context, e *endpoint, floor *Head, n checkpoint.Number, cosigned int64, patience time.Duration) (*Head, error) {
	if err := k.checkFresh(n, floor); err != nil {
		return nil, err
	}
	if h := k.newest.Load(); h != nil && h.Number == n && h.Time.Unix() >= cosigned {
		return h, nil
	}
	if h := k.recent.find(n, cosigned); h != nil {
		return h, nil
	}
	key := e.URL + " " + n.String()
	fetch := k.fetches.DoChan(key, func() (any, error) {
		ctx, cancel := k.background()
		defer cancel()
		// A fetch that is late may be lost, so later callers do not wait for it.
		defer time.AfterFunc(readAttempt, func() { k.fetches.Forget(key) }).Stop()
		return k.fetchHead(ctx, e, n)
	})
	var moveOn <-chan time.Time
	if patience != 0 {
		moveOn = time.After(max(2*patience, firstWait)) // the head, then its proof
	}
	select {
	case <-moveOn:
		return nil, fmt.Errorf("fetching checkpoint %s: %w", n, os.ErrDeadlineExceeded)
	case <-ctx.Done():
		return nil, ctx.Err()
	case result := <-fetch:
		if hasCode(result.Err, api.CodeNotFound) {
			return nil, fmt.Errorf("%w: %s", errHeadGone, result.Err.Error())
		}
		if result.Err != nil {
			return nil, result.Err
		}
		if h := result.Val.(*Head); h.Number == n {
			return h, nil
		}
		return nil, fmt.Errorf("asked for checkpoint %s, it sent another", n)
	}
}

// fetchHead gets a head that e has named, checks it, and ties it to the client's history.
func (k *headKeeper) fetchHead(ctx context.Context, e *endpoint, named checkpoint.Number) (*Head, error) {
	var wire api.Head
	if err := e.GetShownJSON(ctx, api.PathHead+"?at="+named.String(), &wire); err != nil {
		return nil, err
	}
	return k.checkHead(ctx, e, wire)
}

// fetchNewest is fetchHead for e's newest.
func (k *headKeeper) fetchNewest(ctx context.Context, e *endpoint) (*Head, error) {
	var wire api.Head
	if err := e.GetJSON(ctx, api.PathHead+"?", &wire); err != nil {
		return nil, err
	}
	return k.checkHead(ctx, e, wire)
}

func (k *headKeeper) checkHead(ctx context.Context, e *endpoint, wire api.Head) (*Head, error) {
	if wire.Checkpoint == nil {
		return nil, errors.New("its head has no checkpoint")
	}
	n := trust.NumberOf(wire.Checkpoint.Checkpoint)
	chain := k.chain()
	if epoch, err := chain.EpochOf(wire.Checkpoint.Origin); err == nil {
		if h := k.recent.find(n, epoch.ClaimedTime(wire.Checkpoint).Unix()); h != nil && h.Tree == wire.Checkpoint.Tree {
			return h, nil
		}
	}
	var later trust.Bundle
	if n.Epoch > chain.Current().Number {
		var err error
		if later, err = fetchStatements(ctx, e, api.PathEpochs, chain, n.Epoch); err != nil {
			return nil, err
		}
	}
	chain, verified, err := k.follow(chain, wire.Checkpoint, later.Records)
	if err != nil {
		return nil, err
	}
	if err := chain.Epoch(verified.Number.Epoch).CheckRules(); err != nil {
		return nil, err
	}
	h, err := newHead(chain, verified, wire)
	if err != nil {
		return nil, err
	}
	return h, k.accept(ctx, proverAt(ctx, e, h.Tree), h)
}

// follow is chain.Follow. Every replica offers each new checkpoint at about the
// same moment, and one check of its cosignatures serves them all.
func (k *headKeeper) follow(chain *trust.Chain, s *checkpoint.Signed, records []*trust.Record) (*trust.Chain, *trust.Verified, error) {
	if len(records) > 0 {
		return chain.Follow(s, records...)
	}
	verified, err, _ := k.checks.Do(fmt.Sprintf("%d %s", chain.Current().Number, s.Bytes()), func() (any, error) {
		_, verified, err := chain.Follow(s)
		return verified, err
	})
	return chain, verified.(*trust.Verified), err
}

// fetchStatements returns the records that a node has beyond chain, and a cosigner's fence order, all unchecked.
// If the node has named a later epoch, a reply that lacks its record comes from another server at the same URL.
func fetchStatements(ctx context.Context, e *endpoint, path string, chain *trust.Chain, named uint64) (bundle trust.Bundle, err error) {
	get := e.GetShown
	if named == 0 {
		get = e.GetOn
	}
	err = get(ctx, e.Records, fmt.Sprintf("%s?after=%d", path, chain.Current().Number), func(body []byte) (err error) {
		bundle, err = trust.ParseBundle(slices.Clone(body))
		if err == nil && chain.Current().Number+uint64(len(bundle.Records)) < named {
			return &api.Error{Code: api.CodeBehind, Message: fmt.Sprintf("it lacks the record of epoch %d, which it named", named)}
		}
		return err
	})
	return bundle, err
}

// accept proves h consistent with the newest head, and makes it the newest if
// it is. No lock is held while a replica is asked, so the newest may move in
// the meantime, here or in another process. Then the proof is sought again,
// but only while h is ahead: every later head extends one that h does not pass.
func (k *headKeeper) accept(ctx context.Context, from prover, h *Head) error {
	for {
		base := k.newest.Load()
		kept, err := k.checkSameHistory(from, base, h)
		if err != nil {
			return err
		}
		if base != nil && !base.Number.Less(h.Number) {
			k.memory.Guarded(func() { k.keep(h) })
			return nil
		}
		var moved bool
		locked := func(update func() error) error { return k.memory.Locked(ctx, update) }
		err = k.withStored(locked, func() (err error) { moved, err = k.advance(base, h); return err })
		if err != nil {
			return err
		}
		if !moved {
			k.announce(base, h, kept)
			return nil
		}
	}
}

// catchUpWithMemory takes in what other clients that share the memory have seen.
func (k *headKeeper) catchUpWithMemory() error {
	if !k.memory.Changed() {
		return nil
	}
	return k.withStored(k.memory.Reread, func() error { return nil })
}

// withStored adopts the memory's head if that is newer, and calls then, both within guard.
// It announces afterwards, since Notify may call the client. Another process has met those
// recoveries, but this one has answers of its own to revise, and no proof that they were kept.
func (k *headKeeper) withStored(guard func(func() error) error, then func() error) error {
	var was, adopted *Head
	err := guard(func() error {
		onDisk, err := k.memory.load()
		was = k.newest.Load()
		if onDisk != nil && (was == nil || was.Number.Less(onDisk.Number)) {
			k.setNewest(onDisk)
			adopted = onDisk
		}
		if err != nil {
			return err
		}
		k.loadUnsaved()
		return then()
	})
	if was != nil && adopted != nil {
		k.announce(was, adopted, false)
	}
	return err
}

// loadUnsaved runs under the memory's mutex.
func (k *headKeeper) loadUnsaved() {
	var saved checkpoint.Number
	if h := k.newest.Load(); h != nil {
		saved = h.Number
	}
	if seen := k.memory.Seen(saved); saved.Less(seen) {
		k.unsaved.Store(&seen)
	}
}

// advance runs under the memory's lock. It reports whether the newest head has
// moved from base, which h extends.
func (k *headKeeper) advance(base, h *Head) (moved bool, err error) {
	newest := k.newest.Load()
	if newest != nil && (base == nil || newest.Number != base.Number) {
		return true, nil
	}
	if err := k.memory.save(h); err != nil {
		return false, err
	}
	k.setNewest(h)
	k.confirmed.setToNow()
	return false, nil
}

// keep runs under the memory's mutex, for a head of the client's history that is not past the newest.
func (k *headKeeper) keep(h *Head) {
	if newest := k.newest.Load(); newest.Number == h.Number && h.Time.After(newest.Time) {
		k.setNewest(h) // fresher cosignatures are not worth a write
	} else {
		k.recent.add(h)
	}
}
