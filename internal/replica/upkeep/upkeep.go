// Package upkeep changes a running registry's log key, witnesses, mirrors,
// trustees or replicas' URLs, by opening an epoch.
//
// The trustees sign twice: an order that fences the present epoch, and then a
// record that holds the witnesses' answers to it and the new config. Writes stop
// between the two, and reads go on. The record holds no state root, so upkeep
// never vouches for a state that nobody audited.
//
// Each statement is kept in a directory, so the work can wait for trustees who
// are offline, and resumes after any interruption.
package upkeep

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/ceremony"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/replica/operator"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/trust"
)

// A Job is one change of config.
type Job struct {
	Dir   string
	Chain *trust.Chain
	// Edit turns a copy of the present config into the next.
	Edit     func(*trust.Config)
	Reason   string
	Trustees ceremony.Signatures
	Replica  *operator.Client
}

// The files in a job's directory.
const (
	fenceFile  = "fence"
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
	return record, j.saveChain()
}

func (j *Job) path(name string) string { return filepath.Join(j.Dir, name) }

func (j *Job) saveChain() error {
	return durable.WriteFile(j.path(TrustFile), j.Chain.Marshal(), 0o644)
}

func (j *Job) gather(s trust.Statement, name string) error {
	return j.Trustees.Gather(s, j.Chain, j.path(name), j.path(TrustFile))
}

// resume takes up a job whose record is already drafted.
func (j *Job) resume(record *trust.Record) error {
	config := record.Config.Clone()
	if j.Edit(&config); record.Kind != trust.Upkeep || len(record.Config.Changes(&config)) > 0 {
		return fmt.Errorf("%s holds another change than this one: finish that, then give a new --dir", j.Dir)
	}
	saved, err := durable.Load(j.path(TrustFile), trust.Parse)
	if err != nil || saved == nil {
		return err
	}
	j.Chain, err = j.Chain.Extend(saved.Records(0)...)
	return err
}

// draft fences the present epoch, and returns the unsigned record of the next.
func (j *Job) draft(ctx context.Context) (*trust.Record, error) {
	report, err := j.Replica.Report(ctx)
	if err != nil {
		return nil, err
	}
	if j.Chain, err = j.Chain.Extend(report.Records...); err != nil {
		return nil, err
	}
	epoch := j.Chain.Current()
	config := epoch.Record.Config.Clone()
	j.Edit(&config)
	// A fence cannot be undone, so first catch what would stop the record.
	if err := check(&epoch.Record.Config, &config, report); err != nil {
		return nil, err
	}
	if err := j.rollCall(ctx, &config); err != nil {
		return nil, err
	}
	order, err := durable.Load(j.path(fenceFile), trust.ParseFence)
	if err != nil {
		return nil, err
	}
	if order == nil || order.Record != epoch.Digest {
		order = epoch.Fence(cmp.Or(j.Reason, "upkeep"))
	}
	if err := j.saveChain(); err != nil {
		return nil, err
	}
	if err := j.gather(order, fenceFile); err != nil {
		return nil, err
	}
	answers, err := j.fence(ctx, order)
	if err != nil {
		return nil, err
	}
	record, err := j.continueFrom(ctx, order, answers)
	if err != nil {
		return nil, fmt.Errorf("epoch %d is fenced, so writes have stopped: %w", epoch.Number, err)
	}
	record.Config = config
	return record, nil
}

// fence delivers the order, and returns the answers once a quorum of witnesses has given them.
func (j *Job) fence(ctx context.Context, order *trust.Fence) ([]trust.Answer, error) {
	client, epoch := cosign.NewClient(nil), j.Chain.Current()
	defer client.Close()
	poll := audit.Ask(ctx, epoch.Config.Cosigners(), func(ctx context.Context, c trust.Cosigner) (trust.Answer, error) {
		return client.Fence(ctx, c, j.Chain, order)
	})
	enough := func() bool { return audit.Quorum(epoch, poll.Replies) }
	poll.Wait(enough, audit.Grace)
	var answers []trust.Answer
	var silent []string
	for _, c := range epoch.Config.Cosigners() {
		if answer, ok := poll.Replies[c.Name]; ok {
			answers = append(answers, answer)
		} else {
			silent = append(silent, c.Name)
		}
	}
	if !enough() {
		return nil, fmt.Errorf("fewer than %d witnesses answered the fence: run this again when more are up (silent: %.400s)", epoch.Config.Witnesses.Quorum, strings.Join(silent, ", "))
	}
	return answers, nil
}

// continueFrom drafts a record whose head is the end of the replicas' log. An
// answer beyond it means that the replica asked is behind, so it gets some time.
func (j *Job) continueFrom(ctx context.Context, order *trust.Fence, answers []trust.Answer) (*trust.Record, error) {
	for tries := 20; ; tries-- {
		report, err := j.Replica.Report(ctx)
		if err != nil {
			return nil, err
		}
		if len(report.Line) == 0 {
			return nil, fmt.Errorf("%s is not serving: run this again with another --replica", report.Name)
		}
		within := slices.DeleteFunc(slices.Clone(answers), func(a trust.Answer) bool { return beyond(a.Tree, report.Line) })
		if len(within) == len(answers) || tries == 0 {
			epoch := j.Chain.Current()
			record := epoch.Draft(trust.Upkeep, report.Line[len(report.Line)-1], order, within)
			if err := epoch.CheckNext(record); err != nil {
				return nil, fmt.Errorf("%s lacks what the witnesses cosigned: try another --replica, or run cadastre recover: %w", report.Name, err)
			}
			return record, nil
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// beyond reports whether t is neither one of a line's trees nor older than its saved one.
func beyond(t checkpoint.Tree, line []checkpoint.Tree) bool {
	return t.Size >= line[0].Size && !slices.Contains(line, t)
}
