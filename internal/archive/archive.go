package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/archive/stored"
	"meridian.example/cadastre/internal/archive/tiles"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/sig"
)

// Options are the optional parts of an Archive.
type Options struct {
	// Unlisted says that the Peers are not named by the trust file. See Guard.
	Unlisted bool
	// Seed is an archive to start from. It is used if the directory has no
	// epoch as late as the seed's, and then replaces the log.
	Seed string
	// Peers are the URLs of nodes that can supply what is absent or damaged.
	Peers []string
	// Key signs requests for documents, to Peers and to nobody else.
	Key    *sig.PrivateKey
	Client *http.Client
	// Erases reports whether the erasure logged at index counts. Maintain
	// carries out those that do, in case the node skipped them while away.
	Erases func(index uint64, c *entry.Change) bool
	// Erased, if set, returns the erased ones among an entry's documents. Maintain
	// then never fetches those back, even before it has read their erasures.
	Erased func(index uint64, logged []byte) []document.Key
	Logger *slog.Logger
}

// An Archive is a node's own history. It is safe for concurrent use.
type Archive struct {
	Dir       string
	Log       *logstore.Log
	Documents *document.Store
	// Seeded says that Open started the archive from the seed.
	Seeded bool

	opts       Options
	lock       io.Closer
	ctx        context.Context // ends the fetches that reads fall back on
	cancel     context.CancelFunc
	wake       chan struct{}
	incomplete atomic.Uint64
	complete   atomic.Bool

	storing     sync.Mutex // orders PutCheckpoint
	mu          sync.Mutex
	checkpoint  []byte
	locations   []string
	directories func() []*Copy
	peers       []*Remote
	fetcher     func() *stored.Fetcher
	finder      func() *document.Finder
	// fetched has the time at which each full segment came whole from other copies.
	fetched map[uint64]time.Time
}

// Open opens and locks the archive in dir, or starts an empty one.
func Open(dir string, opts Options) (*Archive, error) {
	opts.Logger = cmp.Or(opts.Logger, slog.Default())
	a := &Archive{Dir: dir, opts: opts, fetched: map[uint64]time.Time{}, wake: make(chan struct{}, 1)}
	err := durable.MkdirAll(dir, 0o755)
	if err == nil {
		a.lock, err = durable.Lock(dir)
	}
	if err != nil {
		return nil, err
	}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	if err := a.open(); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

func (a *Archive) open() (err error) {
	if err := errors.Join(Create(a.Dir), durable.RemoveTemps(a.Dir), a.loadCopies()); err != nil {
		return err
	}
	if a.Documents, err = document.Open(DocumentDir(a.Dir)); err != nil {
		return err
	}
	a.Log, err = logstore.Open(LogDir(a.Dir), logstore.Options{Directories: a.directoryLogs, Peers: a.peerLogs, Stored: a.storedChunks, Logger: a.opts.Logger})
	if err != nil {
		return err
	}
	if a.opts.Seed != "" {
		if err := a.seed(a.opts.Seed); err != nil {
			return fmt.Errorf("starting %s from the seed %s: %w", a.Dir, a.opts.Seed, err)
		}
	}
	a.checkpoint = ReadCheckpoint(a.Dir)
	return nil
}

// Close releases the archive. Maintain must have returned first.
func (a *Archive) Close() (err error) {
	a.cancel()
	if a.Log != nil {
		err = a.Log.Close()
	}
	return errors.Join(err, a.lock.Close())
}

// Records returns the epoch records, from the founding on.
func (a *Archive) Records() [][]byte { return ReadRecords(a.Dir) }

// PutRecord durably stores the record of an epoch, numbered from 1.
func (a *Archive) PutRecord(number uint64, record []byte) error {
	return PutRecord(a.Dir, number, record)
}

// PutRecords stores those of the records, from the founding on, that are missing or differ.
func (a *Archive) PutRecords(records [][]byte) error {
	stored := a.Records()
	for i, record := range records {
		if i >= len(stored) || !bytes.Equal(stored[i], record) {
			if err := a.PutRecord(uint64(i+1), record); err != nil {
				return err
			}
		}
	}
	return nil
}

// Checkpoint returns the newest fully cosigned checkpoint, or nil. One read
// from disk may be damaged or old.
func (a *Archive) Checkpoint() []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.checkpoint
}

// PutCheckpoint durably stores a checkpoint, after the entries that it covers.
func (a *Archive) PutCheckpoint(note []byte) error {
	a.storing.Lock()
	defer a.storing.Unlock()
	a.Log.Sync()
	if err := PutCheckpoint(a.Dir, note); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.checkpoint = note
	return nil
}

// Freshen takes the stored checkpoint with later cosignatures, which the caller has
// checked. They show readers that an idle log is not stale, and are not worth a write.
func (a *Archive) Freshen(note []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.checkpoint = note
}

func (a *Archive) loadCopies() error {
	locations, err := readCopies(a.Dir)
	a.mu.Lock()
	a.locations = locations
	a.directories = sync.OnceValue(func() (copies []*Copy) {
		for _, l := range slices.DeleteFunc(slices.Clone(locations), IsURL) {
			if c, err := openDirectory(l); err == nil {
				copies = append(copies, c)
			}
		}
		return copies
	})
	peers, key := a.opts.Peers, a.opts.Key
	a.mu.Unlock()
	a.SetPeers(peers, key)
	return err
}

// SetCopies durably replaces the directories and URLs to fetch from.
func (a *Archive) SetCopies(locations []string) error {
	return errors.Join(writeCopies(a.Dir, locations), a.loadCopies())
}

