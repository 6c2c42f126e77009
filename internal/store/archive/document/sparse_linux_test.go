package document

import (
	"errors"
	"os"
	"testing"
)

func TestSparsePackIsReadToItsEndWithoutItsHoles(t *testing.T) {
	const hole = 1 << 40
	dir := t.TempDir()
	open(t, dir, doc(1))
	f, err := os.OpenFile(packPath(dir, 0), os.O_WRONLY, 0)
	must(t, err)
	// The second head begins with zeros, which lie in the hole.
	_, err = f.WriteAt(appendFrame(nil, doc(2))[7:], hole)
	must(t, errors.Join(err, f.Truncate(2*hole), f.Close()))
	if n := held(NewDir(dir), doc(1), doc(2)); n != 2 {
		t.Errorf("%d of 2 documents are found", n)
	}
}
