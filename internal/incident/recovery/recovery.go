// Package recovery closes a compromised epoch and opens the next one on the
// state that an audit proves.
//
// A recovery is five steps, and each leaves a file in its directory:
//
//	fence          the trustees' order to stop cosigning            fence.go
//	answers        each witness's and mirror's last checkpoint      fence.go
//	record         head, ruling and roots, for the trustees to sign record.go
//	seed.partial   what the new replicas start from                 seed.go
//	certificate    with the cosigned checkpoint; then seed appears  open.go
//
// Writes can then resume, while it checks the remaining documents (documents.go).
//
// Run does whichever steps are left, so the same call resumes after a crash, a
// full disk or a week of waiting for signatures. Nothing is shown to a witness before
// the signed record that fixes it is on disk here, and so a second run never contradicts the first.
// What a run finds on disk it checks first (resume.go, signed.go). A later
// incident can use the same directory (keep.go, renew.go).
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/memory"
	"meridian.example/cadastre/internal/peer"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// The files in a recovery's directory, besides those of its audit.
const (
	CertificateFile = "certificate"
	FenceFile       = "fence"
	RecordFile      = "record"
	// TrustFile is the chain up to the fenced epoch, for trustees to check against.
	TrustFile = "fenced.trust"
	// PublicTrustFile is the chain with the new record, for the new replicas and for newcomers.
	PublicTrustFile = "public.trust"

	answersFile  = "answers"
	rulingFile   = "record.ruling"
	partialSeed  = workdir.SeedDir + delivery.PartialSuffix
	unsignedFile = CertificateFile + ".partial"
)

// Options describe a recovery. On resuming, what is left out stays as it was.
type Options struct {
	// Setup has the chain, the sources and the directory.
	audit.Setup
	Ruling *ruling.Draft
	// Reason goes in the fence order.
	Reason string
	// FenceAnyway stops writes at once, though the recovery may be unable to finish: see tryAll.
	FenceAnyway bool

	// LogKey is the new epoch's, and Pool the registrar's new contacts. Without
	// thresholds, it takes those that the trustees last set.
	LogKey *sig.PrivateKey
	Pool   entry.Setup
	// Operators are the new operators' keys, for a record of version 2 to name.
	Operators []sig.PublicKey
	// Config, if set, replaces the old epoch's. Replicas, if set, replaces its URLs.
	Config   *trust.Config
	Replicas []string
	// RosterEpoch is the epoch whose roster Config starts from, or 0.
	RosterEpoch uint64

	Signatures ceremony.Signatures
	// Patience is how long to wait for the new checkpoint's cosignatures.
	Patience time.Duration
	// Deliver are the new replicas that wait for the seed.
	Deliver []peer.Member
}

// Outcome is how far a recovery has come.
type Outcome struct {
	// Findings are nil if this run needed no audit.
	Findings *findings.Findings
	// Record is nil until it is drafted, and Verified until the recovery is complete.
	Record   *trust.Record
	Verified *certificate.Verified
	// Addresses are those of the trust file that still hold under Record.
	Addresses trust.Addresses
	// Earlier is set if it was complete before this run.
	Earlier bool
	// Undelivered are the addresses in Deliver that neither took the seed nor had it.
	Undelivered []string
}

type recovery struct {
	Options
	Outcome
	// known is what this run has learned that its next audit needs: the draft ruling, the fence, and work to reuse.
	known audit.Request
	// trusted is the trust file's newest epoch, for which its addresses were written.
	trusted uint64
	sender  *delivery.Sender
	// early is the state that is being written ahead of the seed, or nil.
	early *earlyState
	// certificate is set once the recovery is complete.
	certificate *certificate.Certificate
	// accepted is the record that follows the fenced epoch, if the cosigners have one.
	accepted *trust.Record
	// returned are those of Signatures.Returned that were drafted here and signed by a trustee.
	returned []trust.Statement
	// hasTried says that this run has called tryAll, and v2 that it then chose a record of version 2.
	hasTried, v2 bool
	// cannotOpen is why the roll call allows no record, or nil.
	cannotOpen *findings.Refusal
	// examined is this run's audit, if it has led to a seed.
	examined *audit.Result
}

