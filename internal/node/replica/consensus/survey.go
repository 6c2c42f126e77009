package consensus

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"meridian.example/cadastre/internal/node/replica/lead"
)

const (
	surveyPath    = "/raft/survey"
	surveyTimeout = 500 * time.Millisecond
	surveyPause   = 50 * time.Millisecond
	// meetingTime lets replicas that start together meet, since a leap costs its first leader a round.
	meetingTime = 150 * time.Millisecond
	// ledPatience is how long a node spares a leader, too few of whose followers answer it.
	ledPatience = 5 * time.Second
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
	// Led means that it leads, or follows a leader.
	Led bool `json:"led,omitempty"`
	// Leaping means that it lacks only the witnesses' word to end its own survey, or has had it.
	Leaping bool `json:"leaping,omitempty"`

	from uint64
}

func (s *session) report() report {
	r := report{Term: max(s.store.startTerm, s.leapt.Load()), Last: s.log.last(), Held: s.Machine.Held(), Sure: s.caughtUp(), Leaping: s.leaping.Load()}
	if s.raft != nil {
		status := s.raft.BasicStatus()
		r.Term, r.Led = status.GetTerm(), status.Lead != raft.None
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
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	peers, size := s.canvass(ctx), s.Group.Size()
	began, complained := time.Now(), time.Now()
	var asking chan witnessesWord // nil unless a question is open
	var word witnessesWord
	for {
		reports := peers.latest()
		if conclusive(reports, size) {
			best := s.conclude(reports)
			return best.Term, best.Last, nil
		}
		switch {
		case !s.mayLeap(reports, began):
			word = witnessesWord{}
			s.leaping.Store(false)
		case word.about != nil && word.err == nil:
			if time.Since(word.at) >= s.deference(reports) {
				s.Logger.Warn("joining on the witnesses' word", "replicas_answering", len(reports))
				best := s.conclude(slices.Concat(reports, word.about))
				s.leapt.Store(leap(max(best.Term, word.term), rand.Uint64()))
				return s.leapt.Load(), best.Last, nil
			}
		case asking == nil && time.Since(word.at) >= surveyPause:
			answer := make(chan witnessesWord, 1)
			s.wg.Go(func() { answer <- s.askWitnesses(ctx, reports) })
			asking = answer
			s.leaping.Store(word.err == nil)
		}
		if time.Since(complained) > 5*time.Second {
			complained = time.Now()
			s.Logger.Warn("cannot vote yet: start more replicas", "cause", cmp.Or(word.err, fmt.Errorf("%d of %d other replicas answer", len(reports), size-1)))
		}
		select {
		case word = <-asking:
			asking = nil
		case <-peers.changed:
		case <-time.After(surveyPause):
		case <-ctx.Done():
			return 0, position{}, ctx.Err()
		}
	}
}

// deference is how long this node puts its leap off, where a majority is about to have a leader without it.
func (s *session) deference(reports []report) time.Duration {
	first := 0
	for _, r := range reports {
		if r.Sure || r.Leaping && r.from < s.Group.Self() {
			first++
		}
	}
	if first < majority(s.Group.Size()) {
		return 0
	}
	return s.Group.Patience(surveyTimeout)
}

// mayLeap reports whether a survey that began at a time may end on the witnesses' word.
func (s *session) mayLeap(reports []report, began time.Time) bool {
	// This outlasts any lease that this node's former self gave a leader, and the calls made under it.
	unbound := time.Since(cmp.Or(s.silentSince, began)) > 2*s.lease()
	// A leap deposes any leader. One that leads without this node has followers enough to end the survey, if they are in reach.
	wait := meetingTime
	if slices.ContainsFunc(reports, func(r report) bool { return r.Led }) {
		wait = s.Group.Patience(ledPatience)
	}
	return len(reports)+1 >= majority(s.Group.Size()) && unbound && time.Since(began) > wait
}

// highest returns the highest term, position and mark among this node's own and the reports'.
func (s *session) highest(reports []report) report {
	s.mu.Lock()
	best := s.report()
	s.mu.Unlock()
	for _, r := range reports {
		best.Term, best.Held = max(best.Term, r.Term), max(best.Held, r.Held)
		if best.Last.behind(r.Last) {
			best.Last = r.Last
		}
	}
	return best
}

// conclude is highest, and notes who holds the longest log and whose turn it is to stand.
func (s *session) conclude(reports []report) report {
	best := s.highest(reports)
	var ahead []uint64
	for _, r := range reports {
		if !r.Last.behind(best.Last) && !slices.Contains(s.holders, r.from) {
			s.holders = append(s.holders, r.from)
		}
		if r.from < s.Group.Self() && !slices.Contains(ahead, r.from) {
			ahead = append(ahead, r.from)
		}
	}
	s.firstTurn = uint64(len(ahead)) + 1
	return best
}

// leap adds a random whole number of TermLeaps. So two groups that leap from one
// old term land whole TermLeaps apart, and [lead.Leapt] sees the higher one's as new.
func leap(term, random uint64) uint64 { return term + lead.TermLeap*(1+random%leapChoices) }

// A witnessesWord says whether the witnesses have seen no more than this node and some others hold.
type witnessesWord struct {
	about []report
	term  uint64 // that the witnesses have heard
	at    time.Time
	err   error
}

func (s *session) askWitnesses(ctx context.Context, reports []report) witnessesWord {
	best := s.highest(reports)
	held := max(best.Last.Mark, best.Held)
	public, term, err := s.Machine.Witnessed(ctx) // it limits its own waits
	if err == nil && public > held {
		err = fmt.Errorf("witnesses have seen %d entries, but the replicas that answer hold %d", public, held)
	}
	return witnessesWord{reports, term, time.Now(), err}
}
