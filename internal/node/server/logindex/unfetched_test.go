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

// The blocks that it lacks may name those numbers too.
func TestAHistoryIsRefusedAndNotCutShortWhileBlocksAreUnfetched(t *testing.T) {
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
	chain, at := trusttest.Extend(t, chain, record), checkpoint.Number{Epoch: 2, Size: a.Log.Size()}
	if page, _, err := x.Search(chain, at, q); !errors.Is(err, segment.ErrAbsent) {
		t.Errorf("without the newest block it finds %+v (%v)", page, err)
	}
	if page, _, err := New(a.Dir, a.Log).Search(chain, at, q); err != nil || len(page.Entries) != 1 {
		t.Errorf("with the whole log it finds %+v (%v)", page, err)
	}
}
