package ruling

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// Decide lists the irregular changes in h.Replay, and carries out the decision on
// them, which may add to the ruling and replay again. It returns a refusal if any
// is left undecided. Once a record is drafted, its ruling is the decision.
func (h *Hearing) Decide(ctx context.Context, drafted bool) (*findings.Refusal, error) {
	f := h.Findings
	since := findings.LatestRecoverySize(h.Chain)
	decision := cmp.Or(h.Irregular, h.Draft.Irregular)
	if drafted {
		decision = findings.Keep
	}
	h.Undecided = h.Replay
	asLogged, known, err := h.asLogged(ctx)
	if err != nil {
		return nil, err
	}
	var unanswered bool
	list := func() iter.Seq[irregular] {
		var timings *spill.Array[timing]
		timings, unanswered = findLapsed(ctx, h.Witnesses, clockOf(ctx, h.Witnesses), h.Replay, since, h.Dir)
		return withUnruled(findIrregular(h.Replay, since, timings), before(findIrregular(asLogged, since, timings), known), h.Replay)
	}
	all := list()
	named, kept := map[uint64]bool{}, map[uint64]bool{}
	for _, index := range h.Draft.Keep {
		// A base does not carry every kind of irregular change, so only the operator's replay can tell whether an earlier entry is one.
		if kept[index] = true; index >= f.BaseSize() {
			named[index] = true
		}
	}
	// What the ruling's own stretch excepts is kept too, whatever the flag says.
	if given := f.Ruling.VoidIrregular; given != nil {
		for _, index := range given.Except {
			kept[index] = true
		}
	}
	if decision == findings.Void {
		for c := range before(all, f.BaseSize()) {
			if !c.voided && !c.excused && !kept[c.index] && (c.kind.IsVoidedByStretch() || c.kind == rules.BadHandle) {
				return nil, &BeforeBase{c.index}
			}
		}
	}
	doubts, err := h.findDoubts(ctx, all, decision != findings.Keep)
	if err != nil {
		return nil, err
	}
	all = doubts.mark(all)
	isCovered := func(uint64) bool { return decision == findings.Keep }
	switch decision {
	case findings.Keep:
		if h.ForRecord && !drafted {
			isCovered = findings.WasShown(h.Dir, h.Entries.Tree)
		}
	case findings.Void:
		v := voiding{h: h, find: func() iter.Seq[irregular] { return doubts.mark(list()) }}
		if all, err = v.run(ctx, all, kept); err != nil {
			return nil, err
		}
	}
	// A stretch cannot take every kind of change. One that it names and leaves standing was not meant by "keep".
	stretch := h.Draft.VoidIrregular
	if drafted {
		stretch = nil
	}
	listIrregular(f, all, decisionOn(kept, func(index uint64) bool { return !stretch.Contains(index) && isCovered(index) }), h.Replay, h.Undecided, asLogged)
	return cmp.Or(unmatchedKeep(named, all), refuseUndecided(f, decision, stretch, unanswered)), nil
}

// BeforeBase is the error of a hearing that may have to void an entry before the base from which its replay began.
type BeforeBase struct{ Index uint64 }

func (b *BeforeBase) Error() string {
	return fmt.Sprintf("the ruling may void the irregular change at entry %d", b.Index)
}

// asLogged returns a replay that has the remarks of the log without the ruling, on the entries up to end.
// Any later change that the ruling may have made regular is among the untried ones of FindRevived.
func (h *Hearing) asLogged(ctx context.Context) (_ *replay.Result, end uint64, err error) {
	if whole := h.withLostEntries(ctx); whole != nil {
		return whole.remarks, whole.complete, nil
	}
	reach := h.Findings.Ruling.Reach()
	if reach >= h.Findings.Head.Size {
		return h.Replay, reach, nil
	}
	u, err := h.withoutRuling(ctx)
	if err != nil || u.remarks == nil {
		return h.Replay, reach, err
	}
	return u.remarks, math.MaxUint64, nil
}

// decisionOn gives what became of each change, once Void has taken what it may.
func decisionOn(kept map[uint64]bool, isCovered func(index uint64) bool) func(irregular) findings.Decision {
	return func(c irregular) findings.Decision {
		switch {
		case c.voided:
			return findings.Void
		case kept[c.index] || isCovered(c.index):
			return findings.Keep
		}
		return ""
	}
}

