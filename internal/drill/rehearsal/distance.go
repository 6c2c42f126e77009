package rehearsal

import (
	"context"
	"errors"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/cluster"
)

// moveMirrorsAway puts a relay before each mirror, which holds every request for one
// round trip, and the first on a connection for two. It does not limit what is in flight,
// as TCP's window would. The recovery's trust file and sources then name the relays.
func (r *run) moveMirrorsAway() error {
	r.trust, r.relays = r.cluster.Trust, map[string]string{}
	if r.Distance == 0 {
		return nil
	}
	for _, n := range r.cluster.Mirrors {
		relay, err := r.startRelay(n.URL, nil)
		if err != nil {
			return err
		}
		n.Front = "http://" + relay.Addr
		r.relays[n.Name] = n.Front
	}
	r.trust = r.scratch("distant.trust")
	return r.writeTrust(r.trust, r.relays, r.cluster.ReplicaURLs())
}

// announceRelays restarts the mirrors with their relays as their own addresses, or no document would pass through those.
func (r *run) announceRelays(ctx context.Context) error {
	return r.restartMirrors(ctx, func(n *cluster.Node) error {
		n.Front = r.relays[n.Name]
		return nil
	})
}

// restartMirrors changes each one while all are stopped.
func (r *run) restartMirrors(ctx context.Context, change func(*cluster.Node) error) error {
	mirrors := r.cluster.Mirrors
	err := r.cluster.Stop(mirrors...)
	for _, n := range mirrors {
		err = errors.Join(err, change(n))
	}
	if err := errors.Join(err, r.cluster.Start(ctx, mirrors...)); err != nil {
		return err
	}
	return r.cluster.Wait(ctx, mirrors...)
}

// writeTrust writes a trust file in which some cosigners, by name, and the replicas have other URLs.
func (r *run) writeTrust(path string, cosigners map[string]string, replicas []string) error {
	chain, err := r.cluster.Chain()
	if err != nil {
		return err
	}
	addresses := chain.Addresses()
	addresses.Replicas = replicas
	maps.Copy(addresses.Cosigners, cosigners)
	return os.WriteFile(path, chain.WithAddresses(addresses).Marshal(), 0o644)
}

type handshakeKey struct{}

// startRelay returns a server whose Addr leads to a URL. If alter is set, it sees each reply first.
func (r *run) startRelay(to string, alter func(*http.Response) error) (*http.Server, error) {
	target, err := url.Parse(to)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = alter
	transport := &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
	proxy.Transport, proxy.BufferPool, proxy.ErrorLog = transport, new(relayBuffers), log.New(io.Discard, "", 0)
	server := &http.Server{
		Addr: listener.Addr().String(),
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, handshakeKey{}, sync.OnceFunc(func() { time.Sleep(r.Distance) }))
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			request.Context().Value(handshakeKey{}).(func())()
			if sleep.For(request.Context(), r.Distance) {
				proxy.ServeHTTP(w, request)
			}
		}),
	}
	go func() { _ = server.Serve(listener) }() // it ends when it is closed
	r.closers = append(r.closers, closer(transport.CloseIdleConnections), server)
	return server, nil
}

// relayBuffers are large, since the relays share the machine with what is timed.
type relayBuffers struct{ pool sync.Pool }

func (b *relayBuffers) Get() []byte {
	if buffer, ok := b.pool.Get().(*[]byte); ok {
		return *buffer
	}
	return make([]byte, 256<<10)
}

func (b *relayBuffers) Put(buffer []byte) { b.pool.Put(&buffer) }
