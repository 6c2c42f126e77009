package member

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/client/watch"
	"meridian.example/cadastre/internal/testenv"
)

// failingHook prints its input and its argument, but fails while the file that the argument names is missing.
func failingHook(leave string, warn func(error)) (*watchHook, *bytes.Buffer) {
	output := new(bytes.Buffer)
	script := `test -e "$1" || exit 3; cat; printf %s "$1"`
	return &watchHook{command: "sh", args: []string{"-c", script, "hook", leave}, output: output, retries: true, warn: warn}, output
}

func TestARunningWatchTriesItsHookAgainAndPassesTextAsText(t *testing.T) {
	testenv.Slow(t)
	leave, warnings := filepath.Join(t.TempDir(), "$(exit 9) *"), 0
	hook, output := failingHook(leave, func(error) {
		warnings++
		if err := os.WriteFile(leave, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	})
	event := watch.Event{Index: 7, Says: "$(id) `id` '\"\n{\"index\":8}\x1b[2J"}
	if err := hook.deliver(t.Context(), event, func() {}); err != nil || warnings != 1 {
		t.Fatalf("after %d warnings: %v", warnings, err)
	}
	line, argument, _ := bytes.Cut(output.Bytes(), []byte("\n"))
	var told watch.Event
	if err := json.Unmarshal(line, &told); err != nil || told.Says != event.Says || string(argument) != leave {
		t.Errorf("the program was given %q: %v", output, err)
	}
}

func TestAWatchThatIsStoppedWhileItsHookFailsDoesNotPassTheEvent(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	hook, _ := failingHook(filepath.Join(t.TempDir(), "never"), func(error) { stop() })
	if err := hook.deliver(ctx, watch.Event{}, func() {}); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestAHookThatPrintsTakesItsEventAlthoughTheOutputIsBroken(t *testing.T) {
	unread, broken, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer broken.Close()
	unread.Close()
	hook := &watchHook{command: "sh", args: []string{"-c", "cat && head -c 200000 /dev/zero"}, output: broken}
	if err := hook.deliver(t.Context(), watch.Event{}, func() {}); err != nil {
		t.Error(err)
	}
}
