// Package upkeep changes a running registry's log key, witnesses, mirrors,
// trustees, replicas' URLs or version of the rules, by opening an epoch.
//
// The trustees sign twice: an order that fences the present epoch, and then a
// record that holds the witnesses' answers to it and the new config. Writes stop
// between the two, and reads go on. The record holds no state root, so upkeep
// never vouches for a state that nobody audited.
//
// The replica that is asked may be in an intruder's hands already. So the head
// comes from the witnesses' answers, as a recovery's does (head.go).
//
// Each statement is kept in a directory, so the work can wait for trustees who
// are offline, and resumes after any interruption.
package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A Job is one change of config.
type Job struct {
	Dir   string
	Chain *trust.Chain
	// Edit turns a copy of the present config into the next.
	// Its Rules become the newest version if every replica knows that.
	Edit func(*trust.Config)
	// RosterEpoch is the epoch whose roster Edit starts from, or 0.
	RosterEpoch uint64
	// NewestRules makes it an error if some replica does not.
	NewestRules bool
	// NewestRecord makes the record of version 3 even if it has no base to list, and DropBases are left out of that list.
	// Both hold for later runs in Dir that do not give them.
	NewestRecord bool
	DropBases    baselist.Drop
	// Sources are copies of the log, besides the replicas' and mirrors' URLs.
	Sources  []string
	Reason   string
	Trustees ceremony.Signatures
	// Propose, if set, is given the proposal before the trustees are asked for each signature, and the fence then names it.
	// It is not called while a quorum of their keys is at hand.
	Propose func(*board.Proposal) error
	Replica *operator.Client
	Log     *progress.Log

	bases baselist.Plan
}

// The files in a job's directory.
const (
	fenceFile  = "fence"
	sentFile   = "fence-sent"
	recordFile = "record"
	// TrustFile is for the trustees while they sign, and holds the new epoch at the end.
	TrustFile = "trust"
)

