package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/trust"
)

// A cosigner never goes back. So if replicas have lost a round that cosigners
// were shown, writes can go on only from that round. The leader fetches it from
// whoever has it, checks it as a follower would, and commits it again.

// settleDoubt runs between a leader's first quorum and its first round, if it
// may lack a round. Each cosigner that has answered it now refuses earlier
// leaders, so whoever has not signed such a round by now never will. A few that
// have would be stranded by a rival round, so theirs is worth a wait.
func (l *leader) settleDoubt() (moved bool) {
	ctx, cancel := context.WithTimeout(l.ctx, l.replica.group.Patience(newestTimeout))
	defer cancel()
	ahead := l.asking.Load().AwaitTries(ctx)
	for {
		moved, err := l.reclaim(l.ctx, ahead...)
		if moved || err == nil || !lead.AwaitsLostRound(l.age()) || !sleep.For(l.ctx, retryPause) {
			return moved
		}
	}
}

// reclaim brings the line up to what the cosigners were shown, and says why
// any of that is still missing. If the line moved, the leader must start afresh. The
// witnesses in ahead are heard even if a quorum is quicker.
func (l *leader) reclaim(ctx context.Context, ahead ...trust.Cosigner) (moved bool, err error) {
	before := l.line.Load().tip().tree
	s, err := l.replica.surveyor.surveyCosigners(ctx, ahead...)
	if err != nil {
		return false, nil // the stalled round reports this
	}
	if s.chain.Current().Number != l.line.Load().tip().epoch().Number || len(l.missingTrees(s)) > 0 {
		err = l.replica.advancer.take(ctx, l.replica.surveyor.newestAtMirrors(ctx, s.chain, s.saved))
	}
	for err == nil {
		var p *sealedState
		p, err = l.nextLostRound(ctx, s)
		if p == nil {
			break
		}
		l.log.Warn("taking back a round that cosigners were shown", "from", p.round.from.Size, "to", p.size())
		l.refuse(errors.New("the leader is taking back a round that the replicas had lost"))
		err = l.propose(p)
	}
	if err != nil && ctx.Err() == nil {
		l.log.Warn("cannot take back what cosigners were shown", "cause", err)
	}
	return l.line.Load().tip().tree != before, err
}

var (
	errEarlierOpen  = errors.New("a change that was admitted earlier has no quorum yet, and may still be saved: repeat the command to wait for it")
	errMirrorsQuiet = errors.New("the epoch is fenced, and too few mirrors have said whether an upkeep has followed, which would have its own holds: start them, and repeat the command")
)

// checkLacksNoRound fails if a round that is not on the line may yet be taken back, and saved.
func (l *leader) checkLacksNoRound(ctx context.Context, surveyBy time.Time) error {
	racing := l.outlook.Racing(l.savedSize()) && l.line.Load().base().epoch().Number <= l.firstEpoch
	if l.proven.Load() && !racing {
		return nil
	}
	limited, cancel := context.WithDeadline(ctx, surveyBy)
	defer cancel()
	s, err := l.replica.surveyor.surveyCosigners(limited)
	// Until a fence, the requests of a lost round may still be on their way.
	if err != nil || len(l.missingTrees(s)) > 0 || racing && !s.fenced {
		return errEarlierOpen
	}
	return l.checkMissedNoUpkeep(ctx, s)
}

// checkMissedNoUpkeep fails if a later epoch's list of holds may take the place of the one that this leader keeps.
func (l *leader) checkMissedNoUpkeep(ctx context.Context, s *shown) error {
	chain, quorum := s.chain, true
	if s.fenced { // Only the mirrors may know of that epoch, and a survey does not wait for slow ones.
		ctx, cancel := context.WithTimeout(ctx, drainFor)
		defer cancel()
		chain, quorum = l.replica.surveyor.chainAtMirrors(ctx, chain)
	}
	if next := chain.Epoch(l.keeper.Load().Chain.Current().Number + 1); next != nil && next.Record.Kind == trust.Upkeep {
		return errEarlierOpen
	}
	if !quorum {
		return errMirrorsQuiet
	}
	return nil
}

// missingTrees returns the shown trees that the line lacks.
func (l *leader) missingTrees(s *shown) (trees []checkpoint.Tree) {
	now := l.line.Load()
	for _, tree := range s.beyond(now.base().size()) {
		if now.find(tree) < 0 {
			trees = append(trees, tree)
		}
	}
	return trees
}

// nextLostRound returns the next round towards what was shown, or nil if there is none.
func (l *leader) nextLostRound(ctx context.Context, s *shown) (*sealedState, error) {
	now := l.line.Load()
	if next := s.chain.Epoch(now.tip().epoch().Number + 1); next != nil {
		if now.find(next.Record.Head) >= 0 {
			if err := l.carryHoldsInto(ctx, next, s); err != nil {
				return nil, err
			}
			return l.stateAfterUpkeep(next.Record)
		}
		return l.roundTowards(ctx, s, next.Record.Head, true)
	}
	var failures error
	for _, tree := range l.missingTrees(s) {
		p, err := l.roundTowards(ctx, s, tree, s.witnesses[tree] >= s.chain.Current().Config.Witnesses.Quorum)
		if p != nil {
			return p, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// carryHoldsInto comes before a leader logs an upkeep's record by itself. The record may be from a trust
// file, so only a round that the log signed since shows that an earlier leader has handed the holds on.
func (l *leader) carryHoldsInto(ctx context.Context, next *trust.Epoch, s *shown) error {
	last := s.chain.Current()
	switch {
	case len(s.witnesses) > 0 || last.Record.Head.Size > next.Record.Head.Size:
		return nil
	case last.Number == next.Number || l.keeper.Load() == nil:
		return l.handHoldsOn(ctx, next.Record, false)
	}
	ctx, cancel := context.WithTimeout(l.ctx, handOnPatience) // This upkeep was replaced, so its witnesses may never answer.
	defer cancel()
	return l.keeper.Load().AwaitHeard(ctx)
}

// roundTowards returns the first round on the way to tree that the line lacks.
// It takes an open round's place only if tree has prevailed, so that the open
// one can never be saved.
func (l *leader) roundTowards(ctx context.Context, s *shown, tree checkpoint.Tree, prevailed bool) (*sealedState, error) {
	now := *l.line.Load()
	found, err := l.replica.lost.fetch(ctx, s.chain, now.base().size(), tree)
	if err != nil {
		return nil, err
	}
	for from, rest := now.base(), found.entries; ; {
		n := 0
		for n < len(rest)-1 && entry.TypeOf(rest[n]) != entry.TypeSeal {
			n++
		}
		rd := &round{from: from.tree, entries: rest[:min(n+1, len(rest))]}
		if rd.to, err = grow(l.replica.archive.Log, from.size(), rd.entries); err != nil || len(rest) == 0 {
			return nil, err
		}
		if i := now.find(rd.to); i >= 0 {
			from, rest = now[i], rest[n+1:]
			continue
		}
		if from != now.tip() && (!prevailed || from.epoch().Number != now.tip().epoch().Number) {
			return nil, fmt.Errorf("cosigners are on two branches after size %d: if writes stay stopped, run cadastre recover", from.size())
		}
		if err := l.replica.lost.gatherDocuments(ctx, rd, found.documents); err != nil {
			return nil, err
		}
		return follow(from, from.chain, rd)
	}
}
