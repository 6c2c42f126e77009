package mirror

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/internal/node/mirror/basekeep"
	"meridian.example/cadastre/internal/node/mirror/densekeep"
	"meridian.example/cadastre/internal/node/mirror/proof"
	"meridian.example/cadastre/internal/node/operators"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// What a mirror's directory holds besides an archive.
const (
	basesDir     = "bases"    // see package basekeep
	branchesDir  = "branches" // archives that were set aside
	denseDir     = "dense"    // see package densekeep
	fetchingFile = "fetching" // exists until all that a seed lacked has arrived
	mailboxDir   = "mailbox"  // see package mailbox
)

// Config is all that a mirror needs.
type Config struct {
	Dir   string
	Key   *sig.PrivateKey
	Chain *trust.Chain
	// Seed is an optional archive from which to start an empty directory.
	Seed string
	// Operators may read documents, as the trustees, the log and the mirrors may.
	Operators []operators.Grant
	Dial      map[string]string // see cosign.NewClient
	Proxies   direct.Proxies    // that end TLS in front of the mirror
	Logger    *slog.Logger
}

// A Mirror is safe for concurrent use.
type Mirror struct {
	config    Config
	archive   *archive.Archive
	index     *logindex.Index
	store     *witness.Store
	operators operators.Set
	fetching  atomic.Bool
	complain  rate.Sometimes
	unstored  shortfall
	verdicts  *verdictKeeper
	erasures  *erasureKeeper
	bases     *basekeep.Keeper
	dense     *densekeep.Keeper
	mailbox   *mailbox.Keeper
	tiled     *tiledLogs
	// saved is the size up to which the log is known to be fully cosigned, in any
	// epoch, or is a recovery's head. An upkeep's head does not count.
	saved atomic.Uint64
	// uploading is held for each step of storing documents.
	uploading sync.Mutex

	mu        sync.Mutex
	epoch     *trust.Epoch // that the fields below are for
	holes     merkle.Holes
	pending   pending
	notes     proof.Notes
	unnamed   unnamed
	rewinding *rewinding // or nil
	// inherited is the log's size at the start.
	inherited uint64
	// fetchSpared is set if documents of saved entries did not come with them, and has the archive look for those.
	fetchSpared func()
	firstSpared uint64 // the first of those entries
	// refilled, if set, lets the archive be complete again once the log has all that was cosigned.
	refilled func()
}

// Open opens or creates the mirror's directory. Close it.
func Open(config Config) (*Mirror, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	m := &Mirror{config: config, complain: rate.Sometimes{Interval: 10 * time.Second}, unnamed: unnamed{room: unnamedRoom}}
	opts := archive.Options{Trust: config.Chain, Saved: m.savedLog, Lacks: func() bool { return m.verdicts.lacksAny() }, Dial: config.Dial, Logger: config.Logger}
	fetching := filepath.Join(config.Dir, fetchingFile)
	if config.Seed != "" && archive.IsNew(config.Dir) {
		opts.Seed = config.Seed
		if err := errors.Join(durable.MkdirAll(config.Dir, 0o755), durable.WriteFile(fetching, nil, 0o644)); err != nil {
			return nil, err
		}
	}
	_, err := os.Stat(fetching)
	m.fetching.Store(err == nil)
	if m.archive, err = archive.Open(config.Dir, opts); err != nil {
		return nil, err
	}
	if m.store, err = witness.Open(filepath.Join(config.Dir, "cosigner"), config.Key, config.Chain, config.Logger); err != nil {
		return nil, errors.Join(err, m.archive.Close())
	}
	if m.inherited = m.archive.Log.Size(); m.inherited == 0 {
		m.fetchSpared = m.archive.ExpectEntries() // The check at the start finds nothing to do.
	}
	m.index = logindex.New(config.Dir, m.archive.Log.Local())
	m.verdicts = &verdictKeeper{dir: config.Dir, chain: m.store.Chain, peers: m.currentPeers, log: config.Logger}
	m.erasures = &erasureKeeper{
		dir: filepath.Join(config.Dir, erasuresDir), archive: m.archive, chain: m.store.Chain,
		saved: m.saved.Load, log: config.Logger, listing: witness.NewTurns(1), parsing: witness.NewTurns(1),
	}
	m.tiled = &tiledLogs{store: m.store, log: m.archive.Log}
	m.learnRecords()
	m.operators = operators.Open(config.Dir, config.Operators, m.store.Chain(), config.Logger)
	m.mailbox = mailbox.OpenKeeper(filepath.Join(config.Dir, mailboxDir), mailbox.Mirror{
		Key: config.Key.Public(), Chain: m.store.Newest, Log: config.Logger,
		IsOperator: func(key sig.PublicKey) bool { return m.operators.Has(m.store.Newest(), key) },
	})
	if err := m.followEpoch(); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	m.erasures.load()
	m.openBases()
	m.dense = m.newDenseCache()
	return m, nil
}

