package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/node/operators"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func testKey(name string) *sig.PrivateKey {
	return sig.KeyFromSeed(entry.Sum("replica test key\n", []byte(name)))
}

var (
	logKey       = testKey("log")
	trusteeKey   = testKey("trustee")
	registrarKey = testKey("registrar")
	operatorKey  = testKey("operator")
)

// A registry is replicas, four witnesses with a quorum of three, and a mirror,
// all in this process and on real sockets and disks.
type registry struct {
	t         *testing.T
	dir       string
	chain     *trust.Chain
	keys      []*sig.PrivateKey
	peers     []peer.Member
	public    []string
	witnesses map[string]*witness.Witness
	logKeys   atomic.Pointer[[]*sig.PrivateKey]
	onKeyRead atomic.Pointer[func(replica int)]
	seq       atomic.Uint64
	// intercept, if set, sees each call to a cosigner, and reports whether to let it through.
	intercept atomic.Pointer[func(cosigner string, r *http.Request) bool]
	// answerFor, if set, reports whether it has answered a call in a cosigner's place.
	answerFor atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	// onLog, if set, sees each message that a replica logs, and holds up the goroutine that logs it.
	onLog atomic.Pointer[func(message string)]
	// ahead, if set, has how far each witness's clock is ahead of the replicas'.
	ahead atomic.Pointer[map[string]time.Duration]
	// compactEvery is for the replicas that start from now on.
	compactEvery time.Duration

	mu      sync.Mutex
	running []*running
}

type running struct {
	*Replica
	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var nextHost atomic.Uint32

// listen uses a loopback host of its own, so the port stays free while its node is down.
func listen(t *testing.T) net.Listener {
	n := nextHost.Add(1)
	l, err := net.Listen("tcp", fmt.Sprintf("127.6.%d.%d:0", n/250%250, 1+n%250))
	if err != nil {
		l, err = net.Listen("tcp", "127.0.0.1:0")
	}
	check(t, err)
	return l
}

func freeAddr(t *testing.T) string {
	l := listen(t)
	defer l.Close()
	return l.Addr().String()
}

func newRegistry(t *testing.T, replicas int) *registry {
	return newRegistryUnder(t, replicas, rules.Version)
}

func newRegistryUnder(t *testing.T, replicas int, version uint32) *registry {
	return foundRegistry(t, replicas, version, true)
}

// newOldRegistry is in an epoch of the old kind, which has no votes and takes no changes.
func newOldRegistry(t *testing.T, replicas int) *registry {
	return foundRegistry(t, replicas, rules.Version, false)
}

func foundRegistry(t *testing.T, replicas int, version uint32, escrows bool) *registry {
	t.Parallel()
	g := &registry{t: t, dir: t.TempDir(), running: make([]*running, replicas), witnesses: map[string]*witness.Witness{}}
	g.logKeys.Store(&[]*sig.PrivateKey{logKey})
	config := trust.Config{
		Rules: version, LogKey: logKey.Public(),
		Trustees: []trust.Trustee{{Name: "trustee", Key: trusteeKey.Public()}}, TrusteeQuorum: 1,
		Witnesses: trust.Group{Quorum: 3}, Mirrors: trust.Group{Quorum: 1},
	}
	listeners := map[string]net.Listener{}
	for _, name := range []string{"w1", "w2", "w3", "w4"} {
		config.Witnesses.Members = append(config.Witnesses.Members, g.cosigner(name, listeners))
	}
	config.Mirrors.Members = []trust.Cosigner{g.cosigner("mirror", listeners)}
	for i := range replicas {
		g.keys = append(g.keys, testKey(fmt.Sprint("replica", i)))
		g.peers = append(g.peers, peer.Member{Key: g.keys[i].Public(), Addr: freeAddr(t)})
		g.public = append(g.public, freeAddr(t))
		config.Replicas = append(config.Replicas, "http://"+g.public[i])
	}
	pool := entry.Setup{Contacts: []entry.Contact{{Key: registrarKey.Public(), Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1}
	founding, err := found.Draft(&found.Roster{Registry: "registry.example", Config: config, Pool: pool}, nil)
	check(t, err)
	founding.Record.V2 = escrows
	founding.Record.Sign(trusteeKey)
	g.chain, err = founding.Finish(g.dir)
	check(t, err)
	for name, l := range listeners {
		g.startCosigner(name, l)
	}
	t.Cleanup(func() {
		for i := range replicas {
			g.stop(i)
		}
	})
	for i := range replicas {
		g.start(i)
	}
	return g
}

func (g *registry) cosigner(name string, listeners map[string]net.Listener) trust.Cosigner {
	listeners[name] = listen(g.t)
	return trust.Cosigner{Name: name, Key: testKey(name).Public(), URL: "http://" + listeners[name].Addr().String()}
}

func (g *registry) logger() *slog.Logger {
	watch := func(_ []string, a slog.Attr) slog.Attr {
		if f := g.onLog.Load(); f != nil && a.Key == slog.MessageKey {
			(*f)(a.Value.String())
		}
		return a
	}
	return slog.New(slog.NewTextHandler(g.t.Output(), &slog.HandlerOptions{ReplaceAttr: watch}))
}

func (g *registry) startCosigner(name string, l net.Listener) {
	gated := func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if f := g.intercept.Load(); f != nil && !(*f)(name, r) {
				http.Error(w, "down", http.StatusServiceUnavailable)
				return
			}
			if f := g.answerFor.Load(); f == nil || !(*f)(w, r) {
				h.ServeHTTP(w, r)
			}
		})
	}
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	g.t.Cleanup(func() { cancel(); wg.Wait() })
	dir, quiet := filepath.Join(g.dir, name), slog.New(slog.DiscardHandler)
	if strings.HasPrefix(name, "mirror") {
		m, err := mirror.Open(mirror.Config{Dir: dir, Key: testKey(name), Chain: g.chain, Logger: quiet})
		check(g.t, err)
		server := &http.Server{Handler: gated(m.Handler()), ReadHeaderTimeout: time.Minute}
		wg.Go(func() { _ = server.Serve(l) })
		wg.Go(func() { m.Run(ctx); _ = server.Close(); _ = m.Close() })
		return
	}
	now := func() time.Time {
		if ahead := g.ahead.Load(); ahead != nil {
			return time.Now().Add((*ahead)[name])
		}
		return time.Now()
	}
	w, err := witness.New(witness.Config{Dir: dir, Key: testKey(name), Chain: g.chain, Logger: quiet, Now: now})
	check(g.t, err)
	g.witnesses[name] = w
	wg.Go(func() { _ = w.Serve(ctx, l, gated(w.Handler())); _ = w.Close() })
}

