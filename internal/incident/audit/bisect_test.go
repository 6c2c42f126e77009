package audit

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/internal/witness"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

// A sketch is a log of any length in which only the chunks that a bisection reads
// have entries: the one where it is rewritten, and the last. The others are just hashes.
type sketch struct {
	logstore.Source
	*merkle.Pyramid
	size, rewritten uint64
}

func newSketch(size, rewritten, around uint64) *sketch {
	s := &sketch{size: size, rewritten: rewritten}
	chunks := make([]merkle.Hash, size/segment.ChunkSize)
	for n := range uint64(len(chunks)) {
		chunks[n] = merkle.Leaf(s.entry(n * segment.ChunkSize))
	}
	for _, n := range []uint64{around/segment.ChunkSize - 1, around / segment.ChunkSize} {
		entries, _ := s.Read(n*segment.ChunkSize, segment.ChunkSize, nil)
		chunks[n] = merkle.RootOf(entries, 0, nil)
	}
	s.Pyramid = merkle.NewPyramid(segment.ChunkLevel, 0, chunks, nil)
	return s
}

func (s *sketch) entry(index uint64) []byte {
	e := binary.BigEndian.AppendUint64(make([]byte, 190, 198), index)
	if index >= s.rewritten {
		e[0] = 0xff
	}
	return e
}

func (s *sketch) Size() uint64 { return s.size }

func (s *sketch) Hash(level int, n uint64) (merkle.Hash, error) { return s.Pyramid.Hash(level, n) }

func (s *sketch) Hashes(level int, _ uint64, _ int) ([]merkle.Hash, error) { return s.Row(level), nil }

func (s *sketch) Read(first uint64, count int, _ *segment.Buffer) ([][]byte, error) {
	entries := make([][]byte, count)
	for i := range entries {
		entries[i] = s.entry(first + uint64(i))
	}
	return entries, nil
}

// slowWitnesses serves 28 real stores that retain a checkpoint for each chunk.
func slowWitnesses(t testing.TB, truth *sketch, roundTrip time.Duration) *witnessesUp {
	chain, dir := trusttest.Found(t, trusttest.Founding(40, 25, 0)), t.TempDir()
	e := chain.Current()
	first, err := witness.OpenSimulated(filepath.Join(dir, "first"), trusttest.Key("witness-0"), chain)
	check(t, err)
	for old, at := uint64(0), time.Unix(1e9, 0); old+segment.ChunkSize <= truth.size; old, at = old+segment.ChunkSize, at.Add(5*time.Hour) {
		tree := checkpoint.Tree{Size: old + segment.ChunkSize}
		tree.Root, _ = merkle.Root(truth, tree.Size)
		proof, _ := merkle.ProveConsistency(truth, old, tree.Size)
		_, err := first.Add(gate.Request{Old: old, Proof: proof, Signed: trusttest.Sign(e, tree)}, at)
		check(t, err)
	}
	check(t, first.Close())
	var up []trust.Cosigner
	for _, w := range e.Config.Witnesses.Members[:28] {
		check(t, os.CopyFS(filepath.Join(dir, w.Name), os.DirFS(filepath.Join(dir, "first"))))
		store, err := witness.Open(filepath.Join(dir, w.Name), trusttest.Key(w.Name), chain, slog.New(slog.DiscardHandler))
		check(t, err)
		mux := http.NewServeMux()
		witness.Routes(mux, store)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(roundTrip)
			mux.ServeHTTP(w, r)
		}))
		t.Cleanup(func() { server.Close(); _ = store.Close() })
		w.URL = server.URL
		up = append(up, w)
	}
	return &witnessesUp{chain, up}
}

// witnessesUp are those of a chain's witnesses that can be reached.
type witnessesUp struct {
	chain     *trust.Chain
	witnesses []trust.Cosigner
}

// dating returns their snapshots for a head, which may be nil.
func (w *witnessesUp) dating(t testing.TB, head *stitch.Tree) *snapshots.Set {
	addresses, heard := trust.Addresses{Cosigners: map[string]string{}}, cosigners.Heard{Last: map[string]checkpoint.Tree{}}
	for _, up := range w.witnesses {
		addresses.Cosigners[up.Name], heard.Last[up.Name] = up.URL, checkpoint.Tree{}
	}
	a := Auditor{Client: cosign.NewClient(nil), Chain: w.chain.WithAddresses(addresses), Dir: t.TempDir()}
	t.Cleanup(a.Client.Close)
	return a.snapshots(heard, head)
}

