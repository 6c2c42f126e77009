package cosign

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// surveyGrace is how long late replies get, once a survey is complete, to firm
// up the floor.
const surveyGrace = 100 * time.Millisecond

// Surveyed is what a quorum of witnesses knows.
type Surveyed struct {
	Chain *trust.Chain // with any newer records, which may not have opened yet
	Fence *trust.Fence // the order that closed Chain's newest epoch, or nil
	// Floor is the newest tree of that epoch that at least one honest witness
	// must hold, or the zero Tree.
	Floor checkpoint.Tree
	// Newest is the largest log-signed tree of that epoch that any of them holds.
	// No fully cosigned checkpoint is larger.
	Newest checkpoint.Tree
}

// Survey asks all witnesses at once what they hold, and keeps asking until a quorum
// has answered or ctx ends. Statuses in heard, which may be nil, count as answers.
// With an error, it still returns the statements that it has learned, and heard has those that answered.
func (c *Client) Survey(ctx context.Context, chain *trust.Chain, heard gate.Survey) (Surveyed, error) {
	return c.newSurveyor(chain, heard).run(ctx, max(relearnWidth, len(chain.Current().Config.Witnesses.Members)))
}

// A Learner is a node that takes in statements while its survey runs.
type Learner interface {
	Chain() *trust.Chain
	Learn(trust.Bundle) error
}

// Relearn is Survey for a witness or mirror that has just started. All may have,
// so it asks a few at a time. It passes on each new statement at once, and follows
// the node into any epoch that the node is told of meanwhile, whose witnesses may
// be different ones.
func (c *Client) Relearn(ctx context.Context, node Learner, heard gate.Survey) (Surveyed, error) {
	s := c.newSurveyor(node.Chain(), heard)
	s.node = node
	return s.run(ctx, relearnWidth)
}

type surveyor struct {
	client *Client
	node   Learner // or nil

	// These belong to run.
	heard  gate.Survey
	epoch  *trust.Epoch
	queue  []trust.Cosigner // of that epoch, not heard and not being asked
	asking map[sig.PublicKey]bool
	// awaited are those of that epoch whose first call has not ended. Only they are worth the grace.
	awaited map[sig.PublicKey]bool
	short   int // at least this many more must answer

	mu        sync.Mutex
	known     gate.Gate
	unchanged context.Context // ends when a witness hands over a new statement
	changed   context.CancelFunc
}

// A reply is the end of one call.
type reply struct {
	from   trust.Cosigner
	status gate.Status
	err    error
}

func (c *Client) newSurveyor(chain *trust.Chain, heard gate.Survey) *surveyor {
	if heard == nil {
		heard = gate.Survey{}
	}
	s := &surveyor{client: c, known: gate.New(sig.PublicKey{}, chain), heard: heard, asking: map[sig.PublicKey]bool{}}
	s.unchanged, s.changed = context.WithCancel(context.Background())
	return s
}

// run does a fixed amount of work for each call. A thousand witnesses that start
// together make 625,000 of them.
func (s *surveyor) run(ctx context.Context, width int) (Surveyed, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pace := newPacer(width, len(s.snapshot().Chain.Current().Config.Witnesses.Members))
	replies := make(chan reply)
	pause := time.After(0) // also notices an epoch that the node is told of
	var grace <-chan time.Time
	for graceOver := false; ; {
		known := s.review()
		switch {
		case s.short > 0:
			grace, graceOver = nil, false
		case graceOver || len(s.awaited) == 0:
			return Surveyed{Chain: known.Chain, Fence: known.Fence, Floor: s.heard.Floor(s.epoch), Newest: s.heard.Newest(s.epoch)}, nil
		case grace == nil:
			grace = time.After(surveyGrace)
		}
		places := pace.places
		if len(s.queue) == 0 {
			places = nil
		}
		select {
		case patience := <-places:
			w := s.queue[0]
			s.queue, s.asking[w.Key] = s.queue[1:], true
			calls.Go(func() {
				r := reply{from: w}
				pace.use(patience, func() bool {
					r.status, r.err = s.ask(ctx, w, pace.timeout())
					return r.err == nil
				})
				select {
				case replies <- r:
				case <-ctx.Done():
				}
			})
		case r := <-replies:
			s.take(r)
		case <-grace:
			graceOver = true
		case <-pause:
			pace.unpark()
			pause = time.After(pace.pause(s.short))
		case <-ctx.Done():
			return Surveyed{Chain: known.Chain, Fence: known.Fence}, fmt.Errorf("no quorum of witnesses: %d have not answered: %w", len(s.heard.Missing(s.epoch)), context.Cause(ctx))
		}
	}
}

