package delivery

import (
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/node/peer"
)

// Each replica goes through the sender's steps at its own pace. Writes resume once a majority of
// the replicas runs, so neither a fence nor another replica waits long for the rest.

// A lane is one replica's way through the steps. The lock of lanes guards all but hinted.
type lane struct {
	peer.Member
	// steps are those that it has yet to end. It is at work on the first.
	steps []*step
	// isAbsent is set while it is not waiting for a seed, or has stalled. isSlow is set for good once it has held the others up.
	isAbsent, isSlow bool
	// hinted says that it may hold a hint. Only its steps use it.
	hinted bool
}

// A step is some work for each replica.
type step struct {
	// kind, unless empty, lets a later step of that kind take its place where it has not begun.
	kind string
	work func(*lane)
	// gatherings are those that work may join.
	gatherings []*gathering
}

type lanes struct {
	all []*lane
	// ended is called after each of a lane's steps.
	ended func(peer.Member)

	mu sync.Mutex
	// changed is closed and replaced whenever something that the lock guards does.
	changed chan struct{}
}

func newLanes(replicas []peer.Member, ended func(peer.Member)) *lanes {
	ls := &lanes{ended: ended, changed: make(chan struct{})}
	for _, m := range replicas {
		ls.all = append(ls.all, &lane{Member: m})
	}
	return ls
}

// change calls f under the lock.
func (ls *lanes) change(f func()) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	f()
	close(ls.changed)
	ls.changed = make(chan struct{})
}

// add has each lane take a step, after its others.
func (ls *lanes) add(next *step) {
	ls.change(func() {
		for _, l := range ls.all {
			if len(l.steps) == 0 {
				l.steps = []*step{next}
				go ls.run(l, next)
				continue
			}
			kept := slices.DeleteFunc(l.steps[1:], func(s *step) bool {
				isReplaced := s.kind != "" && s.kind == next.kind
				if isReplaced {
					s.leave(l)
				}
				return isReplaced
			})
			l.steps = append(l.steps[:1+len(kept)], next)
		}
	})
}

func (ls *lanes) run(l *lane, s *step) {
	for s != nil {
		s.work(l)
		ls.ended(l.Member)
		ls.change(func() {
			s.leave(l)
			if l.steps, s = slices.Delete(l.steps, 0, 1), nil; len(l.steps) > 0 {
				s = l.steps[0]
			}
		})
	}
}

// leave has no gathering of the step wait for l.
func (s *step) leave(l *lane) {
	for _, g := range s.gatherings {
		g.heard[l] = true
	}
}

func (ls *lanes) setAbsent(l *lane, isAbsent bool) { ls.change(func() { l.isAbsent = isAbsent }) }

func (ls *lanes) isAbsent(l *lane) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return l.isAbsent
}

func isIdle(l *lane) bool { return len(l.steps) == 0 }

func majority(replicas int) int { return replicas/2 + 1 }

// Once a majority has done some work, the rest get as long again, and a grace.
const (
	usualGrace = time.Second
	// stateGrace is for joining those that need a whole state, which takes long to send a second time.
	stateGrace = hopPatience
	// endless is no grace, but waits for all.
	endless time.Duration = -1
)

// await returns once each lane is done, or a majority is and the others have had their
// grace. Those then count as slow, and are not waited for again.
func (ls *lanes) await(isDone func(*lane) bool, grace time.Duration) {
	var lag <-chan time.Time
	for began := time.Now(); ; {
		ls.mu.Lock()
		ready, awaited, left, changed := 0, 0, 0, ls.changed
		for _, l := range ls.all {
			switch {
			case isDone(l) && !l.isAbsent:
				ready++
			case !isDone(l):
				if left++; !l.isAbsent && !l.isSlow {
					awaited++
				}
			}
		}
		ls.mu.Unlock()
		hasMost := grace != endless && ready >= majority(len(ls.all))
		if left == 0 || hasMost && awaited == 0 {
			return
		}
		if hasMost && lag == nil {
			lag = time.After(time.Since(began) + grace)
		}
		select {
		case <-changed:
		case <-lag:
			ls.change(func() {
				for _, l := range ls.all {
					l.isSlow = l.isSlow || !isDone(l) && !l.isAbsent
				}
			})
			return
		}
	}
}
