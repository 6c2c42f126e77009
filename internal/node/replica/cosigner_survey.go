package replica

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/trust"
)

const (
	surveyTimeout = 2 * time.Second
	fetchTimeout  = 5 * time.Second
	// maxLostEntries bounds the entries beyond the newest checkpoint that any copy
	// proves saved. A mirror is at most three rounds beyond its own.
	maxLostEntries = 4 * maxRoundChanges
	// maxLostBytes is several times what those rounds can hold, and ends a flood.
	maxLostBytes = 256 << 20
)

// A surveyor asks witnesses and mirrors how far the log has got, and peers too in newest_checkpoint.go. It never moves the line.
type surveyor struct {
	*progress
	trustFile *trust.Chain
	group     *peer.Group
	cosigners *cosign.Client
	web       *http.Client
	limits    *limits
	copies    *copyList
	log       *slog.Logger

	sawRecovery atomic.Bool
}

// shown is what the cosigners have been shown, by this replica or any other.
type shown struct {
	// chain goes through any upkeep that this replica has missed.
	chain *trust.Chain
	// witnesses counts those that last voted for or cosigned each log-signed tree of chain's
	// last epoch. A lost round may have only votes. A tree that only mirrors are at counts 0.
	witnesses map[checkpoint.Tree]int
	// cosigned counts only those that last cosigned it. Votes save nothing.
	cosigned map[checkpoint.Tree]int
	// floor is a size that an honest witness, or a quorum of mirrors, has reached in that epoch.
	floor uint64
	// witnessed is the newest tree of that epoch that an honest witness has signed, or the zero Tree.
	witnessed checkpoint.Tree
	// saved is a size that the witnesses' answers prove saved, or 0.
	saved uint64
	// term is one that an honest witness has heard, or 0.
	term   uint64
	fenced bool
	// sequelUnknown means that the epoch is fenced, and that too few mirrors have said whether a record follows.
	sequelUnknown bool
	// mirrorsHeard means that a quorum of the mirrors answered.
	mirrorsHeard bool
}

// beyond returns the trees that are larger than size, the most witnessed first.
func (s *shown) beyond(size uint64) []checkpoint.Tree {
	trees := slices.SortedFunc(maps.Keys(s.witnesses), func(a, b checkpoint.Tree) int {
		return cmp.Or(cmp.Compare(s.witnesses[b], s.witnesses[a]), cmp.Compare(b.Size, a.Size))
	})
	return slices.DeleteFunc(trees, func(t checkpoint.Tree) bool { return t.Size <= size })
}

// onlyVoted reports whether witnesses show tree by their votes alone. Replicas need not hold such a round to
// elect a leader: its first pass finds out whether the votes stand in the way, as it does for votes that come late.
func (s *shown) onlyVoted(tree checkpoint.Tree) bool {
	return s.witnesses[tree] > 0 && s.cosigned[tree] == 0
}

// surveyCosigners asks a quorum of witnesses, then those of the mirrors and of
// also that are quick. No liar can add a tree, since each must bear the log's signature.
func (v *surveyor) surveyCosigners(ctx context.Context, also ...trust.Cosigner) (*shown, error) {
	found, err := v.surveyWitnesses(ctx)
	if err != nil {
		return nil, err
	}
	return v.completeSurvey(ctx, found, also), nil
}

// surveyReachable is surveyCosigners for a caller that makes do with those that answer.
// Unless they are a quorum, what they show is true but later history may have been saved.
func (v *surveyor) surveyReachable(ctx context.Context) (_ *shown, quorum bool) {
	found, err := v.surveyWitnesses(ctx)
	if err != nil { // only mirrors may be left to tell of an upkeep
		limited, cancel := context.WithTimeout(ctx, v.group.Patience(newestTimeout))
		defer cancel()
		found.took = 0                                                      // a wait that ran out says nothing of how long an answer takes
		found.Chain, _ = cosigners.Learn(limited, v.cosigners, found.Chain) // it fails for the same lack
	}
	return v.completeSurvey(ctx, found, nil), err == nil
}

// surveyPastFences is surveyReachable for a caller that can wait for slow mirrors to say what follows a fence.
// A leader cannot, since hung mirrors would delay the upkeep that replaces them.
func (v *surveyor) surveyPastFences(ctx context.Context) (_ *shown, quorum bool) {
	for reached := uint64(0); ; {
		s, quorum := v.surveyReachable(ctx)
		if !s.sequelUnknown || s.chain.Current().Number <= reached {
			return s, quorum
		}
		reached = s.chain.Current().Number
		limited, done := v.limits.try(ctx, &v.limits.mirrors, longestLimit)
		chain, heard := v.chainAtMirrors(limited, s.chain)
		if done(heard); chain == s.chain {
			s.sequelUnknown = !heard
			return s, quorum
		}
	}
}

