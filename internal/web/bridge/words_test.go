package bridge

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestEachRewordingIsOfAMessageThatExists(t *testing.T) {
	var source strings.Builder
	for _, dir := range []string{"rules", "state", "history", "notice", "client/internal/headfile", "internal/incident/verifying", "internal/node/replica/holds"} {
		files, _ := filepath.Glob(filepath.Join("../../..", dir, "*.go"))
		for _, file := range files {
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			source.Write(text)
		}
	}
	for pair := range slices.Chunk(rewordings, 2) {
		if !strings.Contains(source.String(), pair[0]) {
			t.Errorf("no message has %q any more, so the page may now show a command", pair[0])
		}
		if reworded := Reword(pair[0]); strings.Contains(reworded, "--") || strings.Contains(reworded, "cadastre") {
			t.Errorf("%q becomes %q", pair[0], reworded)
		}
	}
}

func TestGosOwnWordsDoNotReachAMember(t *testing.T) {
	for message, want := range map[string]string{
		`http://a: Get "http://a/v1": net/http: fetch() failed: TypeError: Failed to fetch`: "http://a: it could not be reached",
		`no answer: context deadline exceeded`:                                              "no answer: the time ran out",
		`"10.1": ParseAddr("10.\"1"): IPv4 address too short`:                               `"10.1": IPv4 address too short`,
		`query "Fran\u00e7a \u0410\u202e"`:                                                  `query "França \u0410\u202e"`,
	} {
		if got := Reword(message); got != want {
			t.Errorf("%s becomes %s", message, got)
		}
	}
}
