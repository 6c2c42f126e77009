package witness_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
	tt "meridian.example/cadastre/internal/trusttest"
)

func TestDamagedFileOfAnotherLogStopsOnlyThatLog(t *testing.T) {
	dir := t.TempDir()
	key := checkpoint.Key{Name: "log.example", Type: checkpoint.LogKey, Public: tt.Key("other").Public()}
	signed := checkpoint.NewSigner(key.Name, tt.Key("other")).Sign(log.Tree(20))
	path := filepath.Join(dir, "logs", witness.OriginHash(key.Name))
	must(t, os.MkdirAll(filepath.Dir(path), 0o755))
	must(t, os.WriteFile(path, []byte("rot"), 0o644))
	w, err := witness.New(witness.Config{Dir: dir, Key: tt.Key("w"), Name: "w", Logs: []checkpoint.Key{key}})
	must(t, err)
	defer func() { must(t, w.Close()) }()
	for _, want := range []int{http.StatusServiceUnavailable, http.StatusConflict} {
		if reply := call(w.Handler(), "POST", "/add-checkpoint", bytes.NewReader(gate.Request{Signed: signed}.Marshal())); reply.Code != want {
			t.Errorf("got %d, not %d: %s", reply.Code, want, reply.Body)
		}
		must(t, os.WriteFile(path, signed.Bytes(), 0o644))
	}
}

func TestLogThatChangesItsKeyKeepsOneHistory(t *testing.T) {
	var keys []checkpoint.Key
	for _, name := range []string{"old", "new"} {
		keys = append(keys, checkpoint.Key{Name: "log.example", Type: checkpoint.LogKey, Public: tt.Key(name).Public()})
	}
	w, err := witness.New(witness.Config{Dir: t.TempDir(), Key: tt.Key("w"), Name: "w", Logs: keys})
	must(t, err)
	defer func() { must(t, w.Close()) }()
	sign := func(key string, l tt.Log, size uint64) *checkpoint.Signed {
		return checkpoint.NewSigner("log.example", tt.Key(key)).Sign(l.Tree(size))
	}
	for i, step := range []struct {
		req  gate.Request
		want int
	}{
		{gate.Request{Signed: sign("old", log, 20)}, http.StatusOK},
		{gate.Request{Old: 20, Proof: fork.Proof(20, 30), Signed: sign("new", fork, 30)}, http.StatusUnprocessableEntity},
		{gate.Request{Old: 20, Proof: log.Proof(20, 30), Signed: sign("new", log, 30).With(sign("old", fork, 30).Signatures...)}, http.StatusForbidden},
		{gate.Request{Old: 20, Proof: log.Proof(20, 30), Signed: sign("new", log, 30)}, http.StatusOK},
	} {
		if reply := call(w.Handler(), "POST", "/add-checkpoint", bytes.NewReader(step.req.Marshal())); reply.Code != step.want {
			t.Errorf("step %d: got %d, not %d: %s", i, reply.Code, step.want, reply.Body)
		}
	}
}

func TestSettingsThatTlogCosignatureForbidsAreRefused(t *testing.T) {
	chain := tt.Found(t, tt.Founding(7, 5, 0))
	for _, c := range []struct{ name, origin, want string }{
		{"", strings.Repeat("o", 255), ""},
		{"witness-0", "log.example", ""},
		{"", strings.Repeat("o", 256), "allows 255"},
		{"second.example", "log.example", "key of its own"},
	} {
		key := checkpoint.Key{Name: c.origin, Type: checkpoint.LogKey, Public: tt.Key("other").Public()}
		w, err := witness.New(witness.Config{Dir: t.TempDir(), Key: tt.Key("witness-0"), Chain: chain, Name: c.name, Logs: []checkpoint.Key{key}})
		if err == nil {
			must(t, w.Close())
		}
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("name %q, origin of %d bytes: got %v, want %q", c.name, len(c.origin), err, c.want)
		}
	}
}
