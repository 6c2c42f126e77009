package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/statefile"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// bootPatience is how long a starting replica tries to reach a newer checkpoint
// that a peer has shown, before it serves the one that it has.
const bootPatience = 10 * time.Second

// A starter gives a replica its first line, from its own disk, a seed, a peer or a replay.
type starter struct {
	*progress
	cfg       *Config
	archive   *archive.Archive
	group     *peer.Group
	copies    *copyList
	surveyor  *surveyor
	advancer  *advancer
	transfer  *stateTransfer
	snapshots *snapshotter
	log       *slog.Logger
}

// storedCheckpoint returns the archive's checkpoint, if it is sound and from
// after the latest founding or recovery. Otherwise the note is nil.
func storedCheckpoint(chain *trust.Chain, a *archive.Archive) *cosigned {
	note, _ := checkpoint.Parse(a.Checkpoint()) // nil if it is damaged
	return soundCheckpoint(chain, note)
}

// soundCheckpoint is storedCheckpoint for any note, which may be nil.
func soundCheckpoint(chain *trust.Chain, note *checkpoint.Signed) *cosigned {
	if note != nil {
		if v, err := chain.Verify(note); err == nil && chain.Epoch(v.Number.Epoch).Context == chain.Current().Context {
			return &cosigned{note, chain.UpTo(v.Number.Epoch)}
		}
	}
	return &cosigned{chain: chain}
}

// boot loads the line from the archive, and brings it up to the newest
// checkpoint that a peer shows. It returns that offer, reached or not, or nil if there was none.
func (st *starter) boot(ctx context.Context) (*offer, error) {
	st.advancer.mu.Lock()
	defer st.advancer.mu.Unlock()
	began := time.Now()
	defer st.takeSeedState() // if it goes unused, it must not stay in memory
	seeded := st.usefulSeed()
	noState, err := st.loadIfSound(ctx, seeded)
	if err != nil {
		return nil, err
	}
	var rebuild *rebuilding
	for complained := began; ; {
		var hint *checkpoint.Signed
		if st.line.Load() != nil { // a seed gives only entries, which need a state to apply to
			hint = seeded
		}
		o, asked := st.surveyor.newest(ctx, hint), time.Now()
		err := st.advancer.advance(ctx, o)
		if !isFinal(err) && st.line.Load() == nil && noState == nil {
			// A mirror that has what the archive lacks may have started since.
			if o == nil { // a peer is the better source, since it has the state too
				st.borrowCheckpoint(ctx, seeded)
			}
			again := st.load(ctx)
			errors.As(again, &noState)
			if again == nil {
				began = time.Now()
				continue
			}
			err = errors.Join(err, again)
		}
		if isFinal(err) {
			return nil, err
		}
		if st.line.Load() == nil && noState != nil {
			if rebuild == nil {
				if o == nil {
					st.transfer.begun = nil // the replay needs its memory
				}
				rebuild = st.startRebuilding(ctx, noState.at)
				defer rebuild.stop()
			}
			if p := rebuild.finished(); p != nil {
				if err := st.adoptState(p); err != nil {
					return nil, err
				}
				began = time.Now() // the peers get their full time to show something newer
				continue
			}
		}
		if err == nil && o != nil && time.Since(asked) > mostLag {
			began = time.Now()
			continue // the peers have moved on meanwhile
		}
		if l := st.line.Load(); l != nil && (err == nil || time.Since(began) > bootPatience) {
			return o, nil
		}
		if time.Since(complained) > 5*time.Second && rebuild == nil {
			complained = time.Now()
			st.log.Warn("not serving yet: start a mirror or another replica, or give --seed", "cause", err)
		}
		if !sleep.For(ctx, retryPause) {
			return nil, nil
		}
	}
}

// usefulSeed returns the seed's checkpoint if it is newer than this replica's or beyond its log, or else nil. The archive has not
// adopted such a seed, which is of its own epoch. So it becomes one of the copies to catch up from.
func (st *starter) usefulSeed() *checkpoint.Signed {
	if st.cfg.Seed == "" {
		return nil
	}
	note, _ := checkpoint.Parse(archive.ReadCheckpoint(st.cfg.Seed)) // a founding's or recovery's seed may have none
	o, err := st.surveyor.verify(claim{Note: note}, 0)
	if useful := err == nil && (st.known.Load().number().Less(o.number()) || st.archive.Log.Size() < note.Size); !useful {
		return nil
	}
	if err := st.archive.SetCopies(append([]string{st.cfg.Seed}, st.archive.Copies()...)); err != nil {
		// A full disk must not stop a replica, and the peers and mirrors may have all that the seed has.
		st.log.Warn("the newer seed goes unused until the next start", "cause", err)
		return nil
	}
	return note
}

// borrowCheckpoint gives a log whose own checkpoint is lost or damaged the newest that a mirror or the seed has.
func (st *starter) borrowCheckpoint(ctx context.Context, seeded *checkpoint.Signed) (borrowed bool) {
	own := st.known.Load()
	if own.note != nil || st.archive.Log.Size() == 0 {
		return false
	}
	if st.borrowRecords(ctx, own.chain) {
		return true
	}
	best := soundCheckpoint(own.chain, seeded)
	if o := st.surveyor.newestAtMirrors(ctx, own.chain, 0); o != nil && best.number().Less(o.number()) {
		best = soundCheckpoint(own.chain, o.note)
	}
	st.known.Store(best)
	return best.note != nil
}

