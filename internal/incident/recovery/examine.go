package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// An examiner sends the fence, settles the head and audits it.
type examiner struct {
	options *Options
	dir     directory
	log     *progress.Log
	view    *view
	asked   *request
	held    *standby
	outcome *Outcome
	fence   *fenced

	// record, unless nil, fixes the head and the ruling.
	record *trust.Record
	// reuse has the work that the audit in hand can go on from.
	reuse audit.Request
}

// examined is an audit and the answers that its head rests on.
type examined struct {
	audit   *audit.Result
	answers []trust.Answer
	// decided is to be saved with a draft (drafts.go).
	decided []byte
	// rivalHeads are to be given up by a draft (checkRivalHeads).
	rivalHeads []checkpoint.Tree
	// findingsSaved waits until the findings are dated and on disk, and published until their report is too.
	findingsSaved, published func() error
}

// run returns the audit of the fenced log, and starts to publish its findings. It is held already if this process drafted record.
func (x *examiner) run(ctx context.Context, record *trust.Record) (*examined, error) {
	x.record, x.reuse = record, audit.Request{}
	if x.held.drafted != nil && x.record != nil && x.held.draftDigest == x.record.Digest() {
		x.outcome.Findings = x.held.drafted.audit.Findings
		return x.held.drafted, nil
	}
	if err := x.held.dropDraft(); err != nil {
		return nil, err
	}
	if x.reuse.From = x.held.live; x.held.live != nil {
		x.reuse.Fingerprints = x.held.fingerprints
	} else {
		x.reuse.Progress = saved.Prefetch(replay.LoadInto, string(x.dir))
		x.held.seed.sender.Hint(ctx, x.view.sources.Locations, x.view.workers().NewestState())
		// With trustees who sign apart, this run may end before it has a seed.
		if x.record != nil && x.view.approved(x.record) || x.options.isQuorumAtHand(x.view.chain) {
			x.reuse.Building = func(p *state.Preview) { x.held.seed.preview(ctx, p) }
		}
	}
	result, err := x.auditWithUnsaved(ctx)
	if err == nil && x.fence.trial.hasRead && x.held.live != nil { // what this pass read before its fence is no earlier run's work
		result.audit.Findings.Resumed = min(result.audit.Findings.Resumed, x.held.live.Findings.Resumed)
	}
	x.reuse.From, x.held.live = nil, nil
	if err != nil {
		return nil, err
	}
	if err := result.audit.KeepProgressBeforeLoss(string(x.dir)); err != nil {
		return nil, err
	}
	dated := sync.OnceFunc(func() { result.audit.DateCauses(ctx) })
	result.findingsSaved = start(func() error {
		dated()
		return result.audit.Findings.Write(string(x.dir))
	})
	result.published = start(func() error {
		dated()
		x.view.writeReport(result.audit.Findings)
		return result.findingsSaved()
	})
	return result, nil
}

// auditWithUnsaved is audit, with the copies as a last resort. They are no sources
// otherwise, since they have no documents and would be reported for lacking them.
func (x *examiner) auditWithUnsaved(ctx context.Context) (*examined, error) {
	result, err := x.audit(ctx)
	refusal, _ := errors.AsType[*findings.Refusal](err)
	lacksHead := errors.Is(err, settle.ErrHeadGone) || refusal != nil && (refusal.Cause == findings.MissingEntries || refusal.Cause == findings.Scattered || refusal.Cause == findings.BadCut)
	lacksEntries := err == nil && len(result.audit.Findings.Missing) > 0
	dirs, _ := x.dir.unsaved().list()
	if !lacksHead && !lacksEntries || len(dirs) == 0 || ctx.Err() != nil {
		return result, err
	}
	x.log.Printf("the sources lack entries: adding %s", strings.Join(dirs, ", "))
	x.view.sources.Locations = slices.Concat(x.view.sources.Locations, dirs)
	return x.audit(ctx)
}

// audit fences the cosigners, settles the head and audits it.
func (x *examiner) audit(ctx context.Context) (*examined, error) {
	answers, err := x.fence.send(ctx, x.record)
	if err != nil {
		return nil, err
	}
	result, err := x.examineHead(ctx, answers)
	// A slow mirror's answer may show that what seems lost was saved, and that the end of this head was not.
	if err == nil && x.record == nil && len(result.Findings.Missing) > 0 && answers.awaitMirrors() {
		result, err = x.examineHead(ctx, answers)
	}
	if err != nil {
		return nil, err
	}
	x.outcome.Findings = result.Findings
	x.view.search().CutAroundHoles(result.Standing, result.Findings)
	if x.record != nil {
		x.view.drafts().recallDecided(x.record, result.Findings)
	}
	// Answers may still come, and the findings must go by those that the record has.
	given := answers.list()
	draft := &trust.Record{Epoch: x.view.chain.Current().Number + 1, Head: result.Tree(), Answers: given}
	result.Findings.NoteUntold(x.view.chain, cmp.Or(x.record, draft))
	done := &examined{audit: result, answers: given, decided: marshalDecided(result.Findings)}
	if x.record == nil {
		x.checkRivalHeads(ctx, done)
		result.Findings.Refusal = cmp.Or(result.Findings.Refusal, x.fence.trial.cannotOpen)
	}
	return done, nil
}

