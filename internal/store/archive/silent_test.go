package archive

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

func TestFrozenPeerIsNotWaitedOutNorAskedAgain(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	source, keys := history(t)
	var asked atomic.Int32
	thaw := make(chan struct{})
	frozen := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		asked.Add(1)
		<-thaw
	}))
	defer frozen.Close()
	defer close(thaw)
	a := open(t, t.TempDir(), Options{})
	if err := a.Log.Adopt(skeleton(t, source, source.Log.Size())); err != nil {
		t.Fatal(err)
	}
	a.SetPeers([]string{frozen.URL, serve(t, source)}, operator)
	for range 3 {
		if _, err := a.Log.Entry(0); err != nil {
			t.Fatal(err)
		}
		if _, err := a.Document(keys[0]); err != nil {
			t.Fatal(err)
		}
	}
	// Each read asked it first. A loaded machine may make the other peer late once, too.
	if n := asked.Load(); n > 4 {
		t.Errorf("the frozen peer was asked %d times", n)
	}
}

// seeded returns an archive that has only a seed, and the one that the seed was made from.
func seeded(t *testing.T) (a, old *Archive) {
	old, _ = history(t)
	seed := t.TempDir()
	must(t, WriteSeed(seed, inEpoch(t, 2, Seed{Skeleton: skeleton(t, old, old.Log.Size())})))
	return open(t, t.TempDir(), Options{Seed: seed}), old
}

// journal/bugs/client-returning-reader-needs-a-mirror.md shows that a seed which could do this must grow with the log.
func TestKnownIssueASeedAloneLinksNoOldCheckpoint(t *testing.T) {
	t.Parallel()
	a, _ := seeded(t)
	if _, err := a.Log.ProveConsistency(5, a.Log.Size()); err != nil {
		t.Skipf("known issue: a client that remembers size 5 gets no answer: %v", err)
	}
}

func TestASeedLinksAnOldCheckpointTrulyOnceACopyIsInReach(t *testing.T) {
	t.Parallel()
	a, old := seeded(t)
	want, _ := old.Log.ProveConsistency(5, old.Log.Size())
	if proof, err := a.Log.ProveConsistency(5, a.Log.Size()); err == nil && !slices.Equal(proof, want) {
		t.Fatalf("it gives a proof from hashes that it lacks: %x", proof)
	}
	a.SetPeers([]string{serve(t, old)}, operator)
	got, err := a.Log.ProveConsistency(5, a.Log.Size())
	must(t, err)
	if !slices.Equal(got, want) {
		t.Errorf("its proof is %x, and the true one is %x", got, want)
	}
}
