package delivery

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"net/url"
	"os"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/state"
)

// These methods send parts of a seed ahead. Each returns at once. If one
// fails, that costs only time, since [Sender.Finish] sends whatever a replica still lacks.

// Prepare has the replicas hold an audited state, which is likely to be close to the seed's.
// It may be called for each later one: a replica that holds any state fetches only what differs.
func (s *Sender) Prepare(ctx context.Context, audited *state.State) {
	if s.preview != nil && s.preview.Settle(audited) {
		s.cancelGuess = func() {} // the rest of the preview is on its way
	}
	s.dropGuess()
	whole := newGathering(stateGrace, func([]peer.Member) cargo {
		return cargo{what: "the state", snapshot: entry.Hash(audited.Root()).String(), write: audited.WriteSnapshot}
	})
	s.ahead(ctx, "state", whole, func(l *lane) {
		if err := s.advanceTo(ctx, l, audited); err != nil && ctx.Err() == nil && !s.noteStall(l, err) {
			_ = s.join(ctx, whole, l) // which logs a failure
		}
	})
}

// PrepareFiles has the replicas hold the blocks of the files in dir, which are likely to be close to the seed's.
// It may be called again once those have changed, also while they are being read.
func (s *Sender) PrepareFiles(ctx context.Context, dir string) {
	files := newSeedFiles(dir)
	s.ahead(ctx, "files", files.gathering, func(l *lane) {
		_, err := s.sendBlocks(ctx, l, files, "")
		s.noteStall(l, err)
	})
}

// ahead adds a step of some kind for the replicas that are waiting.
func (s *Sender) ahead(ctx context.Context, kind string, g *gathering, work func(*lane)) {
	s.lanes.add(&step{kind: kind, gatherings: []*gathering{g}, work: func(l *lane) {
		if !s.lanes.isAbsent(l) && ctx.Err() == nil {
			work(l)
		}
	}})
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
	s.sendGuess(ctx, cargo{what: "a source's state file, as a hint,", snapshot: hintPrefix + rand.Text(), write: func(w io.Writer) error { return write(ctx, w) }})
}

func isHint(snapshot string) bool { return strings.HasPrefix(snapshot, hintPrefix) }

// StartPreview sends a state that is likely to become the seed's, to the replicas that hold none.
func (s *Sender) StartPreview(ctx context.Context, p *state.Preview) {
	ctx, s.preview = s.guess(ctx), p
	s.sendGuess(ctx, cargo{what: "the state", snapshot: rand.Text(), write: func(w io.Writer) error {
		defer context.AfterFunc(ctx, p.Abandon)()
		return p.WriteSnapshot(w)
	}})
}

// sendGuess sends a state to the replicas that hold none.
func (s *Sender) sendGuess(ctx context.Context, guess cargo) {
	guess.isGuess = true
	g := newGathering(stateGrace, always(guess))
	s.ahead(ctx, "", g, func(l *lane) {
		l.hinted = l.hinted || isHint(guess.snapshot)
		if holds, err := s.holdsState(ctx, l); !holds && !s.noteStall(l, err) {
			_ = s.join(ctx, g, l) // which logs a failure
		}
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

// advanceTo has l fetch what differs in wanted. It fails if l needs all of it.
func (s *Sender) advanceTo(ctx context.Context, l *lane, wanted *state.State) error {
	// Differences cross the sender's link once for each replica, and the whole only once, at about a quarter of its weight.
	shares := max(len(s.lanes.all), 2)
	budget := max(pieceSize, wanted.Weight()/4/int64(shares))
	query := url.Values{"root": {entry.Hash(wanted.Root()).String()}}
	if l.hinted { // an intruder's state may be all false, and should then not use up the budget first
		addSpots(query, wanted, 0.6/float64(shares)) // a key costs about 1.5 times as much as it does in the whole
		l.hinted = false
	}
	sent, err := s.advance(ctx, l.Member, wanted, query, budget)
	if err == nil {
		s.log.Printf("the replica at %s fetched what differs from the state that it held: %d bytes", l.Addr, sent)
	} else if ctx.Err() == nil && !errors.Is(err, errHoldsNone) {
		s.log.Printf("the replica at %s will get the whole state, after %d bytes of differences: %v", l.Addr, sent, err)
	}
	return err
}
