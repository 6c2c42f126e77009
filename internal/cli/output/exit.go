package output

import (
	"meridian.example/cadastre/internal/incident/findings"
)

// The exit statuses that scripts rely on, beside 1 for any other failure. The errors of
// packages audit and ceremony use the same numbers.
const (
	StatusRefused = 2
	StatusUnknown = 3
	// StatusFound says that a check ran to its end, and found something wrong.
	StatusFound = findings.FoundStatus
	// StatusSavedThenFailed differs from 1, which would say that nothing was sent.
	StatusSavedThenFailed = 5
)