// Run takes a recovery as far as it can go. If that is not to the end, the error
// may be a *ceremony.Waiting or a *findings.Refusal. The outcome is never nil.
func Run(ctx context.Context, options Options) (_ *Outcome, err error) {
	defer func() {
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			err = fmt.Errorf("%w\nThe disk is full. Nothing is lost: make room for %s, or move it whole to a larger disk, and run the same command again", err, options.Dir)
		}
	}()
	r := &recovery{Options: options, trusted: options.Chain.Current().Number}
	if r.LogKey == nil {
		return &r.Outcome, errors.New("no new log key: make one with `cadastre key new` and give it with --log-key")
	}
	if err := durable.MkdirAll(r.Dir, 0o755); err != nil {
		return &r.Outcome, err
	}
	lock, err := durable.Lock(r.Dir)
	if err != nil {
		return &r.Outcome, err
	}
	defer lock.Close()
	if err := durable.RemoveTemps(r.Dir); err != nil {
		return &r.Outcome, err
	}
	r.known.FencedHere = FencedEpoch(r.Dir)
	ctx, cancel := context.WithCancel(ctx)
	r.sender = delivery.NewSender(ctx, r.LogKey, r.Deliver, r.Log)
	defer r.sender.Wait()
	defer cancel()
	err = r.run(ctx)
	if r.Record != nil {
		r.Addresses = r.addressesUnder(r.Record)
	}
	if err != nil {
		return &r.Outcome, err
	}
	r.Undelivered = r.sender.Finish(ctx, r.path(workdir.SeedDir), r.Record.StateRoot)
	r.shareCertificate(ctx)
	if err := r.dismiss(ctx); err != nil {
		return &r.Outcome, err
	}
	if err := r.finishDocuments(ctx); err != nil {
		return &r.Outcome, fmt.Errorf("the seed is ready, but the report on documents is not final, so run the same command again: %w", err)
	}
	if err := r.keepFinalSeed(); err != nil {
		return &r.Outcome, fmt.Errorf("the seed is ready, but notices need its copy too, so run the same command again: %w", err)
	}
	// A quorum of mirrors has those entries now, but this run may have read them from there up to here.
	return &r.Outcome, r.removeUnsaved()
}

func (r *recovery) run(ctx context.Context) error {
	c, err := durable.Load(r.path(CertificateFile), certificate.Parse)
	if err != nil {
		return r.damagedCertificate(err)
	}
	if c != nil {
		// Every recovery has a log key of its own, so another key means another incident.
		if recordOf(c).Config.LogKey == r.LogKey.Public() {
			return r.resumeComplete(ctx, c)
		}
		if err := r.clearForNext(ctx, c); err != nil {
			return err
		}
	}
	if c, err = r.readPartial(); err != nil {
		return err
	}
	if c != nil {
		return r.resumeOpening(ctx, c)
	}
	c, saved, err := r.prepare(ctx)
	if err != nil {
		return err
	}
	err = r.open(ctx, c, saved)
	return cmp.Or(saved(), err)
}

// prepare does everything short of showing the record to a witness, and returns
// a certificate that lacks only its cosignatures. That and the findings may be long, and
// are still being written: the caller must wait for them with saved.
func (r *recovery) prepare(ctx context.Context) (_ *certificate.Certificate, saved func() error, _ error) {
	order, err := r.begin(ctx)
	if err != nil {
		return nil, nil, err
	}
	// With trustees who sign apart, this run will end before it has a seed.
	if r.Record != nil || r.trusteesAreAtHand() {
		r.known.Building = func(p *state.Preview) { r.startEarly(ctx, p) }
		defer r.dropEarly()
	}
	result, err := r.auditWithUnsaved(ctx, order)
	if err != nil {
		return nil, nil, err
	}
	if err := result.KeepProgressBeforeLoss(r.Dir); err != nil {
		return nil, nil, err
	}
	published := start(func() error {
		result.DateCauses(ctx)
		return r.publish(result.Findings)
	})
	c, err := r.certify(ctx, result, order)
	var sums string
	if err == nil {
		sums, err = sumLines(r.path(partialSeed))
	}
	if err != nil {
		r.dropEarly() // which leaves room on the disk
		// The replay is worth keeping, now that this run will not finish.
		return nil, nil, errors.Join(err, published(), r.leaveDocuments(ctx, result.Result), result.Save(r.Dir))
	}
	r.examined = result.Result
	uncosigned := *c
	return c, start(func() error {
		err := r.writePartial(&uncosigned, sums, published)
		result.Replay.State = nil // the seed and the findings were the last to need it
		returnMemory(result.Replay)
		return err
	}), nil
}

// returnMemory gives the system back what a long replay no longer uses. On a virtual machine,
// the page cache and any replicas here fill pages that were just in use in a third of the
// time. See journal/finish.md.
func returnMemory(result *replay.Result) {
	if result.Size >= 1<<20 {
		go debug.FreeOSMemory()
	}
}

// start runs f in the background. The function that it returns waits for f, and may be called again.
func start(f func() error) (wait func() error) {
	wait = sync.OnceValue(f)
	go wait() //nolint:errcheck // the caller asks again
	return wait
}

