// Package witnesstest runs real witnesses inside a test, on loopback ports and
// temporary directories, with the keys of package trusttest.
package witnesstest

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// A Node is one witness. It keeps its port while it is stopped, and then drops
// every request.
type Node struct {
	trust.Cosigner
	Dir     string
	Chain   *trust.Chain     // its trust file
	Witness *witness.Witness // nil while it is stopped
	// Wrap, if set before Start, returns the handler to serve in place of the honest one.
	Wrap func(*witness.Witness) http.Handler

	t       testing.TB
	handler atomic.Pointer[http.Handler]
	muted   atomic.Bool
	stop    func()
}

// New gives each witness of chain's newest epoch a port, and starts none. It
// returns the chain with their addresses.
func New(t testing.TB, chain *trust.Chain) (*trust.Chain, []*Node) {
	t.Helper()
	dir := t.TempDir()
	addresses := chain.Addresses()
	if addresses.Cosigners == nil {
		addresses.Cosigners = map[string]string{}
	}
	var nodes []*Node
	for _, w := range chain.Current().Config.Witnesses.Members {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		n := &Node{Cosigner: w, Dir: filepath.Join(dir, w.Name), t: t}
		n.URL = "http://" + listener.Addr().String()
		server := &http.Server{Handler: n, ReadHeaderTimeout: 5 * time.Second}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() {
			_ = server.Close()
			n.Stop()
		})
		nodes = append(nodes, n)
		addresses.Cosigners[w.Name] = n.URL
	}
	chain = chain.WithAddresses(addresses)
	for _, n := range nodes {
		n.Chain = chain
	}
	return chain, nodes
}

func (n *Node) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h := n.handler.Load()
	if h == nil || n.muted.Load() {
		panic(http.ErrAbortHandler)
	}
	(*h).ServeHTTP(w, r)
}

// Mute makes a running node answer as if it were stopped, or ends that.
func (n *Node) Mute(muted bool) { n.muted.Store(muted) }

// Start starts nodes as the witness command does. They then relearn from each other.
func Start(nodes ...*Node) {
	for _, n := range nodes {
		w, err := witness.New(witness.Config{Dir: n.Dir, Key: trusttest.Key(n.Name), Chain: n.Chain})
		if err != nil {
			n.t.Fatal(err)
		}
		handler := w.Handler()
		if n.Wrap != nil {
			handler = n.Wrap(w)
		}
		n.handler.Store(&handler)
		n.Witness, n.stop = w, w.StartRelearning(context.Background())
	}
}

// Stop stops the node, if it runs.
func (n *Node) Stop() {
	if n.Witness == nil {
		return
	}
	n.handler.Store(nil)
	n.stop()
	if err := n.Witness.Close(); err != nil {
		n.t.Error(err)
	}
	n.Witness = nil
}

// Ready reports whether the node has finished relearning.
func (n *Node) Ready() bool {
	g := n.Witness.Store().State()
	return g.Ready()
}

// Wait returns once the nodes are ready.
func Wait(nodes ...*Node) {
	deadline := time.Now().Add(2 * time.Minute)
	for _, n := range nodes {
		for !n.Ready() {
			if time.Now().After(deadline) {
				n.t.Fatalf("%s never finished relearning", n.Name)
			}
			time.Sleep(2 * time.Millisecond)
		}
	}
}

// EarlierRelease is the handler of w as releases up to 0.14.0 had it. In an epoch that does not
// escrow it cosigns whatever the log key signs, so that a test can set up what such a witness left.
func EarlierRelease(w *witness.Witness) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", w.Handler())
	mux.Handle("POST /add-checkpoint", witness.Handler(func(rw http.ResponseWriter, r *http.Request) ([]byte, error) {
		req, err := witness.ReadRequest(rw, r)
		if err != nil {
			return nil, err
		}
		line, err := w.Store().Add(req, time.Now())
		return line.Line(), err
	}))
	return mux
}
