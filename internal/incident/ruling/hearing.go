// Package ruling reads the trustees' draft ruling, and works out what it does.
//
// A Draft is resolved against the head and the witnesses (draft.go, dates.go). After the replay a Hearing
// finds the irregular changes (irregular.go, lapsed.go, doubt.go), carries out the decision on them (decide.go, void.go), and
// lists the forgeries that the ruling would make valid (revived.go), by a replay without it (unruled.go).
package ruling

import (
	"context"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker"
	"meridian.example/cadastre/trust"
)

// A Hearing works out what a draft ruling does to a log that has been replayed under it, and adds that to the findings.
type Hearing struct {
	Chain *trust.Chain
	Draft Draft
	// Irregular, if set, overrides the Draft's decision on irregular changes.
	Irregular findings.Decision
	// ForRecord says that a recovery acts on the outcome. Keep then covers only what the findings in Dir have shown.
	ForRecord bool
	Findings  *findings.Findings
	Witnesses *snapshots.Set
	// TrueUntil is seals.Check.TrueUntil.
	TrueUntil func(ctx context.Context, first, end uint64, decides bool) (uint64, error)

	// Input and Options gave Replay, by reading Entries. Decide replaces Replay if it voids more.
	Input   replay.Log
	Options replay.Options
	Entries *provenlog.Log
	Replay  *replay.Result
	// Earlier, if set, is an earlier hearing's Unruled.
	Earlier *Unruled
	// Counted, if set, returns an earlier Unruled.Replay of a prefix of this log, or nil.
	Counted func() *replay.Result
	// Decided, if set, is what Decide made of Options.From.
	Decided *replay.Result
	// Allowance, unless nil, replaces that of a replay without the ruling.
	Allowance *replay.Cost

	// Dir is the audit's directory.
	Dir  string
	Pool *worker.Pool
	Log  *progress.Log

	// Undecided is Replay as it was before Decide voided any irregular change.
	Undecided *replay.Result
	// Unruled is nil if the hearing needed no replay without the ruling.
	Unruled *Unruled
	// UnruledRoot is that of the head's state without the ruling, or zero if no replay has given it.
	UnruledRoot entry.Hash

	// fork and rulingStart are taken from Undecided, for each replay without the ruling.
	fork        *replay.Fork
	rulingStart *replay.Result
	// whole is what withLostEntries gave, when Replay was wholeFor.
	whole    *wholeLog
	wholeFor *replay.Result
}
