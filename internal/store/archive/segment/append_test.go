package segment

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
)

// extended returns a writer that has added the second chunk to a segment with the first, and has not committed.
func extended(t *testing.T, dir string) *Writer {
	w, err := Extend(dir, 1, false)
	logtest.Must(t, err)
	t.Cleanup(w.Abort)
	_, err = w.Add(1, twoChunks()[ChunkSize:], nil)
	logtest.Must(t, err)
	return w
}

func bytesOf(t *testing.T, dir string) []byte {
	b, err := os.ReadFile(path(dir, 0))
	logtest.Must(t, err)
	return b
}

// Releases up to 0.8.0 read a segment only as a Writer that keeps the earlier chunks leaves it.
func TestAnExtendedSegmentIsTheFileThatEarlierReleasesWrote(t *testing.T) {
	appended, rewritten := t.TempDir(), t.TempDir()
	write(t, appended, 0, twoChunks()[:ChunkSize])
	logtest.Must(t, os.CopyFS(rewritten, os.DirFS(appended)))
	write(t, rewritten, 1, twoChunks()[ChunkSize:])
	logtest.Must(t, extended(t, appended).Commit())
	if !bytes.Equal(bytesOf(t, appended), bytesOf(t, rewritten)) {
		t.Error("the files differ")
	}
}

func TestAReadDuringAnAppendDoesNotHideTheNewWords(t *testing.T) {
	dir, wordless := t.TempDir(), logtest.Tiny(1, 0, ChunkSize)
	write(t, dir, 0, wordless)
	w, d := extended(t, dir), NewDir(dir)
	during, err := os.Stat(path(dir, 0))
	logtest.Must(t, err)
	if n := survivors(d, 0, wordless, new(Buffer)); n != ChunkSize {
		t.Fatalf("%d earlier entries cannot be read during the append", ChunkSize-n)
	}
	// The header does not change the file's size, and may be written within one tick of its clock.
	logtest.Must(t, errors.Join(w.Commit(), os.Chtimes(path(dir, 0), during.ModTime(), during.ModTime())))
	if n := survivors(d, 1, twoChunks()[ChunkSize:], new(Buffer)); n != ChunkSize {
		t.Errorf("%d new entries cannot be read", ChunkSize-n)
	}
}

func TestAnAppendDoesNotGoThroughASymbolicLink(t *testing.T) {
	backup, node := t.TempDir(), t.TempDir()
	write(t, backup, 0, logtest.Tiny(1, 0, ChunkSize))
	before := bytesOf(t, backup)
	logtest.Must(t, os.Symlink(path(backup, 0), path(node, 0)))
	logtest.Must(t, extended(t, node).Commit())
	if !bytes.Equal(bytesOf(t, backup), before) {
		t.Error("the link's target changed")
	}
	if _, held, err := NewDir(node).Roots(0); !held[0] || !held[1] {
		t.Errorf("the node holds %v (%v)", held[:2], err)
	}
}
