package delivery

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/packing"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/trusttest"
)

// A wire is one direction of a machine's link, on a bubble's clock. With no rate it takes no time.
type wire struct {
	mu      sync.Mutex
	mbit    int
	free    time.Time
	carried int
}

func (w *wire) carry(bytes int) {
	w.mu.Lock()
	if w.carried += bytes; w.free.Before(time.Now()) {
		w.free = time.Now()
	}
	if w.mbit > 0 {
		w.free = w.free.Add(time.Duration(bytes) * 8 * time.Microsecond / time.Duration(w.mbit))
	}
	arrives := w.free
	w.mu.Unlock()
	time.Sleep(time.Until(arrives))
}

// takeCount returns the bytes since the last call.
func (w *wire) takeCount() (bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	bytes, w.carried = w.carried, 0
	return bytes
}

// A machine is the sender's or a replica's. It is the listener of the latter.
type machine struct {
	*Receiver
	out, in  wire
	accepted chan net.Conn
	closed   <-chan struct{}
	// onPiece, if set, takes the replica's place whenever it is sent a piece.
	onPiece http.HandlerFunc
}

func (m *machine) handler() http.Handler {
	routes := m.routes()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if m.onPiece != nil && r.URL.Path == piecePath {
			m.onPiece(w, r)
		} else {
			routes.ServeHTTP(w, r)
		}
	})
}

func (m *machine) Accept() (net.Conn, error) {
	select {
	case conn := <-m.accepted:
		return conn, nil
	case <-m.closed:
		return nil, net.ErrClosed
	}
}
func (m *machine) Close() error   { return nil }
func (m *machine) Addr() net.Addr { return new(net.TCPAddr) }

// A network has a sender and five waiting replicas.
type network struct {
	*testing.T
	sender   machine
	replicas []*machine
	members  []peer.Member
	pumps    sync.WaitGroup
}

// inNetwork runs a test in a bubble, with links that have no limit until it sets one.
func inNetwork(t *testing.T, test func(*network)) {
	_, err := packing.Unpack(nil, packing.Pack(nil, []byte("made outside, since all tests share their channels")), pieceSize)
	check(t, err)
	synctest.Test(t, func(t *testing.T) {
		n := &network{T: t}
		t.Cleanup(n.pumps.Wait)
		for i := range 5 {
			m := &machine{Receiver: &Receiver{Seed: filepath.Join(t.TempDir(), "seed"), LogKey: logKey, Logger: quiet}, accepted: make(chan net.Conn), closed: t.Context().Done()}
			m.caller.dial = n.dialerOf(m)
			server := &http.Server{Handler: m.handler()}
			go server.Serve(m) //nolint:errcheck // it ends with the test
			t.Cleanup(func() { m.close(); _ = server.Close() })
			address := fmt.Sprintf("replica-%d:7000", i)
			n.replicas, n.members = append(n.replicas, m), append(n.members, peer.Member{Key: trusttest.Key(address).Public(), Addr: address})
		}
		test(n)
	})
}

func (n *network) newSender() *Sender {
	return newSender(n.Context(), n.dialerOf(&n.sender), n.members, progress.New(n.Output()))
}

func (n *network) dialerOf(from *machine) dialer {
	return func(_ context.Context, to peer.Member, _ bool) (net.Conn, error) {
		for i, m := range n.replicas {
			if n.members[i] == to {
				caller, callerSide := net.Pipe()
				called, calledSide := net.Pipe()
				n.pump(callerSide, calledSide, &from.out, &m.in)
				n.pump(calledSide, callerSide, &m.out, &from.in)
				select {
				case m.accepted <- called:
					return caller, nil
				case <-m.closed:
					_, _ = caller.Close(), called.Close()
				}
			}
		}
		return nil, peer.ErrUnreached
	}
}

// pump carries one direction of a connection, whose socket takes 512 KiB at once, as the system's does.
func (n *network) pump(from, to net.Conn, wires ...*wire) {
	const packet = 8 << 10
	socket := make(chan []byte, 512<<10/packet)
	n.pumps.Go(func() {
		defer close(socket)
		for {
			b := make([]byte, packet)
			size, err := from.Read(b)
			if err != nil {
				return
			}
			socket <- b[:size]
		}
	})
	n.pumps.Go(func() {
		defer to.Close()
		var broken error
		for b := range socket {
			if broken != nil {
				continue
			}
			for _, w := range wires {
				w.carry(len(b))
			}
			_, broken = to.Write(b)
		}
	})
}

func (n *network) seeded() (count int) {
	for _, m := range n.replicas {
		if m.hasSeed() {
			count++
		}
	}
	return count
}
