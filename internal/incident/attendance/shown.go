package attendance

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// Shown is what a trustee read before answering about a fence.
type Shown struct {
	Fence  trust.Hash `json:"fence"`
	Agreed bool       `json:"agreed"`
	// Proposal is nil if the fence came without one, and Ruling is then the trustee's own file.
	Proposal *board.Proposal `json:"proposal,omitempty"`
	Ruling   ruling.Draft    `json:"ruling,omitzero"`
	// Version is that of the closing epoch's record.
	Version int `json:"version"`
	// Effect is nil if it was not known yet, and for an upkeep.
	Effect *Effect `json:"effect,omitempty"`
}

// An Effect is what a recovery would undo, in a form that honest writes leave as it is.
type Effect struct {
	// Verdicts is the quarantine's root, since Lines name only the first few holders.
	Verdicts entry.Hash `json:"verdicts"`
	Lines    []string   `json:"lines"`
	// These count the changes that stand, and so have no verdicts, though they are irregular, fail without the ruling, or bear a stolen key's signature.
	Kept            uint64 `json:"kept,omitempty"`
	Revived         int    `json:"revived,omitempty"`
	StolenApprovals int    `json:"stolen_approvals,omitempty"`
	// FromBase says that Kept leaves out the kinds of irregular change that a base does not carry.
	FromBase bool `json:"from_base,omitempty"`
}

// EffectOf names up to most holders of each group.
func EffectOf(f *findings.Findings, impact *explain.Impact, most int) *Effect {
	var text strings.Builder
	impact.WriteText(&text, most)
	return &Effect{
		Verdicts: f.QuarantineRoot, Lines: strings.Split(strings.TrimSpace(text.String()), "\n"),
		Kept: uint64(f.Irregulars.Kept), Revived: len(f.Revived), StolenApprovals: f.StolenApprovals, FromBase: f.Base != nil,
	}
}

// A Recomputed is what a trustee's own check of a recovery's record found.
type Recomputed struct {
	Effect *Effect
	// SameRuling says that the record's ruling is what the shown one comes to.
	SameRuling bool
	// State is the one at the record's head.
	State *state.State
}

// Changes are all that a record does otherwise than a trustee was shown.
type Changes struct {
	Lines []string
	// OfKeys and OfRuling say that the lines do not tell all of that part, so that it must be shown whole.
	OfKeys, OfRuling bool
}

// Changes takes a nil r for an upkeep.
func (s *Shown) Changes(record *trust.Record, r *Recomputed) (c Changes) {
	add := func(is bool, format string, args ...any) bool {
		if line := fmt.Sprintf(format, args...); is && !slices.Contains(c.Lines, line) {
			c.Lines = append(c.Lines, line)
		}
		return is
	}
	isItsFence, p, version := record.Fence.Digest() == s.Fence, s.Proposal, s.Version
	add(isItsFence && !s.Agreed, "You said no to its fence, which others have signed.")
	add(!isItsFence, "It follows ANOTHER FENCE than the last that you were shown, with the reason %.300q.", ceremony.ReasonOf(record.Fence))
	// What the trustee refused must not go unsaid for being the same.
	c.OfRuling = !s.Agreed
	c.OfKeys = add(p == nil, "The fence came without a proposal, so you have not seen its keys.") || !s.Agreed
	if p != nil {
		c.Lines, version = append(c.Lines, p.Departures(record)...), cmp.Or(p.RecordVersion, version)
		add(baselist.Drop(p.DropBases).IsIgnoredBy(record), "It carries on a base that was to be dropped.")
	}
	add(record.Version() != version, "- Record:          version %d", version)
	add(record.Version() != version, "+ Record:          version %d", record.Version())
	if r == nil {
		return c
	}
	if p != nil {
		order, err := ceremony.DraftOrder(record, r.State, p.Members)
		if len(p.Members) == 0 {
			order, err = nil, nil
		}
		if len(p.Members) > 0 && ceremony.Enclosed(record) == nil {
			add(true, "It does NOT give the members the keys that were proposed. Their order can be signed once the epoch is open.")
			order, err, c.OfKeys = nil, nil, true
		}
		c.OfKeys = add(err != nil || !ceremony.SameOrder(order, ceremony.Enclosed(record)), "The members' new keys are not those that were proposed.") || c.OfKeys
		add(p.CutAt == nil && len(record.Abandoned) > 0, "It CUTS the log at %d entries.", record.Head.Size)
		add(p.CutAt != nil && *p.CutAt != record.Head, "It does not end the log at the CUT that was proposed, but after %d entries.", record.Head.Size)
	}
	c.OfRuling = add(!r.SameRuling, "Its RULING is another.") || c.OfRuling
	add(!s.Ruling.GiveUp.Covers(provenlog.SpansOf(provenlog.Lost(record))), "It GIVES UP entries that the ruling did not.")
	add(record.Adopted != s.Ruling.AdoptQuarantine, "It differs in the verdicts that it ADOPTS for lost ones.")
	if add(s.Effect == nil, "Who loses and gains was not known then.") {
		c.OfRuling = true
		return c
	}
	was, is := s.Effect, r.Effect
	kept := max(record.KeptIrregular, is.Kept)
	if was.FromBase && is.FromBase { // The record's count is of the whole log. The screen tells of the difference, which is no change.
		kept = is.Kept
	}
	add(kept != was.Kept, "It keeps %d irregular changes, where you were shown %d. Your report lists them.", kept, was.Kept)
	add(is.Revived != was.Revived, "It REVIVES %d changes that may be forgeries, where you were shown %d.", is.Revived, was.Revived)
	add(is.StolenApprovals != was.StolenApprovals, "It lets %d changes stand that a stolen key approved, where you were shown %d.", is.StolenApprovals, was.StolenApprovals)
	add(is.Verdicts != was.Verdicts, "It undoes other changes, as it does if a thief has written since.")
	only := func(sign string, in, other *Effect) {
		for _, line := range in.Lines {
			add(!slices.Contains(other.Lines, line), "%s %s", sign, strings.TrimSpace(line))
		}
	}
	only("-", was, is)
	only("+", is, was)
	return c
}
