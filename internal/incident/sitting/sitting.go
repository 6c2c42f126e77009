// Package sitting computes the bases that a trustee may vouch for: in a sitting, or at the head of a recovery's record.
//
// Trustees sit alone, and a busy log gives each another head. So each also computes the heads that its
// colleagues have signed (plan.go), and the first one's head is vouched once a quorum has sat. Nothing here signs.
package sitting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/node/mirror/basekeep"
	"meridian.example/cadastre/trust"
)

// A Sitting is what one trustee's replay has found.
type Sitting struct {
	Audit *audit.Result
	// Vouches are unsigned, and in order of size. This machine computed the base of each.
	Vouches []*trust.Vouch
}

// Sit replays the log to its newest saved checkpoint, from the best vouched base. known are the good vouches so far.
// The auditor must have learned the chain, and its directory must be claimed.
func Sit(ctx context.Context, a *audit.Auditor, known []*trust.Vouch) (*Sitting, error) {
	s, err := savedHead(ctx, a)
	if err != nil {
		return nil, err
	}
	sizes := sizesToCompute(a.Chain, known, s.Head.Tree.Size())
	for _, b := range Known(a.Chain, known) {
		if isAmongLost(a.Chain, b.Size) {
			a.Log.Printf("WARNING: %s signed a base at entry %d, among the entries that a recovery gave up, so it is passed over. Unless they still have those, a key is stolen: ask them",
				strings.Join(b.Signers, " and "), b.Size)
		}
	}
	d, err := openDesk(a, a.Chain.Current().Record)
	if err != nil {
		return nil, err
	}
	d.makeRoom(known, sizesToHold(sizes, basekeep.OldUpTo(ctx, a.Client, a.Chain, sizes)))
	a.Passes, a.Taker = slices.DeleteFunc(slices.Clone(sizes), d.isDone), d
	r, err := a.CatchUpTo(ctx, s)
	if err == nil {
		err = refusalOf(r)
	}
	if err != nil {
		return nil, err
	}
	vouches, err := d.finish(sizes)
	return &Sitting{Audit: r, Vouches: vouches}, err
}

// savedHead settles on the newest fully cosigned checkpoint.
func savedHead(ctx context.Context, a *audit.Auditor) (*settle.Standing, error) {
	s, err := a.SavedHead(ctx)
	if err != nil {
		return nil, err
	}
	if later := a.LaterSaved(ctx, s, s.Head.Saved); later != nil {
		return later, nil
	}
	if s.Head.SavedNote == nil || s.Head.Saved == 0 || s.Head.Saved < s.Head.Tree.Size() {
		return nil, errors.New("no source shows a fully cosigned checkpoint, and a sitting vouches for nothing else: sit once the replicas have saved a round")
	}
	return s, nil
}

// refusalOf says why a replay is no ground for a vouch. Irregular changes are: a base carries them, still undecided.
func refusalOf(r *audit.Result) error {
	if len(r.Holes) > 0 {
		return fmt.Errorf("no source gave %s: sit again once the mirrors answer, or give a copy of the log as a --source", findings.FirstFewSpans(r.Findings.Missing))
	}
	if refusal := r.Findings.Refusal; refusal != nil && refusal.Cause != findings.UndecidedIrregular {
		return refusal
	}
	return nil
}

// ErrLeftOut is the error of a check that may sign a record, but not vouch for its head.
var ErrLeftOut = errors.New("the record leaves out the base from which this check started, so that may be false")

// AtRecovery returns the unsigned vouch for the head of a record that a trustee's check r has found right, or nil
// if that head is the very base which the check started from. The vouch counts only if this record opens its epoch.
func AtRecovery(ctx context.Context, a *audit.Auditor, r *audit.Result, record *trust.Record) (*trust.Vouch, error) {
	size := record.Head.Size
	if size <= r.Findings.BaseSize() {
		return nil, nil
	}
	// The record's roots say nothing of a count, or of most of a carry. So what is false in those would live on under honest names.
	if base := r.Findings.Base; base != nil && !baselist.StandsBy(record, base.BaseID) {
		return nil, ErrLeftOut
	}
	d, err := openDesk(a, record)
	if err != nil {
		return nil, err
	}
	d.held = []uint64{size}
	if !d.isDone(size) {
		err = r.MakeBases(ctx, bases.RecordsOf(a.Chain, record), d.held, d)
	}
	vouches, unsaved := d.finish(d.held)
	if err = cmp.Or(err, unsaved); err != nil {
		return nil, err
	}
	return vouches[0], nil
}
