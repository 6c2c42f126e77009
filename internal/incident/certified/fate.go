package certified

import (
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// Standing says what became of the entry at index, in a checkpoint of an epoch.
// id is its change's, or zero if that is not known.
func (h History) Standing(epoch, index uint64, id entry.ID) (history.Standing, *verdict.Verdict) {
	if h.Recovery == nil {
		return "", nil
	}
	unsure := false
	for _, record := range h.Chain.UpTo(h.Recovery.Epoch).Records(1) {
		if slices.ContainsFunc(record.Lost, func(lost trust.Hole) bool { return lost.First <= index && index < lost.End }) {
			return history.GivenUp, nil
		}
		if record.Epoch > epoch && index >= record.Head.Size {
			return history.LeftOut, nil
		}
		unsure = unsure || record.Epoch > epoch && h.mayHaveBranchedOff(record)
	}
	v := h.Verdicts.Find(index)
	switch {
	case index >= h.Recovery.Head.Size:
		return history.Unaudited, nil
	case v == nil && unsure: // the checkpoint may be of a branch that was given up
		return history.Unknown, nil
	case v == nil:
		return history.Kept, nil
	case id != entry.ID{} && v.ID != id:
		return history.LeftOut, nil
	case v.Partly():
		return history.Partly, v
	default:
		return history.SetAside, v
	}
}

// mayHaveBranchedOff reports whether a record's head may have other entries than a saved checkpoint from before it, at the same indexes.
// Checkpoints that a quorum of witnesses cosigned in one epoch extend its record's head, and never conflict. So a cut at one of
// them, or at that head, gives up only the end of one history.
func (h History) mayHaveBranchedOff(record *trust.Record) bool {
	if len(record.Abandoned) == 0 {
		return false
	}
	fenced := h.Chain.UpTo(record.Epoch - 1)
	floor, earlier := fenced.Current().Record.Head, fenced.Records(1)
	// It may also give up a rival record's head, or what an earlier upkeep dropped.
	isOlder := func(branch checkpoint.Tree) bool {
		return branch.Size <= floor.Size && branch != floor || slices.ContainsFunc(earlier, func(r *trust.Record) bool {
			return r.Kind == trust.Upkeep && branch != r.Head && slices.ContainsFunc(r.Answers, func(a trust.Answer) bool { return a.Tree == branch })
		})
	}
	if slices.ContainsFunc(record.Abandoned, isOlder) {
		return true
	}
	return record.Head != floor && (record.Epoch != h.Recovery.Epoch || !h.headIsWitnessed)
}

// A Fate is what a recovery made of what a receipt shows.
type Fate struct {
	Standing history.Standing `json:"standing,omitempty"`
	Verdict  *verdict.Verdict `json:"verdict,omitempty"`
	// Outdated says that a later recovery than the certificate's has judged it again.
	Outdated bool `json:"certificate_outdated,omitempty"`
}

// Undone reports whether it lost any of its effect.
func (f Fate) Undone() bool {
	return slices.Contains([]history.Standing{history.SetAside, history.Partly, history.LeftOut, history.GivenUp}, f.Standing)
}

// FateOf judges a receipt's change, or its answer.
func (h History) FateOf(p *receipt.Proven) (f Fate) {
	if p.Answer != nil {
		return h.FateOfAnswers(p.Checkpoint.Epoch, true, p.Answer)
	}
	f.Standing, f.Verdict = h.Standing(p.Checkpoint.Epoch, p.Index, p.ID)
	// A receipt shows no standing, so a recovery before its checkpoint counts too, if that judged its entry.
	last := history.LatestRecovery(h.Chain, p.Checkpoint.Epoch)
	judgedAgain := h.Recovery != nil && last != nil && last.Epoch > h.Recovery.Epoch && p.Index < last.Head.Size
	f.Outdated = judgedAgain || h.IsOutdatedFor(p.Checkpoint.Epoch)
	return f
}

// IsOutdatedFor reports whether a recovery came after both the certificate and a proof of an epoch.
func (h History) IsOutdatedFor(epoch uint64) bool {
	return h.Recovery != nil && history.RecoveredBetween(h.Chain, max(epoch, h.Recovery.Epoch), h.Chain.Current().Number)
}

// FateOfAnswers judges the changes that answers of an epoch name as their origins. An answer names
// only the last change to each of its parts, and none for what is absent, and its state may never have
// followed from the log. So a certificate can show that it was undone, and never that it stands.
// Their documents count only if showsDocuments is set, since a WHOIS or RDAP text shows none.
func (h History) FateOfAnswers(epoch uint64, showsDocuments bool, answers ...*state.Answer) (f Fate) {
	if h.Recovery == nil || epoch >= h.Recovery.Epoch {
		return Fate{Outdated: h.IsOutdatedFor(epoch)}
	}
	for _, answer := range answers {
		for _, part := range partsOf(answer) {
			if part.document && !showsDocuments {
				continue
			}
			f.Standing, f.Verdict = h.Standing(epoch, part.index, entry.ID{})
			spared := f.Standing == history.Partly && part.numbers.Valid() && !slices.ContainsFunc(f.Verdict.Skipped, part.numbers.Overlaps)
			if f.Undone() && !spared {
				return f
			}
		}
	}
	return Fate{Standing: history.Unknown}
}

// An answerPart is the entry that last wrote something, and its numbers if it has any.
type answerPart struct {
	index    uint64
	numbers  number.Range
	document bool
}

func partsOf(a *state.Answer) (parts []answerPart) {
	holdings := a.Holdings
	if a.Holding != nil {
		holdings = []state.Holding{*a.Holding}
	}
	for _, holding := range holdings {
		parts = append(parts, answerPart{index: holding.Index, numbers: holding.Range})
		for _, document := range holding.Evidence { // adding one leaves the holding's own index alone
			parts = append(parts, answerPart{index: document.Index, numbers: holding.Range, document: true})
		}
	}
	for _, record := range a.Records {
		parts = append(parts, answerPart{index: record.Index, numbers: record.Range})
	}
	for _, head := range a.Sets {
		parts = append(parts, answerPart{index: head.Index, numbers: head.Numbers})
	}
	if a.Set != nil {
		parts = append(parts, answerPart{index: a.Set.Index, numbers: a.Set.Numbers})
		for _, list := range a.Set.Lists {
			parts = append(parts, answerPart{index: list.Index, numbers: a.Set.Numbers})
		}
	}
	if a.Holder != nil {
		parts = append(parts, answerPart{index: a.Holder.Index})
		for _, contact := range a.Holder.Contacts {
			parts = append(parts, answerPart{index: contact.Index})
			if contact.Details != (rules.DocumentRef{}) {
				parts = append(parts, answerPart{index: contact.Details.Index, document: true})
			}
		}
	}
	return parts
}

// HasLaterWord reports whether the certificate knows more of an item than its history, of an epoch, proves.
func (h History) HasLaterWord(epoch uint64, item *history.Item) bool {
	if h.Recovery == nil || history.RecoveredBetween(h.Chain, h.Recovery.Epoch, epoch) {
		return false
	}
	return h.Recovery.Epoch > epoch || item.Standing == history.Unknown
}
