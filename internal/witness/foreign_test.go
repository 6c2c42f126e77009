package witness_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/checkpoint"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/internal/witness"
	"meridian.example/cadastre/internal/witness/gate"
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
