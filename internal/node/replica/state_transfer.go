package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/statesync"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/state"
)

// A stateTransfer gives this replica's saved state to its peers, and fetches theirs.
type stateTransfer struct {
	group  *peer.Group
	web    *http.Client
	saved  func() *server.View
	verify func(c claim, from uint64) (*offer, error)
	log    *slog.Logger

	// begun is where the next fetch starts, unless it is nil: a hint, or what a fetch got before it failed.
	// It is guarded by the advancer's lock.
	begun *state.Fetcher
	// turn is how long one peer is fetched from before the next is tried. It is guarded likewise.
	turn time.Duration
}

// The turn doubles whenever no peer finished in it, so that a narrow link gets the time that it needs.
const firstTurn, longestTurn = 30 * time.Second, 10 * time.Minute

// A stateOffer proves the root of a state, so that each of its parts can be checked as it arrives.
type stateOffer struct {
	claim
	Seal      []byte            `json:"seal"`
	SealProof []checkpoint.Hash `json:"seal_proof"`
}

func offerOf(v *server.View) (o stateOffer, err error) {
	if v == nil {
		return o, errors.New("this replica has no saved state yet")
	}
	o.Seal, o.SealProof, o.Records = v.Seal, v.SealProof, v.Chain.Records(1)
	o.Note, err = checkpoint.Parse(v.Checkpoint)
	return o, err
}

func (t *stateTransfer) mount(mux *http.ServeMux) {
	parts := statesync.NewServer(func() (*state.State, []byte) {
		v := t.saved()
		o, unsaved := offerOf(v)
		encoded, err := json.Marshal(o)
		if unsaved != nil || err != nil {
			return nil, nil
		}
		return v.State, encoded
	})
	mux.Handle("POST "+statesync.Path, t.group.ForReplicas(peer.InTurns(peer.PartsAtOnce, parts.ServeHTTP)))
}

// fetch returns a state that is close to the one wanted, and the offer that it belongs to. It fetches only what
// differs from own. The peer that shows the newest checkpoint may be false or slow, so the others go on where it stopped.
func (t *stateTransfer) fetch(ctx context.Context, wanted *offer, own *state.State) (_ *offer, _ *state.State, faults error) {
	others := slices.DeleteFunc(t.group.Others(), func(id uint64) bool { return id == wanted.from })
	for _, from := range slices.Insert(others, 0, wanted.from) {
		turn, cancel := context.WithTimeout(ctx, t.turn)
		o, s, err := t.fetchFrom(turn, from, wanted, own)
		if cancel(); err == nil {
			return o, s, nil
		}
		faults = errors.Join(faults, err)
	}
	if errors.Is(faults, context.DeadlineExceeded) {
		t.turn = min(2*t.turn, longestTurn)
	}
	return nil, nil, faults
}

func (t *stateTransfer) fetchFrom(ctx context.Context, from uint64, wanted *offer, own *state.State) (*offer, *state.State, error) {
	source := statesync.Source{URL: t.group.URL(from), Client: t.web}
	var proof stateOffer
	encoded, err := source.Offer(ctx)
	if err == nil {
		err = bounded.JSON(encoded, &proof, nil)
	}
	if err != nil {
		return nil, nil, err
	}
	o, err := t.verify(proof.claim, from)
	if err != nil {
		return nil, nil, fmt.Errorf("the state of replica %d: %w", from, err)
	}
	// The caller replays the rest, and no replay crosses a recovery.
	if o.chain.Current().Context != wanted.chain.Current().Context || o.note.Size+segment.Size < wanted.note.Size {
		return nil, nil, fmt.Errorf("replica %d offers the state of checkpoint %s, which is too far from %s", from, o.number(), wanted.number())
	}
	root, err := receipt.StateRoot(o.note.Tree, proof.Seal, proof.SealProof)
	if err != nil {
		return nil, nil, fmt.Errorf("the state of replica %d: %w", from, err)
	}
	if t.begun == nil {
		t.begun = state.NewFetcher(own)
	}
	s, err := source.Fetch(ctx, t.begun, root)
	return o, s, err
}

// fetchIfQuicker returns no state if a replay should close the gap sooner.
func (t *stateTransfer) fetchIfQuicker(ctx context.Context, wanted *offer, own *state.State, g gap) (o *offer, s *state.State, err error) {
	if g.fetchTime() < g.replayTime() {
		o, s, err = t.fetch(ctx, wanted, own)
	}
	// A catch-up has copied so many entries, and their replay needs no peer.
	if err != nil && ctx.Err() == nil && g.entries <= segment.Size {
		t.log.Warn("no peer gives its state, so the entries are replayed", "cause", err)
		t.begun = nil // the replay needs its memory
		return nil, nil, nil
	}
	return o, s, err
}

// A gap is what lies between a replica's state and a peer's. The figures here are from journal/state-differences.md.
type gap struct {
	entries uint64
	// keys is about how many the state has.
	keys uint64
	// perEntry is the time that the link took for each entry. A key with its value takes about as long.
	perEntry time.Duration
}

const (
	replayPerEntry, fetchPerKey = 20 * time.Microsecond, 3 * time.Microsecond
	// alwaysReplayed is how many entries are replayed whatever that costs, since only a replay checks them against the rules.
	alwaysReplayed = 200_000
)

func (g gap) replayTime() time.Duration { return time.Duration(g.entries) * replayPerEntry }

// fetchTime takes each entry to have changed another key.
func (g gap) fetchTime() time.Duration {
	return time.Duration(min(2*g.entries, g.keys))*g.perEntry + time.Duration(min(g.entries, g.keys))*fetchPerKey
}