// surveyPatiently is surveyPastFences for a caller that must not take slow cosigners for absent ones.
// It gives each until longestLimit to answer or to fail, unless the mirrors show that nothing beyond own was saved.
// Own may end in open rounds: whether those were saved or not, they show no old disk.
func (v *surveyor) surveyPatiently(ctx context.Context, own *logstore.Log) (_ *shown, quorum bool) {
	s, quorum := v.surveyPastFences(ctx)
	if s.sequelUnknown {
		return s, false
	}
	epoch := s.chain.Current()
	lacked := func(tree checkpoint.Tree) bool { return !startsWith(own, tree) }
	if quorum || epoch.Config.Mirrors.Quorum > 0 && s.mirrorsHeard && !slices.ContainsFunc(s.beyond(v.savedSize()), lacked) {
		return s, quorum
	}
	probing, cancel := context.WithTimeout(ctx, longestLimit)
	defer cancel()
	began := time.Now()
	poll := cosigners.Ask(probing, epoch.Config.Cosigners(), func(ctx context.Context, c trust.Cosigner) (time.Duration, error) {
		_, err := v.cosigners.Status(ctx, c, s.chain)
		return time.Since(began), err
	})
	poll.Wait(func() bool { return cosigners.Quorum(epoch, poll.Replies) }, 0)
	var slowest time.Duration
	for _, took := range poll.Replies {
		slowest = max(slowest, took)
	}
	if slowest < newestTimeout && !cosigners.Quorum(epoch, poll.Replies) { // the survey has heard all of those
		return s, false
	}
	v.limits.witnesses.Took(slowest)
	v.limits.mirrors.Took(slowest)
	s, quorum = v.surveyPastFences(ctx)
	return s, quorum && !s.sequelUnknown
}

// A witnessSurvey is what the witnesses have said, and how long that took.
type witnessSurvey struct {
	cosign.Surveyed
	heard gate.Survey
	took  time.Duration
	// sequelUnknown is as in shown.
	sequelUnknown bool
}

func (v *surveyor) surveyWitnesses(ctx context.Context) (found witnessSurvey, err error) {
	chain := v.withTrustFile(v.line.Load().tip().chain) // a newer trust file may name other witnesses
	for {
		found.heard = gate.Survey{}
		current, sequel := v.untilSequel(ctx, chain)
		limited, done := v.limits.try(current, &v.limits.witnesses, surveyTimeout)
		found.Surveyed, err = v.cosigners.Survey(limited, chain, found.heard)
		found.took = done(true)
		if chain = sequel(); err != nil && chain != nil {
			continue
		}
		if err != nil || found.Fence == nil {
			return found, err
		}
		// Fenced witnesses may have been replaced, and never told so.
		limited, cancel := context.WithTimeout(ctx, max(min(2*found.took, longestLimit/2), v.group.Patience(surveyTimeout)))
		var heard bool
		chain, heard = v.chainAtMirrors(limited, found.Chain)
		if cancel(); chain == found.Chain {
			found.sequelUnknown = !heard
			return found, nil
		}
	}
}

// untilSequel returns a context that ends if a mirror shows a record after known's, since silent witnesses may have
// been replaced. Sequel stops the asking, and returns the longer chain or nil. So silent mirrors add no wait.
func (v *surveyor) untilSequel(ctx context.Context, known *trust.Chain) (_ context.Context, sequel func() *trust.Chain) {
	ctx, cancel := context.WithCancel(ctx)
	var longer *trust.Chain
	var asking sync.WaitGroup
	asking.Go(func() {
		if !sleep.For(ctx, newestTimeout) { // most surveys are over by then
			return
		}
		if chain, _ := v.chainAtMirrors(ctx, known); chain != known {
			longer = chain
			cancel()
		}
	})
	return ctx, func() *trust.Chain {
		cancel()
		asking.Wait()
		return longer
	}
}

// chainAtMirrors returns known with any later records that one of its mirrors has, and whether a quorum of those answered.
func (v *surveyor) chainAtMirrors(ctx context.Context, known *trust.Chain) (_ *trust.Chain, quorum bool) {
	mirrors := known.Current().Config.Mirrors
	poll := cosigners.Ask(ctx, mirrors.Members, func(ctx context.Context, m trust.Cosigner) (*trust.Chain, error) {
		bundle, err := v.cosigners.Statements(ctx, m, known)
		longer, _ := known.Salvage(bundle.Records...) // a bad record costs only its source
		return longer, err
	})
	poll.Wait(func() bool { return len(poll.Replies) >= mirrors.Quorum }, cosigners.Grace)
	longest, chains := known, slices.Collect(maps.Values(poll.Replies))
	// A survey may be unable to wait again for a mirror that has shown more, or know no URL of one that has called.
	earlier, _ := known.Salvage(v.heardOf.Or(known).Records(1)...) // the replica may have taken a rival record since
	for _, chain := range append(chains, earlier) {
		if chain.Current().Number > longest.Current().Number {
			longest = chain
			v.heardOf.Hear(chain)
		}
	}
	return longest, len(poll.Replies) >= mirrors.Quorum
}

