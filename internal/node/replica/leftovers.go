package replica

import (
	"context"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/trust"
)

// A new leader would spend one trip to learn that the mirrors have its inherited round, and another on replies that the
// last leader never got. Every change under way would wait for both. So a follower starts them as soon as its leader
// falls silent, with calls that change nothing, and uses the answers if it is elected. See journal/copy-first.md.

const (
	// firstTripPatience bounds the waits that only spare a new leader a trip. Where trips take longer, no update is quick.
	firstTripPatience = 400 * time.Millisecond
	// The client library sends its changes to another replica within resendAfterSilence of a follower's worry, or within
	// resendAfterElection if the old leader still answers it. Those have waited longest, so the first seal waits for them.
	resendAfterSilence, resendAfterElection = 350 * time.Millisecond, 225 * time.Millisecond
	// leftoversLast is longer than an election, and than the calls that are worth waiting for.
	leftoversLast = 2 * time.Second
)

// leftovers are what the cosigners have of a lost leader's open rounds.
type leftovers struct {
	tip     checkpoint.Checkpoint
	asked   time.Time
	askedIn lead.Moment

	// The witnesses are asked only where rounds are slow, by the replicas that are likely to lead.
	cast        []*cosign.CastVotes
	latestHolds chan struct{} // see [holds.Config.Latest]

	// done is closed once the mirrors' answers below are set.
	done    chan struct{}
	escrow  *checkpoint.Signed // or nil
	storing []string           // the mirrors that have tip
}

// seekLeftovers starts the calls, unless it has just done so.
func (r *Replica) seekLeftovers(ctx context.Context, soon bool) {
	line, earlier := *r.line.Load(), r.leftovers.Load()
	epoch := line.tip().epoch()
	left := &leftovers{
		tip: checkpoint.Checkpoint{Origin: epoch.Origin, Tree: line.tip().tree}, asked: time.Now(), askedIn: r.momentOf(r.raftStatus().Term),
		latestHolds: make(chan struct{}), done: make(chan struct{}),
	}
	if len(line) == 1 || earlier != nil && earlier.tip == left.tip && time.Since(earlier.asked) < firstTripPatience {
		return
	}
	seal, err := r.archive.Log.Hash(0, left.tip.Size-1)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	time.AfterFunc(leftoversLast, cancel) // Ending the slower calls sooner would close connections that the rounds need.
	go left.find(ctx, r.cfg.Dial, epoch, seal)
	// Before an epoch's first cosignature, even a call with no term gets a new vote.
	if soon && r.roundTimes.Load().Pressed() && line.base().epoch().Number == epoch.Number && line.base().note != nil {
		r.askWitnessesAhead(ctx, line, left)
	}
	r.leftovers.Store(left)
}

func (r *Replica) askWitnessesAhead(ctx context.Context, line line, left *leftovers) {
	chain, epoch := line.tip().chain, line.tip().epoch()
	key, err := r.logKeys.of(&epoch.Config)
	if err != nil {
		return
	}
	signer, err := epoch.Signer(key)
	if err != nil {
		return
	}
	for _, open := range line[1:] {
		left.cast = append(left.cast, r.cosigners.AskCastVotes(ctx, epoch, signer.Sign(open.tree)))
	}
	go func() {
		if holds.IsLatest(ctx, holds.Config{Chain: chain, Ask: r.cosigners.Holds, Copy: r.holdsCopy.Load}) {
			close(left.latestHolds)
		}
	}()
}

// takeHeadStart returns the witnesses' answers, unless Raft may have lost a round or an edit of the holds.
func (l *leader) takeHeadStart(left *leftovers) (cast []*cosign.CastVotes, latestHolds <-chan struct{}) {
	if left == nil || l.outlook.Wary || left.askedIn.MayHideLeap(l.replica.momentOf(l.raft.Term())) {
		return nil, nil
	}
	if left.cast != nil {
		l.resentBy = l.began.Add(max(resendAfterElection, resendAfterSilence-l.began.Sub(left.asked)))
	}
	return left.cast, left.latestHolds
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
	if left := l.replica.leftovers.Swap(nil); left != nil && left.tip.Origin == origin && time.Since(left.asked) < leftoversLast {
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
