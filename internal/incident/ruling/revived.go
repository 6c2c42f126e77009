package ruling

import (
	"cmp"
	"context"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// A ruling takes changes away, and some of those kept a forgery out: the removal of a key, or the
// withdrawal of an offer. Without them the forgery is valid. It may instead be an honest change that
// only the thief's own had made fail, so neither outcome is safe by default, and the trustees decide.

// FindRevived lists the changes that take effect only under the findings' ruling. The findings must have the verdicts already.
// Their verdicts without it excuse none: an intruder can make a forgery dependent with a decoy, and superseded with a twin.
func (h *Hearing) FindRevived(ctx context.Context) error {
	f := h.Findings
	var unruled *replay.Ledger
	var doubts *replay.Doubts
	lost := f.Head.Size
	if h.givesUpHoles() {
		lost = min(lost, h.untriedFrom(f, h.Replay.Gaps))
	}
	if whole := h.withLostEntries(ctx); whole != nil {
		// What fails only with both the ruling and the lost entries stands in both of these replays.
		unruled, lost = whole.verdicts, max(lost, min(f.Head.Size, whole.complete, firstEffect(f.Ruling, whole.verdicts)))
	} else if f.Ruling.Reach() < f.Head.Size {
		u, err := h.withoutRuling(ctx)
		if err != nil {
			return err
		}
		if unruled = u.verdicts; u.givenUp {
			doubts = replay.NewDoubts(h.Input.Epochs, f.Ruling, h.Replay, u.verdicts)
		}
	}
	from := lost
	if doubts != nil {
		from = min(lost, f.Ruling.Reach())
	}
	list := &revivals{f: f, agreed: slices.Sorted(slices.Values(h.Draft.Revive)), agreedToUntried: h.Draft.ReviveUntried}
	// The proven ones go in first, so that no number of untried ones crowds them out.
	defer func() { slices.SortFunc(f.Revived, findings.ByIndex) }()
	isProven := func(uint64, *verdict.Verdict) bool { return false }
	if unruled != nil {
		markProven(f, unruled)
		ruled := h.Replay.Ledger.Finder()
		for line := range unruled.Lines(0) {
			isLost := h.Replay.Gaps.Cover(replay.Gap{First: line.Index, End: line.Index + 1}) // so it has no verdict, and no effect
			if !isLost && takesMoreEffect(&line.Verdict, ruled.Find(line.Index)) {
				list.add(line.Index, false, func() findings.Change { return findings.DescribeLine(line) })
			}
		}
		if err := unruled.Err(); err != nil {
			return err
		}
		verdicts := unruled.Finder()
		isProven = func(index uint64, now *verdict.Verdict) bool {
			was := verdicts.Find(index)
			return was != nil && takesMoreEffect(was, now)
		}
	}
	f.RevivedUntried = from < lost
	return list.addUntried(ctx, h, from, lost, doubts, isProven)
}

// revivals fills in Findings.Revived, with the decisions of a draft.
type revivals struct {
	f               *findings.Findings
	agreed          []uint64
	agreedToUntried bool
	// decided has the places in the list of the changes that are agreed to.
	decided []int
}

func (l *revivals) add(index uint64, untried bool, describe func() findings.Change) {
	f := l.f
	f.RevivedUntried = f.RevivedUntried || untried
	_, isAgreed := slices.BinarySearch(l.agreed, index)
	isAgreed = isAgreed || untried && l.agreedToUntried
	if !isAgreed {
		f.RevivedUndecided++
	}
	place := len(f.Revived)
	switch last := len(l.decided) - 1; {
	case place < verdict.MaxListed:
		f.Revived = append(f.Revived, findings.Change{})
	case !isAgreed && last >= 0: // a full list must still show what is left to decide
		place, l.decided = l.decided[last], l.decided[:last]
	default:
		return
	}
	c := describe()
	c.Unsigned = nil // it may be large, and nobody signs it again
	if isAgreed {
		c.Decision, l.decided = findings.Keep, append(l.decided, place)
	}
	f.Revived[place] = c
}

// markProven marks the voided forgeries that the replay cannot know: it tries each in the state that the
// ruling leaves, where these are valid. Unmarked, they would pass for honest, and be offered for signing again.
func markProven(f *findings.Findings, unruled *replay.Ledger) {
	verdicts := unruled.Finder()
	f.MarkForgeries(func(c *findings.Change) rules.Fault {
		if c.Class == verdict.Voided {
			if v := verdicts.Find(c.Index); v != nil && v.Class.IsUnexplained() {
				return v.Fault
			}
		}
		return rules.None
	})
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

// RefuseRevived returns the refusal of revived forgeries that nobody has agreed to, or nil.
func RefuseRevived(f *findings.Findings) *findings.Refusal {
	reason := f.UndecidedRevivals()
	if reason == "" {
		return nil
	}
	refusal := &findings.Refusal{
		Cause:  findings.RevivedForgeries,
		Reason: reason,
		WayOn: `Read "revived" in ` + workdir.FindingsFile + `. If the ruling voids an honest change that kept them out, such as a key's removal or a withdrawal, except that change. ` +
			`Or void each, with cadastre explain INDEX --rule void. To let an honest one stand, list its index under "revive" in the ruling.`,
	}
	if len(f.Missing) > 0 {
		refusal.WayOn += " An entry that is given up may have kept out any change after it, so ask the members which keys they removed then, and for their receipts."
	}
	if f.RevivedUntried {
		refusal.WayOn += ` To let all the rest stand, put "revive_untried": true in it.`
	}
	return refusal
}

// addUntried lists, from index from on, every change that takes effect and is in doubt, and from index lost on,
// every change that takes effect. Every change that the ruling makes valid or regular is among these, or is proven.
// It reads the log once. doubts may be nil if from is lost.
func (l *revivals) addUntried(ctx context.Context, h *Hearing, from, lost uint64, doubts *replay.Doubts, isProven func(uint64, *verdict.Verdict) bool) error {
	f := h.Findings
	reader, verdicts := h.Entries.Tree.NewReader(), h.Replay.Ledger.Finder()
	var cleared *clearances
	if doubts != nil {
		cleared = newClearances(h.Unruled.verdicts, h.Dir)
	}
	since := findings.LatestRecoverySize(h.Chain)
	var decoder entry.Decoder
	var change entry.Change
	for index := from; index < f.Head.Size && ctx.Err() == nil; index++ {
		if len(f.Revived) == verdict.MaxListed && f.RevivedUntried && (l.agreedToUntried || len(l.decided) == 0) {
			break // no later change can be shown, or alter the outcome
		}
		if h.Replay.Gaps.Cover(stage.Gap{First: index, End: index + 1}) {
			continue
		}
		b := reader.EntryInTurn(index)
		if b == nil {
			return cmp.Or(ctx.Err(), provenlog.ErrSourceChanged)
		}
		fell := verdicts.Find(index)
		if _, err := decoder.Decode(b, &change); err != nil {
			if index < lost {
				doubts.Other(b, fell)
			}
			continue
		}
		isUntried := index >= lost || doubts.Change(index, &change, fell)
		if index < lost && cleared.next(index, change.Op, fell, isUntried) && index >= since {
			isUntried = true
		}
		if isUntried && (fell == nil || fell.Partly()) && !isProven(index, fell) {
			l.add(index, true, func() findings.Change { return findings.Describe(index, &change, nil) })
		}
	}
	return ctx.Err()
}
