package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// A ruling takes changes away, and some of those kept a forgery out: the removal of a key, or the
// withdrawal of an offer. Without them the forgery is valid. It may instead be an honest change that
// only the thief's own had made fail, so neither outcome is safe by default, and the trustees decide.

// RevivedForgeries is the cause when a ruling lets a forgery take effect, and does not say so.
const RevivedForgeries Cause = "revived-forgeries"

// findRevived lists the forgeries that take effect under the findings' ruling. Call it after conclude.
func (a *Auditor) findRevived(ctx context.Context, r *Result) error {
	f := r.Findings
	if f.Ruling.Reach() >= f.Head.Size {
		return nil
	}
	unruled, err := a.withoutRuling(ctx, r)
	if err != nil {
		return fmt.Errorf("looking for forgeries that the ruling makes valid: %w", err)
	}
	f.markProven(unruled)
	agreed := slices.Sorted(slices.Values(a.Draft.Revive))
	ruled := r.Replay.Ledger.Finder()
	revived := map[uint64]bool{}
	for line := range unruled.Lines(0) {
		if !isForgery(line, revived) || !takesMoreEffect(&line.Verdict, ruled.Find(line.Index)) {
			continue
		}
		revived[line.Index] = true
		_, isAgreed := slices.BinarySearch(agreed, line.Index)
		if !isAgreed {
			f.RevivedUndecided++
		}
		if len(f.Revived) < verdict.MaxListed {
			c := describeLine(line)
			c.Unsigned = nil // it may be large, and nobody signs it again
			if isAgreed {
				c.Decision = Keep
			}
			f.Revived = append(f.Revived, c)
		}
	}
	return unruled.Err()
}

// markProven marks the voided forgeries that addForged cannot know: it tries each in the state that the
// ruling leaves, where these are valid. Unmarked, they would pass for honest, and be offered for signing again.
func (f *Findings) markProven(unruled *replay.Ledger) {
	verdicts := unruled.Finder()
	for i := range f.Quarantine {
		c := &f.Quarantine[i]
		if c.Class != verdict.Voided || c.Forged != rules.None {
			continue
		}
		if v := verdicts.Find(c.Index); v != nil && v.Class == verdict.Unauthorized {
			c.Forged = v.Fault
			f.Forged++
		}
	}
}

// isForgery reports whether a verdict needs a decision before its change may stand. Any intruder can make
// a forgery dependent, by forging its signer's key into the holder first. So those count too, unless
// they stand or fall with causes that are revived themselves.
func isForgery(line *replay.Line, revived map[uint64]bool) bool {
	if line.Class == verdict.Dependent && line.Fault == rules.NoAuthority {
		return len(line.Causes) == 0 || slices.ContainsFunc(line.Causes, func(cause uint64) bool { return !revived[cause] })
	}
	return line.Class == verdict.Unauthorized
}

// takesMoreEffect reports whether a change is applied anywhere that it was skipped. now may be nil.
func takesMoreEffect(was, now *verdict.Verdict) bool {
	switch {
	case now == nil:
		return true
	case !now.Partly():
		return false
	case !was.Partly():
		return true
	}
	return slices.ContainsFunc(was.Skipped, func(r number.Range) bool { return len(r.Without(now.Skipped)) > 0 })
}

// withoutRuling returns the verdicts that the head has without the draft ruling. An intruder can make
// that replay slow, with changes across many holdings. Those then stay voided, and the only
// forgeries that can go unseen had the authority of their parties, and lacked numbers or a record.
func (a *Auditor) withoutRuling(ctx context.Context, r *Result) (*replay.Ledger, error) {
	if r.job.Pending.Reach() >= r.Findings.Head.Size { // the ruling only voids irregular changes
		return r.undecided.Ledger, nil
	}
	a.Log.Printf("looking for forgeries that the ruling makes valid")
	unruled, err := a.replayInTime(ctx, r.unruledJob(a.Pool))
	if err == nil {
		r.unruledRoot = unruled.State.Root()
		return unruled.Ledger, nil
	}
	if !errors.Is(err, errTooSlow) {
		return nil, err
	}
	a.Log.Printf("WARNING: %v, so a forgery that lacked only numbers or a record may be made valid unseen", err)
	job := r.unruledJob(a.Pool)
	var decoder entry.Decoder
	var change entry.Change
	for line := range r.Replay.Ledger.Lines(0) {
		// A key that only a voided change added can sign wide changes too.
		fallsByRuling := line.Class == verdict.Voided || line.Class == verdict.Dependent && !line.Partly()
		if !fallsByRuling || !line.Decode(&decoder, &change) {
			continue
		}
		if _, byNumber := entry.Addresses(change.Op); byNumber {
			job.Pending.Void = append(job.Pending.Void, rules.Void{Index: line.Index, ID: line.ID})
		}
	}
	if unruled, err = replay.Run(ctx, job); err != nil {
		return nil, err
	}
	return unruled.Ledger, nil
}

// undecidedRevivals names the revived forgeries that nobody has agreed to, or is empty.
func (f *Findings) undecidedRevivals() string {
	if f.RevivedUndecided == 0 {
		return ""
	}
	var indexes []string
	for i := range f.Revived {
		if c := &f.Revived[i]; c.Decision == "" {
			indexes = append(indexes, strconv.FormatUint(c.Index, 10))
		}
	}
	return fmt.Sprintf("%d changes that are forgeries without the ruling take effect under it: entries %s", f.RevivedUndecided, firstFew(indexes))
}

func (f *Findings) refuseRevived() *Refusal {
	reason := f.undecidedRevivals()
	if reason == "" {
		return nil
	}
	return &Refusal{
		Cause:  RevivedForgeries,
		Reason: reason,
		WayOn: `Read "revived" in ` + FindingsFile + `. If the ruling voids an honest change that kept them out, such as a key's removal or a withdrawal, except that change. ` +
			`Or void each, with cadastre explain INDEX --rule void. To let an honest one stand, list its index under "revive" in the ruling.`,
	}
}

// WriteRevived lists the first of the forgeries that the ruling makes valid, if there are any.
func (f *Findings) WriteRevived(w io.Writer) {
	const most = 30
	if len(f.Revived) > 0 {
		fmt.Fprintf(w, "REVIVED:     %d changes STAND under the ruling, and are forgeries without it\n", len(f.Revived))
	}
	for i := range min(most, len(f.Revived)) {
		fmt.Fprintf(w, "             %s\n", f.Revived[i].Describe())
	}
}
