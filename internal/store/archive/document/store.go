package document

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A Store is a directory of packs with one writer. It is safe for concurrent use.
type Store struct {
	dir *Dir

	// The locks nest in this order, with a pack's lock just before mu.
	listing  sync.Mutex // orders the writes of the list of erasures
	removing sync.Map   // of a *sync.Mutex for each pack: see lockRemovals
	mu       sync.RWMutex
	erased   map[Key]bool
	unsaved  bool // erased differs from its file
}

// Open opens the store in dir, or starts an empty one.
func Open(dir string) (*Store, error) {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := durable.RemoveTemps(dir); err != nil {
		return nil, err
	}
	keys, err := ReadErased(dir)
	s := &Store{dir: NewDir(dir), erased: map[Key]bool{}}
	for _, k := range keys {
		s.erased[k] = true
	}
	return s, err
}

// Get returns one document.
func (s *Store) Get(k Key) ([]byte, error) {
	if s.Erased(k) {
		return nil, fmt.Errorf("%v was erased and %w", k, ErrNotHeld)
	}
	return s.dir.Get(k)
}

// Scan is Dir.Scan, less the erased documents.
func (s *Store) Scan(first, end uint64, visit func(Key, []byte)) error {
	_, err := s.ScanWanted(first, end, anyKey, visit)
	return err
}

// ScanWanted is Scan, but neither hashes nor visits a document that is not wanted. It also
// returns the segments in whose packs it met damage. Tidy removes that.
func (s *Store) ScanWanted(first, end uint64, wanted func(Key) bool, visit func(Key, []byte)) (damaged []uint64, err error) {
	return s.dir.scanRange(first, end, wanted, func(k Key, data []byte) {
		if !s.Erased(k) {
			visit(k, data)
		}
	})
}