// SetPeers replaces Options.Peers and Options.Key, as a new epoch may require.
func (a *Archive) SetPeers(urls []string, key *sig.PrivateKey) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.opts.Peers, a.opts.Key, a.peers = urls, key, nil
	all := slices.Concat(urls, a.locations)
	for i, url := range all {
		if i == len(urls) {
			key = nil // a seed's copies are suspect, and could relay a signed request
		}
		if IsURL(url) && slices.Index(all, url) == i {
			peer := NewRemote(url, key, a.opts.Client)
			peer.unlisted = a.opts.Unlisted
			a.peers = append(a.peers, peer)
		}
	}
	directories, peers := slices.DeleteFunc(slices.Concat([]string{a.Dir}, a.locations), IsURL), a.peers
	copies := a.directories
	a.finder = sync.OnceValue(func() *document.Finder {
		var sources []document.Source
		for _, c := range copies() {
			sources = append(sources, c.DocumentSource())
		}
		for _, peer := range peers {
			sources = append(sources, peer.documentSource())
		}
		return document.NewFinder(sources)
	})
	a.fetcher = sync.OnceValue(func() *stored.Fetcher {
		var sources []*stored.Source
		for _, dir := range directories {
			sources = append(sources, StoredSource(dir))
		}
		for _, peer := range peers {
			sources = append(sources, stored.Node(peer.URL, peer.client))
		}
		return stored.NewFetcher(sources, a.Log.StoredHash)
	})
}

func (a *Archive) storedChunks() *stored.Fetcher {
	a.mu.Lock()
	fetcher := a.fetcher
	a.mu.Unlock()
	return fetcher()
}

func (a *Archive) others() ([]*Copy, []*Remote) {
	a.mu.Lock()
	directories, peers := a.directories, a.peers
	a.mu.Unlock()
	return directories(), peers
}

func (a *Archive) directoryLogs() (logs []*logstore.Copy) {
	directories, _ := a.others()
	for _, c := range directories {
		logs = append(logs, c.Log.(*logstore.Copy))
	}
	return logs
}

func (a *Archive) peerLogs() (logs []logstore.Source) {
	_, peers := a.others()
	for _, p := range peers {
		logs = append(logs, tiles.NewClient(a.ctx, p.URL+logPrefix, p.client))
	}
	return logs
}

// documentSources returns the other copies' documents, nearest first.
func (a *Archive) documentSources(ctx context.Context) (sources []documents) {
	directories, peers := a.others()
	for _, c := range directories {
		sources = append(sources, c.documents)
	}
	for _, p := range peers {
		sources = append(sources, remoteDocuments{ctx, p})
	}
	return sources
}

// Document returns a document from here or, unless it was erased, from another
// copy. If no copy has it, the error wraps document.ErrNotHeld.
func (a *Archive) Document(k document.Key) ([]byte, error) {
	data, err := a.Documents.Get(k)
	if err == nil || a.Documents.Erased(k) {
		return data, err
	}
	for _, src := range a.documentSources(a.ctx) {
		if data, err := src.Get(k); err == nil {
			return data, nil
		}
	}
	return nil, err
}

// GatherDocuments is Document for all those of some entries, with one request to a
// copy for them all. It shows visit those that it finds, and may reorder keys.
func (a *Archive) GatherDocuments(ctx context.Context, keys []document.Key, visit func(document.Key, []byte)) error {
	keys = document.Sorted(keys)
	found, err := a.heldDocuments(keys, visit)
	if err == nil {
		a.findDocuments(ctx, keys, found, visit)
	}
	return cmp.Or(err, ctx.Err())
}

// heldDocuments marks those of the Sorted keys that are here or were erased.
func (a *Archive) heldDocuments(keys []document.Key, visit func(document.Key, []byte)) ([]bool, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	found, matcher := make([]bool, len(keys)), document.Matcher{Keys: keys}
	for i, k := range keys {
		found[i] = a.Documents.Erased(k)
	}
	return found, a.Documents.Scan(keys[0].Index, keys[len(keys)-1].Index+1, func(k document.Key, data []byte) {
		if i, ok := matcher.Find(k); ok && !found[i] {
			found[i] = true
			visit(k, data)
		}
	})
}

// findDocuments looks in the other copies for those that are not found.
func (a *Archive) findDocuments(ctx context.Context, keys []document.Key, found []bool, visit func(document.Key, []byte)) {
	a.mu.Lock()
	finder := a.finder
	a.mu.Unlock()
	for _, answer := range finder().Find(ctx, keys, found, visit) {
		if answer.Err != nil && ctx.Err() == nil {
			a.opts.Logger.Warn("a copy did not give its documents", "segment", keys[0].Index/segment.Size, "error", answer.Err)
		}
	}
}

// CatchUp extends the log, from the first copy that can, to the tree with that
// size and root. The caller trusts those and the holes. Maintain then fetches
// the documents and whatever entries were jumped over.
func (a *Archive) CatchUp(size uint64, root merkle.Hash, holes merkle.Holes) error {
	if a.Log.Size() >= size {
		return a.Log.CatchUp(a.Log, size, root, holes)
	}
	defer a.Recheck()
	sources := a.peerLogs()
	for _, c := range a.directoryLogs() {
		if c.Size() >= size {
			sources = slices.Insert(sources, 0, logstore.Source(c))
		}
	}
	faults := fmt.Errorf("no copy can bring the log from %d to %d entries", a.Log.Size(), size)
	for _, src := range sources {
		err := a.Log.CatchUp(src, size, root, holes)
		if err == nil || errors.Is(err, logstore.ErrDiverged) {
			return err
		}
		faults = errors.Join(faults, err)
	}
	return faults
}
