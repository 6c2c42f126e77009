package replica

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/replica/health"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// Readers of RDAP and WHOIS cannot tell an old answer from a new one. So a replica that
// starts, and can tell that later history was saved, answers no read until it has that history.

// currentPatience is the wait for a round that witnesses have seen, and that may never be saved.
const currentPatience = 5 * time.Second

// A readiness decides when a replica that has started may answer reads, and vouch to its peers.
type readiness struct {
	*progress
	archive  *archive.Archive
	surveyor *surveyor
	advancer *advancer
	lost     *lostRounds
	health   func() health.Verdict
	started  time.Time
	log      *slog.Logger

	serving    atomic.Bool
	unsure     atomic.Bool // no quorum of witnesses has said yet that it is current
	heard      atomic.Bool // it has what a mirror, a quorum of witnesses or a peer that is not alone has shown since its start
	superseded atomic.Bool // it never serves, since its log is from before a recovery
}

// serveOnceCurrent begins to answer reads. The offer is the newest that a peer showed at the start, or nil.
func (r *readiness) serveOnceCurrent(ctx context.Context, newest *offer) {
	// Replicas that start together cannot tell from each other that all their disks are old.
	if newest == nil || newest.served == 0 {
		// Readers get the informed peer's answers already, so to match those takes no long wait for silent cosigners.
		r.awaitWitnessed(ctx, newest == nil || !newest.informed)
	}
	if r.unsure.Load() { // a peer may have started since, or have been slow
		if o := r.surveyor.newest(ctx, nil); o != nil && (newest == nil || newest.number().Less(o.number())) {
			newest = o
		}
	}
	if held := r.line.Load().base().size(); newest != nil && held < newest.note.Size {
		r.log.Warn(notServing, "size", held, "saved", newest.note.Size)
		r.reach(ctx, ctx, newest.note.Size)
	}
	// A replica that could not tell goes on asking, and stops serving if the answers then show that its disk is old.
	for ctx.Err() == nil {
		if r.surveyor.isSuperseded() {
			r.serving.Store(false)
			r.superseded.Store(true)
			r.log.Error(errSuperseded.Error())
			return
		}
		if r.isAlone() {
			if newest == nil || !newest.informed {
				newest = r.surveyor.newest(ctx, nil)
			}
			r.heard.Store(newest != nil && newest.informed && r.savedSize() >= newest.note.Size)
		}
		r.beginServing()
		if !r.unsure.Load() || !sleep.For(ctx, time.Second) {
			return
		}
		r.awaitWitnessed(ctx, true)
	}
}

// isAlone reports whether the replica's disk may be of any age.
func (r *readiness) isAlone() bool { return !r.heard.Load() }

func (r *readiness) beginServing() {
	if !r.serving.Swap(true) {
		r.log.Info("serving", "checkpoint", r.line.Load().base().number(), "after", time.Since(r.started))
	}
}

// stopServing is for a replica that lacks saved history. One that gets checkpoints is only a round behind, and goes on.
func (r *readiness) stopServing() {
	if r.isQuiet() {
		r.serving.Store(false)
	}
}

const notServing = "not serving yet, since this disk is old: start a mirror or an up-to-date replica, or give a newer --seed"

