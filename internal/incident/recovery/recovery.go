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
// What a run finds on disk it checks first (resume.go, returned_records.go, intent.go). A later
// incident can use the same directory (past_incidents.go).
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/memberkeys"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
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
	// Members are the keys that the caller is to give by an order. They are tried before the fence.
	Members []ceremony.MemberKey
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
	// Await, if set, is called whenever signatures are lacking. It returns all that there are once more have come, or nil
	// to end the run. If it waits, it should call meanwhile again and again, which gets the next step ready.
	Await func(o *Outcome, w *ceremony.Waiting, meanwhile func()) *ceremony.Signatures
	// Opened, if set, is called once only the checks of the own copy are left, which take minutes for a long log.
	Opened func(*Outcome)
}

// Outcome is how far a recovery has come.
type Outcome struct {
	// Findings are nil if this run needed no audit.
	Findings *findings.Findings
	// Record is nil until it is drafted, and Verified until the recovery is complete.
	Record   *trust.Record
	Verified *certificate.Verified
	// Recovered is the state of a Record that waits for signatures, if this run has drafted it or the order on members' keys needs it.
	Recovered *state.State
	// Addresses are those of the trust file that still hold under Record.
	Addresses trust.Addresses
	// Earlier is set if it was complete before this run.
	Earlier bool
	// Superseded is set if a later epoch opened while the fence waited for signatures. Another run drafts it anew.
	Superseded bool
	// Undelivered are the addresses in Deliver that neither took the seed nor had it.
	Undelivered []string
}

// Unfinished ends a run whose epoch is open, while some entries or documents have yet to reach its nodes.
type Unfinished struct{ reason string }

func (u *Unfinished) Error() string { return u.reason }

// A recovery is one pass over the directory, which does whichever steps are left.
type recovery struct {
	Options
	Outcome
	*standby
	dir     directory
	drafts  drafts
	past    pastIncidents
	unsaved unsavedHeads

	// known is what this run has learned that its next audit needs: the draft ruling, the fence, and work to reuse.
	known audit.Request
	// trusted is the trust file's newest epoch, for which its addresses were written.
	trusted uint64
	// failure is the last that was logged while waiting for signatures.
	failure string
	// certificate is set once the recovery is complete.
	certificate *certificate.Certificate
	// dismissed are the dropped mirrors that have taken its record. No other gives the new nodes a document.
	dismissed []trust.Cosigner
	// accepted is the record that follows the fenced epoch, if the cosigners have one.
	accepted *trust.Record
	// outdated is the draft that dropOutdated has dropped, or nil.
	outdated *trust.Record
	// returned are those of Signatures.Returned that were drafted here and signed by a trustee.
	returned []trust.Statement
	// hasTried says that this run has called tryAll, and v2 that it then chose a record of version 2.
	hasTried, v2 bool
	// hasRead says that this pass has audited the running registry, and found no reason not to fence it.
	hasRead bool
	// intent is what this run and those before it have asked for.
	intent intent
	// tried is the ruling that was last tried in the directory, unless this run was given one.
	tried audit.TriedRuling
	// cannotOpen is why the roll call allows no record, or nil.
	cannotOpen *findings.Refusal
	// examined is this run's audit, if it has led to a seed.
	examined *audit.Result
	// published waits for the report of that audit.
	published func() error
}

// Run takes a recovery as far as it can go. If that is not to the end, the error
// may be a *ceremony.Waiting or a *findings.Refusal. The outcome is never nil.
func Run(ctx context.Context, options Options) (_ *Outcome, err error) {
	defer func() {
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			err = fmt.Errorf("%w\nThe disk is full. Nothing is lost: make room for %s, or move it whole to a larger disk, and run the same command again", err, options.Dir)
		}
	}()
	if options.LogKey == nil {
		return new(Outcome), errors.New("no new log key: make one with `cadastre key new` and give it with --log-key")
	}
	dir := directory(options.Dir)
	lock, err := dir.lock()
	if err != nil {
		return new(Outcome), err
	}
	defer lock.Close()
	ctx, cancel := context.WithCancel(ctx)
	sender := delivery.NewSender(ctx, options.LogKey, options.Deliver, options.Log)
	defer sender.Wait()
	defer cancel()
	held := &standby{seed: newSeedWriter(&options, sender), fingerprints: stored.NewFingerprints()}
	for awaited := uint64(0); ; { // the epoch in which the last pass waited
		// Signatures can take days, so each pass checks the directory and the cosigners as a new run would.
		r := &recovery{
			Options: options, standby: held, trusted: options.Chain.Current().Number, known: audit.Request{FencedHere: FencedEpoch(options.Dir)},
			dir: dir, drafts: drafts{dir, options.Log}, past: pastIncidents{dir}, unsaved: unsavedHeads{dir},
		}
		err := r.run(ctx)
		if r.Record != nil {
			r.Addresses = r.addressesUnder(r.Record)
		}
		if err == nil {
			unnoted := r.deliverSeed(ctx)
			return &r.Outcome, cmp.Or(r.conclude(ctx), unnoted)
		}
		if refusal, refused := errors.AsType[*findings.Refusal](err); refused && refusal.AsksAboutIrregular {
			err = errors.Join(err, r.Findings.NoteShown(r.Dir))
		}
		// An upkeep may have come since the log was last followed, and the signatures are then for a closed epoch.
		r.Superseded = awaited != 0 && r.Record == nil && r.Chain.Current().Number > awaited
		awaited = r.Chain.Current().Number
		var more *ceremony.Signatures
		if waiting, waits := errors.AsType[*ceremony.Waiting](err); waits && options.Await != nil && !r.Superseded {
			more = options.Await(&r.Outcome, waiting, func() { r.meanwhile(ctx) })
		}
		if more == nil {
			return &r.Outcome, errors.Join(err, r.putAway(ctx, r.drafted))
		}
		options.Signatures = *more
	}
}

