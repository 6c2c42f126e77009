package replica

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/store/statesync"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// An unreadReply holds up its first write until ctx ends.
type unreadReply struct {
	http.ResponseWriter
	ctx   context.Context
	built *atomic.Int64
}

func (w unreadReply) Write([]byte) (int, error) {
	w.built.Add(1)
	<-w.ctx.Done()
	return 0, w.ctx.Err()
}

func callBy(ctx context.Context, key sig.PublicKey, method, path string) *http.Request {
	req := httptest.NewRequestWithContext(ctx, method, path, nil)
	name := pkix.Name{CommonName: fmt.Sprint("cadastre rules ", rules.Version)}
	req.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{PublicKey: ed25519.PublicKey(key[:]), Subject: name}}}
	return req
}

func TestUnreadRepliesDoNotPileUpAtThePrivatePort(t *testing.T) {
	testenv.Slow(t)
	const calls = 200
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	routes := g.at(0).privateRoutes()
	for path, method := range map[string]string{
		newestPath: "POST", droppedPath: "POST", statesync.Path + "offer": "POST",
		"/log/checkpoint": "GET", "/archive/epochs/1": "GET",
		operator.PathReport: "GET", operator.PathMetrics: "GET", operator.PathHeap: "GET",
	} {
		ctx, hangUp := context.WithCancel(t.Context())
		var built atomic.Int64
		var open sync.WaitGroup
		for range calls {
			open.Go(func() {
				routes.ServeHTTP(unreadReply{httptest.NewRecorder(), ctx, &built}, callBy(ctx, g.keys[1].Public(), method, path))
			})
		}
		g.eventually("a reply is built", func() bool { return built.Load() > 0 })
		other := httptest.NewRecorder()
		routes.ServeHTTP(other, callBy(ctx, g.keys[2].Public(), method, path))
		time.Sleep(100 * time.Millisecond) // for any that are not held back
		if n := built.Load(); n > calls/4 || other.Code != http.StatusOK {
			t.Errorf("%s holds %d of %d replies, and another key gets %d", path, n, calls, other.Code)
		}
		hangUp()
		open.Wait()
	}
}
