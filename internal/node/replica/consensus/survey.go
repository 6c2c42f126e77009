package consensus

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/replica/lead"
)

const (
	surveyPath    = "/raft/survey"
	surveyTimeout = 500 * time.Millisecond
	surveyPause   = 50 * time.Millisecond
	// leapChoices makes equal leaps rare, and leaves room for 2^26 below the cosigners' highest term.
	leapChoices = 1 << 16
)

// A report is what one replica tells another that is starting.
type report struct {
	Term uint64   `json:"term"`
	Last position `json:"last"`
	Held uint64   `json:"held"`
	// Sure means that the replica has caught up since its own start.
	Sure bool `json:"sure"`

	from uint64
}

func (s *session) report() report {
	r := report{Term: s.store.startTerm, Last: s.log.last(), Held: s.Machine.Held(), Sure: s.caughtUp()}
	if s.raft != nil {
		r.Term = s.raft.BasicStatus().GetTerm()
	}
	return r
}

func (s *session) serveSurvey(w http.ResponseWriter, _ *http.Request, from, name uint64) {
	s.mu.Lock()
	s.meet(from, name)
	r := s.report()
	s.mu.Unlock()
	if s.ctx.Err() != nil { // a later incarnation may have promised more
		http.Error(w, "restarting", http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(r) // the caller asks again
}

// conclusive reports whether the other replicas' reports must reveal whatever
// a majority that included this node decided.
func conclusive(reports []report, size int) bool {
	sure := 0
	for _, r := range reports {
		if r.Sure {
			sure++
		}
	}
	return len(reports) == size-1 || sure > size-majority(size)
}

func majority(size int) int { return size/2 + 1 }

// survey returns a term in which this node must not vote, and a log position
// behind which it must support no candidate.
//
// If the reports are not conclusive, but come from enough replicas to form a
// majority with this one, the witnesses decide: it is safe to go on if those
// replicas hold all that was made public. The term then leaps, so that whatever
// the absent replicas decided in private loses to what is decided from now on.
// Replicas that lost their disks know no term, so it leaps from the witnesses' if that is higher.
func (s *session) survey() (term uint64, floor position, err error) {
	began, complained := time.Now(), time.Now()
	for size := s.Group.Size(); ; {
		reports := s.askPeers()
		s.mu.Lock()
		best := s.report()
		s.mu.Unlock()
		for _, r := range reports {
			best.Term, best.Held = max(best.Term, r.Term), max(best.Held, r.Held)
			if best.Last.behind(r.Last) {
				best.Last = r.Last
			}
		}
		s.holders = nil
		for _, r := range reports {
			if !r.Last.behind(best.Last) {
				s.holders = append(s.holders, r.from)
			}
		}
		if conclusive(reports, size) {
			return best.Term, best.Last, nil
		}
		why := fmt.Errorf("%d of %d other replicas answer", len(reports), size-1)
		// The wait outlasts any lease that this node's former self gave a leader,
		// and the calls made under it. It also lets replicas that start together meet.
		waited := time.Since(began) > 2*s.lease()
		if len(reports)+1 >= majority(size) && waited {
			var heard uint64
			heard, why = s.askWitnesses(max(best.Last.Mark, best.Held))
			if why == nil {
				s.Logger.Warn("joining on the witnesses' word", "replicas_answering", len(reports))
				return leap(max(best.Term, heard), rand.Uint64()), best.Last, nil
			}
		}
		if time.Since(complained) > 5*time.Second {
			complained = time.Now()
			s.Logger.Warn("cannot vote yet: start more replicas", "cause", why)
		}
		if !sleep.For(s.ctx, surveyPause) {
			return 0, position{}, s.ctx.Err()
		}
	}
}

// leap adds a random whole number of TermLeaps. So two groups that leap from one
// old term land whole TermLeaps apart, and [lead.Leapt] sees the higher one's as new.
func leap(term, random uint64) uint64 { return term + lead.TermLeap*(1+random%leapChoices) }

// askWitnesses returns the term that they have heard, unless they have seen more than is held.
func (s *session) askWitnesses(held uint64) (uint64, error) {
	public, term, err := s.Machine.Witnessed(s.ctx) // it limits its own waits
	if err == nil && public > held {
		return 0, fmt.Errorf("witnesses have seen %d entries, but the replicas that answer hold %d", public, held)
	}
	return term, err
}

// askPeers returns as soon as the reports are conclusive, or else all that came in time.
func (s *session) askPeers() (reports []report) {
	ctx, cancel := context.WithTimeout(s.ctx, s.Group.Patience(surveyTimeout))
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, id := range s.Group.Others() {
		wg.Go(func() {
			r := report{from: id}
			reply, err := s.Group.Client(id).Call(ctx, surveyPath, s.greeting())
			if err != nil || json.Unmarshal(reply, &r) != nil {
				s.Logger.Debug("no report", "replica", id, "cause", err)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			reports = append(reports, r)
			if conclusive(reports, s.Group.Size()) {
				cancel()
			}
		})
	}
	wg.Wait()
	return reports
}