// Put stores documents durably. It skips those that are held or were erased,
// and refuses them all if one does not match its key.
func (s *Store) Put(docs ...Document) error {
	packs := map[uint64][]Document{}
	for _, d := range docs {
		if !d.Matches(d.Data) {
			return fmt.Errorf("the %d bytes given are not %v", len(d.Data), d.Key)
		}
		packs[d.Index/segment.Size] = append(packs[d.Index/segment.Size], d)
	}
	for n, docs := range packs {
		if err := s.append(n, docs); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) append(n uint64, docs []Document) error {
	return s.change(n, func(f *os.File, x *index) error {
		if x.unread != nil {
			x.end = x.of.Size() // What follows the last frame found may be documents.
		}
		var frames []byte
		var added []frame
		repeated := map[Key]bool{}
		for _, d := range docs {
			if _, held := x.read(f, d.Key); !held && !repeated[d.Key] && !s.Erased(d.Key) {
				frames = appendFrame(frames, d)
				repeated[d.Key] = true
				added = append(added, frame{d.Key, place{x.end + int64(len(frames)-len(d.Data)), len(d.Data)}})
			}
		}
		if x.synced && len(frames) == 0 && x.of.Size() == x.end {
			return errUnchanged
		}
		if x.of.Size() > x.end { // A torn frame would swallow the next ones.
			if err := f.Truncate(x.end); err != nil {
				return err
			}
		}
		if _, err := f.WriteAt(frames, x.end); err != nil {
			return errors.Join(err, f.Truncate(x.end)) // or the part that fitted would keep the last free space
		}
		for _, at := range added {
			x.add(at)
		}
		return nil
	})
}

// errUnchanged is how an edit spares a sync. On a slow disk, a sender's repeats would
// otherwise arrive faster than their syncs end, and keep all else from the pack.
var errUnchanged = errors.New("the pack is durable as it is")

// change lets edit alter pack n and its index alike, under the pack's lock, and makes
// that durable. The index follows the file, or the next change would read the whole pack.
func (s *Store) change(n uint64, edit func(*os.File, *index) error) (err error) {
	defer s.dir.lock(n)()
	path := packPath(s.dir.path, n)
	err = durable.Unshare(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = WritePack(s.dir.path, n, nil)
	}
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	x, err := s.dir.index(n, f, info)
	if err != nil {
		return err
	}
	err = edit(f, x)
	if errors.Is(err, errUnchanged) {
		return nil
	}
	x.synced = false
	if err != nil {
		return err
	}
	durable.Sync(f) // Even with nothing new: an earlier process may not have got this far.
	info, err = f.Stat()
	if err == nil {
		x.of, x.synced = info, true
	}
	return err
}

// Keys lists the frames in the pack of segment n, whether or not they are sound or erased.
func (s *Store) Keys(n uint64) (keys []Key, err error) {
	err = s.dir.withIndex(n, func(_ *os.File, x *index) error {
		keys = slices.Collect(maps.Keys(x.places))
		return nil
	})
	return keys, err
}

// holeBytes is the length of the smallest hole in a file, on the usual file systems.
const holeBytes = 4096

// Merge takes in the documents that the store in dir has for the entries below end, and
// withholds those that it lists as erased. Nothing is deleted on that list's word.
//
// It writes no more than the packs in dir take of their disk. So it leaves any document that
// may lie partly in a hole, for the caller to fetch once an entry is seen to name it.
func (s *Store) Merge(dir string, end uint64) error {
	from := NewDir(dir)
	packs, err := from.packs()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, n := range packs {
		if n*segment.Size < end {
			group.Go(func() error { return s.mergePack(from, n, end) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	erased, err := ReadErased(dir)
	if err != nil {
		return err
	}
	return s.Withhold(erased...)
}

func (s *Store) mergePack(from *Dir, n, end uint64) error {
	hole := make([]byte, holeBytes)
	var unread error
	err := s.Fill(n, func(add func(Key, []byte)) {
		unread = from.scanPack(n, func(k Key, _ int64, data []byte) {
			if k.Index/segment.Size == n && k.Index < end && !bytes.Contains(data, hole) && k.Matches(data) {
				add(k, data)
			}
		})
	})
	if errors.Is(unread, errFalseFrames) { // As with other damage, the rest comes from other copies.
		return err
	}
	return errors.Join(unread, err)
}

// Fill stores the documents of segment n that stream shows to add, which must match
// their keys, as a Scan's do. A segment that has no pack yet is written in one pass,
// and holds up no reader and no other writer.
func (s *Store) Fill(n uint64, stream func(add func(Key, []byte))) error {
	if s.dir.Stat(n) != nil {
		batch := s.NewBatch()
		stream(batch.Add)
		return batch.Flush()
	}
	f, err := durable.Create(packPath(s.dir.path, n), 0o600)
	if err != nil {
		return err
	}
	defer f.Abort()
	var keys []Key
	w := NewWriter(f)
	stream(func(k Key, data []byte) {
		keys = append(keys, k)
		w.Add(Document{k, data})
	})
	if err := w.Flush(); err != nil || len(keys) == 0 {
		return err
	}
	durable.Sync(f.File) // before the lock is taken
	if committed, err := s.commit(f, n, keys); committed || err != nil {
		return err
	}
	if _, err := f.Seek(0, io.SeekStart); err != nil {
		return err
	}
	batch := s.NewBatch()
	return errors.Join(ReadPack(f, batch.Add), batch.Flush())
}

// commit makes f the pack of segment n, unless a Put or an Erase came first.
func (s *Store) commit(f *durable.File, n uint64, keys []Key) (bool, error) {
	defer s.dir.lock(n)()
	if s.dir.Stat(n) != nil || slices.ContainsFunc(keys, s.Erased) {
		return false, nil
	}
	return true, f.Commit()
}

// A Batch puts a stream of documents with few fsyncs and bounded memory.
type Batch struct {
	store *Store
	docs  []Document
	bytes int
	err   error
}

// NewBatch returns an empty batch.
func (s *Store) NewBatch() *Batch { return &Batch{store: s} }

// Add copies a document into the batch.
func (b *Batch) Add(k Key, data []byte) {
	b.docs = append(b.docs, Document{k, slices.Clone(data)})
	b.bytes += headLen + len(data)
	if b.bytes > 16<<20 {
		_ = b.Flush() // The last Flush reports it.
	}
}

// Flush makes all that was added durable.
func (b *Batch) Flush() error {
	if b.err == nil {
		b.err = b.store.Put(b.docs...)
	}
	b.docs, b.bytes = nil, 0
	return b.err
}
