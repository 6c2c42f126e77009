package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/server/logindex"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/internal/statefile"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// bootPatience is how long a starting replica tries to reach a newer checkpoint
// that a peer has shown, before it serves the one that it has.
const bootPatience = 10 * time.Second

func (r *Replica) openArchive() (err error) {
	r.archive, err = archive.Open(r.cfg.Dir, archive.Options{
		Trust:       r.cfg.Trust,
		Seed:        r.cfg.Seed,
		Client:      r.web,
		StateLoaded: r.cfg.SeedState != nil,
		Saved:       r.savedLog,
		Logger:      r.log,
	})
	if err != nil {
		return err
	}
	chain := r.archive.Chain() // a peer will supply any records that are damaged
	// An empty or old disk is in an epoch whose mirrors may be long gone.
	if err := r.checkMirrors(r.withTrustFile(chain)); err != nil {
		return errors.Join(err, r.archive.Close())
	}
	r.index = logindex.New(r.cfg.Dir, r.archive.Log.Local())
	r.meetPeers(chain)
	r.known.Store(storedCheckpoint(chain, r.archive))
	r.openOperators(chain)
	return nil
}

// withTrustFile returns chain and any later epochs that the trust file has.
func (r *Replica) withTrustFile(chain *trust.Chain) *trust.Chain {
	longer, err := chain.Extend(r.cfg.Trust.Records(1)...)
	if err != nil {
		return chain
	}
	return longer
}

// presentRules returns the version of the rules in the newest epoch that this replica has entered.
func (r *Replica) presentRules() uint32 {
	if l := r.line.Load(); l != nil {
		return l.tip().epoch().Config.Rules
	}
	return r.known.Load().chain.Current().Config.Rules
}

// storedCheckpoint returns the archive's checkpoint, if it is sound and from
// after the latest founding or recovery. Otherwise the note is nil.
func storedCheckpoint(chain *trust.Chain, a *archive.Archive) *cosigned {
	if note, err := checkpoint.Parse(a.Checkpoint()); err == nil {
		if v, err := chain.Verify(note); err == nil && chain.Epoch(v.Number.Epoch).Context == chain.Current().Context {
			return &cosigned{note, chain.UpTo(v.Number.Epoch)}
		}
	}
	return &cosigned{chain: chain}
}

// meetPeers tells the archive where to fetch what it lacks in chain's epoch.
func (r *Replica) meetPeers(chain *trust.Chain) {
	r.meeting.Lock()
	defer r.meeting.Unlock()
	r.keyless = nil
	key, err := r.logKeys.of(&chain.Current().Config)
	if err != nil {
		r.keyless = chain
		r.log.Warn("this replica cannot lead or fetch documents", "cause", err)
	}
	r.setPeers(chain, key)
}

func (r *Replica) setPeers(chain *trust.Chain, logKey *sig.PrivateKey) {
	r.archive.SetPeers(r.copyURLs(chain), logKey)
	var mirrors []*archive.Remote
	for _, url := range r.mirrorURLs(chain) {
		mirrors = append(mirrors, archive.NewRemote(url, logKey, r.web))
	}
	r.index.SetMirrors(mirrors, chain.Current().Config.Mirrors.Quorum)
}

// awaitLogKey gives the archive a log key whose file comes after its epoch has begun.
func (r *Replica) awaitLogKey(ctx context.Context) {
	for sleep.For(ctx, time.Second) {
		r.meeting.Lock()
		if chain := r.keyless; chain != nil {
			if key, err := r.logKeys.of(&chain.Current().Config); err == nil {
				r.keyless = nil
				r.setPeers(chain, key)
			}
		}
		r.meeting.Unlock()
	}
}

// copyURLs lists the other replicas' archives, then the mirrors'.
func (r *Replica) copyURLs(chain *trust.Chain) (urls []string) {
	for _, id := range r.group.Others() {
		urls = append(urls, r.group.URL(id))
	}
	return append(urls, r.mirrorURLs(chain)...)
}

func (r *Replica) mirrorURLs(chain *trust.Chain) (urls []string) {
	for _, m := range chain.Current().Config.Mirrors.Members {
		urls = append(urls, cmp.Or(r.cfg.Dial[m.URL], m.URL))
	}
	return urls
}