// bisectFirst bisects the first of some logs, against the head if they prove it.
func bisectFirst(t testing.TB, witnesses *witnessesUp, head checkpoint.Tree, logs ...*sketch) findings.Source {
	c := new(provenlog.Copies)
	var sources []stitch.Source
	for i, log := range logs {
		c.Opened = append(c.Opened, provenlog.NewSource(t.Context(), &archive.Copy{Name: fmt.Sprint(i), Log: log}))
		sources = append(sources, c.Opened[i])
	}
	c.Pool = stitch.NewPool(t.Context(), sources...)
	tree := c.Pool.Prove(head.Size, head.Root, stitch.Quick)
	found := bisect(c, tree, false)
	dateDepartures(t.Context(), c, witnesses.dating(t, tree), tree, true, found)
	return found[0]
}

func (s *sketch) head() checkpoint.Tree {
	skeleton, _ := logstore.SkeletonOf(s, s.size, nil)
	return checkpoint.Tree{Size: s.size, Root: skeleton.Root()}
}

func TestWithNoTrueHashesTheWitnessesStillPlaceARewrite(t *testing.T) {
	const size, at = 40_000_000, 31_234_567
	truth, rewritten := newSketch(size, size, at), newSketch(size, at, at)
	witnesses := slowWitnesses(t, truth, 0)
	f := bisectFirst(t, witnesses, truth.head(), rewritten)
	if f.Exact || f.Agreed != at-at%segment.ChunkSize || f.Probes > 16 || f.RoundTrips > 3 || f.Tainted.End != size {
		t.Errorf("alone: %+v", f)
	}
	if f = bisectFirst(t, witnesses, truth.head(), rewritten, truth); !f.Exact || f.Agreed != at || f.Probes > 28 || f.RoundTrips != 1 {
		t.Errorf("beside a true copy: %+v", f)
	}
	witnesses.witnesses = witnesses.witnesses[:9]
	if f = bisectFirst(t, witnesses, truth.head(), rewritten); f.Agreed != 0 {
		t.Errorf("nine witnesses were believed: %+v", f)
	}
}

// Ten witnesses include an honest one, but honest witnesses cosign rounds that are never saved.
func TestASourceOnADeadBranchThatTenWitnessesRetainIsNotTrue(t *testing.T) {
	testenv.Slow(t)
	const size, at = 40*segment.ChunkSize + 100, 20*segment.ChunkSize + 7
	// The true entries around the fork are unreadable, so hashes alone cannot place it exactly.
	truth, dead := newSketch(size, size, segment.ChunkSize), newSketch(size-100, at, segment.ChunkSize)
	witnesses := slowWitnesses(t, dead, 0)
	witnesses.witnesses = witnesses.witnesses[:10]
	f := bisectFirst(t, witnesses, truth.head(), dead, truth)
	const lastTrue = 21 * segment.ChunkSize // A sketch hashes only the first entry of such a chunk.
	if f.Exact || f.LastAgreed == nil {
		t.Fatalf("the witnesses did not place it: %+v", f)
	}
	if f.Agreed != lastTrue || f.LastAgreed.Size != lastTrue || f.Tainted == nil || *f.Tainted != (stitch.Span{First: lastTrue, End: dead.size}) {
		t.Errorf("it is true up to entry %d, but got %+v", lastTrue, f)
	}
}

func TestLandmarksAreAllThatTheWitnessesRetainAndNotOnePage(t *testing.T) {
	const chunks = 2*cosign.MaxRetained + 9
	const size = chunks*segment.ChunkSize + 100
	truth := newSketch(size, size, segment.ChunkSize)
	landmarks := landmarks(t.Context(), slowWitnesses(t, truth, 0).dating(t, nil))
	for i, l := range landmarks {
		if root, _ := merkle.Root(truth, l.Size); l.Size != uint64(i+1)*segment.ChunkSize || l.Root != root {
			t.Fatalf("landmark %d is %v", i, l)
		}
	}
	if len(landmarks) != chunks {
		t.Errorf("%d landmarks, want %d", len(landmarks), chunks)
	}
}

// BenchmarkBisect bisects 700 million entries, the log of 600 million changes,
// with 50 ms to each witness. Proving the head is included.
func BenchmarkBisect(b *testing.B) {
	const size, at = 700_000_000, 654_321_987
	truth, rewritten := newSketch(size, size, at), newSketch(size, at, at)
	witnesses, head := slowWitnesses(b, truth, 50*time.Millisecond), truth.head()
	for name, logs := range map[string][]*sketch{"exact": {rewritten, truth}, "no-true-hashes": {rewritten}} {
		b.Run(name, func(b *testing.B) {
			var f findings.Source
			for b.Loop() {
				if f = bisectFirst(b, witnesses, head, logs...); f.Agreed < at-segment.ChunkSize || f.Agreed > at {
					b.Fatalf("got %+v", f)
				}
			}
			b.ReportMetric(float64(f.Probes), "probes")
			b.ReportMetric(float64(f.RoundTrips), "round-trips")
		})
	}
}