// logAgain is the log for a second replay. The decision was made on the entries of the first, so each pass must have just those.
func (h *Hearing) logAgain() replay.Log {
	input, log := h.Input, h.Entries.Again()
	input.Stored, input.NewReader, input.Fleet = log.Stored(), log.NewWholeReader, h.Pool.For(log)
	return input
}

// priorAgain spares a second replay the signature checks. The progress may be of
// an audit that voided the same changes, and then only needs extending.
func (h *Hearing) priorAgain() replay.Prior {
	return replay.Prior{From: h.Undecided, Fallback: cmp.Or(h.Decided, h.Options.From), Waypoints: h.Options.Waypoints}
}

// replayAgain applies the findings' ruling.
func (h *Hearing) replayAgain(ctx context.Context) (err error) {
	meter := h.Log.Meter("replay without the irregular changes", h.Input.Size)
	defer meter.Stop()
	options := h.Options
	options.Pending, options.Prior, options.Documents, options.Progress = h.Findings.Ruling, h.priorAgain(), nil, meter.Set
	if h.Replay, err = replay.Replay(ctx, h.logAgain(), options); err != nil {
		return fmt.Errorf("replaying the log without its irregular changes: %w", err)
	}
	return nil
}

// unmatchedKeep refuses a ruling that keeps what is not an irregular change that stands.
func unmatchedKeep(kept map[uint64]bool, all iter.Seq[irregular]) *findings.Refusal {
	if len(kept) == 0 {
		return nil
	}
	unmatched := maps.Clone(kept)
	for c := range all {
		if !c.voided {
			delete(unmatched, c.index)
		}
	}
	if len(unmatched) == 0 {
		return nil
	}
	return &findings.Refusal{
		Cause: findings.UnmatchedRuling,
		Reason: fmt.Sprintf("the ruling keeps entry %d, which is no irregular change, or is voided by the rest of the ruling",
			slices.Min(slices.Collect(maps.Keys(unmatched)))),
		WayOn: fmt.Sprintf(`Check "keep" against "irregular" in %s.`, workdir.FindingsFile),
	}
}

// refuseUndecided is told whether more answers from the witnesses could date a transfer.
func refuseUndecided(f *findings.Findings, decision findings.Decision, stretch *rules.Stretch, unanswered bool) *findings.Refusal {
	n := f.Irregulars
	if n.Undecided == 0 {
		return nil
	}
	const each = `name each in the ruling, under "void" or "keep"`
	var first []string
	onlyUndated, inStretch := true, false
	for i := range f.Irregular {
		c := &f.Irregular[i]
		if c.Decision != "" {
			continue
		}
		first, onlyUndated = append(first, fmt.Sprintf("%d (%s)", c.Index, c.Irregular)), onlyUndated && c.Irregular == rules.Undated
		inStretch = inStretch || stretch.Contains(c.Index)
	}
	r := &findings.Refusal{
		Cause:  findings.UndecidedIrregular,
		Reason: fmt.Sprintf("%d changes are valid but irregular, and nobody has decided on them: entries %s", n.Undecided, findings.FirstFew(first)),
		WayOn:  fmt.Sprintf(`Read "irregular" in %s. Then run again with --irregular keep or --irregular void, or %s.`, workdir.FindingsFile, each),

		AsksAboutIrregular: true,
	}
	switch {
	case inStretch && (!onlyUndated || !unanswered):
		r.WayOn = fmt.Sprintf(`"void_irregular" cannot take some that lie in its stretch, such as a lapsed transfer, and --irregular keep does not cover those. Read "irregular" in %s, and %s.`, workdir.FindingsFile, each)
	case decision == findings.Keep && !inStretch:
		r.WayOn = fmt.Sprintf(`--irregular keep covers only what the last audit in this directory listed. Read "irregular" in %s. Then run again to keep them too, or %s.`, workdir.FindingsFile, each)
	case onlyUndated && unanswered:
		r.Cause = findings.NoQuorum
		r.Reason = fmt.Sprintf("too few witnesses showed their checkpoints to tell whether %d transfers had lapsed when they were logged: entries %s", n.Undecided, findings.FirstFew(first))
		r.WayOn = fmt.Sprintf("Bring more witnesses online, and run again. Or %s, or let them all stand with --irregular keep.", each)
	case decision == findings.Void:
		r.WayOn = fmt.Sprintf(`An honest leader may have logged these, so --irregular void leaves them. Read "irregular" in %s, where "doubt" says why, and %s. `+
			`For many, "void_irregular" voids a stretch of the log.`, workdir.FindingsFile, each)
	}
	return r
}