// learnRecords tells the store of the epochs that the archive came with.
func (m *Mirror) learnRecords() {
	for i, file := range m.archive.Records() {
		r, err := trust.ParseRecord(file)
		if err == nil {
			err = m.store.Learn(trust.Bundle{Records: []*trust.Record{r}})
		}
		if err != nil {
			m.config.Logger.Warn("an epoch record is damaged; relearning it", "epoch", i+1, "error", err)
			break
		}
	}
	if _, role := m.store.Chain().Current().CosignerByKey(m.config.Key.Public()); role != trust.Mirror {
		m.config.Logger.Warn("this key is not a mirror's in the newest epoch known, so nothing will be cosigned until one names it", "key", m.config.Key.Public())
	}
}

// followEpoch moves to the newest epoch that the store has accepted. It needs m.mu.
func (m *Mirror) followEpoch() error {
	chain := m.store.Chain()
	e := chain.Current()
	if m.epoch != nil && m.epoch.Number == e.Number {
		return nil
	}
	m.mailbox.FollowEpoch()
	holes, err := archive.HolesOf(chain)
	if err != nil {
		return err
	}
	if err := m.archive.PutRecords(chain.Files()); err != nil {
		return err
	}
	m.epoch, m.holes = e, holes
	m.pending, m.rewinding = pending{}, nil
	m.unnamed.reset()
	m.loadNotes(chain)
	m.archive.SetPeers(m.peers(), m.config.Key)
	return nil
}

func (m *Mirror) currentPeers() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.peers()
}

// otherMirrors returns the URLs of the other mirrors, and of those that the newest record dropped, which may have been all.
func (m *Mirror) otherMirrors() (present, dropped []string) {
	epochs, seen := m.store.Chain().Epochs(), map[sig.PublicKey]bool{m.config.Key.Public(): true}
	unseenIn := func(e *trust.Epoch) (urls []string) {
		for _, other := range e.Config.Mirrors.Members {
			if !seen[other.Key] {
				urls, seen[other.Key] = append(urls, cmp.Or(m.config.Dial[other.URL], other.URL)), true
			}
		}
		return urls
	}
	present = unseenIn(epochs[len(epochs)-1])
	return present, unseenIn(epochs[max(0, len(epochs)-2)])
}

// peers returns the URLs of the other mirrors and the replicas. It needs m.mu.
func (m *Mirror) peers() (urls []string) {
	for _, other := range m.epoch.Config.Mirrors.Members {
		if other.Key != m.config.Key.Public() {
			urls = append(urls, other.URL)
		}
	}
	urls = append(urls, m.epoch.Config.Replicas...)
	for i, url := range urls {
		urls[i] = cmp.Or(m.config.Dial[url], url)
	}
	return urls
}

// Serve answers on listener, and calls Run, until ctx ends.
func (m *Mirror) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	wg.Go(func() { m.Run(ctx) })
	return witness.ServeHTTP(ctx, listener, m.config.Proxies.Guard(m.Handler()), m.config.Logger)
}

// Run relearns what the disk may have lost, and keeps the archive checked and
// whole, until ctx ends. The Handler cosigns nothing unless Run is running.
func (m *Mirror) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() {
		if again := m.refill(ctx); again != nil {
			wg.Go(again)
		}
		m.fetchSeed(ctx)
		m.archive.Maintain(ctx)
	})
	wg.Go(func() { m.keepIndex(ctx) })
	wg.Go(func() { m.verdicts.run(ctx) })
	wg.Go(func() { m.erasures.learn(ctx, m.otherMirrors) })
	wg.Go(func() { m.keepCertificates(ctx) })
	wg.Go(func() { m.bases.Run(ctx) })
	wg.Go(func() { m.dense.Run(ctx) })
	client := cosign.NewClient(m.config.Dial)
	defer client.Close()
	wg.Go(func() { cosigners.Remind(ctx, client, m.opened) })
	wg.Go(func() { m.remindReplicas(ctx) })
	if m.store.Relearn(ctx, client) == nil {
		m.catchUpEpoch()
		m.store.ReviewFloor(ctx, client)
	}
	wg.Wait()
}

// catchUpEpoch keeps the archive's records current between rounds.
func (m *Mirror) catchUpEpoch() {
	m.mailbox.FollowEpoch() // which needs no disk
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.followEpoch(); err != nil {
		m.config.Logger.Error("cannot follow the new epoch", "error", err)
	}
}

// fetchSeed returns once the mirror holds every segment, so that its
// cosignature is true, or when ctx ends.
func (m *Mirror) fetchSeed(ctx context.Context) {
	for m.fetching.Load() && ctx.Err() == nil {
		err := m.archive.FetchAbsent(ctx)
		if len(m.archive.Log.Absent()) == 0 {
			err = durable.Remove(filepath.Join(m.config.Dir, fetchingFile))
			if err == nil {
				m.fetching.Store(false)
				return
			}
		}
		m.config.Logger.Warn("not cosigning yet: the seed's older segments have not all arrived", "error", err)
		sleep.For(ctx, 2*time.Second)
	}
}

// hasCosigned reports whether g.Last is a checkpoint of this epoch, not its head.
func hasCosigned(g gate.Gate) bool { return g.LogSignature != sig.Signature{} }

// holds reports whether the log contains a tree.
func (m *Mirror) holds(t checkpoint.Tree) bool {
	root, err := merkle.Root(m.archive.Log.Local(), t.Size)
	return err == nil && root == t.Root
}

// Close releases the directory. Run must have returned first.
func (m *Mirror) Close() error { return errors.Join(m.store.Close(), m.archive.Close()) }
