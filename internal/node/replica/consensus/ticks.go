package consensus

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/cadastre/internal/base/sleep"
)

// Go runs a timer's goroutine at once, and a socket's only after all those that are waiting. In a flood of
// requests a timer would go on counting silence while heartbeats, or their answers, lay unread, and the
// node would give up a sound leader or its own lead. So each tick passes through a pipe, and waits as a message would.

// keepTime ticks until the session ends.
func (s *session) keepTime() error {
	read, write, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("make a pipe for Raft's clock: %w", err)
	}
	return tickThrough(s.ctx, read, write, s.period, func() { s.do(s.tick) }, func() { s.do(s.showLife) })
}

// tickThrough calls ticked once a period, if the last tick is out of the pipe. It calls late
// whenever a node with the shortest period would tick, and this one does not. It closes both ends.
func tickThrough(ctx context.Context, read io.ReadCloser, write io.WriteCloser, period func() time.Duration, ticked, late func()) error {
	var unread atomic.Bool
	var reading sync.WaitGroup
	defer reading.Wait()
	defer write.Close()
	reading.Go(func() {
		defer read.Close()
		for b := make([]byte, 1); ; unread.Store(false) {
			if _, err := read.Read(b); err != nil {
				return
			}
			ticked()
		}
	})
	// Short sleeps, so that a period which was long for a moment does not hold up the next tick.
	for last := time.Now(); sleep.For(ctx, tick); {
		if time.Since(last) < period() || unread.Swap(true) {
			late()
			continue
		}
		last = time.Now()
		if _, err := write.Write([]byte{0}); err != nil {
			return fmt.Errorf("write to Raft's clock: %w", err)
		}
	}
	return ctx.Err()
}

// showLife stands in for the heartbeats of a leader whose ticks are slower than its followers' may be. As with those
// of heedArrivals, they commit nothing and answer no poll, so they only put off an election.
func (s *session) showLife() {
	status := s.raft.BasicStatus()
	if status.RaftState != raft.StateLeader {
		return
	}
	for _, id := range s.Group.Others() {
		if len(s.outbox[id]) == 0 {
			s.send(emptyHeartbeat(s.Group.Self(), id, status.GetTerm()))
		}
	}
}

func emptyHeartbeat(from, to, term uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &from, To: &to, Term: &term, Context: []byte(arrivalContext)}
}
