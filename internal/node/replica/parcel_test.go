package replica

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
)

// parcelOf returns a parcel of one batch, each of whose changes has so many empty documents.
func parcelOf(t testing.TB, changes, documents int) []byte {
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

func TestAParsedParcelKeepsOnlyTheDocumentsThatDecideItsChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	evidence := make(entry.Document, entry.SaltSize)
	change := servertest.New(t).Change(&entry.AddEvidence{Range: servertest.Range("11.0.0.0/8"), Document: evidence.Hash()}, "registrar")
	kinds := [][]byte{{}, make([]byte, entry.SaltSize-1), evidence, evidence, make([]byte, entry.SaltSize+1)}
	for range 200 {
		sent := server.Submission{Change: change}
		for range random.IntN(5) {
			sent.Documents = append(sent.Documents, kinds[random.IntN(len(kinds))])
		}
		p, err := readParcel(bytes.NewReader(appendBatch(appendRequests(attempt{}), []server.Submission{sent, sent})), 1)
		check(t, err)
		for _, read := range p.batches[0] {
			if got, want := prepare(read), prepare(sent); !reflect.DeepEqual(got.fault, want.fault) || !reflect.DeepEqual(got.documents, want.documents) {
				t.Fatalf("of documents %x, the leader says %v, and not %v", sent.Documents, got.fault, want.fault)
			}
		}
	}
	p, err := readParcel(bytes.NewReader(parcelOf(t, 1, parcelDocuments)), 1)
	check(t, err)
	if kept := cap(p.batches[0][0].Documents); kept > 1 {
		t.Errorf("it has room for %d empty documents", kept)
	}
}

func BenchmarkReadParcel(b *testing.B) {
	for name, wire := range map[string][]byte{"plain": parcelOf(b, parcelChanges, 0), "empty documents": parcelOf(b, 1, parcelDocuments)} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := readParcel(bytes.NewReader(wire), 1); err != nil {
					b.Fatal(err)
				}
			}
		})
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
