package witness_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
	tt "meridian.example/cadastre/internal/trusttest"
)

func TestWitnessFollowsTheSpecsOnSignatureLinesAndKeepsASecondRoot(t *testing.T) {
	const origin = "example database tree" // which no key can be named
	dir, signer := t.TempDir(), tt.Key("other log")
	key := checkpoint.Key{Name: "log.example", Type: checkpoint.LogKey, Public: signer.Public()}
	w, err := witness.New(witness.Config{Dir: dir, Key: tt.Key("w"), Name: "w.example", Logs: []checkpoint.Key{key}, Origins: map[checkpoint.Key]string{key: origin}})
	must(t, err)
	defer w.Close()
	sign := func(tree checkpoint.Tree, more ...checkpoint.Signature) *checkpoint.Signed {
		s := checkpoint.NewSigner(origin, signer).Sign(tree)
		s.Signatures[0].Name, s.Signatures[0].ID = key.Name, key.Ref().ID
		s.Signatures = append(s.Signatures, more...)
		return s
	}
	one, other := log.Tree(20), fork.Tree(20)
	var large []checkpoint.Signature
	for i := range 15 {
		large = append(large, checkpoint.Signature{Name: fmt.Sprint("pq", i), Data: make([]byte, 5000)})
	}
	for _, c := range []struct {
		what string
		old  uint64
		note *checkpoint.Signed
		want int
	}{
		{"the first root", 0, sign(one), http.StatusOK},
		{"a second root", 20, sign(other), http.StatusUnprocessableEntity},
		{"a good and a bad line by the log", 20, sign(one, sign(other).Signatures...), http.StatusForbidden},
		{"a good line twice", 20, sign(one, sign(one).Signatures...), http.StatusOK},
		{"16 signatures of 5 kB", 20, sign(one, large...), http.StatusOK},
	} {
		reply, body := httptest.NewRecorder(), gate.Request{Old: c.old, Signed: c.note}.Marshal()
		w.Handler().ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/add-checkpoint", bytes.NewReader(body)))
		if reply.Code != c.want {
			t.Errorf("%s: %d, %s", c.what, reply.Code, reply.Body)
		}
	}
	kept, err := os.ReadFile(filepath.Join(dir, "forks", witness.OriginHash(origin)))
	if !bytes.Contains(kept, sign(one).Bytes()) || !bytes.Contains(kept, sign(other).Bytes()) {
		t.Errorf("the evidence is %q: %v", kept, err)
	}
}

func TestMonitorsGetTheLastCosignatureAndAuditsTheFirst(t *testing.T) {
	chain := tt.Found(t, tt.Founding(8, 5, 0))
	self := chain.Current().Config.Witnesses.Members[0]
	store, err := witness.OpenSimulated(t.TempDir(), tt.Key(self.Name), chain)
	must(t, err)
	defer store.Close()
	first := time.Unix(1_800_000_000, 0)
	_, err = store.Add(request(chain, log, store.State().Last.Size, 10), first)
	must(t, err)
	last, err := store.Add(request(chain, log, 10, 10), first.Add(2*time.Hour))
	must(t, err)
	if got := store.Latest(); !bytes.Contains(got.Bytes(), last.Line()) {
		t.Errorf("the latest checkpoint is\n%s", got.Bytes())
	}
	retained, err := store.Retained(10, 10, 1, 1)
	must(t, err)
	if !slices.ContainsFunc(retained[0].Signatures, func(s checkpoint.Signature) bool { return s.Time().Equal(first) }) {
		t.Errorf("the retained checkpoint is\n%s", retained[0].Bytes())
	}
}
