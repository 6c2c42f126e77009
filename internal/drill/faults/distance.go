package faults

import (
	"net"
	"slices"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
)

// distance returns how long bytes take to travel one way. Unlike a delay, it
// does not limit how many are on their way at once.
func (n *network) distance(w way) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.distances[w] + n.roundTrips.oneWay(w)
}

func (n *network) lag(node *cluster.Node) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	if lags := n.lags[node]; lags != nil {
		return lags[n.rounds%len(lags)]
	}
	return 0
}

// A delayedWriter writes to a connection in order, each write after its own time.
type delayedWriter struct {
	to      net.Conn
	queue   chan inFlight // nil until a write has to wait
	arrived chan struct{}
}

type inFlight struct {
	due   time.Time
	bytes []byte
}

func (w *delayedWriter) write(b []byte, after time.Duration) error {
	if w.queue == nil && after == 0 {
		_, err := w.to.Write(b)
		return err
	}
	if w.queue == nil {
		w.queue, w.arrived = make(chan inFlight, 256), make(chan struct{})
		go w.deliver()
	}
	w.queue <- inFlight{time.Now().Add(after), slices.Clone(b)}
	return nil
}

func (w *delayedWriter) deliver() {
	defer close(w.arrived)
	for f := range w.queue {
		time.Sleep(time.Until(f.due))
		_, _ = w.to.Write(f.bytes) // the pump of the other direction sees a broken connection
	}
}

// flush waits for the bytes that are on their way.
func (w *delayedWriter) flush() {
	if w.queue != nil {
		close(w.queue)
		<-w.arrived
	}
}
