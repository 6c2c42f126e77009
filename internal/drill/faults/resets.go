package faults

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/cluster"
)

// A reset breaks a connection under its caller. The other end may not hear of
// it, and then gets what the caller last wrote long after the caller gave up.

// swallow is how long a connection takes bytes in before it is reset.
const swallow = 100 * time.Millisecond

// A pipe is one connection through a proxy. The near end dialled it.
type pipe struct {
	way
	near, far *net.TCPConn
	// late is set by a reset, and closed when the swallowed bytes may arrive. It needs network.mu.
	late <-chan struct{}
}

func (n *network) lateOf(p *pipe) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return p.late
}

// linger resets the near end, and delivers read and what followed it late.
func (n *network) linger(p *pipe, read []byte, late <-chan struct{}) {
	rest, _ := io.ReadAll(p.near) // It ends at the reset's deadline.
	abort(p.near)
	<-late
	if n.cross(p.way, 0) {
		_, _ = p.far.Write(append(read, rest...)) // The far end may have given up too.
		sleep.For(n.ctx, time.Second)             // Closing at once would cancel the calls.
	}
}

func abort(c *net.TCPConn) {
	_ = c.SetLinger(0) // If it fails, the close is only more polite.
	_ = c.Close()
}

// reset breaks the connections between replicas: all, or those to the one that
// last called a cosigner. With a nil late, both ends hear of it at once.
func (n *network) reset(onlyToLeader bool, late <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for p := range n.pipes {
		switch {
		case p.from.Role != cluster.Replica || p.to.Role != cluster.Replica || p.late != nil || onlyToLeader && p.to != n.asker:
		case late == nil:
			abort(p.near)
			abort(p.far)
		default:
			p.late = late
			_ = p.near.SetReadDeadline(time.Now().Add(swallow)) // It fails only if the connection has ended.
		}
	}
}

// keepResetting resets connections until stop is called. Of the bytes that are
// swallowed, some arrive within a second, and the rest when last is closed.
func (r *run) keepResetting(last <-chan struct{}) (stop func()) {
	random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
	stopped := make(chan struct{})
	upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
	var wg sync.WaitGroup
	wg.Go(func() {
		for {
			late := last
			switch random.IntN(4) {
			case 0:
				late = nil
			case 1:
				soon := make(chan struct{})
				time.AfterFunc(upTo(time.Second), func() { close(soon) })
				late = soon
			}
			r.network.reset(random.IntN(5) > 0, late)
			select {
			case <-stopped:
				return
			case <-time.After(2*swallow + upTo(500*time.Millisecond)):
			}
		}
	})
	return func() {
		close(stopped)
		wg.Wait()
	}
}

func (r *run) resets() (activeFault, error) {
	last := make(chan struct{})
	stop := r.keepResetting(last)
	return activeFault{"between replicas", func() error {
		stop()
		close(last)
		return nil
	}}, nil
}

// resetsWithoutQuorum has requests arrive once writes have resumed, when the
// changes in them have been refused.
func (r *run) resetsWithoutQuorum() (activeFault, error) {
	last := make(chan struct{})
	stop := r.keepResetting(last)
	b, err := r.longQuorumLoss()
	stop()
	if err != nil {
		close(last)
		return b, err
	}
	return activeFault{b.detail, func() error {
		err := b.lift()
		r.load.Calm(r.ctx)
		close(last)
		return errors.Join(err, r.heal())
	}}, nil
}
