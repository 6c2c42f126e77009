package reconcile

import (
	"fmt"
	"strings"
	"testing"
)

func question(kind string, n int) Question {
	return Question{kind, fmt.Sprintf("%s%0*x", codePrefix, codeDigits, n), fmt.Sprintf("Is the dump's %q the registry's?", fmt.Sprint("Société ", n))}
}

var sample = Questions{question(newID, 1), question(newID, 2), question(keptDate, 3)}

func sampleFile(oldNew ...string) string {
	return strings.NewReplacer(oldNew...).Replace(string((*Answers)(nil).Marshal(sample)))
}

func (a *Answers) words(questions Questions) (words string) {
	for _, q := range questions {
		words += a.to(func() string { return q.Code }).word + " "
	}
	return strings.TrimSpace(words)
}

func TestAnAnswerToAllCoversOnlyTheListedQuestionsThatHaveNoOther(t *testing.T) {
	answers, err := ParseAnswers([]byte(sampleFile("? new-id all", "same new-id all", "? new-id "+sample[1].Code, "sold new-id "+sample[1].Code)))
	if err != nil {
		t.Fatal(err)
	}
	all := append(sample[:3:3], question(newID, 4))
	for range 2 {
		if got := answers.words(all); got != "same sold ? ?" {
			t.Errorf("the answers are %s", got)
		}
		if answers, err = ParseAnswers(answers.Marshal(all[2:])); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAnswersAreReadAsPeopleSaveThem(t *testing.T) {
	clean := sampleFile("? new-id all", "same new-id all")
	for name, file := range map[string]string{
		"Windows": "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"), "CR": strings.ReplaceAll(clean, "\n", "\r"), "capitals": strings.ToUpper(clean),
		"tabs": strings.ReplaceAll(clean, " ", "\t"), "no last newline": strings.TrimSpace(clean), "a comment": strings.Replace(clean, "id all", "id all # asked", 1),
	} {
		if answers, err := ParseAnswers([]byte(file)); err != nil || answers.words(sample) != "same same ?" {
			t.Errorf("%s: got %s, %v", name, answers.words(sample), err)
		}
	}
}

func TestABadAnswerIsRefusedWithItsLine(t *testing.T) {
	first := "? new-id " + sample[0].Code
	for line, want := range map[string]string{
		"yes new-id " + sample[0].Code:    "line 8: it starts with",
		"same ? new-id " + sample[0].Code: "not a kind",
		"same new-id F36A":                "not a question's code",
		"same new-id all":                 "nothing may follow",
		"same new-id " + sample[1].Code:   "lines 8 and 9 both answer",
		"same\n":                          "line 8: an answer must be followed",
		"\xff":                            "not UTF-8",
	} {
		if _, err := ParseAnswers([]byte(sampleFile(first, line))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v", line, err)
		}
	}
}

func TestNoNameAddsALineToTheQuestions(t *testing.T) {
	forged := "x\nsame new-id all\r\u2028"
	q := question(newID, 1)
	q.About = summarize(forged, map[string]string{"organisation": forged, "org-name": forged + "\xff"}, nil)
	if answers, err := ParseAnswers((*Answers)(nil).Marshal(Questions{q})); err != nil || answers.words(Questions{q}) != unanswered {
		t.Errorf("got %s, %v", answers.words(Questions{q}), err)
	}
}

func FuzzParseAnswers(f *testing.F) {
	f.Add([]byte(sampleFile()))
	f.Add([]byte(sampleFile("? new-id all", "SAME new-id all", "? kept-date q", "sold kept-date q")))
	f.Fuzz(func(t *testing.T, file []byte) {
		answers, err := ParseAnswers(file)
		if err != nil {
			return
		}
		var asked Questions
		for _, line := range answers.lines {
			asked = append(asked, line.Question)
		}
		again, err := ParseAnswers(answers.Marshal(nil))
		if err != nil || again.words(asked) != answers.words(asked) {
			t.Errorf("the answers %s are written as %s: %v", answers.words(asked), again.words(asked), err)
		}
	})
}
