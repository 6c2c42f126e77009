// Package logstore keeps an append-only RFC 6962 log in a directory.
//
// New entries go to a checksummed tail file. Each time a chunk fills, it is
// sealed into its segment in the background, and its hash joins the tree file.
// The tree file and the tails are all that Open reads and all that a Log
// believes. Every entry and lower hash is checked against them when read, so a
// segment may be absent or damaged: reads then fall back on other copies, and
// Check repairs it.
//
// Damage to the tree file or a tail makes the log shorter, never different.
// After Open, its owner compares it with a checkpoint and calls CatchUp.
package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// Options are the optional parts of a Log.
type Options struct {
	// Directories and Peers return the copies that supply what is absent or
	// damaged here, on this machine and over the network. They are called at need.
	Directories func() []*Copy
	Peers       func() []Peer
	// Stored returns a fetcher of the same copies' chunks, by this log's StoredHash.
	Stored func() *stored.Fetcher
	// GivenUp returns the ranges that recoveries gave up. Check then allows the
	// log no other holes. Without it, the tree file is believed.
	GivenUp func() merkle.Holes
	Logger  *slog.Logger
}

// A Log is safe for concurrent use. It is a Source that checks what it returns.
type Log struct {
	view
	dir        string
	opts       Options
	segments   *segment.Dir
	cache      cache
	rehashed   rehashing
	peerTurns  fetch.Turns
	peerTrials fetch.Trials
	damaged    chan uint64
	wake       chan struct{}
	stop       func()
	unloaded   atomic.Bool

	stranded stranded
	loads    atomic.Uint64
	// leftAtLoad is loads, as it was when LeaveStranded last looked.
	leftAtLoad atomic.Uint64

	// The locks nest in this order.
	catching sync.Mutex   // held to catch up, and to load an unloaded log
	files    sync.Mutex   // held to replace segments or the tree file
	write    sync.Mutex   // held to append
	mu       sync.RWMutex // guards the rest

	holes  merkle.Holes
	upper  *merkle.Pyramid // over all whole chunks
	sealed uint64          // chunks before the first tail
	tails  []*tail
}

var errClosed = errors.New("the log is closed")

// Open opens the log in dir, or starts an empty one. The caller keeps other
// writers away from dir.
func Open(dir string, opts Options) (*Log, error) {
	opts.Logger = cmp.Or(opts.Logger, slog.Default())
	l := &Log{dir: dir, opts: opts, segments: segment.NewDir(dir), damaged: make(chan uint64, 16), wake: make(chan struct{}, 1)}
	l.view = view{l, true}
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if err := durable.RemoveTemps(dir); err != nil {
		return nil, err
	}
	if err := l.load(); err != nil {
		return nil, errors.Join(err, l.closeTails())
	}
	l.startSealer()
	return l, nil
}

// load reads the tree file and the tails that follow it.
func (l *Log) load() error {
	defer l.loads.Add(1)
	tails, err := listTails(l.dir)
	if err != nil {
		return err
	}
	chunks, holes, err := readTree(l.dir)
	rebuilt := errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist)
	if rebuilt {
		holes = l.holesOnDisk(tails)
		chunks = rebuildTree(l.dir, tails, holes)
		if len(chunks) == 0 && !slices.Contains(tails, 0) {
			holes = nil // the log starts again from nothing
		}
	} else if err != nil {
		return err
	}
	l.holes = holes
	l.sealed = uint64(len(chunks))
	l.tails = nil
	l.upper = merkle.NewPyramid(segment.ChunkLevel, 0, chunks, holes)
	for _, chunk := range tails {
		if err := l.loadTail(chunk); err != nil {
			return err
		}
	}
	l.holes = holes.Within(0, l.size())
	if rebuilt || len(l.holes) != len(holes) {
		return writeTree(l.dir, chunks, l.holes)
	}
	return nil
}

// rebuildTree recovers the chunks' hashes from the segments, if the first
// tail confirms them.
func rebuildTree(dir string, tails []uint64, holes merkle.Holes) []merkle.Hash {
	chunks := extendFromSegments(dir, nil)
	for _, hole := range holes {
		if hole.Level >= segment.ChunkLevel { // no segment need reach that far
			chunks = setChunk(chunks, hole.End()/segment.ChunkSize-1, merkle.Hash{})
		}
	}
	if len(tails) == 0 || tails[0] > uint64(len(chunks)) {
		return nil
	}
	f, _, err := segment.OpenRegular(filepath.Join(dir, tailName(tails[0])))
	if err != nil {
		return nil
	}
	defer f.Close()
	s := Skeleton{Chunks: chunks[:tails[0]], Holes: holes}
	if before, err := readTailHeader(f); err != nil || before != s.Root() {
		return nil
	}
	return s.Chunks
}

