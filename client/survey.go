package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/trust"
)

const (
	// staleAfter is the age at which a checkpoint prompts a second opinion.
	staleAfter = 3 * time.Second
	// A survey waits at least surveyTime for slow nodes, and the next is surveyGap later.
	surveyTime = 750 * time.Millisecond
	surveyGap  = time.Second
	// newEpochTime is for a later epoch's replicas: two connections, the head, the records and a proof.
	newEpochTime = 3 * readAttempt
	// surveyWitnesses is how many witnesses are asked, besides every mirror.
	surveyWitnesses = 8
)

// A survey looks for a newer checkpoint than the client has: at every replica, and at the
// replicas of any epoch that the mirrors or witnesses know of. Those also tell it of a fence. All calls share one.
type survey struct {
	// settled is closed once only the slowest nodes are still to answer. What they say still counts.
	settled chan struct{}
	// ended is closed once a later epoch's replicas have been asked, or no request is open.
	ended chan struct{}
	end   func()
	// heard is set once any node has answered.
	heard atomic.Bool
	// lead is the newest epoch that a cosigner has shown, or 0.
	lead atomic.Uint64
}

// A surveyor runs the surveys of a client, and holds the latest.
type surveyor struct {
	client *Client

	mu      sync.Mutex
	latest  *survey
	running bool
	settled sharedMoment
}

// joinSurvey returns the latest survey, and reports whether it has just started it.
func (sv *surveyor) joinSurvey() (s *survey, started bool) {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	if sv.running || sv.settled.since() < surveyGap {
		return sv.latest, false
	}
	s = &survey{settled: make(chan struct{}), ended: make(chan struct{})}
	s.end = sync.OnceFunc(func() { close(s.ended) })
	sv.latest, sv.running = s, true
	go sv.runSurvey(s)
	return s, true
}

// awaitSurvey returns once the other nodes have been asked for anything newer, now or within
// staleAfter. So in a long outage, when every answer is old, only one call at a time waits.
func (sv *surveyor) awaitSurvey(ctx context.Context) {
	s, started := sv.joinSurvey()
	if started || sv.settled.since() > staleAfter {
		await(ctx, s.settled)
	}
}

// surveyAfterFailure is for a call that no replica has served. It reports whether the client's head moved.
func (t *failover) surveyAfterFailure(ctx context.Context, patience time.Duration) bool {
	c := t.client
	before := c.Head()
	s, _ := c.surveys.joinSurvey()
	if t.turnedAway { // the replicas are there, and the caller should hear soon what they say
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, surveyTime)
		defer cancel()
	}
	await(ctx, s.settled)
	// If nobody has answered, it may be the client's own link that is slow. Or all nodes
	// are starting and one is frozen, so a call that may try again does so meanwhile.
	switch unheard := !s.heard.Load(); {
	case t.countOpen() > 0:
	case s.lead.Load() > c.Chain().Current().Number, unheard && (patience == 0 || t.turnedAway):
		await(ctx, s.ended)
	case unheard && t.unheard == nil:
		t.unheard = s
	}
	after := c.Head()
	return after != nil && (before == nil || before.Number.Less(after.Number))
}

// outwaitsSurvey reports whether a survey that nobody had answered earns the call
// another round: while it is open, and once after it has ended.
func (t *failover) outwaitsSurvey() bool {
	if t.unheard == nil || t.unheardEnded || t.turnedAway {
		return false
	}
	select {
	case <-t.unheard.ended:
		t.unheardEnded = true
	default:
	}
	return true
}

func await(ctx context.Context, done <-chan struct{}) {
	select {
	case <-done:
	case <-ctx.Done():
	}
}

func (sv *surveyor) runSurvey(s *survey) {
	ctx, cancel := sv.client.background()
	defer cancel()
	var open, phases sync.WaitGroup
	phases.Go(func() { sv.askForHeads(ctx, s, &open, *sv.client.replicas.list.Load(), readAttempt) })
	if len(sv.client.options.Replicas) == 0 {
		chain := sv.client.Chain()
		askAll(&open, sv.someCosigners(chain), readAttempt, func(e *endpoint) bool {
			bundle, err := fetchStatements(ctx, e, "/epochs", chain, 0)
			if err != nil {
				return false
			}
			s.heard.Store(true)
			sv.client.heads.learnFence(chain.Current(), bundle)
			longer, _ := chain.Salvage(bundle.Records...) // a bad record is only this node's fault
			sv.followLead(ctx, s, &open, longer.Current())
			return true
		})
	}
	phases.Wait()
	if s.lead.Load() != 0 {
		<-s.ended
	}
	sv.mu.Lock()
	sv.running = false
	sv.settled.setToNow()
	sv.mu.Unlock()
	close(s.settled)
	open.Wait()
	s.end()
}

// followLead asks the replicas of an epoch that the trustees have signed, if it is
// past the client's and the survey's. It may never have opened, so it is only a lead.
func (sv *surveyor) followLead(ctx context.Context, s *survey, open *sync.WaitGroup, later *trust.Epoch) {
	for {
		known := s.lead.Load()
		if later.Number <= max(known, sv.client.Chain().Current().Number) {
			return
		}
		if s.lead.CompareAndSwap(known, later.Number) {
			break
		}
	}
	sv.client.listReplicas(later.Config.Replicas)
	sv.askForHeads(ctx, s, open, sv.client.replicas.endpointsAt(later.Config.Replicas), newEpochTime)
	if s.lead.Load() == later.Number {
		s.end()
	}
}

func (sv *surveyor) askForHeads(ctx context.Context, s *survey, open *sync.WaitGroup, replicas []*endpoint, limit time.Duration) {
	askAll(open, replicas, limit, func(e *endpoint) bool {
		_, err := sv.client.heads.fetchNewest(ctx, e) // a replica that fails here fails the next call too, which reports it
		if err == nil {
			s.heard.Store(true)
		}
		return err == nil
	})
}

// someCosigners returns every mirror, and some of the witnesses that know of epochs.
func (sv *surveyor) someCosigners(chain *trust.Chain) []*endpoint {
	config := chain.Current().Config
	witnesses := slices.DeleteFunc(slices.Clone(config.Witnesses.Members), func(w trust.Cosigner) bool { return w.Stock })
	rand.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	var urls []string
	for _, cosigner := range slices.Concat(config.Mirrors.Members, witnesses[:min(len(witnesses), surveyWitnesses)]) {
		urls = append(urls, cosigner.URL)
	}
	return sv.client.replicas.endpointsAt(urls)
}

// askAll asks the nodes at once, as part of open. It waits until all have ended, or for limit. Once
// half have answered, the others get only as long again, or surveyTime. It stops no request.
func askAll(open *sync.WaitGroup, nodes []*endpoint, limit time.Duration, ask func(*endpoint) (answered bool)) {
	began := time.Now()
	ends := make(chan bool, len(nodes))
	for _, e := range nodes {
		open.Go(func() { ends <- ask(e) })
	}
	over := time.NewTimer(limit)
	defer over.Stop()
	answers := 0
	for range nodes {
		select {
		case <-over.C:
			return
		case answered := <-ends:
			if !answered {
				continue
			}
			answers++
			if took := time.Since(began); answers == (len(nodes)+1)/2 {
				over.Reset(min(limit, max(surveyTime, 2*took)) - took)
			}
		}
	}
}
