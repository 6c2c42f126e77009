package follower

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// surveyEvery separates the questions to the cosigners, which are asked only while no fresh checkpoint comes.
const surveyEvery = 2 * time.Second

// mirrorsPatience is enough to connect across an ocean, and ask twice.
const mirrorsPatience = 3 * time.Second

// keepSurveying learns of a fence, of later rounds, and of a later epoch whose nodes may all be new. The upstreams may hide each.
func (u *upstreams) keepSurveying(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { u.keepAskingOthers(ctx) })
	for u.survey(ctx); sleep.For(ctx, surveyEvery/20); {
		if u.mayBeOld() || u.mayGoBack() {
			u.survey(ctx)
			sleep.For(ctx, surveyEvery)
		}
	}
}

// mayBeOld reports whether the newest checkpoint came, or was cosigned, a while ago. An upstream can hand out old ones at any pace.
func (u *upstreams) mayBeOld() bool {
	best, _ := u.newest()
	return u.quiet() || !best.isFresh()
}

func (u *upstreams) survey(ctx context.Context) {
	ctx, present, cancel := u.untilStartOver(ctx)
	defer cancel()
	u.mu.Lock()
	chain, best, heard := u.lead, u.best.number, gate.Survey{}
	u.mu.Unlock()
	asked := time.Now()
	found, err := u.askWitnesses(ctx, chain, heard)
	askingMirrors, cancel := context.WithTimeout(ctx, mirrorsPatience)
	defer cancel()
	var ruling sync.WaitGroup
	if err == nil {
		last := lastPossible(found.Chain.Current(), heard)
		u.noteWitnessed(last, asked)
		ruling.Go(func() { u.notePossible(askingMirrors, found, last) })
	}
	size := cosigners.Saved(askingMirrors, u.cosigners, found.Chain, heard, best.Size)
	ruling.Wait()
	u.mu.Lock()
	// Only an honest leader has each round cosigned, and a fence is how an intrusion ends.
	if epoch := found.Chain.Current(); found.Fence != nil {
		u.fence, u.saved = found.Fence, checkpoint.Number{}
	} else if saved := (checkpoint.Number{Epoch: epoch.Number, Size: size}); saved.Size > 0 && u.saved.Less(saved) {
		u.saved = saved
	} else if u.saved == (checkpoint.Number{Epoch: epoch.Number, Size: heard.Saved(epoch)}) {
		u.saved = saved // the mirrors were silent when that round was taken for saved
	}
	// The witnesses that refused are not those of a later epoch, who are asked next.
	if present.Err() == nil && (!errors.Is(err, errRefused) || found.Chain.Current().Number == chain.Current().Number) {
		u.surveyed, u.openEpoch = true, 0
		if err == nil && found.Fence == nil {
			u.openEpoch = found.Chain.Current().Number
		}
	}
	u.mu.Unlock()
	if err != nil || found.Fence != nil {
		found.Chain, _ = cosigners.Learn(ctx, u.cosigners, chain) // what it learned stands, and the next survey asks again
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if found.Chain.Current().Number > u.lead.Current().Number {
		u.lead = found.Chain
	}
}

// notePossible keeps the witnesses' last round as one that may have been served, unless so many mirrors lack it that it has no quorum.
// An earlier run can have served only what existed before this one, so an epoch's later surveys never raise that round.
// A fenced epoch is left out, since an intruder can leave a round that nobody will ever complete.
func (u *upstreams) notePossible(ctx context.Context, found cosign.Surveyed, last checkpoint.Number) {
	keep := func(n checkpoint.Number) checkpoint.Number {
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.possibleIn != last.Epoch || n.Less(u.possible) {
			u.possible, u.possibleIn = n, last.Epoch
		}
		return u.possible
	}
	kept := keep(last) // at once, since the mirrors may hang
	if found.Fence != nil || kept.Size == found.Chain.Current().Record.Head.Size || u.mayGoBack() && u.mirrorsLack(ctx, found.Chain, kept.Size) {
		keep(checkpoint.Number{})
	}
}

func (u *upstreams) mirrorsLack(ctx context.Context, chain *trust.Chain, size uint64) bool {
	e := chain.Current()
	mirrors := e.Config.Mirrors
	poll := cosigners.Ask(ctx, mirrors.Members, func(ctx context.Context, m trust.Cosigner) (checkpoint.Tree, error) {
		status, err := u.cosigners.Status(ctx, m, chain)
		if err != nil {
			return checkpoint.Tree{}, err
		}
		return status.Last(e)
	})
	tooMany := func() bool {
		lacking := 0
		for _, last := range poll.Replies {
			if last.Size < size {
				lacking++
			}
		}
		return lacking > len(mirrors.Members)-mirrors.Quorum
	}
	poll.Wait(tooMany, 0)
	return tooMany()
}

func (u *upstreams) noteCurrent() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.isStarting = false
	u.others.any = u.others.any || u.best.isFresh()
}

// mayGoBack reports whether an earlier run may have served a later checkpoint than its floor, and than any upstream has shown.
func (u *upstreams) mayGoBack() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.isStarting && u.best.number.Less(u.possible) && u.floor.Less(u.possible)
}

var errRefused = errors.New("too many witnesses refuse for a quorum to answer")

