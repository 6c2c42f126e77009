package findings

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// Cause is why a recovery cannot go on.
type Cause string

// The causes.
const (
	NoQuorum       Cause = "no-quorum"
	EpochOpen      Cause = "epoch-open"
	MissingEntries Cause = "missing-entries"
	Undecided      Cause = "undecided-copies"
	Scattered      Cause = "scattered-witnesses"
	TooManyLiars   Cause = "conflicting-histories"
	RivalOpening   Cause = "rival-opening"
	// BadCut is for a cut that the evidence does not allow.
	BadCut Cause = "bad-cut"
	// UndecidedIrregular is for irregular changes on which nobody has decided.
	UndecidedIrregular Cause = "irregular-changes"
	// UnmatchedRuling is for a ruling that names what the log does not hold.
	UnmatchedRuling Cause = "unmatched-ruling"
	// MissingVerdicts is for an earlier recovery's quarantine that is lost.
	MissingVerdicts Cause = "missing-verdicts"
	// FalseAdoption is for a ruling that adopts a list which it may not.
	FalseAdoption Cause = "false-adoption"
	// RevivedForgeries is for a ruling that lets a forgery take effect, and does not say so.
	RevivedForgeries Cause = "revived-forgeries"
	// BadUpkeep is for an earlier upkeep that continued from another history than the witnesses had cosigned.
	BadUpkeep Cause = "bad-upkeep"
)

// A Refusal says why the evidence supports no recovery, and what would.
type Refusal struct {
	Cause  Cause  `json:"cause"`
	Reason string `json:"reason"`
	WayOn  string `json:"way_on"`
	// GiveUp is the missing entries that a ruling would have to name.
	GiveUp *GiveUp `json:"give_up,omitempty"`
	// Mirrors names those that escrowed a history which the sources lack.
	Mirrors []string `json:"mirrors,omitempty"`
	// Cuts are the heads that the trustees could name. Entries within AtRisk may have been saved, and any cut may lose them.
	Cuts   []head.Cut   `json:"cuts,omitempty"`
	AtRisk *stitch.Span `json:"at_risk,omitempty"`
	// Conflict is the evidence against the witnesses that signed two histories.
	Conflict *head.Conflict `json:"conflict,omitempty"`

	// VerdictsUnread says that a source which failed this time may have the verdicts that are missing.
	VerdictsUnread bool `json:"-"`
	// AsksAboutIrregular says that WayOn sends the reader to decide on the irregular changes.
	AsksAboutIrregular bool `json:"-"`
}

func (r *Refusal) Error() string { return fmt.Sprintf("refused: %s. %s", r.Reason, r.WayOn) }

// ExitCode tells a refusal from a failure.
func (*Refusal) ExitCode() int { return 2 }

// IsOfRuling reports whether a refusal is one that another ruling, or a decision, ends.
func (r *Refusal) IsOfRuling() bool {
	return r != nil && slices.Contains([]Cause{UndecidedIrregular, UnmatchedRuling, RevivedForgeries, FalseAdoption}, r.Cause)
}

// GiveUp names what a recovery may go on without.
type GiveUp struct {
	// Entries may be lost from the head. Any of them that a source holds is kept.
	Entries []stitch.Span `json:"entries,omitempty"`
}

// Covers reports whether every one of some spans lies within the entries that are given up.
func (g GiveUp) Covers(spans []stitch.Span) bool {
	named := stitch.Join(g.Entries)
	return !slices.ContainsFunc(spans, func(s stitch.Span) bool {
		return !slices.ContainsFunc(named, func(n stitch.Span) bool { return n.Contains(s) })
	})
}

// IsZero lets JSON leave out a list that is empty. It would otherwise be written once, and not when read and written again.
func (g GiveUp) IsZero() bool { return len(g.Entries) == 0 }
