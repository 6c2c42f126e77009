package faults

import (
	"errors"
	"fmt"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/faults/relay"
	"meridian.example/cadastre/internal/drill/promises"
)

const (
	// nodeRate and memberRate are the bytes a second of narrow links: 40 Mbit/s, and 4 Mbit/s.
	nodeRate, memberRate = 5_000_000, 500_000
	// largeDocument leaves room for the salt.
	largeDocument = entry.MaxDocument - 1024
)

// squeeze takes as long as size bytes need on a narrow link. The connections
// that go one way share it, and take turns piece by piece.
func (n *network) squeeze(w way, size int) {
	const piece = 32 << 10
	for ; size > 0; size -= piece {
		n.mu.Lock()
		free, narrow := n.narrow[w]
		if narrow {
			free = time.Now().Add(max(time.Until(free), 0) + transferTime(min(size, piece), nodeRate))
			n.narrow[w] = free
		}
		n.mu.Unlock()
		if !narrow {
			return
		}
		time.Sleep(time.Until(free))
	}
}

func transferTime(size, rate int) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(rate)
}

// narrowLinks has a document of the largest size saved while every link between nodes is narrow.
func (r *run) narrowLinks() (activeFault, error) {
	if err := errors.Join(r.bringBack(), r.heal()); err != nil {
		return activeFault{}, err
	}
	r.network.alter(func() {
		for _, from := range r.cluster.Nodes() {
			for _, to := range r.cluster.Nodes() {
				r.network.narrow[way{from, to}] = time.Now()
			}
		}
	})
	defer r.network.alter(func() { clear(r.network.narrow) })
	return r.sellWithLargeEvidence("between nodes"), nil
}

// narrowClients has a member send a document of the largest size over a narrow link, and fetch it again.
func (r *run) narrowClients() (activeFault, error) {
	if err := errors.Join(r.bringBack(), r.heal()); err != nil {
		return activeFault{}, err
	}
	for _, tap := range r.load.Taps {
		tap.Meddle(trickle)
		defer tap.Meddle(nil)
	}
	return r.sellWithLargeEvidence("to members"), nil
}

// trickle is a meddler. A request that its client gives up on the way never arrives.
func trickle(call *relay.Call, honest func(*relay.Call) *relay.Reply) *relay.Reply {
	if !sleep.For(call.Context(), transferTime(len(call.Body), memberRate)) {
		return nil
	}
	reply := honest(call)
	if reply == nil || !sleep.For(call.Context(), transferTime(len(reply.Body), memberRate)) {
		return nil
	}
	return reply
}

func (r *run) sellWithLargeEvidence(where string) activeFault {
	sale, err := r.load.SellPatiently(r.ctx, largeDocument)
	if err != nil {
		r.recorder.Saw(promises.Progress, "with a large document, and narrow links %s: %v", where, err)
		return activeFault{detail: "it failed"}
	}
	return activeFault{detail: fmt.Sprintf("saved in %.1f s, at try %d", sale.Took.Seconds(), sale.Tries)}
}