// borrowRecords takes from the mirrors the lost or damaged records that lead to the archive's own checkpoint.
func (st *starter) borrowRecords(ctx context.Context, stored *trust.Chain) (borrowed bool) {
	note, err := checkpoint.Parse(st.archive.Checkpoint())
	if err != nil || trust.NumberOf(note.Checkpoint).Epoch <= stored.Current().Number {
		return false
	}
	asking, done := st.surveyor.limits.try(ctx, &st.surveyor.limits.mirrors, newestTimeout)
	theirs, _ := st.surveyor.chainAtMirrors(asking, stored)
	done(true)
	chain, _, err := stored.Follow(note, theirs.Records(1)...)
	if err != nil {
		return false
	}
	if err := st.archive.PutRecords(chain.Files()); err != nil {
		st.log.Warn("cannot store the records that the mirrors supplied", "cause", err)
	}
	st.known.Store(&cosigned{note, chain})
	st.copies.meet(chain)
	return true
}

// loadIfSound sets the line if it can do so at once, and fails if the replica cannot go on.
// If only the state is lacking, it returns where the log ends.
func (st *starter) loadIfSound(ctx context.Context, seeded *checkpoint.Signed) (noState *noStateError, _ error) {
	err := st.load(ctx)
	if err != nil && st.group.Size() == 1 && st.borrowCheckpoint(ctx, seeded) {
		err = st.load(ctx)
	}
	if err == nil || isFinal(err) {
		return nil, err
	}
	// The mirrors can supply the entries of a sound checkpoint, if not yet then later.
	if !errors.As(err, &noState) && st.group.Size() == 1 && st.known.Load().note == nil {
		return nil, fmt.Errorf("%s cannot be used, and there is no peer to repair it from: give --seed, or run cadastre recover: %w", st.cfg.Dir, err)
	}
	st.log.Warn("the data directory is empty or damaged; fetching from the other replicas", "cause", err)
	return noState, nil
}

// load sets the line from the archive alone, as far as it can.
func (st *starter) load(ctx context.Context) error {
	own := st.known.Load()
	p := &sealedState{chain: own.chain, note: own.note}
	var err error
	if own.note == nil {
		p.tree, err = st.opening(own.chain)
	} else {
		p.tree = own.note.Tree
		if !startsWith(st.archive.Log, p.tree) {
			err = st.advancer.fetchLog(ctx, nil, &offer{cosigned: *own})
		}
	}
	if err != nil {
		return err
	}
	p.state, err = st.storedState(p)
	if isFinal(err) {
		return err
	}
	if err != nil {
		return &noStateError{err, sealedState{chain: p.chain, tree: p.tree, note: p.note}}
	}
	return st.advancer.restartAt(p)
}

// storedState returns the state at p, from the replica's state file or else from its seed's.
// A state that fits no recent seal is still where a fetch starts from.
func (st *starter) storedState(p *sealedState) (placed *state.State, err error) {
	place := func(s *state.State, path string) (at uint64) {
		if placed, at, err = placeState(s, path, st.archive.Log, p.chain, p.size()); err != nil {
			st.transfer.begun = cmp.Or(st.transfer.begun, state.NewFetcher(s))
			return 0
		}
		return at
	}
	own := archive.StatePath(st.cfg.Dir)
	if s := st.takeSeedState(); s != nil && st.archive.Seeded {
		place(s, archive.StatePath(st.cfg.Seed))
		return placed, err
	}
	file, s, err := statefile.Open(own)
	if err == nil {
		if st.snapshots.at = place(s, own); err == nil {
			st.snapshots.file = file
			file.Note(placed)
		}
	}
	if err == nil || isFinal(err) || st.cfg.Seed == "" {
		return placed, err
	}
	st.log.Warn("the state file cannot be used; trying the seed's", "cause", err)
	if _, s, err = statefile.Open(archive.StatePath(st.cfg.Seed)); err == nil {
		place(s, archive.StatePath(st.cfg.Seed))
	}
	return placed, err
}

func (st *starter) takeSeedState() *state.State {
	if st.cfg.SeedState == nil {
		return nil
	}
	return <-st.cfg.SeedState
}

// opening returns the tree that ends with the first seal of a founding or
// recovery, which is as far as an archive goes before its first cosignatures.
func (st *starter) opening(chain *trust.Chain) (tree checkpoint.Tree, err error) {
	record := chain.Current().Record
	log := st.archive.Log
	if record.Kind == trust.Upkeep || !startsWith(st.archive.Log, record.Head) {
		return tree, errors.New("it holds no sound checkpoint")
	}
	seal := entry.Seal(record.StateRoot)
	at := record.Head.Size
	if last, _ := log.Entry(log.Size() - 1); bytes.Equal(last, seal) {
		at = log.Size() - 1 // as in a fresh seed, whose import need not be read
	}
	var buf segment.Buffer
	for at < log.Size() {
		entries, err := log.Read(at, min(segment.TileSize, step(at, log.Size())), &buf)
		if err != nil {
			return tree, err
		}
		for _, b := range entries {
			at++
			if bytes.Equal(b, seal) {
				root, err := log.Root(at)
				return checkpoint.Tree{Size: at, Root: root}, err
			}
		}
	}
	return tree, errors.New("it holds no sound checkpoint, and no epoch's opening")
}
