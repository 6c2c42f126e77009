package follower

import (
	"context"
	"maps"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

// surveyEvery separates the questions to the cosigners, which are asked only while no checkpoint comes.
const surveyEvery = 2 * time.Second

// mirrorsPatience is enough to connect across an ocean, and ask twice.
const mirrorsPatience = 3 * time.Second

// keepSurveying learns of a fence, of later rounds, and of a later epoch whose nodes may all be new. The upstreams may hide each.
func (u *upstreams) keepSurveying(ctx context.Context) {
	for u.survey(ctx); sleep.For(ctx, surveyEvery/20); {
		if u.quiet() {
			u.survey(ctx)
			sleep.For(ctx, surveyEvery)
		}
	}
}

func (u *upstreams) survey(ctx context.Context) {
	u.mu.Lock()
	chain, best, heard := u.lead, u.best.number, gate.Survey{}
	u.mu.Unlock()
	asking, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	found, err := u.cosigners.Survey(asking, chain, heard)
	askingMirrors, cancel := context.WithTimeout(ctx, mirrorsPatience)
	defer cancel()
	size := cosigners.Saved(askingMirrors, u.cosigners, found.Chain, heard, best.Size)
	u.mu.Lock()
	// Only an honest leader has each round cosigned, and a fence is how an intrusion ends.
	if epoch := found.Chain.Current(); found.Fence != nil {
		u.fence, u.saved = found.Fence, checkpoint.Number{}
	} else if saved := (checkpoint.Number{Epoch: epoch.Number, Size: size}); saved.Size > 0 && u.saved.Less(saved) {
		u.saved = saved
	} else if u.saved == (checkpoint.Number{Epoch: epoch.Number, Size: heard.Saved(epoch)}) {
		u.saved = saved // the mirrors were silent when that round was taken for saved
	}
	u.surveyed = true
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

// areBehind reports whether the witnesses prove a later checkpoint saved than any upstream has shown.
func (u *upstreams) areBehind() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.best.number.Less(u.saved)
}

// seemCurrent reports whether the upstreams' newest checkpoint may be taken for the registry's.
// An upstream that is cut off, or lies, can show one as old as the follower's own disk.
func (u *upstreams) seemCurrent() bool {
	u.mu.Lock()
	checked := u.surveyed || u.best.isFresh()
	u.mu.Unlock()
	return checked && !u.areBehind()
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

// retainedTries is how many sizes lastRetained tries. Cosigners thin their old checkpoints, and not all alike.
const retainedTries = 16

// lastRetained returns the newest checkpoint with a size from low to high that can be put together,
// fully cosigned, from the single cosignatures that the witnesses and mirrors have kept.
func (u *upstreams) lastRetained(ctx context.Context, chain *trust.Chain, low, high uint64) (best cosigned) {
	all := chain.Current().Config.Cosigners()
	notes := map[checkpoint.Checkpoint]*checkpoint.Signed{}
	for try := 0; try < retainedTries && low <= high && best.note == nil; try++ {
		asked := high
		poll := cosigners.Ask(ctx, all, func(ctx context.Context, c trust.Cosigner) ([]cosign.Retained, error) {
			return u.cosigners.Retained(ctx, c, chain, low, asked, 1)
		})
		poll.Wait(func() bool { return cosigners.Quorum(chain.Current(), poll.Replies) }, 4*cosigners.Grace)
		var sizes []uint64
		for _, kept := range slices.Concat(slices.Collect(maps.Values(poll.Replies))...) {
			sizes = append(sizes, kept.Tree.Size)
			notes[kept.Signed.Checkpoint] = joined(chain.Epoch(kept.Number.Epoch), notes[kept.Signed.Checkpoint], kept.Signed)
		}
		for _, note := range notes {
			if c, err := verified(chain, note); err == nil && c.newer(best) {
				best = c
			}
		}
		quorum := chain.Current().Config.Witnesses.Quorum
		if len(sizes) < quorum {
			break
		}
		slices.Sort(sizes)
		high = min(high-1, sizes[len(sizes)-quorum]) // no quorum has kept a larger one
	}
	return best
}

// joined adds the good cosignatures of more to note, which may be nil. One bad line would spoil the note.
func joined(epoch *trust.Epoch, note, more *checkpoint.Signed) *checkpoint.Signed {
	tally, _ := epoch.Tally(more) // Retained has checked the log's signature
	if note == nil {
		return tally.Note
	}
	return note.With(slices.DeleteFunc(tally.Note.Signatures, func(line checkpoint.Signature) bool {
		return slices.ContainsFunc(note.Signatures, func(old checkpoint.Signature) bool { return old.Name == line.Name })
	})...)
}