// conclude does what is left once writes can resume.
func (r *recovery) conclude(ctx context.Context) error {
	defer r.awaitReport()
	r.shareCertificate(ctx)
	if err := r.dismiss(ctx); err != nil {
		return err
	}
	if err := r.awaitSaved(); err != nil {
		r.Log.Printf("the next audit here will take longer, since the progress could not be kept: %v", err)
	}
	unfinished := r.finishDocuments(ctx)
	if unfinished != nil && !errors.As(unfinished, new(*Unfinished)) {
		return fmt.Errorf("the seed is ready, but the report on documents is not final, so run the same command again: %w", unfinished)
	}
	if err := r.past.keepFinalSeed(r.certificate); err != nil {
		return fmt.Errorf("the seed is ready, but notices need its copy too, so run the same command again: %w", err)
	}
	if r.Opened != nil && r.dir.has(copyOwed) {
		r.Earlier = false
		r.Opened(&r.Outcome)
	}
	if err := r.rehashCopy(ctx); err != nil {
		return err
	}
	// A quorum of mirrors has those entries now, but this run may have read them from there up to here.
	return errors.Join(unfinished, r.unsaved.remove())
}

func (r *recovery) run(ctx context.Context) error {
	c, err := durable.Load(r.dir.path(CertificateFile), certificate.Parse)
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
	if err = cmp.Or(saved(), err); err != nil {
		r.awaitReport()
	}
	return err
}

// awaitReport waits for the report of an audit that has led to a seed. Writes resume without it.
func (r *recovery) awaitReport() {
	if r.published != nil {
		_ = r.published() // any error is that of the findings, which prepare has given
	}
}

// prepare does everything short of showing the record to a witness, and returns
// a certificate that lacks only its cosignatures. That and the findings may be long, and
// are still being written: the caller must wait for them with saved.
func (r *recovery) prepare(ctx context.Context) (_ *certificate.Certificate, saved func() error, _ error) {
	order, err := r.begin(ctx)
	if waiting, waits := errors.AsType[*ceremony.Waiting](err); waits && waiting.Statement() == trust.Statement(r.Record) {
		err = cmp.Or(r.findRecovered(ctx), err)
	}
	if err != nil {
		return nil, nil, err
	}
	result, err := r.examineFenced(ctx, order)
	if err != nil {
		return nil, nil, err
	}
	c, err := r.certify(ctx, result, order)
	if _, waits := errors.AsType[*ceremony.Waiting](err); waits {
		r.drafted, r.draftDigest = result, r.Record.Digest()
		return nil, nil, errors.Join(err, result.published())
	}
	var sums string
	if err == nil {
		sums, err = sumLines(r.dir.path(partialSeed))
	}
	if err != nil {
		return nil, nil, errors.Join(err, r.putAway(ctx, result))
	}
	r.examined, r.drafted, r.body = result.Result, nil, nil
	r.published = result.published
	uncosigned, isBeingSaved := *c, r.saved != nil
	return c, start(func() error {
		err := r.dir.writePartial(&uncosigned, sums, result.findingsSaved)
		if !isBeingSaved {
			result.Replay.State = nil // the seed and the findings were the last to need it
			returnMemory(result.Replay)
		}
		return err
	}), nil
}

// findRecovered sets Recovered for a record that was drafted earlier, if the order on members' keys needs it. A kill
// may have come before that state was saved, or an audit may have replaced it. It is then replayed under the record.
func (r *recovery) findRecovered(ctx context.Context) (err error) {
	if r.Recovered, err = memberkeys.StateFor(r.Dir, r.Members, r.Record); err == nil {
		return nil
	}
	result, err := r.examineDraft(ctx)
	if err == nil {
		r.Recovered, err = r.certifiedState(result)
	}
	return err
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
	if err := r.past.checkEarlierSeedUnused(r.Sources.Locations); err != nil {
		return nil, err
	}
	if err := r.updateIntent(); err != nil {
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
	if err := r.past.retireEarlierSeed(); err != nil {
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
		return order, nil
	}
	if err := r.getReady(ctx); err != nil {
		return nil, err
	}
	return order, r.tryAll(ctx)
}