// boot loads the line from the archive, and brings it up to the newest
// checkpoint that a peer shows. It returns that offer, reached or not, or nil if there was none.
func (r *Replica) boot(ctx context.Context) (*offer, error) {
	r.advancing.Lock()
	defer r.advancing.Unlock()
	began := time.Now()
	defer r.takeSeedState() // if it goes unused, it must not stay in memory
	noState, err := r.loadIfSound(ctx)
	if err != nil {
		return nil, err
	}
	seeded := r.newerSeed()
	var rebuild *rebuilding
	for complained := began; ; {
		var hint *checkpoint.Signed
		if r.line.Load() != nil { // a seed gives only entries, which need a state to apply to
			hint = seeded
		}
		o, asked := r.newest(ctx, hint), time.Now()
		err := r.advance(ctx, o)
		if !isFinal(err) && r.line.Load() == nil && noState == nil {
			// A mirror that has what the archive lacks may have started since.
			again := r.load(ctx)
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
		if r.line.Load() == nil && noState != nil {
			if rebuild == nil {
				if o == nil {
					r.transfer.begun = nil // the replay needs its memory
				}
				rebuild = r.startRebuilding(ctx, noState.at)
				defer rebuild.stop()
			}
			if p := rebuild.finished(); p != nil {
				if err := r.adoptState(p); err != nil {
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
		if l := r.line.Load(); l != nil && (err == nil || time.Since(began) > bootPatience) {
			return o, nil
		}
		if time.Since(complained) > 5*time.Second && rebuild == nil {
			complained = time.Now()
			r.log.Warn("not serving yet: start a mirror or another replica, or give --seed", "cause", err)
		}
		if !sleep.For(ctx, retryPause) {
			return nil, nil
		}
	}
}

// newerSeed returns the seed's checkpoint if it is newer than this replica's, or else nil. The archive has not
// adopted such a seed, which is of its own epoch. So it becomes one of the copies to catch up from.
func (r *Replica) newerSeed() *checkpoint.Signed {
	if r.cfg.Seed == "" {
		return nil
	}
	note, _ := checkpoint.Parse(archive.ReadCheckpoint(r.cfg.Seed)) // a founding's or recovery's seed may have none
	o, err := r.verify(claim{Note: note}, 0)
	if newer := err == nil && r.known.Load().number().Less(o.number()); !newer {
		return nil
	}
	if err := r.archive.SetCopies(append([]string{r.cfg.Seed}, r.archive.Copies()...)); err != nil {
		// A full disk must not stop a replica, and the peers and mirrors may have all that the seed has.
		r.log.Warn("the newer seed goes unused until the next start", "cause", err)
		return nil
	}
	return note
}

// loadIfSound sets the line if it can do so at once, and fails if the replica cannot go on.
// If only the state is lacking, it returns where the log ends.
func (r *Replica) loadIfSound(ctx context.Context) (noState *noStateError, _ error) {
	err := r.load(ctx)
	if err == nil || isFinal(err) {
		return nil, err
	}
	// The mirrors can supply the entries of a sound checkpoint, if not yet then later.
	if !errors.As(err, &noState) && r.group.Size() == 1 && r.known.Load().note == nil {
		return nil, fmt.Errorf("%s cannot be used, and there is no peer to repair it from: give --seed, or run cadastre recover: %w", r.cfg.Dir, err)
	}
	r.log.Warn("the data directory is empty or damaged; fetching from the other replicas", "cause", err)
	return noState, nil
}

// load sets the line from the archive alone, as far as it can.
func (r *Replica) load(ctx context.Context) error {
	own := r.known.Load()
	p := &sealedState{chain: own.chain, note: own.note}
	var err error
	if own.note == nil {
		p.tree, err = r.opening(own.chain)
	} else {
		p.tree = own.note.Tree
		if !r.holds(p.tree) {
			err = r.fetchLog(ctx, nil, &offer{cosigned: *own})
		}
	}
	if err != nil {
		return err
	}
	p.state, err = r.storedState(p)
	if isFinal(err) {
		return err
	}
	if err != nil {
		return &noStateError{err, sealedState{chain: p.chain, tree: p.tree, note: p.note}}
	}
	r.transfer.begun = nil
	r.recent.reset(p.size())
	return r.publish(line{p})
}

// storedState returns the state at p, from the replica's state file or else from its seed's.
// A state that fits no recent seal is still where a fetch starts from.
func (r *Replica) storedState(p *sealedState) (placed *state.State, err error) {
	place := func(s *state.State, path string) (at uint64) {
		if placed, at, err = placeState(s, path, r.archive.Log, p.chain, p.size()); err != nil {
			r.transfer.begun = cmp.Or(r.transfer.begun, state.NewFetcher(s))
			return 0
		}
		return at
	}
	own := archive.StatePath(r.cfg.Dir)
	if s := r.takeSeedState(); s != nil && r.archive.Seeded {
		place(s, archive.StatePath(r.cfg.Seed))
		return placed, err
	}
	file, s, err := statefile.Open(own)
	if err == nil {
		if r.snapshots.at = place(s, own); err == nil {
			r.snapshots.file = file
			file.Note(placed)
		}
	}
	if err == nil || isFinal(err) || r.cfg.Seed == "" {
		return placed, err
	}
	r.log.Warn("the state file cannot be used; trying the seed's", "cause", err)
	if _, s, err = statefile.Open(archive.StatePath(r.cfg.Seed)); err == nil {
		place(s, archive.StatePath(r.cfg.Seed))
	}
	return placed, err
}

func (r *Replica) takeSeedState() *state.State {
	if r.cfg.SeedState == nil {
		return nil
	}
	return <-r.cfg.SeedState
}

// opening returns the tree that ends with the first seal of a founding or
// recovery, which is as far as an archive goes before its first cosignatures.
func (r *Replica) opening(chain *trust.Chain) (tree checkpoint.Tree, err error) {
	record := chain.Current().Record
	log := r.archive.Log
	if record.Kind == trust.Upkeep || !r.holds(record.Head) {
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
