package logindex

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A Log gives entries that are checked against its tree, as logstore.Log does.
type Log interface {
	merkle.Tree
	Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error)
	Holes() merkle.Holes
}

// An Index searches one archive's log. It is safe for concurrent use.
type Index struct {
	archive, dir string
	log          Log
	segments     *segment.Dir
	free         func(dir string) (bytes uint64, _ error)
	idLists      sync.Map                // by idsKey
	mirrors      atomic.Pointer[mirrors] // nil if there are too few
	questions    *semaphore.Weighted     // that are open at the mirrors
	large        chan struct{}           // turns at searching large blocks
	sweep        sweep

	mu         sync.Mutex
	quarantine *history.Quarantine
	recovery   *trust.Record // whose quarantine that is
	tried      time.Time
}

// New returns the index of the archive in dir. It reads and writes nothing yet.
func New(dir string, log Log) *Index {
	return &Index{
		archive: dir, dir: archive.IndexDir(dir), log: log, segments: segment.NewDir(archive.LogDir(dir)),
		questions: semaphore.NewWeighted(MostQuestions), large: make(chan struct{}, largeAtOnce), free: durable.Free,
	}
}

func (x *Index) path(chunk uint64) string {
	return filepath.Join(x.dir, fmt.Sprintf("%06d.filter", chunk))
}

func (x *Index) finePath(chunk uint64) string {
	return filepath.Join(x.dir, fmt.Sprintf("%06d.fine", chunk))
}

// owner returns the hash that the filter at path must carry. It differs between a
// chunk's two filters, since one read as the other would hide entries.
func owner(path string, chunk merkle.Hash) merkle.Hash {
	if filepath.Ext(path) == ".fine" {
		return merkle.Leaf(chunk[:])
	}
	return chunk
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// lost reports whether a recovery gave up all of a chunk.
func (x *Index) lost(chunk uint64) bool {
	hole, ok := x.log.Holes().Covering(chunk * segment.ChunkSize)
	return ok && hole.Level >= segment.ChunkLevel
}

// Verdicts returns a recovery's quarantine, or nil if the archive has no true copy.
func (x *Index) Verdicts(recovery *trust.Record) *history.Quarantine {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.recovery == nil || x.recovery.Epoch != recovery.Epoch || x.quarantine == nil && time.Since(x.tried) > 10*time.Second {
		x.recovery = recovery
		x.quarantine = nil
		x.tried = time.Now()
		if list := x.readVerdicts(recovery.QuarantineRoot); list != nil {
			x.quarantine = &history.Quarantine{Store: list}
		}
	}
	return x.quarantine
}

// readVerdicts looks where a replica keeps the latest list, and then where a mirror keeps them all.
func (x *Index) readVerdicts(root entry.Hash) *verdict.Store {
	if list := archive.ReadQuarantine(x.archive); list.Root() == root {
		return list
	}
	list, _ := archive.LoadQuarantine(archive.KeptQuarantinePath(x.archive, root), x.archive, root)
	return list
}

// PutVerdicts stores a quarantine that the archive lacked.
func (x *Index) PutVerdicts(list *verdict.Store) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.recovery = nil
	return archive.PutQuarantine(x.archive, list)
}
