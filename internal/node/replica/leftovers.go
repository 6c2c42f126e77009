package replica

import (
	"context"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/trust"
)

// A new leader must know that the mirrors have its inherited round before it asks for votes. That trip
// would delay every change under way, so each follower makes it during the election. See journal/copy-first.md.

// firstTripPatience bounds the waits that only spare a new leader a trip. Where trips take longer, no update is quick.
const firstTripPatience = 400 * time.Millisecond

// leftovers are what the mirrors have of a lost leader's open rounds.
type leftovers struct {
	tip  checkpoint.Checkpoint
	done chan struct{}

	// These are set once done is closed.
	escrow  *checkpoint.Signed // or nil
	storing []string           // the mirrors that have tip
}

// watchForLeftovers asks the mirrors whenever this replica gives up a leader that had open rounds.
func (r *Replica) watchForLeftovers(ctx context.Context) {
	for {
		status := r.raftStatus()
		select {
		case <-ctx.Done():
			return
		case <-status.Reign.Done():
		}
		if line := *r.line.Load(); status.Leader != 0 && status.Leader != r.group.Self() && len(line) > 1 {
			tip := line.tip()
			left := &leftovers{tip: checkpoint.Checkpoint{Origin: tip.epoch().Origin, Tree: tip.tree}, done: make(chan struct{})}
			if seal, err := r.archive.Log.Hash(0, tip.size()-1); err == nil {
				r.leftovers.Store(left)
				go left.find(ctx, r.cfg.Dial, tip.epoch(), seal)
			}
		}
	}
}

// find returns once a quorum of the mirrors has answered. The tip ends in seal.
func (left *leftovers) find(ctx context.Context, dial map[string]string, epoch *trust.Epoch, seal checkpoint.Hash) {
	defer close(left.done)
	mirrors := epoch.Config.Mirrors
	poll := cosigners.Ask(ctx, mirrors.Members, func(ctx context.Context, m trust.Cosigner) (mirror.Glimpse, error) {
		return mirror.Look(ctx, dial, m, epoch.Origin, left.tip.Size-1, seal)
	})
	poll.Wait(func() bool { return len(poll.Replies) >= mirrors.Quorum }, 0)
	lines := map[checkpoint.Tree][]checkpoint.Signature{}
	for name, has := range poll.Replies {
		if has.Stores {
			left.storing = append(left.storing, name)
		}
		note := has.Cosigned
		if escrow, err := epoch.CheckEscrow(note.With(lines[note.Tree]...)); err == nil {
			left.escrow = escrow
		}
		lines[note.Tree] = append(lines[note.Tree], note.Signatures...)
	}
}

// takeLeftovers returns the leftovers for a new leader's first round, or none if the mirrors are slow to say.
func (l *leader) takeLeftovers(origin string) *leftovers {
	if left := l.replica.leftovers.Swap(nil); left != nil && left.tip.Origin == origin {
		select {
		case <-left.done:
			return left
		case <-time.After(firstTripPatience):
		case <-l.ctx.Done():
		}
	}
	return nil
}

// escrowed returns the size up to which the mirrors have cosigned, or 0.
func (left *leftovers) escrowed() uint64 {
	if left == nil || left.escrow == nil {
		return 0
	}
	return left.escrow.Size
}

// begin starts the round for tip, and takes the open rounds on from where the last leader left them.
func (l *leader) begin(a *asker, tip *sealedState) (*cosign.Round, error) {
	left, line := a.leftovers, *l.line.Load()
	if a.leftovers = nil; left == nil {
		return a.Begin(a.signer.Sign(tip.tree))
	}
	stored := left.tip.Tree == tip.tree && len(left.storing) >= tip.epoch().Config.Mirrors.Quorum
	// If the earlier round's votes never reached the mirrors, it would be saved only with the tip, and hold up the next seal.
	if len(line) == 3 && !stored && line[1].epoch().Number == a.epoch && left.escrowed() < line[1].size() {
		if earlier, err := a.Begin(a.signer.Sign(line[1].tree)); err == nil {
			ctx, cancel := context.WithTimeout(l.ctx, firstTripPatience)
			defer cancel()
			left.passTo(earlier)
			a.AwaitVotes(ctx, earlier)
		}
	}
	round, err := a.Begin(a.signer.Sign(tip.tree))
	if err == nil {
		left.passTo(round)
	}
	return round, err
}

// passTo tells a round what was found. The note goes first, so that the votes carry it.
func (left *leftovers) passTo(round *cosign.Round) {
	round.Inherit(left.escrow)
	if round.Signed.Tree == left.tip.Tree {
		for _, name := range left.storing {
			round.Fed(name)
		}
	}
}
