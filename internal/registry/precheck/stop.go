package precheck

import "fmt"

// A Consent is a person's word that lifts a Stop. Each is spelt as its flag is.
type Consent string

const (
	Replace         Consent = "replace"
	KeepAssignments Consent = "keep-assignments"
	DropAssignments Consent = "drop-assignments"
	Publish         Consent = "publish"
)

// A Stop is an objection whose parts are kept apart, since the page offers choices where a command names flags.
type Stop struct {
	Reason string
	// Advice is how the sentence goes on, for the command line.
	Advice string
	// LiftedBy are the consents, if any, of which one lets the request go on.
	LiftedBy []Consent
	// Fields are those that Publish would make public.
	Fields []string
}

// Stopf returns a Stop with this reason.
func Stopf(format string, args ...any) *Stop { return &Stop{Reason: fmt.Sprintf(format, args...)} }

// Then completes s with its Advice.
func (s *Stop) Then(advice string, liftedBy ...Consent) error {
	s.Advice, s.LiftedBy = advice, liftedBy
	return s
}

func (s *Stop) Error() string { return s.Reason + s.Advice }
