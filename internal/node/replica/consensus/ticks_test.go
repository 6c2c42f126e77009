package consensus

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3"
)

// A laggingReader is a socket in a process that has much else to run.
type laggingReader struct {
	io.ReadCloser
	lag time.Duration
}

func (r laggingReader) Read(b []byte) (int, error) {
	defer time.Sleep(r.lag)
	return r.ReadCloser.Read(b)
}

func TestNoSilenceIsCountedWhileSocketsLieUnread(t *testing.T) {
	const periods = 20
	for _, c := range []struct {
		lag, period time.Duration
		ticks       int32
	}{{0, tick, periods}, {10*tick - time.Millisecond, tick, 2}, {0, overloadedTick, 5}} {
		lag, want := c.lag, c.ticks
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), periods*tick+tick/2)
			defer cancel()
			read, write := io.Pipe()
			var ticks, late atomic.Int32
			_ = tickThrough(ctx, laggingReader{read, lag}, write, func() time.Duration { return c.period }, func() { ticks.Add(1) }, func() { late.Add(1) })
			if ticks.Load() != want || late.Load() != periods-want {
				t.Errorf("with a lag of %v there were %d ticks and %d signs of life", lag, ticks.Load(), late.Load())
			}
		})
	}
}

func TestFollowerThatGaveItsLeaderUpTakesASignOfLife(t *testing.T) {
	g := newTestGroup(t, 3)
	g.save(1)
	g.eventually("a follower is tried", func() (tried bool) {
		for _, n := range g.nodes {
			s := n.current.Load()
			if s == nil {
				continue
			}
			s.do(func() {
				before := s.raft.BasicStatus()
				if before.RaftState != raft.StateFollower || before.Lead == raft.None {
					return
				}
				_ = s.raft.ForgetLeader()
				s.receive(before.Lead, frame{s.names, emptyHeartbeat(before.Lead, s.Group.Self(), before.GetTerm())})
				if after := s.raft.BasicStatus(); after.Lead != before.Lead || after.GetCommit() != before.GetCommit() {
					t.Errorf("it follows %d, with %d committed", after.Lead, after.GetCommit())
				}
				tried = true
			})
		}
		return tried
	})
}
