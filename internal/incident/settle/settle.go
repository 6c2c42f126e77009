// Package settle gathers the evidence from which package head chooses the true history, and says
// what to do if it settles none.
//
// A Search hears the cosigners and opens the copies, in the order that order.go gives. Its outcome is a
// Standing: a head, or a refusal (refusal.go) with the cuts that the trustees could name (cut.go).
package settle

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// A Search looks for the head of one registry's newest epoch.
type Search struct {
	Chain   *trust.Chain
	Sources provenlog.Sources
	// CutAt, if set, is the head that the trustees name where the answers settle none.
	CutAt *checkpoint.Tree
	// Upkeep has Settle find an upkeep's head, which keeps a round that the fence cut short.
	Upkeep bool
	// BeforeFence says that a recovery's fence waits for the head.
	BeforeFence bool
	// Dir, if set, is an audit's directory.
	Dir    string
	Client *cosign.Client
	Log    *progress.Log
	// Clocks, unless nil, are on their way already.
	Clocks *snapshots.Ahead
}

// Settle finds the head by the rule in package head, or takes the cut at CutAt. It calls hear first for the answers that come promptly.
// Only if those settle nothing, or a head whose end is in doubt, does it call it for
// every answer that there is to be had.
func (q *Search) Settle(ctx context.Context, hear func(all bool) cosigners.Heard) (*Standing, error) {
	s := &Standing{Basis: findings.Live}
	var err error
	for _, p := range passes {
		s.Heard = hear(p.patient)
		if s.Heard.Fenced {
			s.Basis = findings.Fenced
		}
		err = q.findHead(ctx, s, p)
		if err == nil && q.CutAt == nil && (p.patient || q.needsNoMoreAnswers(s)) {
			return s, ctx.Err()
		}
	}
	if stuck, ok := errors.AsType[*head.Stuck](err); ok && stuck.LacksEntries && !s.Heard.Fenced {
		err = q.awaitMirrors(ctx, s, err)
	}
	if q.CutAt != nil {
		q.cut(s)
	} else if err != nil {
		q.refuse(s, err)
	}
	return s, ctx.Err()
}

// RoundInFlight is how long witnessed entries may be in no source. Mirrors are
// asked at the same moment as witnesses, so they are seldom a turn behind.
const RoundInFlight = 3 * time.Second

// awaitMirrors gives a round in flight the time to reach the sources. It returns as head.Find does.
func (q *Search) awaitMirrors(ctx context.Context, s *Standing, err error) error {
	for pauses, waited := retry.Doubling(100*time.Millisecond, RoundInFlight), time.Duration(0); waited < RoundInFlight; {
		pause := pauses.Next()
		if !sleep.For(ctx, pause) {
			return err
		}
		waited += pause
		found := *s
		again := q.findHead(ctx, &found, promptPass)
		if again == nil {
			*s = found
			return nil
		}
		if _, stuck := errors.AsType[*head.Stuck](again); !stuck {
			break
		}
	}
	return err
}

// findHead opens the sources afresh, and looks in them for the head of what s has heard.
func (q *Search) findHead(ctx context.Context, s *Standing, p pass) (err error) {
	s.Copies, s.retained = q.openCopies(ctx, s.Heard, p), q.retainedBy(ctx, s.Heard)
	s.Head, err = head.Find(q.evidence(s), s.Copies.Pool, p.effort)
	return err
}

// needsNoMoreAnswers reports whether slow cosigners are not worth waiting for. Only a recovery
// applies a round in doubt with no quorum ever cosigning it, so only it waits to learn more.
// Their answers may also show that a quorum witnessed a round which it would leave out.
func (q *Search) needsNoMoreAnswers(s *Standing) bool {
	recovering := s.Heard.Fenced && !q.Upkeep
	return s.Head.Unproven == 0 && len(s.Head.Unsaved) == 0 && (s.Head.InDoubt == 0 || !recovering)
}

// ErrHeadGone is how Pin fails.
var ErrHeadGone = errors.New("the sources no longer hold the head that the record names: give the same sources as before, or other copies of them")

// Pin returns the standing of a head that was settled before. It fails if the
// sources no longer prove that head.
func (q *Search) Pin(ctx context.Context, heard cosigners.Heard, record *trust.Record) (*Standing, error) {
	return q.pin(ctx, heard, record, passes)
}

// PinSaved is Pin for a fully cosigned checkpoint of a registry that still runs. The note is all its evidence. Without it, the
// answers of longer trees would be weighed, and to rule out one that a witness has invented takes every source from end to end.
func (q *Search) PinSaved(ctx context.Context, heard cosigners.Heard, note *checkpoint.Signed) (*Standing, error) {
	s, err := q.Pin(ctx, heard, &trust.Record{Head: note.Tree, Cosigned: note})
	if err == nil {
		s.Basis, s.IsLastSaved = findings.Live, true
	}
	return s, err
}

// pin is Pin. It makes these passes, until one proves the head.
func (q *Search) pin(ctx context.Context, heard cosigners.Heard, record *trust.Record, tries []pass) (*Standing, error) {
	s := &Standing{Basis: findings.Fenced, Heard: heard, pinned: record, retained: q.retainedBy(ctx, heard)}
	var tree *stitch.Tree
	for _, p := range tries {
		s.Copies = q.openCopies(ctx, heard, p)
		if tree = s.Copies.Pool.Prove(record.Head.Size, record.Head.Root, stitch.Exhaustive); tree != nil {
			break
		}
	}
	if tree == nil {
		return nil, cmp.Or(ctx.Err(), ErrHeadGone)
	}
	s.Head = head.Describe(q.evidence(s), s.Copies.Pool, tree)
	if len(record.Abandoned) > 0 {
		q.noteCut(s)
		s.Basis = findings.Ruled
	}
	return s, nil
}

// HearRest adds to the findings the answers that came after the head was settled. They cannot move it.
func (q *Search) HearRest(s *Standing, f *findings.Findings) {
	if s.Heard.Rest == nil {
		return
	}
	s.Heard = s.Heard.Rest()
	s.Head = head.Describe(q.evidence(s), s.Copies.Pool, s.Head.Tree)
	s.Note(f, q.Chain.Current())
}

// AskLive returns a hear function for Settle that fences nobody.
func (q *Search) AskLive(ctx context.Context) func(bool) cosigners.Heard {
	return cosigners.AskLive(ctx, q.Client, q.Chain).Hear
}

// Snapshots returns what dates a head, which may be nil.
func (q *Search) Snapshots(heard cosigners.Heard, head *stitch.Tree) *snapshots.Set {
	o := snapshots.Options{Client: q.Client, Chain: q.Chain, Ahead: q.Clocks, Up: len(heard.Up(q.Chain.Current().Config.Witnesses))}
	if q.Dir != "" {
		o.Dir = filepath.Join(q.Dir, workdir.DatesDir)
	}
	if head != nil {
		o.Head = head
	}
	return snapshots.New(o)
}

// HoldsVerdicts reports whether a source has the list of what the latest recovery quarantined.
func (q *Search) HoldsVerdicts(ctx context.Context) bool {
	copies := q.openCopies(ctx, q.AskLive(ctx)(false), patientPass)
	return copies.HoldsQuarantine(ctx, q.Chain.Records(0), q.Dir)
}
