package server

import (
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/api"
)

// Go runs goroutines in the order in which their sockets became ready. In a flood, each of a round's
// dozen messages would wait for thousands of requests to be parsed and refused. See journal/overload.md.

const (
	// turnsPerCore is a few milliseconds of work.
	turnsPerCore = 32
	// A write that has waited floodWait in a crowd is refused unparsed, since the processors cannot keep up. Even that
	// costs something, so the refusal awaits its turn too, for up to longestAtTurnstile.
	floodWait, longestAtTurnstile = 500 * time.Millisecond, 3 * time.Second
)

var errFlood = failure(api.CodeBusy, "requests are coming faster than this replica can read them: send this one again in a moment")

// A turnstile lets a few writes through, and the next few only once every socket
// that is ready has been read. It learns that from a pipe, whose turn comes after theirs.
type turnstile struct {
	turns   chan struct{}
	pipe    *os.File
	waiting atomic.Int64
	passed  atomic.Int64
}

// writesTurnstile is one for the process, as the scheduler is.
var writesTurnstile = sync.OnceValue(func() *turnstile { return newTurnstile(turnsPerCore * runtime.GOMAXPROCS(0)) })

func newTurnstile(turns int) *turnstile {
	emptied, pipe, err := os.Pipe()
	t := &turnstile{turns: make(chan struct{}, turns), pipe: pipe}
	go func() {
		defer close(t.turns) // with no pipe it stands open
		for signal := make([]byte, 1); err == nil; _, err = emptied.Read(signal) {
			for range turns {
				t.turns <- struct{}{}
			}
		}
	}()
	return t
}

// admit returns when the write that was just read from c arrived, or refuses it.
func (t *turnstile) admit(c net.Conn) (arrived time.Time, _ error) {
	arrived = time.Now()
	if !t.pass() {
		return arrived, errFlood
	}
	if t.waiting.Load() < int64(cap(t.turns)) { // any wait was a pause, and no flood
		return arrived, nil
	}
	waited := max(time.Since(arrived), sinceLastByte(c))
	if waited > floodWait {
		return arrived, errFlood
	}
	return time.Now().Add(-waited), nil
}

// pass reports whether a turn came in time.
func (t *turnstile) pass() bool {
	t.waiting.Add(1)
	defer t.waiting.Add(-1)
	select {
	case <-t.turns:
	case <-time.After(longestAtTurnstile):
		return false
	}
	if t.passed.Add(1)%int64(cap(t.turns)) == 0 {
		if _, err := t.pipe.Write([]byte{0}); err != nil {
			_ = t.pipe.Close() // which opens the turnstile for good
		}
	}
	return true
}
