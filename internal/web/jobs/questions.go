package jobs

import (
	"errors"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/registry/precheck"
)

// A Question is what the command line would have refused until it was given a flag.
type Question struct {
	Text    string   `json:"text"`
	Choices []Choice `json:"choices"`
}

type Choice struct {
	Label  string `json:"label"`
	Answer string `json:"answer"`
}

// answers are the choices that a person has made for one request.
type answers []string

func (a answers) give(consent precheck.Consent) bool { return slices.Contains(a, string(consent)) }

// published lists the fields that may be public. The consent names them, so it covers no field that was added after the question.
func (a answers) published() (names []string) {
	for _, answer := range a {
		if list, ok := strings.CutPrefix(answer, string(precheck.Publish)+":"); ok {
			names = append(names, list)
		}
	}
	return names
}

var labels = map[precheck.Consent]string{
	precheck.Replace:         "Replace it",
	precheck.KeepAssignments: "Keep them, for the new holder",
	precheck.DropAssignments: "Drop them with the transfer",
	precheck.Publish:         "Publish them for good",
}

// question returns nil unless a further answer would lift err.
func (a answers) question(err error) *Question {
	stop, ok := errors.AsType[*precheck.Stop](err)
	if !ok || len(stop.LiftedBy) == 0 || slices.ContainsFunc(stop.LiftedBy, a.give) {
		return nil
	}
	text, of := plain(stop.Reason), ""
	if len(stop.Fields) > 0 {
		text, of = text+": "+strings.Join(stop.Fields, ", "), ":"+strings.Join(stop.Fields, ",")
	}
	q := &Question{Text: sentence(text)}
	for _, consent := range stop.LiftedBy {
		q.Choices = append(q.Choices, Choice{labels[consent], string(consent) + of})
	}
	return q
}
