package recovery_test

import (
	"os"
	"testing"
	"time"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/recovery"
)

// atOneMirror has a round witnessed that only the first mirror gets, and that may fill the log's chunk.
func atOneMirror(t *testing.T, acrossAChunk bool) (*scene, round) {
	s := start(t, history.Standard)
	n := 7
	if acrossAChunk {
		n += int(segment.ChunkSize - s.Head.Size%segment.ChunkSize)
	}
	open := s.grow(s.planted(), "open", n, s.witnesses...)
	s.feed(open, s.mirrors[0])
	s.options.Sources.Locations = nil
	return s, open
}

func (s *scene) wantHead(want round) {
	s.Helper()
	if record := s.recover().Record; record.Head != want.Tree || record.GivesUp() {
		s.Fatalf("the head has %d of %d entries, and gives up %v", record.Head.Size, want.Size, record.Lost)
	}
}

func TestASignedRecordOutlivesTheOneMirrorThatHadItsLastRound(t *testing.T) {
	for name, acrossAChunk := range map[string]bool{"in the tail": false, "across a chunk": true} {
		t.Run(name, func(t *testing.T) {
			s, open := atOneMirror(t, acrossAChunk)
			s.options.Signatures.AtHand = nil
			s.signApart(s.waiting(recovery.FenceFile, 0), 0, 1, 2)
			s.signApart(s.waiting(recovery.RecordFile, 0), 0, 1, 2)
			setDown(true, s.mirrors[0])
			s.wantHead(open)
			if _, err := os.Stat(s.file("unsaved")); err == nil {
				t.Error("the copy is left, though the mirrors have it now")
			}
		})
	}
}

func TestAnOpeningOutlivesTheOneMirrorThatHadItsLastWholeChunk(t *testing.T) {
	s, open := atOneMirror(t, true)
	setDown(true, s.mirrors[1:]...)
	patience := s.options.Patience
	s.options.Patience = 3 * time.Second
	_, _ = s.refused(audit.NoQuorum) // once the witnesses have been shown the record
	setDown(true, s.mirrors[0])
	setDown(false, s.mirrors[1:]...)
	s.options.Patience = patience
	s.wantHead(open)
}

func TestTheReplicasSupplyTheHeadOfARecordThatNeverOpened(t *testing.T) {
	s := start(t, history.Standard)
	open := s.grow(s.planted(), "open", 7, s.witnesses...)
	s.options.Sources.Locations = []string{open.dir}
	_, chains := s.twoRecords()
	s.teach(chains[0], s.witnesses...)
	s.chain = chains[0]
	s.options = s.attempt("third")
	s.withReplica(open.dir)
	s.wantHead(open)
}