// askWitnesses waits for a quorum of witnesses that hang, since they may only be slow, but not for one that is down.
func (u *upstreams) askWitnesses(ctx context.Context, chain *trust.Chain, heard gate.Survey) (cosign.Surveyed, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		if !sleep.For(ctx, pollEvery) { // most surveys have ended by then
			return
		}
		witnesses := chain.Current().Config.Witnesses
		poll := cosigners.Ask(ctx, witnesses.Members, func(ctx context.Context, w trust.Cosigner) (gate.Status, error) {
			return u.cosigners.Status(ctx, w, chain)
		})
		refused := func() bool { return len(poll.Errors) > len(witnesses.Members)-witnesses.Quorum }
		if poll.Wait(refused, mirrorsPatience); refused() {
			giveUp(errRefused)
		}
	}()
	return u.cosigners.Survey(ctx, chain, heard)
}

// longestSeekPause bounds the pause between two searches for a last round, which doubles since a recovery needs the cosigners too.
const longestSeekPause = time.Minute

// keepSeekingLastRound puts together a last checkpoint that no upstream was given, if readers may have seen it
// all the same: in a fenced epoch, where a watch does likewise, or from an earlier run.
func (u *upstreams) keepSeekingLastRound(ctx context.Context, feedsAreAhead func() bool) {
	for pause := pollEvery; sleep.For(ctx, pause); {
		best, _ := u.newest()
		if best.note == nil || !u.mayBeOld() || u.fenceOf(best.chain.Current()) == nil && !feedsAreAhead() && !u.mayGoBack() {
			pause = pollEvery
			continue
		}
		asking, cancel := context.WithTimeout(ctx, callLimit)
		if last := u.lastRetained(asking, best.chain, best.number.Size+1, checkpoint.MaxSize); last.note != nil {
			u.consider(asking, "", last.note.Bytes())
		}
		cancel()
		pause = min(2*pause, longestSeekPause)
	}
}

// areBehind reports whether the witnesses prove a later checkpoint saved than its floor, and than any upstream has shown.
func (u *upstreams) areBehind() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.best.number.Less(u.saved) && u.floor.Less(u.saved)
}

// seemCurrent reports whether the upstreams' newest checkpoint may be taken for the registry's.
// An upstream that is cut off, or lies, can show one as old as the follower's own disk.
func (u *upstreams) seemCurrent() bool {
	u.mu.Lock()
	// At a start, even a fresh checkpoint may be behind the last that was served, so the witnesses get their chance.
	checked := u.surveyed || u.othersVouch() || u.best.isFresh() && (!u.isStarting || time.Since(u.started) > mirrorsPatience)
	u.mu.Unlock()
	return checked && !u.awaitsProof() && !u.areBehind() && !u.mayGoBack()
}

// lastPossible returns a checkpoint that no saved one passes, by a complete survey. It leaves out the witnesses that are furthest
// on, for as long as the survey stays complete without them. A leader that dies leaves its last round with a few.
func lastPossible(e *trust.Epoch, heard gate.Survey) checkpoint.Number {
	witnesses := e.Config.Witnesses
	sizes := slices.Repeat([]uint64{e.Record.Head.Size}, len(witnesses.Members))
	for i, w := range witnesses.Members {
		status := heard[w.Key]
		if last, err := status.Last(e); err == nil {
			sizes[i] = last.Size
		}
	}
	slices.Sort(sizes)
	spare := len(witnesses.Members) - witnesses.Quorum - len(heard.Missing(e))
	return checkpoint.Number{Epoch: e.Number, Size: sizes[len(sizes)-1-max(0, spare)]}
}

func (u *upstreams) noteWitnessed(newest checkpoint.Number, asked time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.witnessed, u.witnessedAt = newest, asked
}

// cutOffAfter has room for checkpoints to stop coming, and for a survey after that.
const cutOffAfter = 10 * time.Second

// areCutOff reports whether nothing recent shows that the upstreams' newest checkpoint is the registry's: neither
// its cosignatures, nor the cosigners. Those tell a registry whose writes have stopped from a lost link.
func (u *upstreams) areCutOff() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.best.number.Less(u.witnessed) {
		u.caughtUpAt = later(u.caughtUpAt, u.witnessedAt)
	}
	u.caughtUpAt = later(u.caughtUpAt, u.mirrorsVouchAt())
	// The wall clock goes on while the machine is suspended.
	return time.Since(u.best.time).Abs() > cutOffAfter && time.Since(u.caughtUpAt.Round(0)).Abs() > cutOffAfter
}

func later(a, b time.Time) time.Time {
	if a.Before(b) {
		return b
	}
	return a
}

// fenceOf returns the trustees' order that closed an epoch, if one is known.
func (u *upstreams) fenceOf(epoch *trust.Epoch) *trust.Fence {
	u.mu.Lock()
	defer u.mu.Unlock()
	order := u.fence
	if next := u.lead.Epoch(epoch.Number + 1); next != nil {
		order = next.Record.Fence
	}
	if order == nil || order.Record != epoch.Digest {
		return nil
	}
	return order
}

// lastRetained is cosigners.LastRetained. It returns the zero value if there is no such checkpoint.
func (u *upstreams) lastRetained(ctx context.Context, chain *trust.Chain, low, high uint64) (last cosigned) {
	if note := cosigners.LastRetained(ctx, u.cosigners, chain, low, high); note != nil {
		last, _ = verified(chain, note) // it has been verified once
	}
	return last
}
