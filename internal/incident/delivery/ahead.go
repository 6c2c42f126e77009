package delivery

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"net/url"
	"os"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/state"
)

// These methods send a state ahead of the seed's other files. Each returns at once. If one
// fails, that costs only time, since [Sender.Finish] sends whatever a replica still lacks.

// Prepare has the replicas hold an audited state, which is likely to be close to the seed's.
// It may be called for each later one: a replica that holds any state fetches only what differs.
func (s *Sender) Prepare(ctx context.Context, audited *state.State) {
	if s.preview != nil && s.preview.Settle(audited) {
		s.cancelGuess = func() {} // the rest of the preview is on its way
	}
	s.dropGuess()
	s.step(func() {
		s.spread(ctx, s.advanceAll(ctx, audited), entry.Hash(audited.Root()).String(), audited.WriteSnapshot)
	})
}

// Hint sends the newest state file among these suspect archives to the replicas that hold no state.
// Locations that are no directories are passed over. If none has one, it sends what elsewhere writes, unless that is nil.
// If it is not sent by the end of the replay, it is dropped.
func (s *Sender) Hint(ctx context.Context, locations []string, elsewhere func(context.Context, io.Writer) error) {
	var newest fs.FileInfo
	var dir string
	for _, location := range locations {
		info, err := os.Stat(archive.StatePath(location))
		if err == nil && info.Mode().IsRegular() && (newest == nil || info.ModTime().After(newest.ModTime())) {
			newest, dir = info, location
		}
	}
	write := elsewhere
	if newest != nil {
		write = func(_ context.Context, w io.Writer) error { return storedState(dir)(w) }
	}
	if write == nil {
		return
	}
	ctx = s.guess(ctx)
	s.step(func() {
		s.hinted = true
		s.spread(ctx, s.holdingNone(ctx), hintPrefix+rand.Text(), func(w io.Writer) error { return write(ctx, w) })
	})
}

func isHint(snapshot string) bool { return strings.HasPrefix(snapshot, hintPrefix) }

// StartPreview sends a state that is likely to become the seed's, to the replicas that hold none.
func (s *Sender) StartPreview(ctx context.Context, p *state.Preview) {
	ctx, s.preview = s.guess(ctx), p
	s.step(func() {
		defer context.AfterFunc(ctx, p.Abandon)()
		s.spread(ctx, s.holdingNone(ctx), rand.Text(), p.WriteSnapshot)
	})
}

// guess returns the context for sending a hint or a preview, in place of any earlier one.
func (s *Sender) guess(ctx context.Context) context.Context {
	s.dropGuess()
	ctx, s.cancelGuess = context.WithCancel(ctx)
	return ctx
}

func (s *Sender) dropGuess() {
	s.cancelGuess()
	s.preview = nil
}

// StartState sends the seed's state, or what the replicas still lack of it.
func (s *Sender) StartState(ctx context.Context, recovered *state.State) {
	s.started = true
	s.Prepare(ctx, recovered)
}

func (s *Sender) start(ctx context.Context, snapshot string, write func(io.Writer) error) {
	s.dropGuess()
	s.started = true
	s.step(func() { s.spread(ctx, s.waiting, snapshot, write) })
}

func (s *Sender) spread(ctx context.Context, to []peer.Member, snapshot string, write func(io.Writer) error) {
	if len(to) == 0 || ctx.Err() != nil {
		return
	}
	what := "the state"
	if isHint(snapshot) {
		what = "a source's state file, as a hint,"
	}
	if err := s.sendState(ctx, to, snapshot, 0, write); err == nil {
		s.log.Printf("sent %s to the waiting replicas", what)
	} else if ctx.Err() == nil {
		s.log.Printf("sending %s failed for some replicas, which will get what they lack later: %v", what, err)
	}
}

// holdingNone returns the waiting replicas that hold no state.
func (s *Sender) holdingNone(ctx context.Context) []peer.Member {
	return s.failing(ctx, func(m peer.Member) error {
		reply, err := s.post(ctx, m, readyPath, nil, nil, hopPatience)
		if err == nil && reply != holdsState {
			return errHoldsNone
		}
		return err
	})
}

// advanceAll has the waiting replicas fetch what differs in wanted, and returns those that need all of it.
func (s *Sender) advanceAll(ctx context.Context, wanted *state.State) []peer.Member {
	if len(s.waiting) == 0 {
		return nil
	}
	// Differences cross the sender's link once for each replica, and the whole only once, at about a quarter of its weight.
	shares := max(len(s.waiting), 2)
	budget := max(pieceSize, wanted.Weight()/4/int64(shares))
	query := url.Values{"root": {entry.Hash(wanted.Root()).String()}}
	if s.hinted { // an intruder's state may be all false, and should then not use up the budget first
		addSpots(query, wanted, 0.6/float64(shares)) // a key costs about 1.5 times as much as it does in the whole
		s.hinted = false
	}
	return s.failing(ctx, func(m peer.Member) error {
		sent, err := s.advance(ctx, m, wanted, query, budget)
		if err == nil {
			s.log.Printf("the replica at %s fetched what differs from the state that it held: %d bytes", m.Addr, sent)
		} else if ctx.Err() == nil && !errors.Is(err, errHoldsNone) {
			s.log.Printf("the replica at %s will get the whole state, after %d bytes of differences: %v", m.Addr, sent, err)
		}
		return err
	})
}

// failing calls the waiting replicas, and returns those whose call failed. One that did not answer is
// left to Finish instead, so that it holds up the others only once.
func (s *Sender) failing(ctx context.Context, call func(peer.Member) error) (failed []peer.Member) {
	var silent []peer.Member
	for i, err := range each(s.waiting, call) {
		switch {
		case err == nil || ctx.Err() != nil:
		case errors.Is(err, errStalled) || errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded):
			silent = append(silent, s.waiting[i])
		default:
			failed = append(failed, s.waiting[i])
		}
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(m peer.Member) bool { return slices.Contains(silent, m) })
	return failed
}
