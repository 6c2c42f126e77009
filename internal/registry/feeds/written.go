package feeds

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"meridian.example/cadastre/checkpoint"
)

// checkpointInFile matches the start of vrp.json, and that of a zone.
var checkpointInFile = regexp.MustCompile(`checkpoint(?: |":")(\d+:\d+)`)

// clocksApart allows for a machine whose clock is behind the witnesses'.
const clocksApart = time.Minute

// A floor is the newest checkpoint of the files that an earlier run left. The follower's own
// directory may be older than they are, or empty, and an earlier state would bring ended routes back.
type floor struct {
	checkpoint.Number
	found  time.Time
	warned bool
}

func floorOf(dir string, files []*feedFile) *floor {
	f := &floor{found: time.Now()}
	for _, file := range files {
		if at := writtenAt(filepath.Join(dir, file.name)); f.Less(at) {
			f.Number = at
		}
	}
	return f
}

// writtenAt returns the zero number for a file that is absent, or names no checkpoint.
func writtenAt(path string) (at checkpoint.Number) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() { // to open a pipe would wait for a writer
		return at
	}
	file, err := os.Open(path)
	if err != nil {
		return at
	}
	defer file.Close()
	start, _ := io.ReadAll(io.LimitReader(file, 256))
	if match := checkpointInFile.FindSubmatch(start); match != nil {
		at, _ = checkpoint.ParseNumber(string(match[1]))
	}
	return at
}

// holdsBack reports whether a state is from before the files. Witnesses cosign no checkpoint that
// they have passed, so if they have done so since the files were found, those are another registry's.
func (f *floor) holdsBack(from Source, log *slog.Logger) bool {
	if !from.Checkpoint.Less(f.Number) || from.Cosigned.Sub(f.found) > clocksApart {
		return false
	}
	if !f.warned {
		log.Warn("the feeds stay as they are until the follower has reached their checkpoint", "feeds", f.Number, "checkpoint", from.Checkpoint)
	}
	f.warned = true
	return true
}
