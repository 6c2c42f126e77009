package known

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

// releases builds, once each, the earlier programs that some scripts run.
var releases = map[string]func() error{
	"0.7.0":  releaseAt("0.7.0", "9f1ea945"),
	"0.11.0": releaseAt("0.11.0", "a854c584"),
}

func releaseAt(version, commit string) func() error {
	return sync.OnceValue(func() error {
		const script = `mkdir -p "$1/source" && git -C ../../.. archive "$2" | tar -x -C "$1/source" && go build -C "$1/source" -o "$1" ./cmd/cadastre`
		out, err := exec.CommandContext(context.Background(), "sh", "-c", script, "sh", filepath.Join(programs, version), commit).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w\n%s", err, out)
		}
		return nil
	})
}

func buildReleasesFor(t *testing.T, script string) {
	t.Helper()
	text, err := os.ReadFile(script)
	if err != nil {
		t.Fatal(err)
	}
	for version, build := range releases {
		if !strings.Contains(string(text), "release('"+version+"')") {
			continue
		}
		if err := build(); err != nil {
			testenv.Lacks(t, "release %s is built from the repository's history: %v", version, err)
		}
	}
}
