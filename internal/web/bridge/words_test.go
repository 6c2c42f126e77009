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
	for _, dir := range []string{"rules", "history", "notice", "client/internal/headfile", "internal/incident/verifying", "internal/node/replica/holds"} {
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