// silence makes the named cosigners, and only those, refuse every call.
func (g *registry) silence(names ...string) {
	g.intercept.Store(new(func(name string, _ *http.Request) bool { return !slices.Contains(names, name) }))
}

func (g *registry) data(i int) string { return filepath.Join(g.dir, fmt.Sprint("replica", i)) }

func (g *registry) wipe(i int) { check(g.t, os.RemoveAll(g.data(i))) }

func (g *registry) start(i int) { g.startFrom(i, filepath.Join(g.dir, found.SeedDir)) }

// listenAt waits for an address that a stopped replica is still letting go of, as the command does.
func (g *registry) listenAt(address string) net.Listener {
	for deadline := time.Now().Add(5 * time.Second); ; time.Sleep(2 * time.Millisecond) {
		l, err := net.Listen("tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			check(g.t, err)
			return l
		}
	}
}

func (g *registry) startFrom(i int, seed string) { g.startAmong(i, seed, g.peers) }

// startAmong starts a replica that reaches the others at the addresses in peers.
func (g *registry) startAmong(i int, seed string, peers []peer.Member) {
	cfg := Config{
		Trust: g.chain, Dir: g.data(i), Seed: seed, Key: g.keys[i], Peers: peers, Logger: g.logger(), compactEvery: g.compactEvery,
		Operators: []operators.Grant{{Key: operatorKey.Public()}},
		LogKeys:   func() ([]*sig.PrivateKey, error) { return g.readLogKeys(i) },
	}
	cfg.Public, cfg.Private = g.listenAt(g.public[i]), g.listenAt(g.peers[i].Addr)
	r := &running{done: make(chan struct{})}
	var err error
	r.Replica, err = openReplica(cfg)
	check(g.t, err)
	var ctx context.Context
	ctx, r.cancel = context.WithCancel(context.Background())
	go func() {
		r.err = r.run(ctx)
		close(r.done)
	}()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.running[i] = r
}

// take removes a replica from the registry's list, and leaves it running.
func (g *registry) take(i int) *running {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.running[i]
	g.running[i] = nil
	return r
}

func (g *registry) stop(i int) {
	if r := g.take(i); r != nil {
		r.cancel()
		if <-r.done; r.err != nil {
			g.t.Errorf("replica %d: %v", i+1, r.err)
		}
	}
}

// kill stops a replica without letting it finish its round.
func (g *registry) kill(i int) {
	g.at(i).leader.Store(nil)
	g.stop(i)
}

func (g *registry) at(i int) *running {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.running[i]
}

func (g *registry) eventually(what string, ok func() bool) {
	g.t.Helper()
	for deadline := time.Now().Add(40 * time.Second); !ok(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			g.t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// leading waits for a leader that has a saved checkpoint, and returns its place.
func (g *registry) leading() (place int) {
	g.t.Helper()
	g.eventually("a replica leads", func() bool {
		for place = range g.running {
			if r := g.at(place); r != nil && r.leader.Load() != nil && r.View() != nil {
				return true
			}
		}
		return false
	})
	return place
}

// follower waits for a replica that serves and does not lead.
func (g *registry) follower() (place int) {
	g.t.Helper()
	g.eventually("a replica follows", func() bool {
		for place = range g.running {
			if r := g.at(place); r != nil && r.Status().Role == "follower" && r.Status().Leader != "" && r.View() != nil {
				return true
			}
		}
		return false
	})
	return place
}
