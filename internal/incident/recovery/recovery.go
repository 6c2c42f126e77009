// Package recovery closes a compromised epoch and opens the next one on the
// state that an audit proves.
//
// A recovery is five steps. Each is a type that takes the result of the step before, and has its files in the directory:
//
//	Prepare  prepare.go  intent.json             what is asked for, checked against earlier runs and the running registry
//	Fence    fence.go    fence, answers          the trustees' order to stop cosigning, and each cosigner's last checkpoint
//	Draft    draft.go    record                  the head, ruling and roots, which the trustees sign
//	Open     open.go     certificate             the seed, and its first checkpoint cosigned
//	Finish   finish.go   seed, documents.pending writes resume, and then the remaining documents are checked
//
// Run does whichever steps are left (steps.go), so the same call resumes after a crash, a
// full disk or a week of waiting for signatures. Nothing is shown to a witness before
// the signed record that fixes it is on disk here, and so a second run never contradicts the first.
//
// The steps share what is known of the registry (view.go), what the operator asks for (request.go), and the work
// that is held in memory while signatures are awaited (standby.go). A later incident can use the same directory (past_incidents.go).
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/provenlog"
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
	// DropBases are vouched bases that the record is not to carry on.
	DropBases baselist.Drop

	Signatures ceremony.Signatures
	// Patience is how long to wait for the new checkpoint's cosignatures.
	Patience time.Duration
	// Deliver are the new replicas that wait for the seed.
	Deliver []peer.Member
	// AwaitsReplicas has the seed offered again for up to ReplicasPatience, while too few of those have it for writes to resume.
	AwaitsReplicas bool
	// Propose, if set, is given the proposal before the trustees are asked for each signature, and the fence then names it.
	// It is not called while a quorum of their keys is at hand.
	Propose func(*board.Proposal) error
	// Await, if set, is called whenever signatures are lacking. It returns all that there are once more have come, or nil
	// to end the run. If it waits, it should call meanwhile again and again, which gets the next step ready.
	Await func(o *Outcome, w *ceremony.Waiting, meanwhile func()) *ceremony.Signatures
	// Opened, if set, is called once only the checks of the own copy are left, which take minutes for a long log.
	Opened func(*Outcome)
}

// isQuorumAtHand goes by a chain that has been brought up to date, since the trust file may have an older quorum.
func (o *Options) isQuorumAtHand(chain *trust.Chain) bool {
	return len(o.Signatures.AtHand) >= chain.Current().Config.TrusteeQuorum
}

func (o *Options) patience() time.Duration { return cmp.Or(o.Patience, DefaultPatience) }

// DefaultPatience is long enough for a mirror to leave a dead branch.
const DefaultPatience = 30 * time.Second

// ReplicasPatience lets a machine start again. It ends, since replicas that are not in Deliver may be serving.
const ReplicasPatience = 10 * time.Minute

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
	// Writes says how far a fence has got, of whoever's sending.
	Writes cosigners.Writes
	// Earlier is set if it was complete before this run.
	Earlier bool
	// Superseded is set if a later epoch opened while the fence waited for signatures. Another run drafts it anew.
	Superseded bool
	// GaveUpDraft is set if an earlier run's unsigned record is no longer meant, whether or not Record has replaced it.
	GaveUpDraft bool
	// Undelivered are the addresses in Deliver that neither took the seed nor had it.
	Undelivered []string
}

// Unfinished ends a run whose epoch is open, while some entries or documents have yet to reach its nodes.
type Unfinished struct{ reason string }

func (u *Unfinished) Error() string { return u.reason }

// Run takes a recovery as far as it can go. If that is not to the end, the error
// may be a *ceremony.Waiting or a *findings.Refusal. The outcome is never nil.
func Run(ctx context.Context, options Options) (_ *Outcome, err error) {
	defer func() {
		if durable.IsFull(err) {
			err = fmt.Errorf("%w\nThe disk is full. Nothing is lost: make room for %s, or move it whole to a larger disk, and run the same command again", err, options.Dir)
		}
	}()
	if options.LogKey == nil {
		return new(Outcome), errors.New("no new log key: make one with `cadastre key new` and give it with --log-key")
	}
	lock, err := directory(options.Dir).lock()
	if err != nil {
		return new(Outcome), err
	}
	defer lock.Close()
	options.Sources.Liars = new(provenlog.Liars)
	ctx, cancel := context.WithCancel(cosigners.RememberSilent(ctx))
	sender := delivery.NewSender(ctx, options.LogKey, options.Deliver, options.Log)
	defer sender.Wait()
	defer cancel()
	held := &standby{seed: newSeedWriter(&options, sender), fingerprints: stored.NewFingerprints()}
	defer held.seed.dropEarly()
	for awaited := uint64(0); ; { // the epoch in which the last pass waited
		// Signatures can take days, so each pass checks the directory and the cosigners as a new run would.
		p := newPass(&options, held)
		err := p.run(ctx)
		outcome := p.outcome
		if outcome.Verified != nil {
			return outcome, err
		}
		outcome.Writes = p.view.writes()
		waiting, waits := errors.AsType[*ceremony.Waiting](err)
		if waits {
			waiting.Writes = outcome.Writes
		}
		if outcome.Record != nil {
			outcome.Addresses = p.view.addressesUnder(outcome.Record)
		}
		if refusal, refused := errors.AsType[*findings.Refusal](err); refused && refusal.AsksAboutIrregular {
			err = errors.Join(err, outcome.Findings.NoteShown(options.Dir))
		}
		// An upkeep may have come since the log was last followed, and the signatures are then for a closed epoch.
		epoch := p.view.chain.Current().Number
		outcome.Superseded, awaited = awaited != 0 && outcome.Record == nil && epoch > awaited, epoch
		var more *ceremony.Signatures
		if waits && options.Await != nil && !outcome.Superseded {
			more = options.Await(outcome, waiting, func() { p.meanwhile(ctx) })
		}
		if more == nil {
			return outcome, errors.Join(err, held.putAway(ctx, p.view, held.drafted))
		}
		options.Signatures = *more
	}
}

// start runs f in the background. The function that it returns waits for f, and may be called again.
func start(f func() error) (wait func() error) {
	wait = sync.OnceValue(f)
	go wait() //nolint:errcheck // the caller asks again
	return wait
}
