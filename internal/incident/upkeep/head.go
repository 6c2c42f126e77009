package upkeep

import (
	"context"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/preflight"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/tail"
	"meridian.example/cadastre/trust"
)

const (
	// replicaPatience is how long a replica gets to catch up with the witnesses.
	replicaPatience = 2 * time.Second
	// leaderPatience is long enough for an election. Writes go on meanwhile.
	leaderPatience = 5 * time.Second
	askAgainAfter  = 100 * time.Millisecond
)

// search returns what settles the head. It reads the mirrors by itself.
func (j *Job) search(client *cosign.Client, chain *trust.Chain, next *trust.Config) *settle.Search {
	locations := slices.Concat(j.Sources, chain.Current().Config.Replicas, next.Replicas)
	return &settle.Search{Chain: chain, Client: client, Log: j.Log, Upkeep: true, Sources: provenlog.Sources{Locations: locations}}
}

// tryLiveHead does before the fence what continueFrom must do after it. It also wants the replica
// to have a leader, since it hands the record on to that one.
func (j *Job) tryLiveHead(ctx context.Context, search *settle.Search) error {
	s, _, err := findHead(ctx, search, cosigners.AskBeforeFence(ctx, search.Client, search.Chain).Hear)
	if err != nil {
		return err
	}
	report, isFit, err := j.awaitReport(ctx, leaderPatience, func(report *operator.Report) bool {
		var size uint64
		for _, tree := range report.Line {
			size = max(size, tree.Size)
		}
		return report.Leader != "" && size >= s.Tree().Size // the log may have grown since
	})
	if err != nil || isFit {
		return err
	}
	return fmt.Errorf("the replica %s has no leader, or lacks some of the %d entries that were witnessed: try another --replica, or run cadastre recover. It reports %q", report.Name, s.Tree().Size, report.Problem)
}

// continueFrom delivers the fence order, and drafts a record with the head that
// the answers settle.
func (j *Job) continueFrom(ctx context.Context, search *settle.Search, order *trust.Fence, next trust.Config) (*trust.Record, error) {
	fencing := cosigners.Fence(ctx, search.Client, search.Chain, order, nil)
	s, unsaved, err := findHead(ctx, search, fencing.Hear)
	if err != nil {
		return nil, err
	}
	head := s.Tree()
	if err := j.awaitReplica(ctx, head); err != nil {
		return nil, err
	}
	// Every later head must extend this one, and whoever has just served its
	// last entries may never do so again.
	if err := unsaved.Write(j.Dir); err != nil {
		return nil, err
	}
	epoch := j.Chain.Current()
	record := epoch.Draft(trust.Upkeep, head, order, fencing.Answers())
	record.Config, record.Escrow = next, s.Head.Escrow
	if err := j.bases.Fill(j.Chain, record, s.Head.Tree, nil); err != nil {
		return nil, err
	}
	if err := addEvidence(epoch, record, s, unsaved); err != nil {
		return nil, err
	}
	if err := preflight.CheckDraft(j.Chain, record); err != nil {
		return nil, fmt.Errorf("%w. If nothing else helps, run cadastre recover", err)
	}
	return record, nil
}

// addEvidence gives a draft the unsigned lines by which a trustee checks its head.
func addEvidence(epoch *trust.Epoch, record *trust.Record, s *settle.Standing, unsaved *tail.Tail) error {
	s.Prove(epoch, record)
	weight, err := epoch.CheckDraft(record)
	if err != nil || !ceremony.LacksMirrors(&epoch.Config, record, weight) {
		return err
	}
	first := max(unsaved.First, weight.Mirrored)
	record.Briefing, err = ceremony.BriefEnding(s.Head.Tree, s.Head.SavedNote, first, unsaved.Entries[first-unsaved.First:])
	return err
}

// renewEvidence mends a draft from disk that trustees would refuse for lack of those
// lines. Its head and digest stay, since some trustees may have signed it.
func (j *Job) renewEvidence(ctx context.Context, record *trust.Record) error {
	epoch := j.Chain.Current()
	if j.Chain.CheckBases(record) != nil {
		record.Vouches = j.bases.Vouches
	}
	if _, err := ceremony.NewReview(record, j.Chain); err == nil || epoch.CheckNext(record) != nil {
		return nil // gather reports a record that is wrong in itself
	}
	client := cosign.NewClient(nil)
	defer client.Close()
	reached, _, err := j.rollCall(ctx, client, &record.Config)
	if err != nil {
		return err
	}
	search := j.search(client, reached, &record.Config)
	if tail.Exists(j.Dir) {
		search.Sources.Locations = append(search.Sources.Locations, j.Dir)
	}
	s, err := search.Pin(ctx, cosigners.Fence(ctx, client, reached, record.Fence, nil).Hear(false), record)
	if err != nil {
		return err
	}
	unsaved, err := unsavedEnd(s, epoch)
	if err != nil {
		return err
	}
	return addEvidence(epoch, record, s, unsaved)
}

func unsavedEnd(s *settle.Standing, epoch *trust.Epoch) (*tail.Tail, error) {
	return tail.Of(s.Head.Tree, max(s.Head.Saved, epoch.Record.Head.Size))
}

// findHead settles the head, and reads those of its entries that no quorum of
// mirrors is known to hold.
func findHead(ctx context.Context, search *settle.Search, hear func(all bool) cosigners.Heard) (*settle.Standing, *tail.Tail, error) {
	const wayOn = "run this again when more witnesses, mirrors and replicas are up, or with a copy of the log as --source. If the log key was misused, run cadastre recover"
	s, err := search.Settle(ctx, hear)
	if err != nil {
		return nil, nil, err
	}
	if s.Refusal != nil {
		return nil, nil, fmt.Errorf("%s: %s", s.Refusal.Reason, wayOn)
	}
	unsaved, err := unsavedEnd(s, search.Chain.Current())
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %s", err, wayOn)
	}
	return s, unsaved, nil
}

// awaitReplica checks that the replica could go on from head. Trustees sign one
// record for an epoch, so one that cannot be used would get in a recovery's way.
func (j *Job) awaitReplica(ctx context.Context, head checkpoint.Tree) error {
	report, holds, err := j.awaitReport(ctx, replicaPatience, func(report *operator.Report) bool { return slices.Contains(report.Line, head) })
	if err != nil || holds {
		return err
	}
	return fmt.Errorf("the witnesses' history ends at size %d with root %s, and the log of the replica %s does not: try another --replica, or run cadastre recover",
		head.Size, head.Root, report.Name)
}

// awaitReport returns the replica's first report that suits, or else its last.
func (j *Job) awaitReport(ctx context.Context, patience time.Duration, suits func(*operator.Report) bool) (_ *operator.Report, suited bool, _ error) {
	for deadline := time.Now().Add(patience); ; {
		report, err := j.Replica.Report(ctx)
		if err != nil {
			return nil, false, err
		}
		if suited = suits(report); suited || time.Now().After(deadline) || !sleep.For(ctx, askAgainAfter) {
			return report, suited, nil
		}
	}
}