// examineHead audits the record's head, or without a record the one that the answers settle.
func (x *examiner) examineHead(ctx context.Context, answers *answers) (_ *audit.Result, err error) {
	var s *settle.Standing
	if x.record != nil {
		s, err = x.view.search().Pin(ctx, answers.hear(false), x.record)
	} else {
		s, err = x.view.search().Settle(ctx, answers.hear)
	}
	if err = errors.Join(err, answers.err); err != nil {
		return nil, err
	}
	if s.Refusal != nil {
		x.outcome.Findings = x.nextAuditor().Survey(ctx, s).Findings
		return nil, errors.Join(s.Refusal, x.view.publish(x.outcome.Findings))
	}
	a := x.nextAuditor()
	x.reuse.Progress = nil // it is large, and only this audit is to hold it
	return a.Examine(ctx, s, x.record)
}

func (x *examiner) nextAuditor() *audit.Auditor {
	a := x.asked.auditor(audit.ForRecovery)
	a.From, a.Fingerprints, a.Progress, a.Building = x.reuse.From, x.reuse.Fingerprints, x.reuse.Progress, x.reuse.Building
	if a.Draft = x.asked.nextRuling(); x.record != nil {
		a.Draft = ruling.DraftOf(x.record.Ruling)
		a.Draft.GiveUp.Entries = provenlog.SpansOf(provenlog.Lost(x.record))
	}
	return a
}

// Two records for the fenced epoch may have heads on different branches. The opening of the one that
// is left may have saved the end of its head, and with liars among the witnesses no answers need
// settle that. So the trustees give that head up in public, and only then do its cosigners follow.

// checkRivalHeads notes the heads that the record must give up for that reason. It puts a
// refusal in the findings unless the head is a cut.
func (x *examiner) checkRivalHeads(ctx context.Context, result *examined) {
	f, fenced := result.audit.Findings, x.view.chain.Current()
	if fenced.Number == 1 || f.Refusal != nil {
		return
	}
	heads, silent := cosigners.RivalHeads(ctx, x.view.client, x.view.chain, result.answers, result.audit.IsCut)
	// Cosigners do not leave a longer head, ruling or not.
	result.rivalHeads = slices.DeleteFunc(heads, func(head checkpoint.Tree) bool {
		return head.Size > fenced.Record.Head.Size || result.audit.Head.Tree.Contains(head.Size, head.Root)
	})
	next, _ := x.asked.chosenKeys(fenced.Record)
	switch {
	case len(result.rivalHeads) > 0 && !result.audit.IsCut:
		f.Refusal = result.audit.RefuseUncut(findings.RivalOpening,
			fmt.Sprintf("some cosigners took another record for epoch %d, whose head %s is on another branch, and its opening may have saved the end of that head",
				fenced.Number, settle.CutName(result.rivalHeads[0])),
			"Members must send again any change that only that branch has.")
	case !hasQuorumWithout(fenced.Config.Witnesses, silent):
		f.Refusal = &findings.Refusal{
			Cause:  findings.NoQuorum,
			Reason: fmt.Sprintf("too many that answered the fence have cosigned nothing in epoch %d, and do not say now which record they took for it", fenced.Number),
			WayOn:  "Bring those witnesses online, and run again.",
		}
	// Silent mirrors may be all that took the other record, and the opening needs them.
	case !hasServed(fenced.Record, result) && !hasQuorumWithout(next.Mirrors, silent):
		f.Refusal = &findings.Refusal{
			Cause:  findings.NoQuorum,
			Reason: fmt.Sprintf("epoch %d may never have opened, and too many mirrors do not say which record they took for it", fenced.Number),
			WayOn:  "Bring those mirrors online, at the addresses that the trust file gives, or replace them with --roster, and run again.",
		}
	}
}

// hasServed reports whether the epoch that a record began got past its opening.
func hasServed(record *trust.Record, result *examined) bool {
	opening := record.Head.Size + uint64(len(certificate.Entries(record)))
	return result.audit.Head.Saved >= opening || result.audit.Tree().Size > opening
}

func hasQuorumWithout(group trust.Group, silent []trust.Cosigner) bool {
	heard := 0
	for _, c := range group.Members {
		if !slices.ContainsFunc(silent, func(s trust.Cosigner) bool { return s.Key == c.Key }) {
			heard++
		}
	}
	return heard >= group.Quorum
}
