// Package fairqueue is where requests wait at a replica until the leader can take them, and so
// where an overload shows first. Clients take turns, and those that ask too much are refused on arrival.
//
// It has no clock and no lock. Package replica explains the rules.
package fairqueue

import (
	"net/netip"
	"time"
)

const (
	// An overload begins when the queue has not been empty for burstLasts, and a request has waited longestWait.
	// So a burst or a pause of the leader refuses nothing. It ends when nothing was refused for overloadLasts.
	burstLasts, longestWait, overloadLasts = 500 * time.Millisecond, 100 * time.Millisecond, time.Second
	// leastBacklog is how many changes are always let in, so that the leader never waits for work.
	leastBacklog = 256
	// A client with no request here is refused only if it would wait longestTurnWait for its turn.
	longestTurnWait = 500 * time.Millisecond
	// changesPerTurn is what a client gets at a turn. A larger request goes whole, and uses up further turns.
	changesPerTurn = 16
	mostFlooders   = 1024
)

// A Queue holds requests of type T. The zero value is empty.
type Queue[T any] struct {
	lanes     map[netip.Prefix]*lane[T]
	turns     []*lane[T]
	changes   int
	filledAt  time.Time // when it was last empty
	refusedAt time.Time
	// flooders are the first clients that were refused in this overload.
	flooders map[netip.Prefix]bool
}

// A lane is one client's requests, in order. It stays until it is empty, and has sat out the turns that it used up.
type lane[T any] struct {
	client   netip.Prefix
	requests []request[T]
	changes  int
	credit   int       // changes that it may still send in this turn
	lastTurn time.Time // or when it joined
}

type request[T any] struct {
	value   T
	changes int
	arrived time.Time
}

// Refuses reports whether to turn a new request of a client away.
func (q *Queue[T]) Refuses(client netip.Prefix, now time.Time) bool {
	if !q.IsLong() {
		return false
	}
	l := q.lanes[client]
	if l == nil {
		return now.Sub(q.turns[0].lastTurn) >= longestTurnWait
	}
	begins := now.Sub(q.filledAt) >= burstLasts && len(l.requests) > 0 && now.Sub(l.requests[0].arrived) >= longestWait
	overloaded := begins || now.Sub(q.refusedAt) < overloadLasts
	if share := max(changesPerTurn, leastBacklog/len(q.lanes)); !overloaded || l.changes-min(l.credit, 0) < share {
		return false
	}
	if now.Sub(q.refusedAt) >= overloadLasts {
		q.flooders = map[netip.Prefix]bool{}
	}
	if len(q.flooders) < mostFlooders {
		q.flooders[client] = true
	}
	q.refusedAt = now
	return true
}

// StillRefuses keeps an overload's refusals going while so many requests wait outside the queue.
// An election empties it, and all that was let in meanwhile would stand in it afterwards.
func (q *Queue[T]) StillRefuses(client netip.Prefix, outside int, now time.Time) bool {
	if outside < leastBacklog || now.Sub(q.refusedAt) >= overloadLasts || !q.flooders[client] {
		return false
	}
	q.refusedAt = now
	return true
}

// Push adds a request with so many changes, which is at least one.
func (q *Queue[T]) Push(client netip.Prefix, value T, changes int, now time.Time) {
	if q.IsEmpty() {
		q.filledAt, q.lanes, q.turns = now, map[netip.Prefix]*lane[T]{}, nil
	}
	l := q.lanes[client]
	if l == nil {
		l = &lane[T]{client: client, credit: changesPerTurn, lastTurn: now}
		q.lanes[client] = l
		q.turns = append(q.turns, l)
	}
	l.requests = append(l.requests, request[T]{value, changes, now})
	l.changes += changes
	q.changes += changes
}

// IsEmpty reports whether no request is waiting.
func (q *Queue[T]) IsEmpty() bool { return q.changes == 0 }

// IsLong reports whether enough changes wait for some to be refused.
func (q *Queue[T]) IsLong() bool { return q.changes >= leastBacklog }

// PopIf removes the request whose turn it is, if there is one and it suits.
func (q *Queue[T]) PopIf(suits func(T) bool, now time.Time) (value T, ok bool) {
	if q.IsEmpty() {
		return value, false
	}
	l := q.turns[0]
	for ; l.credit <= 0 || len(l.requests) == 0; l = q.turns[0] {
		q.turns = q.turns[1:]
		if l.credit > 0 {
			delete(q.lanes, l.client)
			continue
		}
		l.credit += changesPerTurn
		l.lastTurn = now
		q.turns = append(q.turns, l)
	}
	first := l.requests[0]
	if !suits(first.value) {
		return value, false
	}
	l.requests[0] = request[T]{} // so that it can be freed
	l.requests = l.requests[1:]
	l.credit -= first.changes
	l.changes -= first.changes
	q.changes -= first.changes
	return first.value, true
}
