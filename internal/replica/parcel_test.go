package replica

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/servertest"
)

// parcelOf returns a parcel of one batch, each of whose changes has so many empty documents.
func parcelOf(t *testing.T, changes, documents int) []byte {
	change := servertest.New(t).Change(&entry.AddNumbers{Range: servertest.Range("11.0.0.0/8")}, "registrar")
	return appendBatch(appendRequests(attempt{}), slices.Repeat([]server.Submission{{Change: change, Documents: make([][]byte, documents)}}, changes))
}

func TestAParcelHoldsNoMoreThanTheAPILetsThrough(t *testing.T) {
	for _, c := range []struct {
		changes, documents int
		taken              bool
	}{
		{api.MaxBulkChanges, 64, true},
		{1, 64*api.MaxBulkChanges + 1, true},
		{api.MaxBulkChanges + 1, 0, false},
		{1, 300_000, false},
		{300, 1000, false},
	} {
		if _, err := readParcel(bytes.NewReader(parcelOf(t, c.changes, c.documents)), parcelChanges); (err == nil) != c.taken {
			t.Errorf("%d changes of %d documents: got %v", c.changes, c.documents, err)
		}
	}
}

func TestAParcelIsBusyWhileUndecidedOnesFillTheRoom(t *testing.T) {
	p, err := readParcel(bytes.NewReader(parcelOf(t, 1, 1000)), 1)
	if err != nil {
		t.Fatal(err)
	}
	for taken, busy := range map[int64]bool{0: false, parcelRoom - 20_000: true} {
		in := &intake{leader: new(atomic.Pointer[leader])}
		var got decision
		in.undecided.Store(taken)
		p.admitted, p.decided = func() {}, func(_ int, d []decision) { got = d[0] }
		if in.decideForwarded(t.Context(), p); got.Busy != busy || !got.Retry || in.undecided.Load() != taken {
			t.Errorf("with %d bytes taken: got %+v, and %d stay taken", taken, got, in.undecided.Load())
		}
	}
}
