package stitch

import (
	"bytes"
	"sync/atomic"
	"testing"
)

// distant counts its reads, each of which would take a round trip.
type distant struct {
	tiled
	reads *atomic.Int64
}

func (s distant) NewReader() ReadFunc {
	read := s.tiled.NewReader()
	return func(first uint64, n int) ([][]byte, bool) {
		s.reads.Add(1)
		return read(first, n)
	}
}

func TestEntriesInTurnTakeOneReadForEachChunk(t *testing.T) {
	log := makeLog(2*ChunkSize + 300)
	source := distant{tiled{copyOf(log), log}, new(atomic.Int64)}
	reader := prove(t, log, source).NewReader()
	source.reads.Store(0)
	for index := 1000; index < len(log); index++ {
		if got := reader.EntryInTurn(uint64(index)); !bytes.Equal(got, log[index]) {
			t.Fatalf("entry %d is %q", index, got)
		}
	}
	if past := reader.EntryInTurn(uint64(len(log))); source.reads.Load() > 3 || past != nil {
		t.Errorf("three chunks took %d reads, and after them comes %q", source.reads.Load(), past)
	}
}
