package verifying

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/incident/findings"
)

// StatusUndecided is the exit status when a proof is genuine, but does not settle whether what it shows is right.
const StatusUndecided = 3

type undecidedError struct{ epoch uint64 }

func (e undecidedError) Error() string {
	if e.epoch == 0 {
		return "the proof is genuine, but does not show what a recovery made of each entry: give that recovery's --certificate"
	}
	return fmt.Sprintf("the proof is genuine, but the certificate of epoch %d cannot tell whether what it shows still stands: ask the registry again", e.epoch)
}

func (undecidedError) ExitCode() int { return StatusUndecided }

// DoubtOf is the error that the worst of some fates calls for, or nil.
func DoubtOf(h certified.History, fates ...certified.Fate) error {
	switch {
	case slices.ContainsFunc(fates, certified.Fate.Undone):
		return undoneError{h.Recovery.Epoch}
	case slices.ContainsFunc(fates, func(f certified.Fate) bool { return f.Standing == history.Unknown || f.Outdated }):
		return undecidedError{h.Recovery.Epoch}
	}
	return nil
}

// DescribeFate says in plain words what became of a change or an answer.
func DescribeFate(h certified.History, f certified.Fate, isAnswer bool) string {
	what := "this change"
	if isAnswer {
		what = "a change that this answer rests on"
	}
	if isAnswer && f.Standing == history.Unknown {
		return fmt.Sprintf("UNDECIDED: this answer is from before the recovery of epoch %d. Its certificate undoes none of the last changes "+
			"that the answer names, but may undo earlier ones: look it up again.\n", h.Recovery.Epoch)
	}
	v := f.Verdict
	switch f.Standing {
	case history.SetAside:
		return fmt.Sprintf("QUARANTINED: the certificate of epoch %d sets aside %s, entry %d (%s). It has no effect.\n",
			h.Recovery.Epoch, what, v.Index, v.Grounds())
	case history.Partly:
		return fmt.Sprintf("QUARANTINED IN PART: the certificate of epoch %d sets aside %s, entry %d, at %v (%s).\n",
			h.Recovery.Epoch, what, v.Index, v.Skipped, v.Grounds())
	case history.LeftOut:
		return fmt.Sprintf("LEFT OUT: %s is on a branch that is not in the log of epoch %d. It has no effect.\n", what, h.Recovery.Epoch)
	case history.GivenUp:
		return fmt.Sprintf("GIVEN UP: %s is among the entries that the trustees went on without. It has no effect.\n", what)
	case history.Kept:
		return fmt.Sprintf("Kept: the certificate of epoch %d lets %s stand.\n", h.Recovery.Epoch, what)
	case history.Unknown:
		return fmt.Sprintf("The certificate of epoch %d has no verdict on %s, but a branch was given up: `cadastre history` shows whether it is still in the log.\n",
			h.Recovery.Epoch, what)
	case history.Unaudited:
		return fmt.Sprintf("The certificate of epoch %d is older than %s, and says nothing about it.\n", h.Recovery.Epoch, what)
	}
	return ""
}

// undoneError ends a verification whose proof is sound, but of something that a recovery undid.
type undoneError struct{ epoch uint64 }

func (e undoneError) Error() string {
	return fmt.Sprintf("the proof is genuine, but what it shows does not stand after the recovery that opened epoch %d", e.epoch)
}

func (undoneError) ExitCode() int { return findings.FoundStatus }

// IsUndone reports whether a Report's Doubt is certain.
func IsUndone(doubt error) bool { return errors.As(doubt, new(undoneError)) }