// completeSurvey asks the mirrors and the cosigners in also, and draws the conclusions.
func (v *surveyor) completeSurvey(ctx context.Context, found witnessSurvey, also []trust.Cosigner) *shown {
	v.heardOf.Hear(found.Chain)
	own, heard := v.line.Load().tip().chain, found.heard
	s := &shown{chain: found.Chain, witnesses: map[checkpoint.Tree]int{}, cosigned: map[checkpoint.Tree]int{}}
	for _, record := range slices.Backward(found.Chain.Records(own.Current().Number)) {
		if record.Kind != trust.Upkeep { // only a seed takes a replica across a recovery
			s.chain = s.chain.UpTo(record.Epoch - 1)
		}
	}
	epoch := s.chain.Current()
	s.witnessed = heard.Floor(epoch)
	s.floor = s.witnessed.Size
	s.term = heard.Term(epoch)
	s.fenced, s.sequelUnknown = found.Fence != nil, found.sequelUnknown
	if epoch.Number != own.Current().Number {
		v.copies.meet(s.chain)
	}
	v.poll(ctx, s.chain, slices.Concat(epoch.Config.Mirrors.Members, also), heard, min(found.took, longestLimit/2))
	s.count(heard)
	v.noteRecovery(found.Chain, heard)
	asking, cancel := context.WithTimeout(ctx, max(2*found.took, v.group.Patience(surveyTimeout)))
	defer cancel()
	s.saved = heard.Saved(epoch)
	if s.mirrorsHeard = !mirrorsSilent(epoch, heard); s.mirrorsHeard {
		s.saved = cosigners.Saved(asking, v.cosigners, s.chain, heard, v.savedSize())
	}
	// Only an honest leader has each round cosigned, and a fence is how an intrusion ends.
	if s.fenced && mirrorsBelow(epoch, heard, s.saved) {
		s.saved = 0
	}
	return s
}

// mirrorsSilent reports whether too few mirrors were heard for another question to be worth the wait.
func mirrorsSilent(epoch *trust.Epoch, heard gate.Survey) bool {
	answered := 0
	for _, m := range epoch.Config.Mirrors.Members {
		if _, ok := heard[m.Key]; ok {
			answered++
		}
	}
	return answered < epoch.Config.Mirrors.Quorum
}

// poll adds to heard the statuses of the cosigners that answer quickly.
func (v *surveyor) poll(ctx context.Context, chain *trust.Chain, whom []trust.Cosigner, heard gate.Survey, atLeast time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, max(atLeast, v.group.Patience(newestTimeout)))
	defer cancel()
	poll := cosigners.Statuses(ctx, v.cosigners, chain, whom)
	poll.Wait(func() bool { return false }, 0)
	for _, c := range whom {
		if status, ok := poll.Replies[c.Name]; ok {
			heard[c.Key] = status
		}
	}
}

// count notes where each cosigner that was heard is.
func (s *shown) count(heard gate.Survey) {
	epoch := s.chain.Current()
	for _, w := range epoch.Config.Witnesses.Members {
		status := heard[w.Key]
		last, ok := lastTree(epoch, status)
		if ok {
			s.witnesses[last]++
			s.cosigned[last]++
		}
		if voted, err := status.Tip(epoch); err == nil && voted != last && voted != epoch.Record.Head {
			s.witnesses[voted]++
		}
	}
	mirrors := epoch.Config.Mirrors
	var sizes []uint64
	for _, m := range mirrors.Members {
		if tree, ok := lastTree(epoch, heard[m.Key]); ok {
			s.witnesses[tree] += 0
			sizes = append(sizes, tree.Size)
		}
	}
	slices.Sort(sizes)
	if mirrors.Quorum > 0 && len(sizes) >= mirrors.Quorum {
		s.floor = max(s.floor, sizes[len(sizes)-mirrors.Quorum])
	}
}

// lastTree returns the tree that a cosigner is at, if the log signed that in epoch.
func lastTree(epoch *trust.Epoch, status gate.Status) (checkpoint.Tree, bool) {
	tree, err := status.Last(epoch)
	return tree, err == nil && tree != epoch.Record.Head
}

// Witnessed returns the largest size that cosigners have cosigned and that no copy
// within reach can give back. A quorum's answers cover every saved update.
// It also returns the term that the witnesses have reached.
func (m machine) Witnessed(ctx context.Context) (size, term uint64, err error) {
	s, err := m.surveyor.surveyCosigners(ctx)
	if err != nil {
		return 0, 0, err
	}
	held := m.Held()
	trees, largest := slices.DeleteFunc(s.beyond(held), s.onlyVoted), held
	if head := s.chain.Current().Record.Head; head.Size > held {
		trees = append(trees, head)
	}
	for _, tree := range trees {
		if _, err := m.lost.fetch(ctx, s.chain, held, tree); err != nil {
			largest = max(largest, tree.Size)
		}
	}
	return largest, s.term, nil
}

// withTrustFile returns chain and any later epochs that the trust file has.
func (v *surveyor) withTrustFile(chain *trust.Chain) *trust.Chain {
	longer, err := chain.Extend(v.trustFile.Records(1)...)
	if err != nil {
		return chain
	}
	return longer
}
