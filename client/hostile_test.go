package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/trust"
)

// misview is a replica that serves another view than its log's.
type misview struct {
	*servertest.Registry
	view *server.View
}

func (m misview) View() *server.View { return m.view }

func serveView(t *testing.T, r *servertest.Registry, edit func(*server.View)) string {
	view := *r.View()
	edit(&view)
	return servertest.Serve(t, misview{r, &view}, server.Config{})
}

// heedless is a replica that ignores what the client says it has seen.
func heedless(t *testing.T, url string) string {
	return proxy(t, url, func(r *http.Request, forward func() (int, []byte)) (int, []byte) {
		query := r.URL.Query()
		query.Del("min")
		r.URL.RawQuery = query.Encode()
		return forward()
	})
}

func without(note []byte, names ...string) []byte {
	signed := must(checkpoint.Parse(note))
	signed.Signatures = slices.DeleteFunc(signed.Signatures, func(s checkpoint.Signature) bool { return slices.Contains(names, s.Name) })
	return signed.Bytes()
}

func TestHostileReplicaIsRejectedAndTheNextIsAsked(t *testing.T) {
	r := servertest.New(t)
	past := r.Clone()
	forged := r.Clone()
	forged.Member("THIEF", "10.1.0.0/16")
	forged.Member("FENCE", "10.2.0.0/16")
	r.Member("ALICE", "10.1.0.0/16")
	honest := r.URL()
	onLookup := func(edit func(*http.Request, func() (int, []byte)) []byte) string {
		return proxy(t, honest, func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
			if req.URL.Path != api.PathLookup {
				return forward()
			}
			return http.StatusOK, edit(req, forward)
		})
	}
	for name, hostile := range map[string]string{
		"an older checkpoint":             heedless(t, past.URL()),
		"an older state under a new head": serveView(t, r, func(v *server.View) { v.State = past.View().State }),
		"a forged state":                  serveView(t, r, func(v *server.View) { v.State = forged.View().State }),
		"a fork short of witnesses":       serveView(t, forged, func(v *server.View) { v.Checkpoint = without(v.Checkpoint, "witness-0", "witness-1") }),
		"a fork short of mirrors":         serveView(t, forged, func(v *server.View) { v.Checkpoint = without(v.Checkpoint, "mirror-0", "mirror-1") }),
		"the proof of another query": onLookup(func(req *http.Request, forward func() (int, []byte)) []byte {
			req.URL.RawQuery = "q=10.200.0.1"
			_, body := forward()
			return body
		}),
		"a cut proof": onLookup(func(_ *http.Request, forward func() (int, []byte)) []byte {
			_, body := forward()
			return body[:len(body)-1]
		}),
		"a renamed holder": onLookup(func(_ *http.Request, forward func() (int, []byte)) []byte {
			_, body := forward()
			return []byte(strings.ReplaceAll(string(body), "ALICE", "THIEF"))
		}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			holderAt(t, open(t, r.Trust, dir, honest), "10.1.0.1")
			if err := failedFind(t, r.Trust, dir, hostile, "10.1.0.1"); err == nil {
				t.Fatal("the answer was accepted")
			}
			c := open(t, r.Trust, dir, hostile, honest)
			for range 3 {
				if holder := holderAt(t, c, "10.1.0.1"); holder != "ALICE" {
					t.Fatalf("holder is %q", holder)
				}
			}
		})
	}
}

func TestEarlierSealCannotPassOffAnOldState(t *testing.T) {
	r := servertest.New(t)
	old := r.View()
	r.Member("ALICE", "10.1.0.0/16")
	hostile := serveView(t, r, func(v *server.View) {
		v.State, v.Seal, v.SealProof = old.State, old.Seal, must(tlog.ProveRecord(v.Tree.N, old.Tree.N-1, r))
	})
	if err := failedFind(t, r.Trust, t.TempDir(), hostile, "10.1.0.1"); err == nil || !strings.Contains(err.Error(), "last entry") {
		t.Errorf("got %v", err)
	}
}

