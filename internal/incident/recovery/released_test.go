package recovery

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheAnswersOfEveryReleaseStillOpen(t *testing.T) {
	paths, _ := filepath.Glob("../../e2e/formats/testdata/*/audit/answers")
	if len(paths) == 0 {
		t.Fatal("there is no data set")
	}
	for _, path := range paths {
		file, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if answers, err := parseAnswers(file); err != nil || len(answers) < 3 {
			t.Errorf("%s gives %d answers: %v", path, len(answers), err)
		}
	}
}
