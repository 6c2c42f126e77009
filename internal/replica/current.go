package replica

import (
	"context"
	"slices"
	"time"

	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

// Readers of RDAP and WHOIS cannot tell an old answer from a new one. So a replica that
// starts, and can tell that later history was saved, answers no read until it has that history.

// currentPatience is the wait for a round that witnesses have seen, and that may never be saved.
const currentPatience = 5 * time.Second

// serveOnceCurrent begins to answer reads. The offer is the newest that a peer showed at the start, or nil.
func (r *Replica) serveOnceCurrent(ctx context.Context, newest *offer) {
	var saved uint64
	if newest != nil {
		saved = newest.note.Size
	}
	// Replicas that start together cannot tell from each other that all their disks are old.
	if newest == nil || !newest.vouched {
		saved = max(saved, r.askWhatWasSaved(ctx))
	}
	if held := r.line.Load().base().size(); held < saved {
		r.log.Warn(notServing, "size", held, "saved", saved)
		r.reach(ctx, ctx, saved)
	}
	if ctx.Err() == nil {
		r.beginServing()
	}
}

func (r *Replica) beginServing() {
	r.serving.Store(true)
	r.log.Info("serving", "checkpoint", r.line.Load().base().number(), "after", time.Since(r.started))
}

const notServing = "not serving yet, since this disk is old: start a mirror or an up-to-date replica, or give a newer --seed"

// askWhatWasSaved returns a size that the cosigners prove saved, or 0 if they prove nothing
// or are out of reach. It first gives the replica time to reach what they have seen, and
// goes on waiting for as long as that is a round which the replicas have forgotten.
func (r *Replica) askWhatWasSaved(ctx context.Context) uint64 {
	s, err := r.surveyCosigners(ctx)
	if err != nil {
		return 0
	}
	seen := max(s.floor, s.chain.Current().Record.Head.Size+1)
	for {
		patient, cancel := context.WithTimeout(ctx, currentPatience)
		reached := r.reach(patient, patient, seen)
		cancel()
		if reached || ctx.Err() != nil {
			return 0
		}
		// If the witnesses have gone since, their earlier answers stand.
		if again, err := r.surveyCosigners(ctx, s.chain.Current().Config.Witnesses.Members...); err == nil {
			s = again
		}
		saved := s.saved
		if o := r.newestAtMirrors(ctx, s.chain); o != nil {
			saved = max(saved, o.note.Size)
		}
		held := r.line.Load().base().size()
		if saved > held || !r.forgotRound(ctx, s, held) {
			return saved
		}
		r.log.Warn(notServing, "size", held, "witnessed", s.witnessed.Size)
	}
}

// savedSize returns a size that an honest witness has signed and then gone beyond, or 0.
// A leader seals a round only once the one before it in that epoch is saved.
func savedSize(epoch *trust.Epoch, heard gate.Survey) uint64 {
	var passed []uint64
	for _, w := range epoch.Config.Witnesses.Members {
		status := heard[w.Key]
		recent := slices.Compact(slices.Clone(status.Recent))
		if n := len(recent); status.Epoch == epoch.Number && n >= 2 && recent[n-2].Size > epoch.Record.Head.Size {
			passed = append(passed, recent[n-2].Size)
		}
	}
	credible := epoch.Config.Witnesses.Credible()
	if len(passed) < credible {
		return 0
	}
	slices.Sort(passed)
	return passed[len(passed)-credible]
}

// forgotRound reports whether the witnesses' last round may be saved, and cannot be merely
// open. Witnesses see a round only once a majority of the replicas has stored it. So if
// a majority answers and none has it, their disks have gone back.
func (r *Replica) forgotRound(ctx context.Context, s *shown, held uint64) bool {
	// A fence may have cut the round off, and only the next epoch's record would tell.
	if s.fenced || s.witnessed.Size <= held || r.holds(s.witnessed) || s.quorumWithin(held) {
		return false
	}
	if !r.majorityAnswers(ctx) {
		return false
	}
	_, err := r.fetchLostRound(ctx, s.chain, held, s.witnessed)
	return err != nil
}

// quorumWithin reports whether a quorum of witnesses has signed nothing beyond size.
func (s *shown) quorumWithin(size uint64) bool {
	within := 0
	for tree, witnesses := range s.witnesses {
		if tree.Size <= size {
			within += witnesses
		}
	}
	return within >= s.chain.Current().Config.Witnesses.Quorum
}

func (r *Replica) majorityAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, r.group.Patience(surveyTimeout))
	defer cancel()
	answers := 1 // this replica's own
	enough := func() bool { return answers > r.group.Size()/2 }
	askOthers(ctx, r, newestPath, func(claim) bool {
		answers++
		return enough()
	})
	return enough()
}
