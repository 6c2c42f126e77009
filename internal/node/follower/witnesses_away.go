package follower

import (
	"context"
	"sync"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// Reads must go on without a quorum of witnesses, so others stand in for them. See journal/reads-at-a-start.md.

// secondOpinions are what the mirrors and the replicas have said. Each time is that of the question.
type secondOpinions struct {
	// No saved checkpoint was later than mirrored at mirroredAt.
	mirrored   checkpoint.Number
	mirroredAt time.Time
	// replicasAt is when a majority of the replicas served nothing later than the upstreams. They may all lie, so that proves nothing.
	replicasAt time.Time
	// any says that a mirror or a fresh checkpoint has been heard since the process started.
	any bool
}

// keepAskingOthers runs beside the survey of the witnesses, which may hang.
func (u *upstreams) keepAskingOthers(ctx context.Context) {
	for ctx.Err() == nil {
		if !u.mayBeOld() {
			sleep.For(ctx, surveyEvery/20)
			continue
		}
		u.mu.Lock()
		chain, surveyed := u.lead, u.surveyed
		u.mu.Unlock()
		asking, cancel := context.WithTimeout(ctx, mirrorsPatience)
		var asks sync.WaitGroup
		asks.Go(func() { u.askMirrors(asking, chain) })
		if len(u.from) == 0 && !surveyed {
			asks.Go(func() { u.askReplicas(asking, chain.Current().Config.Replicas) })
		}
		asks.Go(func() { sleep.For(ctx, surveyEvery) })
		asks.Wait()
		cancel()
	}
}

// askMirrors needs every mirror's answer, since a saved round may have only one honest signer among them.
func (u *upstreams) askMirrors(ctx context.Context, chain *trust.Chain) {
	e, asked := chain.Current(), time.Now()
	poll := cosigners.Ask(ctx, e.Config.Mirrors.Members, func(ctx context.Context, m trust.Cosigner) (gate.Status, error) {
		return u.cosigners.Status(ctx, m, chain)
	})
	poll.Wait(func() bool { return false }, 0)
	bound, proven := checkpoint.Number{Epoch: e.Number}, len(poll.Replies) > 0 && len(poll.Replies) == len(e.Config.Mirrors.Members)
	for _, status := range poll.Replies {
		last, err := status.Last(e)
		// A fenced epoch may have a sequel, and a mirror that lacks the epoch or has no round of it may have lost its disk.
		proven = proven && err == nil && !status.Fenced && last != e.Record.Head
		bound.Size = max(bound.Size, last.Size)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.others.any = u.others.any || len(poll.Replies) > 0
	if proven {
		u.others.mirrored, u.others.mirroredAt = bound, asked
	}
}

func (u *upstreams) askReplicas(ctx context.Context, urls []string) {
	var replicas []trust.Cosigner
	for _, url := range distinct(urls) {
		replicas = append(replicas, trust.Cosigner{Name: url})
	}
	asked := time.Now()
	poll := cosigners.Ask(ctx, replicas, func(ctx context.Context, replica trust.Cosigner) (status api.Status, _ error) {
		reply, err := u.get(ctx, replica.Name, api.PathStatus+"?"+api.StatusBrief, checkpoint.MaxNoteBytes)
		if err == nil {
			err = bounded.JSON(reply, &status, nil)
		}
		return status, err
	})
	majority := func() bool {
		best, _ := u.newest()
		current := 0
		for _, status := range poll.Replies {
			if status.Serving && !best.number.Less(status.Checkpoint) {
				current++
			}
		}
		return 2*current > len(replicas)
	}
	if poll.Wait(majority, 0); majority() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.others.replicasAt = asked
	}
}

// mirrorsVouchAt returns when the mirrors last proved that the upstreams' checkpoint is the newest, or the zero time. It needs u.mu.
func (u *upstreams) mirrorsVouchAt() time.Time {
	if u.best.number.Less(u.others.mirrored) {
		return time.Time{}
	}
	return u.others.mirroredAt
}

// othersVouch reports whether to wait no longer for witnesses that are silent. Those get the
// first word, since they may alone know of a later epoch. It needs u.mu.
func (u *upstreams) othersVouch() bool {
	return time.Since(u.started) > mirrorsPatience && (!u.mirrorsVouchAt().Before(u.started) || !u.others.replicasAt.Before(u.started))
}

// awaitsProof reports whether the follower has started with no record of what it served, and no cosigners have
// shown how far that may have gone. A log with no mirrors takes no changes.
func (u *upstreams) awaitsProof() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.isStarting && u.floor == checkpoint.Number{} && u.lead.Current().Config.Mirrors.Quorum > 0 &&
		u.possibleIn < max(1, u.best.number.Epoch) && u.mirrorsVouchAt().IsZero() && !u.best.isFresh()
}

// isAlone reports whether only the follower's own directory and its feeds speak for its state, which may then be of any age.
func (u *upstreams) isAlone() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return !u.others.any && u.possibleIn == 0
}
