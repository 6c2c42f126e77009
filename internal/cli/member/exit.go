package member

import (
	"fmt"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/cli/output"
)

// writeError sets the exit status, by which a script tells the outcomes apart.
type writeError struct{ error }

func (e writeError) ExitCode() int {
	switch client.OutcomeOf(e.error) {
	case api.Unknown:
		return output.StatusUnknown
	case api.Saved: // and then set aside by a recovery
		return output.StatusFound
	}
	return output.StatusRefused
}

// savedError is a failure on this machine after the registry saved the change.
type savedError struct{ error }

func (savedError) ExitCode() int { return output.StatusSavedThenFailed }

// afterSaving marks err, if any, as having come after the save.
func afterSaving(saved string, err error) error {
	if err == nil {
		return nil
	}
	return savedError{fmt.Errorf("%s, but then: %w", saved, err)}
}

// writtenOverError says that the change which an earlier run of the command sent is saved, and that a later entry wrote over it.
type writtenOverError struct{ saved, later uint64 }

func (writtenOverError) ExitCode() int { return output.StatusFound }

func (e writtenOverError) Error() string {
	return fmt.Sprintf("this command's earlier run is saved as entry %d, but entry %d has written to the same thing since, and nothing new was sent; "+
		"look at cadastre history, and to make the change again, add --afresh", e.saved, e.later)
}
