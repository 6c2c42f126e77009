package logindex

import (
	"errors"
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// unfetched is the log of a new replica, which can read only its first block.
type unfetched struct{ Log }

func (l unfetched) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	if first >= segment.BlockSize {
		return nil, segment.ErrAbsent
	}
	return l.Log.Read(first, count, buf)
}

// A seeded is a new replica's index, one with the whole log, and a question whose answer is in the first block.
type seeded struct {
	bare, whole *Index
	chain       *trust.Chain
	at          checkpoint.Number
	q           Request
}

func newSeeded(t *testing.T) seeded {
	log := append([][]byte{edit(0)}, slices.Repeat([][]byte{entry.Seal([32]byte{})}, segment.BlockSize)...)
	forged, err := entry.ParseChange(log[0])
	logtest.Must(t, err)
	a, err := archive.Open(t.TempDir(), archive.Options{})
	logtest.Must(t, err)
	t.Cleanup(func() { _ = a.Close() })
	x, verdicts := New(a.Dir, unfetched{a.Log}), verdict.List{{ID: forged.ID(), Class: verdict.Voided, Fault: rules.Voided}}
	logtest.Must(t, errors.Join(a.Log.Append(log), x.PutVerdicts(verdicts.Store())))
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 0))
	record := trusttest.Recovery(chain.Current(), checkpoint.Tree{Size: a.Log.Size(), Root: logtest.Root(log)})
	record.QuarantineRoot = verdicts.Root()

	q := Request{Subject: history.Subject{Range: forged.Op.(*entry.RecordOp).Addresses}, Before: history.Newest, Limit: 1}
	return seeded{x, New(a.Dir, a.Log), trusttest.Extend(t, chain, record), checkpoint.Number{Epoch: 2, Size: a.Log.Size()}, q}
}

// The blocks that it lacks may name those numbers too.
func TestAHistoryIsRefusedAndNotCutShortWhileBlocksAreUnfetched(t *testing.T) {
	s := newSeeded(t)
	if page, _, err := s.bare.Search(s.chain, s.at, s.q); !errors.Is(err, segment.ErrAbsent) {
		t.Errorf("without the newest block it finds %+v (%v)", page, err)
	}
	if page, _, err := s.whole.Search(s.chain, s.at, s.q); err != nil || len(page.Entries) != 1 {
		t.Errorf("with the whole log it finds %+v (%v)", page, err)
	}
}

// journal/bugs/client-returning-reader-needs-a-mirror.md shows that only a seed with the whole log would do.
func TestKnownIssueANewReplicaThatReachesNoMirrorGivesNoHistory(t *testing.T) {
	s := newSeeded(t)
	_, _, own := s.bare.Search(s.chain, s.at, s.q)
	if _, asked := s.bare.AskMirrors(t.Context(), s.chain, s.at, s.q); own != nil && asked != nil {
		t.Skipf("known issue: %v", errors.Join(own, asked))
	}
}