func TestNewcomerShownAnOldCheckpointAsksTheOthers(t *testing.T) {
	r := servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(-time.Minute) }
	r.Member("BOB", "10.2.0.0/16")
	stale := r.Clone().URL()
	r.Clock = time.Now
	r.Member("ALICE", "10.1.0.0/16")
	honest := r.URL()
	for _, urls := range [][]string{{stale, honest}, {honest, stale}, {stale, honest}, {honest, stale}} {
		if holder := holderAt(t, open(t, r.Trust, t.TempDir(), urls...), "10.1.0.1"); holder != "ALICE" {
			t.Errorf("holder is %q", holder)
		}
	}
	if answer := must(open(t, r.Trust, t.TempDir(), stale).Find(t.Context(), "10.1.0.1")); answer.Head.Age(time.Now()) < time.Minute {
		t.Error("the answer hides its age")
	}
}

func TestCosignedForkIsRefusedWithEvidence(t *testing.T) {
	for name, longer := range map[string]bool{"at the same size": false, "at a larger size": true} {
		t.Run(name, func(t *testing.T) {
			r, dir := servertest.New(t), t.TempDir()
			fork := r.Clone()
			r.Member("ALICE", "10.1.0.0/16")
			fork.Clock = func() time.Time { return time.Now().Add(time.Minute) }
			if fork.Member("THIEF", "10.1.0.0/16"); longer {
				fork.Member("FENCE", "10.2.0.0/16")
			}
			holderAt(t, open(t, r.Trust, dir, r.URL()), "10.1.0.1")
			_, err := open(t, r.Trust, dir, fork.URL()).Find(t.Context(), "10.1.0.1")
			checkEvidence(t, r.Trust, err)
			if holder := holderAt(t, open(t, r.Trust, dir, r.URL()), "10.1.0.1"); holder != "ALICE" {
				t.Errorf("afterwards the holder is %q", holder)
			}
		})
	}
}

func TestForkWithTheSameNumberAndTimeIsNotTakenForABadProof(t *testing.T) {
	r, dir := servertest.New(t), t.TempDir()
	at := time.Now().Add(time.Hour)
	r.Clock = func() time.Time { return at }
	fork := r.Clone()
	r.Member("ALICE", "10.1.0.0/16")
	fork.Member("THIEF", "10.1.0.0/16")
	holderAt(t, open(t, r.Trust, dir, r.URL()), "10.1.0.1")
	err := failedFind(t, r.Trust, dir, fork.URL(), "10.1.0.1")
	checkEvidence(t, r.Trust, err)
}

// checkEvidence verifies a fork's file as a stranger would.
func checkEvidence(t *testing.T, chain *trust.Chain, err error) {
	t.Helper()
	fork, ok := errors.AsType[*client.ForkError](err)
	if !ok {
		t.Fatalf("got %v", err)
	}
	proven, err := must(receipt.ParseFork(must(os.ReadFile(fork.Evidence)))).Verify(chain)
	if err != nil || proven.Older != fork.Older || proven.Newer != fork.Newer {
		t.Fatalf("the evidence proves %+v: %v", proven, err)
	}
	// Within an epoch, two quorums must overlap. Across one, cosigning both is no lie.
	witnesses, oneEpoch := chain.Current().Config.Witnesses, fork.Older.Epoch == fork.Newer.Epoch
	if liars := len(proven.Liars); oneEpoch && liars < 2*witnesses.Quorum-len(witnesses.Members) || !oneEpoch && liars > 0 {
		t.Errorf("between %s and %s, the evidence names %v", fork.Older, fork.Newer, proven.Liars)
	}
}

func TestBadConsistencyProofIsNotCalledAFork(t *testing.T) {
	r, dir := servertest.New(t), t.TempDir()
	holderAt(t, open(t, r.Trust, dir, r.URL()), "10.1.0.1")
	r.Do(&entry.AddNumbers{Range: servertest.Range("AS1")}, "registrar")
	liar := proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path == api.PathConsistency {
			return http.StatusOK, must(json.Marshal(api.Consistency{Root: checkpoint.Hash{1}, Proof: []checkpoint.Hash{{2}}}))
		}
		return forward()
	})
	err := failedFind(t, r.Trust, dir, liar, "10.1.0.1")
	if _, fork := errors.AsType[*client.ForkError](err); fork || !errors.Is(err, checkpoint.ErrInconsistent) {
		t.Errorf("got %v", err)
	}
}