// begin checks the options against what earlier runs left, and returns the signed fence order.
func (r *recovery) begin(ctx context.Context) (*trust.Fence, error) {
	// The replay would ask too, but by then the process is busy, and that takes longer.
	memory.Expect(16 << 30)
	if err := r.Sources.Check(); err != nil {
		return nil, err
	}
	if err := r.checkEarlierSeedUnused(); err != nil {
		return nil, err
	}
	r.returned = r.signedHere(r.Signatures.Returned)
	if err := addKeptVerdicts(&r.Setup); err != nil {
		return nil, err
	}
	if err := r.adoptSigned(ctx); err != nil {
		return nil, err
	}
	if err := r.checkStillOpen(ctx); err != nil {
		return nil, err
	}
	order, err := r.signedOrder(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.retireEarlierSeed(); err != nil {
		return nil, err
	}
	if err := r.readDraft(); err != nil {
		return nil, err
	}
	if r.Record != nil {
		order = r.Record.Fence // its answers are to that order, whatever became of the file
	}
	if err := r.reconsider(ctx); err != nil {
		return nil, err
	}
	if r.Record != nil {
		if err := r.approveRecord(); err != nil {
			r.keepUnsavedOfOldDraft(ctx)
			return nil, err
		}
	} else if err := r.tryAll(ctx); err != nil {
		return nil, err
	}
	r.known.Progress = saved.Prefetch(replay.LoadInto, r.Dir)
	return order, nil
}

// auditor returns one for a single purpose, with the chain and the sources as they are now.
func (r *recovery) auditor(purpose audit.Purpose) *audit.Auditor {
	request := r.known
	request.Purpose = purpose
	return &audit.Auditor{Setup: r.Setup, Request: request}
}

// learn brings Chain up to date. It reports whether enough cosigners replied to show that no newer epoch has opened.
func (r *recovery) learn(ctx context.Context) (newest bool) {
	a := r.auditor(audit.ForRecovery)
	newest = a.Learn(ctx)
	r.Chain, r.known.Closed = a.Chain, a.Closed
	return newest
}

// audit fences the cosigners, settles the head and audits it.
func (r *recovery) audit(ctx context.Context, order *trust.Fence) (*examined, error) {
	answers, err := r.fence(ctx, order)
	if err != nil {
		return nil, err
	}
	result, err := r.examineHead(ctx, answers)
	// A slow mirror's answer may show that what seems lost was saved, and that the end of this head was not.
	if err == nil && r.Record == nil && len(result.Findings.Missing) > 0 && answers.awaitMirrors() {
		result, err = r.examineHead(ctx, answers)
	}
	if err != nil {
		return nil, err
	}
	r.Findings = result.Findings
	if r.Record != nil {
		r.recallDecided(result.Findings)
	}
	// Answers may still come, and the findings must go by those that the record has.
	given := answers.list()
	draft := &trust.Record{Epoch: r.Chain.Current().Number + 1, Head: result.Tree(), Answers: given}
	result.Findings.NoteUntold(r.Chain, cmp.Or(r.Record, draft))
	done := &examined{Result: result, answers: given, decided: marshalDecided(result.Findings)}
	if r.Record == nil {
		r.checkRivalHeads(ctx, done)
		result.Findings.Refusal = cmp.Or(result.Findings.Refusal, r.cannotOpen)
	}
	return done, nil
}

// examineHead audits the record's head, or without a record the one that the answers settle.
func (r *recovery) examineHead(ctx context.Context, answers *answers) (_ *audit.Result, err error) {
	var s *settle.Standing
	if r.Record != nil {
		r.known.Draft = ruling.DraftOf(r.Record.Ruling)
		r.known.Draft.GiveUp.Entries = provenlog.SpansOf(provenlog.Lost(r.Record))
		s, err = r.Search().Pin(ctx, answers.hear(false), r.Record)
	} else {
		s, err = r.Search().Settle(ctx, answers.hear)
	}
	if err = errors.Join(err, answers.err); err != nil {
		return nil, err
	}
	if s.Refusal != nil {
		r.Findings = r.auditor(audit.ForRecovery).Survey(ctx, s).Findings
		return nil, errors.Join(s.Refusal, r.publish(r.Findings))
	}
	a := r.auditor(audit.ForRecovery)
	r.known.Progress = nil // it is large, and only this audit is to hold it
	return a.Examine(ctx, s, r.Record)
}

// examined is an audit and the answers that its head rests on.
type examined struct {
	*audit.Result
	answers []trust.Answer
	// decided is to be saved with a draft (decided.go).
	decided []byte
	// rivalHeads are to be given up by a draft (rival.go).
	rivalHeads []checkpoint.Tree
}

func (r *recovery) publish(f *findings.Findings) error {
	var reported sync.WaitGroup
	defer reported.Wait()
	reported.Go(func() {
		if err := report.Write(r.Dir, f); err != nil {
			r.Log.Printf("going on without the report, since writes are stopped: %v", err)
		}
	})
	return f.Write(r.Dir)
}

func (r *recovery) path(name string) string { return filepath.Join(r.Dir, name) }

func (r *recovery) write(name string, data []byte) error {
	return durable.WriteFile(r.path(name), data, 0o644)
}