// review returns the statements known, and turns to the witnesses of their
// newest epoch.
func (s *surveyor) review() gate.Gate {
	known := s.snapshot()
	if e := known.Chain.Current(); e != s.epoch {
		s.epoch, s.short = e, s.heard.Short(e)
		missing := s.heard.Missing(e)
		s.awaited = map[sig.PublicKey]bool{}
		for _, w := range missing {
			s.awaited[w.Key] = true
		}
		s.queue = slices.DeleteFunc(missing, func(w trust.Cosigner) bool { return s.asking[w.Key] })
		// Or a thousand nodes would all start with the same one.
		rand.Shuffle(len(s.queue), func(i, j int) { s.queue[i], s.queue[j] = s.queue[j], s.queue[i] })
	}
	return known
}

func (s *surveyor) take(r reply) {
	delete(s.asking, r.from.Key)
	delete(s.awaited, r.from.Key)
	if r.err == nil {
		s.heard[r.from.Key] = r.status
		// The count only says when to look: the answer may be from an earlier epoch's witness.
		s.short--
		if s.short == 0 {
			s.short = s.heard.Short(s.epoch)
		}
	} else if w, role := s.epoch.CosignerByKey(r.from.Key); role == trust.Witness && !w.Stock {
		s.queue = append(s.queue, w)
	}
}

func (s *surveyor) ask(ctx context.Context, w trust.Cosigner, timeout time.Duration) (gate.Status, error) {
	status, err := s.client.status(ctx, w, s.snapshot().Chain, call{timeout: timeout, patient: true})
	if err == nil {
		err = s.catchUp(ctx, w, status)
	}
	return status, err
}

func (s *surveyor) snapshot() gate.Gate {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.follow()
	return s.known
}

// follow moves on to any later epoch that the node has accepted. It needs s.mu.
func (s *surveyor) follow() (moved bool) {
	if s.node == nil {
		return false
	}
	chain := s.node.Chain()
	moved = chain.Current().Number > s.known.Chain.Current().Number
	if moved {
		s.known = gate.New(sig.PublicKey{}, chain)
	}
	return moved
}

// catchUp fetches the statements that w claims to have. Hundreds may claim the
// same large record, so it stops when another has handed over something new.
func (s *surveyor) catchUp(ctx context.Context, w trust.Cosigner, claim gate.Status) error {
	s.mu.Lock()
	known, unchanged := s.known, s.unchanged
	s.mu.Unlock()
	if known.Covers(claim) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(unchanged, cancel)()
	b, err := s.client.Statements(ctx, w, known.Chain)
	if err == nil {
		err = s.learn(b)
	}
	known = s.snapshot()
	if known.Covers(claim) {
		return nil
	}
	return cmp.Or(err, errors.New("it claims statements that it does not hand over"))
}

func (s *surveyor) learn(b trust.Bundle) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.node != nil {
		if err := s.node.Learn(b); err != nil {
			return err
		}
	}
	moved := s.follow() // so that the records are not verified again
	changed, err := s.known.Learn(b)
	if moved || changed {
		s.changed()
		s.unchanged, s.changed = context.WithCancel(context.Background())
	}
	return err
}
