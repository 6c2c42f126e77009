package audit

import (
	"context"
	"errors"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// A replay without the ruling applies all that the ruling voids, which an intruder can make as costly as it
// likes. So it has an allowance. That is counted, and neither timed nor measured: the operator and each
// trustee must come to the same findings, on any machine and over any link.
const (
	// A read takes up to half a microsecond, on one core.
	leastReads, readsEach = 1 << 19, 1
	// The usual registry takes about as many bytes for each entry.
	leastBytes, bytesEach = 256 << 20, 4
	// fallenBytes is what a change takes in a state, besides its own bytes.
	fallenBytes = 128
	// contactBytes is what each further contact of one change takes, in the state and in every shard of the records.
	// A replay of authority builds no state, and has one shard.
	contactBytes, authorityContactBytes = 1 << 10, 200
)

// allowance is what a replay without the ruling may cost.
func (a *Auditor) allowance(size uint64) replay.Cost {
	if a.Allowance != nil {
		return *a.Allowance
	}
	return replay.Cost{Reads: leastReads + readsEach*int64(size), Bytes: leastBytes + bytesEach*int64(size)}
}

// unruledJob is the job of r's replay without the draft ruling. It goes on from no saved
// progress, since whoever had some would not count the cost of the entries in it.
func (r *Result) unruledJob() replay.Job {
	job := r.jobAgain(nil)
	job.From = r.undecided.OnlySignatures()
	job.CountFrom = r.Findings.Ruling.Reach() // the ruled replay has shown that the entries before can be paid for
	job.Pending, job.Building, job.Progress = rules.Ruling{}, nil, nil
	return job
}

// replayUnruled runs such a job, or fails with replay.ErrTooWide. The result may have no state.
func (a *Auditor) replayUnruled(ctx context.Context, r *Result, job replay.Job) (*replay.Result, error) {
	left, err := a.allowanceLeft(r, contactBytes, func(*replay.Line) bool { return true })
	if err != nil {
		return nil, err
	}
	return replay.RunWithin(ctx, job, left)
}

// authorityUnruled is replay.JudgeAuthority for such a job. It is nil if even that costs too much.
func (a *Auditor) authorityUnruled(ctx context.Context, r *Result, job replay.Job) (verdicts *replay.Ledger, err error) {
	var decoder entry.Decoder
	var change entry.Change
	left, err := a.allowanceLeft(r, authorityContactBytes, func(line *replay.Line) bool {
		if !line.Decode(&decoder, &change) {
			return false
		}
		_, byNumber := entry.Addresses(change.Op)
		return !byNumber
	})
	if err == nil {
		verdicts, err = replay.JudgeAuthority(ctx, job, left)
	}
	if errors.Is(err, replay.ErrTooWide) {
		return nil, nil
	}
	return verdicts, err
}

// allowanceLeft takes from the allowance the size of the changes that fell under the ruling, and that
// the replay may apply. However narrow each is, a flood of them would fill its memory.
func (a *Auditor) allowanceLeft(r *Result, eachContact int64, applies func(*replay.Line) bool) (replay.Cost, error) {
	left := a.allowance(r.Findings.Head.Size)
	_, first := r.Replay.Ledger.Finder().From(r.Findings.Ruling.Reach())
	for line := range r.Replay.Ledger.Lines(first) {
		if failsUnderAnyRuling(line.Fault) || !applies(line) {
			continue
		}
		left.Bytes -= fallenSize(line, eachContact)
		if left.Bytes < 0 {
			return left, replay.ErrTooWide
		}
	}
	return left, r.Replay.Ledger.Err()
}

// fallenSize is about what a change that fell takes in a state that has it.
func fallenSize(line *replay.Line, eachContact int64) int64 {
	return fallenBytes + int64(line.Size()) + eachContact*int64(furtherContacts(line))
}

// furtherContacts counts the contacts that a change adds, after its first.
func furtherContacts(line *replay.Line) int {
	if code := line.Code(); code != entry.CodeEnrol && code != entry.CodeBindKeys {
		return 0
	}
	var decoder entry.Decoder
	var change entry.Change
	line.Decode(&decoder, &change)
	switch op := change.Op.(type) {
	case *entry.Enrol:
		return max(0, len(op.Setup.Contacts)-1)
	case *entry.BindKeys:
		return max(0, len(op.Bindings)-1)
	}
	return 0
}

func failsUnderAnyRuling(fault rules.Fault) bool {
	switch fault {
	case rules.Malformed, rules.Unsigned, rules.WrongContext, rules.FutureStamp, rules.Expired:
		return true
	}
	return false
}