func (l *Log) loadTail(chunk uint64) error {
	path := filepath.Join(l.dir, tailName(chunk))
	if chunk < l.sealed {
		return durable.Remove(path)
	}
	err := errDamaged
	if chunk*segment.ChunkSize == l.size() {
		var t *tail
		t, err = openTail(l.dir, chunk, l.chunksRoot(), l.holes, l.opts.Logger)
		if err == nil {
			l.tails = append(l.tails, t)
			l.promote(t)
		}
	}
	if errors.Is(err, errDamaged) {
		l.opts.Logger.Warn("a tail does not follow the log; its entries must come from a peer", "file", path, "size", l.size())
		return setTailAside(l.dir, chunk, durable.Rename)
	}
	return err
}

// chunksRoot returns the tree hash of the whole chunks.
func (l *Log) chunksRoot() merkle.Hash {
	root, _ := merkle.Root(l.upper, uint64(len(l.upper.Row(segment.ChunkLevel)))*segment.ChunkSize) // The pyramid has every node.
	return root
}

// promote adds a tail's hash to the upper tree once it is full.
func (l *Log) promote(t *tail) {
	if t.full() {
		l.upper.Append(t.nodes.Row(segment.ChunkLevel)[0], l.holes)
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
}

func (l *Log) size() uint64 {
	if len(l.tails) == 0 {
		return l.sealed * segment.ChunkSize
	}
	t := l.tails[len(l.tails)-1]
	return t.first + uint64(t.count())
}

// Append adds entries, which readers see at once and Sync makes durable. After
// an error, such as a full disk, Size tells how many were added.
func (l *Log) Append(entries [][]byte) error {
	l.write.Lock()
	defer l.write.Unlock()
	size := l.Size()
	if size+uint64(len(entries)) > MaxSize {
		return fmt.Errorf("the log is full at %d entries", size)
	}
	if err := checkLengths(entries, size); err != nil {
		return err
	}
	for len(entries) > 0 {
		t, err := l.openEnd()
		if err != nil {
			return err
		}
		n := min(len(entries), segment.ChunkSize-t.count())
		if err := l.appendTo(t, entries[:n]); err != nil {
			return err
		}
		entries = entries[n:]
	}
	return nil
}

// openEnd returns the tail that has room, creating it if need be.
func (l *Log) openEnd() (*tail, error) {
	l.mu.RLock()
	closed, size := l.upper == nil, l.size()
	var last *tail
	if len(l.tails) > 0 {
		last = l.tails[len(l.tails)-1]
	}
	l.mu.RUnlock()
	if closed {
		return nil, errClosed
	}
	if last != nil && !last.full() {
		return last, nil
	}
	chunk := size / segment.ChunkSize
	before := l.chunksRoot()
	if err := writeTail(l.dir, chunk, before, Skeleton{}); err != nil {
		return nil, err
	}
	t, err := openTail(l.dir, chunk, before, nil, l.opts.Logger)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tails = append(l.tails, t)
	return t, nil
}

func (l *Log) appendTo(t *tail, entries [][]byte) error {
	if err := t.cutDamage(); err != nil {
		return err
	}
	length := len(entries) * frameLen
	for _, e := range entries {
		length += len(e)
	}
	frames := make([]byte, 0, length)
	for i, e := range entries {
		frames = appendFrame(frames, t.first+uint64(t.count()+i), e)
	}
	t.unsynced = true
	if _, err := t.file.WriteAt(frames, t.end()); err != nil {
		return errors.Join(err, t.file.Truncate(t.end()))
	}
	if t.count()+len(entries) == segment.ChunkSize {
		durable.Sync(t.file) // Sync looks only at the last tail.
	}
	hashes := leaves(entries)
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, h := range hashes {
		t.add(h, frameLen+len(entries[i]), l.holes)
	}
	l.promote(t)
	return nil
}

// Sync returns once everything appended so far is durable.
func (l *Log) Sync() {
	l.write.Lock()
	defer l.write.Unlock()
	l.mu.RLock()
	var open *tail
	if n := len(l.tails); n > 0 && !l.tails[n-1].full() {
		open = l.tails[n-1]
	}
	l.mu.RUnlock()
	// A sync with nothing to flush can take as long as any other, and a mirror calls this for every repeated upload.
	if open != nil && open.unsynced {
		durable.Sync(open.file)
		open.unsynced = false
	}
}

// Close makes the log durable, seals its whole chunks and releases its files.
func (l *Log) Close() error {
	l.stop()
	l.Sync()
	l.files.Lock()
	defer l.files.Unlock()
	err := l.seal()
	l.write.Lock()
	defer l.write.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	return errors.Join(err, l.closeTails())
}

// closeTails leaves l closed: empty to readers, and refusing writers.
func (l *Log) closeTails() error {
	var err error
	for _, t := range l.tails {
		err = errors.Join(err, t.file.Close())
	}
	l.tails, l.sealed, l.upper = nil, 0, nil
	return err
}