// Run takes the job as far as it can, and returns the record once its epoch has
// a saved checkpoint. The error is a *ceremony.Waiting while signatures are due.
func Run(ctx context.Context, j Job) (*trust.Record, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := durable.MkdirAll(j.Dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := durable.Lock(j.Dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := j.loadPlan(); err != nil {
		return nil, err
	}
	record, err := durable.Load(j.path(recordFile), trust.ParseRecord)
	if err != nil {
		return nil, err
	}
	if record == nil {
		record, err = j.draft(ctx)
	} else {
		err = j.resume(record)
	}
	if err != nil {
		return nil, err
	}
	if j.Chain.Epoch(record.Epoch) == nil {
		if err := j.renewEvidence(ctx, record); err != nil {
			return nil, fmt.Errorf("%s lacks what trustees need to check its head: %w", j.path(recordFile), err)
		}
		if err := j.keepDocuments(ctx, &record.Config); err != nil {
			return nil, fmt.Errorf("writes stay stopped until the documents of the last entries are kept: %w", err)
		}
		if _, err := j.propose(j.proposal(ceremony.ReasonOf(record.Fence), record.Config, record.Version())); err != nil {
			return nil, err
		}
		if err := j.gather(record, recordFile); err != nil {
			return nil, err
		}
	}
	if j.Chain, err = j.Chain.Extend(record); err != nil {
		return nil, err
	}
	if err := j.Replica.Upkeep(ctx, record); err != nil {
		return nil, fmt.Errorf("writes stay stopped until this is run again and succeeds: %w", err)
	}
	j.dismiss(ctx, record.Epoch) // while the chain has their addresses
	closed := &j.Chain.Epoch(record.Epoch - 1).Record.Config
	j.Chain = j.Chain.WithAddresses(j.Chain.Addresses().Outlasting(closed, &record.Config))
	if err := j.saveChain(); err != nil {
		return nil, err
	}
	return record, j.dropDocuments(ctx, record.Epoch)
}

// dismiss tells the cosigners that an open epoch has dropped. A mirror that was told sooner
// would refuse the old log key, with which the leader fetches what it feeds the new mirrors.
func (j *Job) dismiss(ctx context.Context, epoch uint64) {
	client := cosign.NewClient(nil)
	defer client.Close()
	chain := j.Chain.UpTo(epoch)
	cosigners.Dismiss(ctx, client, chain, j.Log.Printf)
	for _, m := range cosigners.Dropped(chain, chain.Epoch(epoch-1).Config.Mirrors.Members) {
		j.Log.Printf("keep the replaced mirror %s running until every replica and mirror logs that its archive is complete", m.Name)
	}
}

func (j *Job) path(name string) string { return filepath.Join(j.Dir, name) }

func (j *Job) saveChain() error {
	return durable.WriteFile(j.path(TrustFile), j.Chain.Marshal(), 0o644)
}

func (j *Job) gather(s trust.Statement, name string) error {
	return j.Trustees.Gather(s, j.Chain, j.path(name), j.path(TrustFile))
}

// proposal is all that the upkeep changes. version is the next record's.
func (j *Job) proposal(reason string, next trust.Config, version int) *board.Proposal {
	p := board.Propose(trust.Upkeep, j.Chain.Current(), reason)
	p.Config, p.DropBases = next, j.bases.Drop
	p.SetVersion(j.Chain.Current(), version)
	return p
}

// proposes reports whether trustees are to be shown a proposal.
func (j *Job) proposes() bool {
	return j.Propose != nil && len(j.Trustees.AtHand) < j.Chain.Current().Config.TrusteeQuorum
}

// propose gives Propose the proposal, and returns the fence for that.
func (j *Job) propose(p *board.Proposal) (*trust.Fence, error) {
	if !j.proposes() {
		return j.Chain.Current().Fence(p.Reason), nil
	}
	if err := j.Propose(p); err != nil {
		return nil, err
	}
	return p.Fence(), nil
}

// resume takes up a job whose record is already drafted.
func (j *Job) resume(record *trust.Record) error {
	config := record.Config.Clone()
	j.Edit(&config)
	config.Rules = record.Config.Rules // settled when it was drafted
	if record.Kind != trust.Upkeep || len(record.Config.Changes(&config)) > 0 || j.DropBases.IsIgnoredBy(record) {
		return fmt.Errorf("%s holds another change than this one: finish that, then give a new --dir", j.Dir)
	}
	saved, err := durable.Load(j.path(TrustFile), trust.Parse)
	if err == nil && saved != nil {
		err = j.learn(saved.UpTo(record.Epoch-1).Records(0), saved.Records(record.Epoch-1))
	}
	var older error
	switch {
	case err != nil:
		return err
	case j.NewestRules && record.Config.Rules < rules.Version:
		older = fmt.Errorf("the record in %s names version %d of the rules: to adopt version %d, run another upkeep with a new --dir", j.Dir, record.Config.Rules, rules.Version)
	case j.NewestRecord && record.Version() < 3:
		older = fmt.Errorf("the record in %s is of version %d: for one of version 3, run another upkeep with a new --dir", j.Dir, record.Version())
	default:
		return nil
	}
	if j.Chain.Epoch(record.Epoch) != nil {
		return older
	}
	j.Log.Printf("WARNING: finishing this upkeep first, since its fence has stopped writes, though %v", older)
	return nil
}

// learn extends the chain, and drops the addresses that the earlier records replace.
// Run does that for the job's own record, once its epoch is open.
func (j *Job) learn(earlier, own []*trust.Record) error {
	longer, err := j.Chain.Extend(earlier...)
	if err != nil {
		return err
	}
	j.Chain, err = longer.WithAddresses(longer.AddressesSince(j.Chain.Current().Number)).Extend(own...)
	return err
}

// draft fences the present epoch, and returns the unsigned record of the next.
func (j *Job) draft(ctx context.Context) (_ *trust.Record, err error) {
	// An order that has its signatures may still be unsent, if the trustees signed the file itself.
	sent, _ := durable.Load(j.path(sentFile), trust.ParseFence) // without it, the cosigners are only asked once more
	isFenced := func() bool { return sent != nil && sent.Epoch >= j.Chain.Current().Number }
	defer func() {
		if err != nil && isFenced() {
			err = fmt.Errorf("the fence of epoch %d may have reached the witnesses, so writes may have stopped (`cadastre incident status` tells): %w", sent.Epoch, err)
		}
	}()
	report, err := j.Replica.Report(ctx)
	if err != nil {
		return nil, err
	}
	if err := j.learn(report.Records, nil); err != nil {
		return nil, err
	}
	epoch := j.Chain.Current()
	config := epoch.Record.Config.Clone()
	j.Edit(&config)
	if config.Rules, err = j.rulesToName(ctx); err != nil {
		return nil, err
	}
	// A fence cannot be undone, so first catch what would stop the record.
	if err := j.check(&config, report); err != nil {
		return nil, err
	}
	for _, change := range epoch.Record.Config.Changes(&config) {
		j.Log.Printf("epoch %d: %s", epoch.Number+1, change)
	}
	client := cosign.NewClient(nil)
	defer client.Close()
	reached, roll, err := j.rollCall(ctx, client, &config)
	if err != nil {
		return nil, err
	}
	if !isFenced() { // A node may fall silent after the fence, and writes must resume all the same.
		if err := j.planRecord(ctx, reached, &config, roll); err != nil {
			return nil, err
		}
	}
	if err := j.bases.Save(j.Dir); err != nil {
		return nil, err
	}
	search := j.search(client, reached, &config)
	if err := search.Sources.Check(); err != nil {
		return nil, err
	}
	order, err := durable.Load(j.path(fenceFile), trust.ParseFence)
	if err != nil {
		return nil, err
	}
	reason := "upkeep"
	if order != nil && order.Record == epoch.Digest {
		reason = ceremony.ReasonOf(order)
	}
	p := j.proposal(cmp.Or(j.Reason, reason), config, j.bases.Version(j.Chain, &config, checkpoint.MaxSize))
	if !isFenced() {
		if err := j.try(p); err != nil {
			return nil, fmt.Errorf("nothing was fenced, since %w", err)
		}
	}
	want, err := j.propose(p)
	if err != nil {
		return nil, err
	}
	order = j.Trustees.ChooseFence(epoch, order, want, j.Log)
	if sent == nil || sent.Digest() != order.Digest() {
		if err := j.tryLiveHead(ctx, search); err != nil {
			return nil, fmt.Errorf("nothing was fenced, since no record could follow: %w", err)
		}
	}
	if err := j.saveChain(); err != nil {
		return nil, err
	}
	if err := j.gather(order, fenceFile); err != nil {
		if waiting, waits := errors.AsType[*ceremony.Waiting](err); waits {
			_, waiting.Writes, _ = cosigners.LearnPromptly(ctx, client, reached, nil) // the roll call has heard a quorum
		}
		return nil, err
	}
	if err := durable.WriteFile(j.path(sentFile), order.Marshal(), 0o644); err != nil {
		return nil, err
	}
	sent = order
	return j.continueFrom(ctx, search, order, config)
}
