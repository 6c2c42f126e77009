package faults

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/promises"
)

// A way is one direction between two nodes, whichever of them connected.
type way struct{ from, to *cluster.Node }

type route struct {
	way
	address string
}

// A network is a proxy on every link. Like TCP, a cut holds bytes back and
// delivers them late, when it is mended.
type network struct {
	recorder *promises.Recorder
	ctx      context.Context
	cancel   context.CancelFunc

	mu         sync.Mutex
	changed    *sync.Cond
	failure    error
	proxies    map[route]string
	cuts       map[way]int
	delays     map[way]time.Duration
	pipes      map[*pipe]bool
	killSwitch *killSwitch
	// distances are described at [network.distance].
	distances  map[way]time.Duration
	roundTrips RoundTrips
	// lags are how late all that a slow node sends is, for each round in turn. Unlike a distance, a lag spares the handshake.
	lags map[*cluster.Node][]time.Duration
	// rounds counts the times that asked has grown.
	rounds int
	// narrow has the links of limited rate, with the time at which each is next free.
	narrow map[way]time.Time
	// asker is the replica that last showed a cosigner a checkpoint.
	asker *cluster.Node
	// asked is the largest log that a replica has asked to have signed, and escrowed the largest whose escrowed note it has shown.
	asked, escrowed uint64
	shown           map[promises.SeenCheckpoint]bool
	// muted is a leader that is cut off from the witnesses. What it first asks for
	// meanwhile is tentative, and need last only once a witness has signed it.
	muted     *cluster.Node
	tentative map[promises.SeenCheckpoint]bool
	// diskless are the cosigners that could store nothing since asked was this.
	diskless map[*cluster.Node]uint64
}

func newNetwork(recorder *promises.Recorder) *network {
	n := &network{
		recorder: recorder, proxies: map[route]string{}, cuts: map[way]int{}, delays: map[way]time.Duration{}, pipes: map[*pipe]bool{},
		shown: map[promises.SeenCheckpoint]bool{}, tentative: map[promises.SeenCheckpoint]bool{}, diskless: map[*cluster.Node]uint64{},
		distances: map[way]time.Duration{}, lags: map[*cluster.Node][]time.Duration{}, narrow: map[way]time.Time{},
	}
	n.changed = sync.NewCond(&n.mu)
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

// alter changes the network, and wakes whatever is held back.
func (n *network) alter(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	n.changed.Broadcast()
}

func (n *network) close() { n.alter(n.cancel) }

// err reports proxies that could not be opened.
func (n *network) err() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.failure
}

// link is the cluster's Options.Link.
func (n *network) link(from, to *cluster.Node, address string) string {
	open := n.openPipe
	if from.Role == cluster.Replica && to.Role != cluster.Replica {
		open = n.openCalls
	}
	return n.proxy(route{way{from, to}, address}, open)
}

// proxy returns the address of a route's proxy, which it opens the first time.
func (n *network) proxy(r route, open func(route) (address string, stop func() error, err error)) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.proxies[r] == "" {
		proxy, stop, err := open(r)
		if err != nil {
			n.failure = errors.Join(n.failure, err)
			return r.address
		}
		n.proxies[r] = proxy
		context.AfterFunc(n.ctx, func() { _ = stop() })
	}
	return n.proxies[r]
}

// cross waits until traffic may go one way, and reports false if it is lost.
func (n *network) cross(w way, size int) bool {
	n.mu.Lock()
	for n.cuts[w] > 0 && n.ctx.Err() == nil {
		n.changed.Wait()
	}
	delay, a := n.delays[w], n.killSwitch
	n.mu.Unlock()
	time.Sleep(delay)
	n.squeeze(w, size)
	return n.ctx.Err() == nil && a.lets(w, size)
}

// openPipe proxies bytes.
func (n *network) openPipe(r route) (address string, stop func() error, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", nil, err
	}
	go func() {
		for {
			near, err := accept(listener)
			if err != nil {
				return
			}
			go func() {
				time.Sleep(n.distance(r.way) + n.distance(way{r.to, r.from})) // TCP's handshake
				far, err := net.Dial("tcp", r.address)
				if err != nil {
					_ = near.Close()
					return
				}
				n.join(&pipe{way: r.way, near: near.(*net.TCPConn), far: far.(*net.TCPConn)})
			}()
		}
	}()
	return listener.Addr().String(), listener.Close, nil
}

// accept fails only once the listener is closed. Giving up when the drill is short
// of descriptors would cut the link for good, and the registry would get the blame.
func accept(listener net.Listener) (net.Conn, error) {
	for {
		if c, err := listener.Accept(); err == nil || errors.Is(err, net.ErrClosed) {
			return c, err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// join passes bytes both ways until either end closes, or a reset has run its course.
func (n *network) join(p *pipe) {
	n.alter(func() { n.pipes[p] = true })
	end := func() {
		n.alter(func() { delete(n.pipes, p) })
		_, _ = p.near.Close(), p.far.Close()
	}
	defer end()
	go func() {
		n.pump(p, way{p.to, p.from}, p.far, p.near)
		if n.lateOf(p) == nil {
			end()
		}
	}()
	read := n.pump(p, p.way, p.near, p.far)
	if late := n.lateOf(p); late != nil {
		n.linger(p, read, late)
	}
}

// pump returns what it has read and a reset has kept it from passing on.
func (n *network) pump(p *pipe, w way, from, to net.Conn) []byte {
	buffer := make([]byte, 32<<10)
	wire := delayedWriter{to: to}
	defer wire.flush()
	for {
		size, err := from.Read(buffer)
		if n.lateOf(p) != nil {
			return buffer[:size]
		}
		if !n.cross(w, size) || err != nil {
			return nil
		}
		if err := wire.write(buffer[:size], n.distance(w)+n.lag(w.from)); err != nil {
			return nil
		}
	}
}
