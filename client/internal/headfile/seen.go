package headfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
)

// A checkpoint that was shown, and could not be saved, leaves an empty file seen-EPOCH-SIZE. That needs no lock, and on a full disk no block.
const seenPrefix = "seen-"

func (f *File) seenPath(n checkpoint.Number) string {
	return filepath.Join(f.dir, seenPrefix+strings.Replace(n.String(), ":", "-", 1))
}

func parseSeen(name string) (checkpoint.Number, bool) {
	text, isSeen := strings.CutPrefix(name, seenPrefix)
	n, err := checkpoint.ParseNumber(strings.Replace(text, "-", ":", 1))
	return n, isSeen && err == nil
}

// MarkSeen records the number of a verified checkpoint whose head cannot be saved.
func (f *File) MarkSeen(n checkpoint.Number) error {
	mark, err := os.OpenFile(f.seenPath(n), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return Error{err}
	}
	if err := errors.Join(mark.Close(), durable.Reporting.SyncDir(f.dir)); err != nil {
		return Error{err}
	}
	f.Seen(n)
	// Clients that are running look only at the head file.
	if err := os.Chtimes(f.path(), time.Time{}, time.Now()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Error{err}
	}
	return nil
}

// Seen returns the newest number that is marked, or zero. It removes the marks below passed, which is on disk in some way.
func (f *File) Seen(passed checkpoint.Number) (newest checkpoint.Number) {
	files, _ := os.ReadDir(f.dir) // Load has just reported a directory that cannot be read.
	for _, file := range files {
		switch n, isSeen := parseSeen(file.Name()); {
		case !isSeen:
		case n.Less(passed):
			_ = os.Remove(filepath.Join(f.dir, file.Name())) // One that stays does no harm.
		case newest.Less(n):
			newest = n
		}
	}
	return newest
}
