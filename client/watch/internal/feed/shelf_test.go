package feed

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
)

func TestAShelfGivesBackInOrderWhatWentToItsFile(t *testing.T) {
	const count = 3 * mostInMemory / 20_000
	s := &shelf{dir: t.TempDir()}
	defer s.close()
	logged := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 20_000+index) }
	for _, index := range append(rand.New(rand.NewPCG(1, 2)).Perm(count), 7) {
		logtest.Must(t, s.put(Entry{Index: uint64(index), Bytes: logged(index)}))
	}
	s.sort()
	if files, _ := os.ReadDir(s.dir); s.sorted != count || s.flushed == 0 || len(files) > 0 {
		t.Fatalf("it has %d entries, of which %d bytes are on disk, and leaves %v", s.sorted, s.flushed, files)
	}
	for i := range count {
		if e, err := s.get(i); err != nil || e.Index != uint64(i) || !bytes.Equal(e.Bytes, logged(i)) {
			t.Fatalf("in place %d it has entry %d: %v", i, e.Index, err)
		}
	}
}
