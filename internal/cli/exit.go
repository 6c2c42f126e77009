package cli

import (
	"fmt"
	"strings"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/incident/findings"
)

// The exit statuses that scripts rely on, beside 1 for any other failure. The errors of
// packages audit and ceremony use the same numbers.
const (
	statusRefused = 2
	statusUnknown = 3
	// statusFound says that a check ran to its end, and found something wrong.
	statusFound = findings.FoundStatus
	// statusSavedThenFailed differs from 1, which would say that nothing was sent.
	statusSavedThenFailed = 5
)

// writeError sets the exit status, by which a script tells the outcomes apart.
type writeError struct{ error }

func (e writeError) ExitCode() int {
	switch client.OutcomeOf(e.error) {
	case api.Unknown:
		return statusUnknown
	case api.Saved: // and then set aside by a recovery
		return statusFound
	}
	return statusRefused
}

// savedError is a failure on this machine after the registry saved the change.
type savedError struct{ error }

func (savedError) ExitCode() int { return statusSavedThenFailed }

// afterSaving marks err, if any, as having come after the save.
func afterSaving(saved string, err error) error {
	if err == nil {
		return nil
	}
	return savedError{fmt.Errorf("%s, but then: %w", saved, err)}
}

// wrongRecord ends a check that ran to its end.
type wrongRecord struct{ reasons []string }

func (w wrongRecord) Error() string {
	return "the record is WRONG, so do not sign it: " + strings.Join(w.reasons, "; ")
}

func (wrongRecord) ExitCode() int { return statusFound }

// undoneError ends a verification whose proof is sound, but of something that a recovery undid.
type undoneError struct{ epoch uint64 }

func (e undoneError) Error() string {
	return fmt.Sprintf("the proof is genuine, but what it shows does not stand after the recovery that opened epoch %d", e.epoch)
}

func (undoneError) ExitCode() int { return statusFound }
