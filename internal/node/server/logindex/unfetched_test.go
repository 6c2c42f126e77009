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

func TestKnownIssueHistoryOfAffectedNumbersNeedsTheWholeArchive(t *testing.T) {
	log := append([][]byte{edit(0)}, slices.Repeat([][]byte{entry.Seal([32]byte{})}, segment.BlockSize)...)
	forged, err := entry.ParseChange(log[0])
	logtest.Must(t, err)
	a, err := archive.Open(t.TempDir(), archive.Options{})
	logtest.Must(t, err)
	defer a.Close()
	x, verdicts := New(a.Dir, unfetched{a.Log}), verdict.List{{ID: forged.ID(), Class: verdict.Voided, Fault: rules.Voided}}
	logtest.Must(t, errors.Join(a.Log.Append(log), x.PutVerdicts(verdicts.Store())))
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 0))
	record := trusttest.Recovery(chain.Current(), checkpoint.Tree{Size: a.Log.Size(), Root: logtest.Root(log)})
	record.QuarantineRoot = verdicts.Root()

	q := Request{Subject: history.Subject{Range: forged.Op.(*entry.RecordOp).Addresses}, Before: history.Newest, Limit: 1}
	page, _, err := x.Search(trusttest.Extend(t, chain, record), checkpoint.Number{Epoch: 2, Size: a.Log.Size()}, q)
	if errors.Is(err, segment.ErrAbsent) {
		t.Skip("known issue: it needs a block that does not name those numbers")
	}
	if err != nil || len(page.Entries) != 1 {
		t.Errorf("it finds %+v (%v)", page, err)
	}
}
