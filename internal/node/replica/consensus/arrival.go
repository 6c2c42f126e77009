package consensus

import (
	"io"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A large entry can take longer than an election timeout to cross a link, and the
// leader's heartbeats wait behind it. So its bytes count as heartbeats while they arrive,
// unless it is only the leader's links that are thin.

// arrivalContext marks a heartbeat that a follower gave itself.
const arrivalContext = "a frame is arriving"

// longFrame is more than a frame takes that has no entries.
const longFrame = 64 << 10

// An arrival is one frame on its way in.
type arrival struct {
	io.Reader
	bytes atomic.Int64
	fresh atomic.Bool // a part has come since the last tick

	// These are guarded by s.mu.
	began    time.Time // when a tick first saw a part
	sampled  time.Time // when the other links were last sampled
	sampling bool
	outrun   bool // the other links are clearly quicker
}

// expect returns the reader for replica id's next frame.
func (s *session) expect(id uint64, stream io.Reader) *arrival {
	a := &arrival{Reader: stream}
	s.arriving[id-1].Store(a)
	return a
}

func (a *arrival) Read(b []byte) (int, error) {
	n, err := a.Reader.Read(b)
	a.bytes.Add(int64(n))
	if n > 0 && n < len(b) {
		a.fresh.Store(true)
	}
	return n, err
}

// heedArrivals gives a follower a heartbeat if part of a frame has come from its leader.
// That heartbeat commits nothing and answers no poll, so it only puts off an election.
func (s *session) heedArrivals(status raft.BasicStatus) {
	for _, id := range s.Group.Others() {
		a := s.arriving[id-1].Load()
		if a == nil || !a.fresh.Swap(false) || id != status.Lead || a.outrun {
			continue
		}
		s.step(emptyHeartbeat(id, s.Group.Self(), status.GetTerm()))
		s.compareLinks(a, id)
		if a.bytes.Load() >= longFrame {
			s.fedAt = time.Now()
		}
	}
}

// compareLinks samples the other links once a frame has taken sampleTime, and again whenever its age has doubled.
func (s *session) compareLinks(a *arrival, leader uint64) {
	if a.began.IsZero() {
		a.began, a.sampled = time.Now(), time.Now()
	}
	age := time.Since(a.began)
	if a.sampling || age < max(sampleTime, 2*a.sampled.Sub(a.began)) {
		return
	}
	rate := float64(a.bytes.Load()) / age.Seconds()
	if s.narrow.stillHolds(a, rate) {
		return
	}
	a.sampling = true
	s.wg.Go(func() {
		outrun := s.othersOutrun(s.ctx, leader, rate)
		if outrun {
			s.Logger.Warn("the link from the leader is much slower than those from the others", "leader", leader, "bytes_per_second", int64(rate))
		}
		s.do(func() {
			if a.sampled, a.sampling, a.outrun = time.Now(), false, outrun; !outrun {
				s.narrow = narrowLinks{a, a.sampled, rate}
			}
		})
	})
}

// narrowLinks is the last sample that found the other links no quicker than the leader's. It
// spares the next frames theirs, which would take half of the link from a backlog.
type narrowLinks struct {
	during *arrival
	at     time.Time
	rate   float64
}

func (n narrowLinks) stillHolds(a *arrival, rate float64) bool {
	return a != n.during && time.Since(n.at) < 30*sampleTime && rate >= n.rate/2
}

// signOfLife takes the place of the reply to such a heartbeat, on which a leader that is
// probing would send the entry again. The library ignores a refusal of index 0 as
// stale, but counts its sender as alive.
func signOfLife(reply *pb.Message) *pb.Message {
	return &pb.Message{Type: pb.MsgAppResp.Enum(), From: reply.From, To: reply.To, Term: reply.Term, Reject: new(true)}
}
