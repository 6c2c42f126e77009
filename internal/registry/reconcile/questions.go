package reconcile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// A Question asks whether a holder of the dump is one of the registry's.
type Question struct {
	Kind string `json:"kind"`
	// Code ties an answer to its question.
	Code  string `json:"code"`
	About string `json:"about"`
}

// Questions stop a run until the operator has answered them.
type Questions []Question

func (all Questions) Error() string {
	counts := map[string]int{}
	for _, q := range all {
		counts[q.Kind]++
	}
	var list []string
	for _, k := range kinds {
		if counts[k.name] > 0 {
			list = append(list, fmt.Sprint(counts[k.name], " ", k.name))
		}
	}
	return fmt.Sprintf("nothing was sent, since the files leave %d question(s) about who is who (%s)", len(all), strings.Join(list, ", "))
}

// The kinds of question.
const (
	newID    = "new-id"
	keptDate = "kept-date"
	reusedID = "reused-id"
	newKey   = "new-key"
	movedKey = "moved-key"
)

type kind struct{ name, means string }

var kinds = []kind{
	{newID, "A holder's rows have another id, and their old dates. Answer same if only the id has changed, or else sold."},
	{keptDate, "Some of a holder's rows are another's, with their old dates. Answer sold if the numbers changed hands, or else same."},
	{reusedID, "An id has none of the rows that it had. Answer new if it has gone to another holder, or else same."},
	{newKey, "An id keeps rows, but not its organisation. Answer same if only the organisation's key has changed, or else sold."},
	{movedKey, "An organisation's key and an id point to different holders. Answer same if the key is right, or else new."},
}

// The answers. Sold and new both say that the pair are two holders.
const (
	unanswered = "?"
	same       = "same"
	sold       = "sold"
	isNew      = "new"
)

// A code starts with a letter, so that no spreadsheet takes it for a number.
const (
	codePrefix = "q"
	codeDigits = 20
	// everyCode stands in a code's place on the line that answers all of a kind.
	everyCode = "all"
)

var wellFormedCode = regexp.MustCompile(fmt.Sprintf("^%s[0-9a-f]{%d}$", codePrefix, codeDigits))

const preface = `# Questions from "cadastre reconcile". Put same, sold or new in the place of each ?, and run it again.
# Whoever claims a holder can read its documents, so answer same only if you know that the two are one.
# A line with "all" answers those of its kind that this file lists, and that have no answer of their own.
# Only the first three words of a line are read. An answer serves no other question, such as one about later rows.
`

// Answers are what an operator has written in a file of questions. A nil *Answers has none.
type Answers struct {
	lines  []answer
	byCode map[string]answer
}

type answer struct {
	Question
	word string
	line int
}

// ParseAnswers reads what Marshal wrote, and a person has edited.
func ParseAnswers(file []byte) (*Answers, error) {
	if !utf8.Valid(file) || bytes.IndexByte(file, 0) >= 0 {
		return nil, errors.New("it is not UTF-8 text: save it in that encoding")
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.TrimPrefix(string(file), "\ufeff"))
	a, seen := &Answers{byCode: map[string]answer{}}, map[string]answer{}
	for i, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		given, err := parseAnswer(words)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		name := given.Code
		if given.line = i + 1; name == everyCode {
			name = given.Kind
		}
		if first, ok := seen[name]; ok {
			return nil, fmt.Errorf("lines %d and %d both answer %s: remove one", first.line, given.line, name)
		}
		if seen[name] = given; given.Code != everyCode {
			a.lines = append(a.lines, given)
		}
	}
	for i := range a.lines {
		given := &a.lines[i]
		if given.word == unanswered {
			given.word = cmp.Or(seen[given.Kind].word, unanswered)
		}
		a.byCode[given.Code] = *given
	}
	return a, nil
}

func parseAnswer(words []string) (given answer, _ error) {
	given.word = strings.ToLower(words[0])
	if !slices.Contains([]string{unanswered, same, sold, isNew}, given.word) {
		return given, fmt.Errorf("it starts with %.40q, and must start with same, sold, new or ?", words[0])
	}
	if len(words) < 3 {
		return given, errors.New("an answer must be followed by its question's kind and code, as the file had them")
	}
	given.Question = Question{strings.ToLower(words[1]), strings.ToLower(words[2]), strings.Join(words[3:], " ")}
	if !slices.ContainsFunc(kinds, func(k kind) bool { return k.name == given.Kind }) {
		return given, fmt.Errorf("%.40q is not a kind of question: replace the ?, and change nothing else", words[1])
	}
	if given.Code != everyCode && !wellFormedCode.MatchString(given.Code) {
		return given, fmt.Errorf("%.40q is not a question's code: remove the line, and the next run asks again", words[2])
	}
	// The words would suggest that the line answers only the question that they describe.
	if given.Code == everyCode && given.About != "" && !strings.HasPrefix(given.About, "#") {
		return given, fmt.Errorf("%q answers every %s question, so nothing may follow it", everyCode, given.Kind)
	}
	return given, nil
}

// to returns the answer to a question. It spares a run with no answers the cost of the codes.
func (a *Answers) to(code func() string) answer {
	if a != nil {
		if given, ok := a.byCode[code()]; ok {
			return given
		}
	}
	return answer{word: unanswered}
}

// Marshal returns a file with the open questions, and every answer so far, since a run on the wrong dump must not cost those.
// An answer to all of a kind is copied to each question that it covered, so it never reaches one that the operator has not seen.
func (a *Answers) Marshal(open Questions) []byte {
	byKind := map[string][]answer{}
	for _, q := range open {
		byKind[q.Kind] = append(byKind[q.Kind], answer{Question: q, word: unanswered})
	}
	if a != nil {
		for _, given := range a.lines {
			if given.word != unanswered {
				byKind[given.Kind] = append(byKind[given.Kind], given)
			}
		}
	}
	file := []byte(preface)
	for _, k := range kinds {
		lines := byKind[k.name]
		if len(lines) == 0 {
			continue
		}
		file = fmt.Appendf(file, "\n# %s\n%s %s %s\n", k.means, unanswered, k.name, everyCode)
		for _, l := range lines {
			file = fmt.Appendf(file, "%s %s %s %s\n", l.word, l.Kind, l.Code, l.About)
		}
	}
	return file
}
