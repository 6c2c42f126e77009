package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Options are the optional parts of an Archive.
type Options struct {
	// Trust is the trust file. The records that follow from it decide the archive's
	// epoch and its holes. Only a tool that writes an archive of its own may omit it.
	Trust *trust.Chain
	// Roster stands in for Trust in saying which Peers may be signed for, in a tool that gives no Trust.
	Roster *trust.Chain
	// Unlisted says that the Peers may be anyone. Otherwise the caller answers for those that no trust file or record names.
	Unlisted bool
	// Seed is an archive to start from, and needs Trust. It is used if the directory
	// has no epoch as late as the seed's, and then replaces the log.
	Seed string
	// StateLoaded says that the node loads the seed's state from there, and will soon write a state file of its own.
	StateLoaded bool
	// Peers are the URLs of nodes that can supply what is absent or damaged.
	Peers []string
	// Key signs requests for documents, to Peers and to nobody else.
	Key    *sig.PrivateKey
	Client *http.Client
	// Dial says at which other URLs the Peers have some of the trust file's nodes.
	Dial map[string]string
	// Saved says how much of the log is saved, which decides what is erased. With
	// none, as in a tool, the archive erases nothing and keeps its list as it is.
	Saved func() erasure.Saved
	// Lacks, if set, reports whether the node may lack history that the archive cannot miss by itself, such as verdicts. It is then not Complete.
	Lacks func() bool
	// WithoutDocuments is for a follower, which must hold none. Maintain then fetches and misses none.
	WithoutDocuments bool
	// ThroughBreaks is for a tool that has no later turn. See direct.ThroughBreaks.
	ThroughBreaks bool
	// Unread, if set, is told each time that a copy's documents could not be read to the end.
	Unread func(error)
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
	moreSaved  chan struct{}
	incomplete atomic.Uint64
	progress   progress
	erasures   *erasure.Reconciler // nil without Options.Saved
	epochs     storedEpochs
	filling    fillingNote
	fetched    arrivals

	others        *otherCopies
	documentTurns fetch.Turns

	storing    sync.Mutex // orders PutCheckpoint
	mu         sync.Mutex
	checkpoint []byte
}

// Open opens and locks the archive in dir, or starts an empty one.
func Open(dir string, opts Options) (*Archive, error) {
	opts.Logger = cmp.Or(opts.Logger, slog.Default())
	a := &Archive{
		Dir: dir, opts: opts, moreSaved: make(chan struct{}, 1),
		progress: progress{wake: make(chan struct{}, 1)},
		epochs:   storedEpochs{dir: dir},
		filling:  fillingNote{path: filepath.Join(dir, fillingName), inTool: opts.Saved == nil},
		fetched:  arrivals{times: map[uint64]time.Time{}},
	}
	err := durable.MkdirAll(dir, 0o755)
	if err == nil {
		a.lock, err = durable.Lock(dir)
	}
	if err != nil {
		return nil, err
	}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	if opts.ThroughBreaks {
		a.ctx = direct.ThroughBreaks(a.ctx)
	}
	a.others = newOtherCopies(a)
	if err := a.open(); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

func (a *Archive) open() (err error) {
	if err := errors.Join(Create(a.Dir), durable.RemoveTemps(a.Dir), a.others.load()); err != nil {
		return err
	}
	if a.Documents, err = document.Open(DocumentDir(a.Dir)); err != nil {
		return err
	}
	log := logstore.Options{Directories: a.others.directoryLogs, Peers: a.others.peerLogs, Stored: a.others.storedChunks, Logger: a.opts.Logger}
	if a.opts.Trust != nil {
		if err := a.epochs.load(a.opts.Trust, a.opts.Seed); err != nil {
			return err
		}
		log.GivenUp = a.epochs.givenUp
	}
	if a.Log, err = logstore.Open(LogDir(a.Dir), log); err != nil {
		return err
	}
	if a.opts.Seed != "" {
		if err := a.seed(a.opts.Seed); err != nil {
			return fmt.Errorf("starting %s from the seed %s: %w", a.Dir, a.opts.Seed, err)
		}
	}
	a.checkpoint = ReadCheckpoint(a.Dir)
	a.erasures = a.newReconciler()
	if a.opts.Trust == nil {
		return nil
	}
	a.unshareState()
	return a.mendRecords()
}

// Close releases the archive. Maintain must have returned first.
func (a *Archive) Close() (err error) {
	a.cancel()
	if a.Log != nil {
		err = a.Log.Close()
	}
	return errors.Join(err, a.lock.Close())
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
