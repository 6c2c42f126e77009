package replica

import (
	"bytes"
	"slices"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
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
	g := newRegistry(t, 1)
	saved := g.save(0, g.fresh())
	g.hold(saved)
	r, padded := g.at(0), g.fresh()
	padded.Documents = make([][]byte, 1000)
	for taken, busy := range map[int64]bool{0: false, parcelRoom - 20_000: true} {
		r.intake.undecided.Store(taken)
		var got []decision
		g.eventually("the parcel meets a leader", func() bool {
			wire := appendBatch(appendRequests(attempt{term: r.raftStatus().Term}), []server.Submission{padded, saved.Submission})
			p, err := readParcel(bytes.NewReader(wire), 1)
			check(t, err)
			p.admitted, p.decided = func() {}, func(_ int, d []decision) { got = d }
			r.intake.decideForwarded(t.Context(), p)
			return !got[0].Again && !got[1].Again
		})
		if got[0].Outcome != api.Refused || got[0].Busy != busy || busy && !got[0].Retry || r.intake.undecided.Load() != taken {
			t.Errorf("with %d bytes taken: got %+v, and %d stay taken", taken, got[0], r.intake.undecided.Load())
		}
		if busy && (got[1].Outcome != api.Saved || int64(got[1].Index) != saved.index) {
			t.Errorf("the change that was saved at %d: got %+v", saved.index, got[1])
		}
	}
}
