package delivery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"slices"
	"strconv"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A Sender delivers one seed. With no replicas it does nothing. Its methods are for one goroutine at a time.
type Sender struct {
	caller
	lanes   *lanes
	spreads sync.WaitGroup
	log     *progress.Log

	// preview is on its way, and may become the seed's state.
	preview *state.Preview
	// cancelGuess ends the sending of a hint or a preview.
	cancelGuess func()
	// seed is set once the complete seed is on its way.
	seed *completeSeed
}

// NewSender starts asking the replicas whether they are waiting, so that the
// operator hears of a mistake while there is still time to mend it.
func NewSender(ctx context.Context, logKey *sig.PrivateKey, replicas []peer.Member, log *progress.Log) *Sender {
	return newSender(ctx, asKey(logKey), replicas, log)
}

func newSender(ctx context.Context, dial dialer, replicas []peer.Member, log *progress.Log) *Sender {
	s := &Sender{caller: caller{dial: dial}, log: log, cancelGuess: func() {}}
	s.lanes = newLanes(replicas, s.hangUp) // by the next step a connection may be dead, and nothing would show it
	s.lanes.add(&step{work: func(l *lane) { s.call(ctx, l) }})
	return s
}

// HasReplicas reports whether there is any to send to.
func (s *Sender) HasReplicas() bool { return len(s.lanes.all) > 0 }

// CallAbsent starts asking those that were not waiting whether they are now, so that later states go to them too.
func (s *Sender) CallAbsent(ctx context.Context) {
	s.lanes.add(&step{work: func(l *lane) {
		if s.lanes.isAbsent(l) {
			s.call(ctx, l)
		}
	}})
}

func (s *Sender) call(ctx context.Context, l *lane) {
	_, err := s.holdsState(ctx, l)
	err = s.unlessSeeded(ctx, l.Member, err)
	if s.lanes.setAbsent(l, err != nil); err != nil && !errors.Is(err, errSeeded) {
		s.log.Printf("the replica at %s is not waiting for this seed, and will be tried again at the end: %v", l.Addr, err)
	}
}

func (s *Sender) holdsState(ctx context.Context, l *lane) (bool, error) {
	reply, err := s.post(ctx, l.Member, call{path: readyPath, patience: hopPatience})
	return reply == holdsState, err
}

// noteStall leaves a replica to Finish if it has not answered, and reports whether that is so.
func (s *Sender) noteStall(l *lane, err error) bool {
	hasStalled := errors.Is(err, errStalled) || errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
	if hasStalled {
		s.lanes.setAbsent(l, true)
	}
	return hasStalled
}

var errSeeded = errors.New("it has the seed already")

// unlessSeeded returns errSeeded if that is why a call failed, and otherwise the call's error.
func (s *Sender) unlessSeeded(ctx context.Context, m peer.Member, failure error) error {
	if failure == nil || errors.Is(failure, errStalled) {
		return failure
	}
	if _, err := s.post(ctx, m, call{path: SeededPath, patience: hopPatience}); err != nil {
		return failure
	}
	return errSeeded
}

// Wait returns once nothing is being sent. Cancel the context to hasten that.
func (s *Sender) Wait() {
	s.lanes.await(isIdle, endless)
	s.spreads.Wait()
}

// WaitForMost is Wait for a majority of the replicas, and for any others that keep up with those.
func (s *Sender) WaitForMost() { s.lanes.await(isIdle, usualGrace) }

// A completeSeed is one whose epoch is open.
type completeSeed struct {
	dir, root string
	files     *seedFiles
	// state reads it from the disk, or returns nil. whole gathers the replicas that need all of it.
	state func() *state.State
	whole *gathering

	mu     sync.Mutex
	missed []peer.Member
}

// StartSeed starts to deliver the complete seed in dir, whose state has this root. It sends what each replica still lacks.
func (s *Sender) StartSeed(ctx context.Context, dir string, root entry.Hash) {
	s.dropGuess()
	seed := &completeSeed{dir: dir, root: root.String(), files: newSeedFiles(dir), state: sync.OnceValue(func() *state.State { return <-Load(dir) })}
	seed.whole, s.seed = newGathering(stateGrace, always(seed.stored())), seed
	s.lanes.add(&step{gatherings: []*gathering{seed.files.gathering, seed.whole}, work: func(l *lane) {
		switch err := s.unlessSeeded(ctx, l.Member, s.finishOne(ctx, l, seed)); {
		case err == nil:
			s.log.Printf("delivered the seed to %s", l.Addr)
		case errors.Is(err, errSeeded):
			s.log.Printf("the replica at %s has the seed already", l.Addr)
		default:
			s.log.Printf("the seed was not delivered to %s: %v", l.Addr, err)
			s.lanes.setAbsent(l, true)
			seed.mu.Lock()
			defer seed.mu.Unlock()
			seed.missed = append(seed.missed, l.Member)
		}
	}})
}

func (c *completeSeed) stored() cargo {
	return cargo{what: "the state", snapshot: c.root, write: storedState(c.dir)}
}

// Finish delivers that seed, unless it is on its way, and waits for every replica. It returns
// the addresses of those that neither took it nor had it.
func (s *Sender) Finish(ctx context.Context, dir string, root entry.Hash) (missed []string) {
	if s.seed == nil {
		s.StartSeed(ctx, dir, root)
	}
	s.Wait()
	for _, l := range s.lanes.all {
		if slices.Contains(s.seed.missed, l.Member) {
			missed = append(missed, l.Addr)
		}
	}
	s.seed = nil // which may hold the state
	return missed
}

func (s *Sender) finishOne(ctx context.Context, l *lane, seed *completeSeed) error {
	if err := s.sendFiles(ctx, l, seed.files, seed.root); err != nil {
		return err
	}
	s.lanes.setAbsent(l, false)
	complete := func() (missing string, _ error) {
		return s.post(ctx, l.Member, call{path: completePath, query: url.Values{"root": {seed.root}}, patience: directPatience})
	}
	missing, err := complete()
	if err != nil || missing == "" {
		return err
	}
	var unsent error
	if first, _ := strconv.Atoi(missing); first > 0 {
		s.pass(seed.whole, l)
		unsent = s.sendAlone(ctx, l, seed.stored(), first)
	} else if s.advanceToSeed(ctx, l, seed) {
		s.pass(seed.whole, l)
	} else {
		unsent = s.join(ctx, seed.whole, l)
	}
	// Even after a failure, since this has the replica drop a state that it could not take.
	missing, err = complete()
	if err == nil && missing != "" {
		return fmt.Errorf("sending the state: %w", cmp.Or(unsent, errors.New("the replica still lacks some of it")))
	}
	return err
}

// advanceToSeed reports whether l held a state, as from an earlier run, and has fetched what differs in the seed's.
func (s *Sender) advanceToSeed(ctx context.Context, l *lane, seed *completeSeed) bool {
	if holds, _ := s.holdsState(ctx, l); !holds || seed.state() == nil {
		return false
	}
	l.hinted = true // for all that this run knows
	return s.advanceTo(ctx, l, seed.state()) == nil
}

// storedState writes the snapshot of the seed in dir.
func storedState(dir string) func(io.Writer) error {
	return func(w io.Writer) error {
		snapshot, _, err := durable.OpenRegular(archive.StatePath(dir))
		if err != nil {
			return err
		}
		defer snapshot.Close()
		return copyFrom(snapshot)(w)
	}
}
