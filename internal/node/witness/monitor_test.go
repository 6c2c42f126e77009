package witness_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"meridian.example/cadastre/checkpoint"
	tt "meridian.example/cadastre/internal/trusttest"
)

func TestMonitorStillGetsTheLastCheckpointOfAClosedEpoch(t *testing.T) {
	first, nodes := running(t)
	n := nodes[0]
	must(t, add(t, n, request(first, log, 10, 20)))
	second := tt.Extend(t, first, tt.Recovery(first.Current(), log.Tree(10)))
	third := tt.Extend(t, second, tt.Recovery(second.Current(), log.Tree(11)))
	must(t, client.OpenEpoch(t.Context(), n.Cosigner, third))
	must(t, add(t, n, request(third, log, 11, 15)))

	for origin, size := range map[string]uint64{first.Current().Origin: 20, second.Current().Origin: 0, third.Current().Origin: 15, "other": 0} {
		reply := httptest.NewRecorder()
		n.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("/%x/checkpoint", sha256.Sum256([]byte(origin))), nil))
		if size == 0 && reply.Code == http.StatusNotFound {
			continue
		}
		s, err := checkpoint.Parse(reply.Body.Bytes())
		if err != nil || s.Origin != origin || s.Size != size {
			t.Fatalf("%s: status %d, %s", origin, reply.Code, reply.Body)
		}
		if _, ok := n.NoteKey().Find(s.Checkpoint, s.Signatures); !ok || len(s.Signatures) != 2 {
			t.Errorf("want the log's signature and the witness's:\n%s", reply.Body)
		}
	}
}
