package tiles

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A slowLog has one chunk, or endless ones if each block takes some time.
type slowLog struct {
	logstore.Source
	blockTime time.Duration
	blocks    atomic.Int64
}

func (l *slowLog) Read(first uint64, count int, _ *segment.Buffer) ([][]byte, error) {
	time.Sleep(l.blockTime)
	l.blocks.Add(1)
	entries := make([][]byte, count)
	if first >= segment.ChunkSize && l.blockTime == 0 {
		return entries, logstore.ErrUnavailable
	}
	for i := range entries {
		entries[i] = []byte{byte(i)}
	}
	return entries, nil
}

func askHolding(node http.Handler, query string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	node.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/"+HoldingPath+query, nil))
	return w
}

func TestAProofOfHoldingIsTheHashOfTheNonceAndTheBundles(t *testing.T) {
	nonce := [32]byte{1, 2, 3}
	hashed := nonce[:]
	for i := range segment.ChunkSize {
		hashed = append(hashed, 0, 1, byte(i))
	}
	want, node := sha256.Sum256(hashed), Handler(new(slowLog), nil)
	if got := askHolding(node, fmt.Sprintf("0?count=2&nonce=%x", nonce)).Body.String(); got != string(want[:])+strings.Repeat("\x00", 32) {
		t.Errorf("for a chunk that is held and one that is not, it gave %x", got)
	}
	for _, bad := range []string{"0?count=1&nonce=00", "0?count=0&nonce=%x", "0?count=17&nonce=%x", "-1?count=1&nonce=%x", "281474976710656?count=1&nonce=%x"} {
		if code := askHolding(node, strings.Replace(bad, "%x", fmt.Sprintf("%x", nonce), 1)).Code; code != http.StatusBadRequest {
			t.Errorf("%s got status %d", bad, code)
		}
	}
}

func TestAFloodOfCallsForProofsGetsLittleWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocks = segment.ChunkSize / segment.BlockSize
		log := &slowLog{blockTime: 3 * holdingTime / 4 / blocks}
		node := Handler(log, nil)
		var flood sync.WaitGroup
		var proofs, refused atomic.Int64
		for range 50 {
			flood.Go(func() {
				if reply := askHolding(node, fmt.Sprintf("0?count=16&nonce=%x", [32]byte{})); reply.Code == http.StatusTooManyRequests {
					refused.Add(1)
				} else {
					proofs.Add(int64(reply.Body.Len() / len(HoldingProof{})))
				}
			})
		}
		flood.Wait()
		if refused.Load() != 50-holdingTurns || proofs.Load() != 2*holdingTurns || log.blocks.Load() != proofs.Load()*blocks {
			t.Errorf("%d calls were refused, and %d blocks were read for %d proofs", refused.Load(), log.blocks.Load(), proofs.Load())
		}
	})
}
