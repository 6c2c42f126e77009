package consensus

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
)

var (
	// ErrNotProposed means that a command never entered the log, and never will.
	ErrNotProposed = errors.New("this replica no longer leads, or is handing over")
	// ErrInDoubt means that a command entered the log, and a later leader may commit it.
	ErrInDoubt = errors.New("this replica lost the lead before the command was committed")
)

// A Leadership is the right to propose commands during one term. So a command
// is committed either directly after those that its proposer saw, or not at all.
type Leadership struct {
	s      *session
	term   uint64
	ctx    context.Context
	cancel context.CancelFunc
	// asked and confirmed count the polls of Confirm. They are guarded by s.mu.
	asked, confirmed uint64
	askedAt          time.Time
	// followed is a time since which a majority has answered. It is guarded by s.mu.
	followed time.Time
}

// lease is how long a leader may act in public on one answer from a majority, once it has arrived.
const lease = 500 * time.Millisecond

const longestAnswer = 3 * time.Second

func (s *session) beginLeading(term uint64) {
	lead := &Leadership{s: s, term: term}
	lead.ctx, lead.cancel = context.WithCancel(s.ctx)
	s.lead = lead
	s.wg.Go(func() {
		s.leading.Lock()
		defer s.leading.Unlock()
		s.Machine.Lead(lead.ctx, lead)
	})
}

// Propose returns once command is committed and this replica's machine has
// applied it. The mark says how far the command takes the machine, on a scale
// that only rises.
func (l *Leadership) Propose(mark uint64, command []byte) error {
	return l.propose(envelope(kindCommand, mark, command))
}

// Replace gives the place of the replica with key old to next, on every replica.
func (l *Leadership) Replace(old sig.PublicKey, next peer.Member) error {
	// A key loses its place before its replacement is stored and listed. An empty entry waits for that.
	placed := l.s.Group.Number(old) != 0
	if !placed {
		if err := l.propose(nil); err != nil {
			return err
		}
	}
	made := l.s.replacementsMade().List
	replacing := func(key sig.PublicKey) int {
		return slices.IndexFunc(made, func(r replacement) bool { return r.Old == key })
	}
	switch group, earlier := l.s.Group, replacing(old); {
	case earlier >= 0 && made[earlier].New == next && group.Number(next.Key) != 0:
		return nil // already done
	case earlier >= 0 && group.Number(old) == 0:
		return fmt.Errorf("key %s was replaced before, by %s: to change that, make another key and replace %s with it", old, made[earlier].New, made[earlier].New.Key)
	case placed && group.Number(old) == 0: // it lost that just now
		return ErrNotProposed
	case !placed:
		return fmt.Errorf("no replica has key %s", old)
	case replacing(next.Key) >= 0: // every start repeats the replacements, and would lock it out again
		return fmt.Errorf("key %s was replaced, and can have no place again: make a new key for the new replica", next.Key)
	case group.Number(next.Key) != 0:
		return fmt.Errorf("key %s already belongs to a replica: make a new key for the new one", next.Key)
	case group.Number(old) == group.Self():
		l.Resign()
		return ErrNotProposed
	}
	r := replacement{Old: old, New: next}
	r.Leader, r.Signature = l.s.Group.Sign(r.digest(l.s.Cluster))
	return l.proposeReplacement(r)
}

func (l *Leadership) proposeReplacement(r replacement) error {
	body, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return l.propose(envelope(kindReplacement, 0, body))
}

func (l *Leadership) propose(data []byte) error {
	s, began := l.s, time.Now()
	var index uint64
	s.do(func() {
		if s.lead == l && s.raft.Propose(data) == nil {
			index = s.log.last().Index + 1 // the outline learns of it when do ends
		}
	})
	if index == 0 {
		return ErrNotProposed
	}
	for {
		s.mu.Lock()
		applied, progress := s.applied, s.progress
		s.mu.Unlock()
		if applied.Index >= index && applied.Term == l.term {
			s.mu.Lock()
			l.renew(began)
			s.mu.Unlock()
			return nil
		}
		select {
		case <-progress:
		case <-l.ctx.Done():
			return ErrInDoubt
		}
	}
}

// Confirm reports whether a majority still followed this leader at some time
// after the call began. Concurrent calls share their polls.
func (l *Leadership) Confirm() bool {
	s, want := l.s, uint64(0)
	for {
		var confirmed bool
		var progress chan struct{}
		s.do(func() {
			if want == 0 {
				want = l.asked + 1
			}
			confirmed, progress = l.confirmed >= want, s.progress
			if !confirmed {
				l.poll()
			}
		})
		if confirmed {
			return true
		}
		select {
		case <-progress:
		case <-l.ctx.Done():
			return false
		}
	}
}

// poll asks the followers to confirm the lead, unless they are being asked. The caller is inside do.
func (l *Leadership) poll() {
	if l.asked == l.confirmed && l.s.lead == l {
		l.asked, l.askedAt = l.asked+1, time.Now()
		l.s.raft.ReadIndex(binary.AppendUvarint(nil, l.asked))
	}
}

// Holds reports whether this leader may make a committed command public now.
// One that was paused may have been replaced by replicas that lack the command
// (see survey), and they wait only for as long as its lease can last.
func (l *Leadership) Holds() bool {
	for s := l.s; l.ctx.Err() == nil; {
		var holds bool
		var progress chan struct{}
		s.do(func() {
			holds = time.Since(l.followed) < s.lease()
			progress = s.progress
			if !holds {
				l.poll()
			}
		})
		if holds {
			return true
		}
		select {
		case <-progress:
		case <-l.ctx.Done():
		}
	}
	return false
}

// lease counts from the question, so it has to cover the answer's way too. That part
// is bounded, because a replica that starts again must outwait a lease that it cannot see.
func (s *session) lease() time.Duration { return lease + min(s.Group.RoundTrip(), longestAnswer) }

// renew notes that a majority has answered since a time. The caller holds s.mu.
func (l *Leadership) renew(since time.Time) {
	if since.After(l.followed) {
		l.followed = since
	}
}

// HandTo asks one follower to take over, if this node has been elected.
func (n *Node) HandTo(id uint64) {
	s := n.current.Load()
	if s == nil {
		return
	}
	s.do(func() {
		if s.raft.BasicStatus().RaftState == raft.StateLeader {
			s.raft.TransferLeader(id)
		}
	})
}

// Resign asks a follower that is up to date, if there is one, to take over.
func (l *Leadership) Resign() {
	l.s.do(func() {
		if l.s.lead == l {
			l.s.handOver()
		}
	})
}

func (s *session) handOver() {
	var heirs []uint64
	commit := s.raft.BasicStatus().GetCommit()
	s.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id != s.Group.Self() && p.State == tracker.StateReplicate && p.Match >= commit {
			heirs = append(heirs, id)
		}
	})
	if len(heirs) > 0 {
		s.raft.TransferLeader(heirs[rand.IntN(len(heirs))])
	}
}

// Term returns the Raft term of this leadership.
func (l *Leadership) Term() uint64 { return l.term }