// awaitWitnessed returns once the replica has what the cosigners within reach have seen.
// After currentPatience it also returns as soon as nothing shows that what it still lacks was saved.
func (r *readiness) awaitWitnessed(ctx context.Context, patiently bool) {
	var s *shown
	var quorum bool
	onDisk := r.savedSize()
	if patiently {
		s, quorum = r.surveyor.surveyPatiently(ctx, r.archive.Log)
	} else {
		s, quorum = r.surveyor.surveyReachable(ctx)
		quorum = quorum && !s.sequelUnknown
	}
	defer r.unsure.Store(!quorum)
	if s.saved > r.savedSize() {
		r.stopServing()
	}
	known := hindsight{shown: s}
	defer func() {
		if quorum || known.atMirrors > 0 {
			r.heard.Store(true)
		}
	}()
	seen := max(s.floor, s.chain.Current().Record.Head.Size+1)
	if !quorum {
		r.askMirrors(ctx, &known, s.chain, r.line.Load().base().size()+1)
		seen = max(seen, s.saved, known.atMirrors)
	}
	if base := r.line.Load().base(); base.note != nil && base.size() >= seen {
		return
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, reached := context.WithCancel(ctx)
	defer reached()
	wg.Go(func() {
		r.reach(ctx, ctx, seen)
		reached()
	})

	if quorum { // without one, no open round is about to be saved
		// The first questions share the wait, so that silent cosigners add nothing to it.
		patient, cancel := context.WithTimeout(ctx, currentPatience)
		defer cancel()
		r.lookBack(patient, &known)
		<-patient.Done()
	}
	for began := time.Now(); ctx.Err() == nil; {
		held := r.line.Load().base().size()
		saved := max(known.saved, known.atMirrors, r.lackedHead(known.chain.Current().Record))
		// A mirror shows a note only with the next round, so an old disk that has caught up from one is still a round short.
		isShort := saved > onDisk && known.quorumBeyond(held) && time.Since(began) < longestLimit
		if saved <= held && !isShort && !r.forgotRound(ctx, known.shown, held) {
			return
		}
		r.stopServing()
		r.advancer.hearOfSaved(saved)
		r.log.Warn(notServing, "size", held, "saved", saved, "witnessed", known.witnessed.Size)
		if sleep.For(ctx, currentPatience) {
			r.lookBack(ctx, &known)
		}
	}
}

// lackedHead returns the size that an upkeep's record makes stand, if the replica's log is shorter, or else 0.
// A head that is only the replica's open round shows no old disk. After a start, only the archive has that round.
func (r *readiness) lackedHead(record *trust.Record) uint64 {
	if record.Kind != trust.Upkeep || r.line.Load().tip().size() >= record.Head.Size || startsWith(r.archive.Log, record.Head) {
		return 0
	}
	return record.Head.Size
}

// hindsight is what the cosigners have told a starting replica. If they go away, their earlier answers stand.
type hindsight struct {
	*shown
	atMirrors uint64 // the size of the newest fully cosigned checkpoint that a mirror has shown
}

// lookBack asks every witness and mirror again.
func (r *readiness) lookBack(ctx context.Context, known *hindsight) {
	chain, saved := known.chain, known.saved
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { r.askMirrors(ctx, known, chain, saved) })
	if s, err := r.surveyor.surveyCosigners(ctx, chain.Current().Config.Witnesses.Members...); err == nil {
		known.shown = s
	}
}

// askMirrors raises known.atMirrors. It waits for slow mirrors until one has reached the size wanted.
func (r *readiness) askMirrors(ctx context.Context, known *hindsight, chain *trust.Chain, wanted uint64) {
	if o := r.surveyor.newestAtMirrors(ctx, chain, wanted); o != nil {
		known.atMirrors = max(known.atMirrors, o.note.Size)
	}
}

// mirrorsBelow reports whether a quorum of mirrors has signed nothing as large as size.
func mirrorsBelow(epoch *trust.Epoch, heard gate.Survey, size uint64) bool {
	below := 0
	for _, m := range epoch.Config.Mirrors.Members {
		status, answered := heard[m.Key]
		if last, err := status.Last(epoch); answered && err == nil && last.Size < size {
			below++
		}
	}
	return below >= epoch.Config.Mirrors.Quorum
}

// forgotRound reports whether the witnesses' last round may be saved, and cannot be merely
// open. Witnesses see a round only once a majority of the replicas has stored it. So if
// a majority answers and none has it, their disks have gone back.
func (r *readiness) forgotRound(ctx context.Context, s *shown, held uint64) bool {
	// A fence may have cut the round off, and only the next epoch's record would tell.
	if s.fenced || s.witnessed.Size <= held || startsWith(r.archive.Log, s.witnessed) || s.quorumWithin(held) {
		return false
	}
	if !r.surveyor.majorityAnswers(ctx) {
		return false
	}
	_, err := r.lost.fetch(ctx, s.chain, held, s.witnessed)
	return err != nil
}

// quorumWithin reports whether a quorum of witnesses has cosigned nothing beyond size.
func (s *shown) quorumWithin(size uint64) bool {
	return s.quorumAt(func(tree checkpoint.Tree) bool { return tree.Size <= size })
}

// quorumBeyond reports whether a quorum of witnesses has cosigned more than size, and no fence may have cut that off.
func (s *shown) quorumBeyond(size uint64) bool {
	return !s.fenced && s.quorumAt(func(tree checkpoint.Tree) bool { return tree.Size > size })
}

func (s *shown) quorumAt(suits func(checkpoint.Tree) bool) bool {
	n := 0
	for tree, witnesses := range s.cosigned {
		if suits(tree) {
			n += witnesses
		}
	}
	return n >= s.chain.Current().Config.Witnesses.Quorum
}
