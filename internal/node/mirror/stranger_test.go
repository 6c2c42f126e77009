package mirror

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestNoSignatureIsVerifiedUnderAMirrorsLock(t *testing.T) {
	f := setUpFrom(t, trusttest.Founding(7, 5, 1))
	f.save([]byte("first"))
	f.save()
	redated := trusttest.Cosign(f.signed(), time.Now().Add(time.Hour), f.chain.Current().Config.Cosigners()...)
	redated.Signatures[len(redated.Signatures)-1].Data[20] ^= 1
	own := f.signed()
	beyond := upload{own.Origin, 7, 7}.append(nil)
	for call, junk := range map[string]func(){
		addCosignedPath:   func() { _ = f.mirror.addCosigned(redated) },
		addCheckpointPath: func() { _ = f.mirror.addCheckpoint(gate.Request{Old: 1, Signed: own}) },
		addEntriesPath:    func() { _, _ = f.mirror.addEntries(bufio.NewReader(bytes.NewReader(beyond)), math.MaxUint64, 0) },
	} {
		if testenv.MostlyUnder(&f.mirror.mu, junk) {
			t.Errorf("a stranger's %s holds the lock for most of its work", call)
		}
	}
}

func TestStrangerCannotSpendARewind(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const size = 5 * segment.TileSize
	f := setUp(t)
	f.save([]byte("first"))
	f.abandon(size - 1)
	must(t, f.leader.Log.Append(logtest.Tiny(0, 1, size)))
	s := f.signed()
	f.vote()
	send := func(start, end uint64) {
		body, _, _, err := f.pusher.pack(f.leader.Log, upload{s.Origin, start, end})
		must(t, err)
		_, _ = f.pusher.send(t.Context(), addEntriesPath, body) // The log shows what came of it.
	}
	must(t, errors.Join(f.pusher.addCheckpoint(t.Context(), f.round(), s), f.rewind(1)))
	send(size-segment.TileSize, size) // true entries, far beyond the first difference
	send(1, 1)                        // nothing, towards the mirror's own checkpoint
	if send(1, size); !f.mirror.holds(s.Tree) || f.branches() != 1 {
		t.Fatalf("after the upload that the rewind was for, the mirror has %d entries and %d branches", f.mirror.archive.Log.Size(), f.branches())
	}
}

// A heldBody keeps a request's body back, as a sender can.
type heldBody struct {
	io.ReadCloser
	wait func()
}

func (b heldBody) Read(p []byte) (int, error) {
	b.wait()
	return b.ReadCloser.Read(p)
}

func TestFencedLogKeyUsesUpNothingThatTheRecoveryNeeds(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const uploads = 8 // of the largest size, which fill a key's room
	f := setUp(t)
	f.save([]byte("first"))
	pack, unnamed := packOfOne(t)

	var waiting, sending sync.WaitGroup
	waiting.Add(uploads)
	release, plain := make(chan struct{}), *f.handler.Load()
	f.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			r.ContentLength, r.Body = archive.MaxRequest, heldBody{r.Body, sync.OnceFunc(func() { waiting.Done(); <-release })}
		}
		plain.ServeHTTP(w, r)
	}))))
	for range uploads {
		sending.Go(func() {
			_, _ = archive.NewRemote(f.url, trusttest.Key("log-1"), patientClient).Post(t.Context(), addDocumentsPath, pack)
		})
	}
	waiting.Wait()
	f.handler.Store(&plain)

	f.recoverAt(1)
	change, _ := f.evidence()
	_, err := f.try(change)
	close(release)
	sending.Wait()
	must(t, err)
	if f.holds(unnamed) {
		t.Error("an upload that the old key began before the recovery was stored after it")
	}
}

func TestFenceEndsAnUploadOfDocuments(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	pack, unnamed := packOfOne(t)
	fence := func() {
		order := trusttest.Recovery(f.chain.Current(), f.signed().Tree).Fence
		must(t, f.mirror.store.Learn(trust.Bundle{Fence: order}))
	}
	body := heldBody{io.NopCloser(bytes.NewReader(pack)), sync.OnceFunc(fence)}
	_, err := f.mirror.serveAddDocuments(nil, httptest.NewRequest(http.MethodPost, addDocumentsPath, body))
	if wantStatus(t, err, http.StatusGone); f.holds(unnamed) {
		t.Error("the document was stored after the fence")
	}
}

func packOfOne(t *testing.T) ([]byte, document.Key) {
	var pack bytes.Buffer
	w := document.NewWriter(&pack)
	_, data := logtest.Evidence(5)
	key := document.Key{Index: 5, Hash: data.Hash()}
	w.Add(document.Document{Key: key, Data: data})
	must(t, w.Flush())
	return pack.Bytes(), key
}
