package document

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/durable"
)

const erasedName = "erased"

var erasedHeader = durable.Stamp("cadastre erased 1")

// A Store is a directory of packs with one writer. It is safe for concurrent use.
type Store struct {
	dir    *Dir
	mu     sync.RWMutex // taken before dir.mu
	erased map[Key]bool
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

// ReadErased returns the documents that the store in dir says were erased.
func ReadErased(dir string) ([]Key, error) {
	path := filepath.Join(dir, erasedName)
	b, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if durable.OtherStamp(b, erasedHeader) {
		return nil, fmt.Errorf("%s has an unknown version; use the release that wrote it", path)
	}
	var keys []Key
	for item := range slices.Chunk(b[min(len(b), len(erasedHeader)):], keyLen+4) {
		if len(item) == keyLen+4 && sumHolds(item) {
			keys = append(keys, parseKey(item))
		}
	}
	return keys, nil
}

// Erased reports whether a document was erased.
func (s *Store) Erased(k Key) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.erased[k]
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
	return s.dir.Scan(first, end, func(k Key, data []byte) {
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
	s.mu.Lock()
	defer s.mu.Unlock()
	for n, docs := range packs {
		if err := s.append(n, docs); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) append(n uint64, docs []Document) (err error) {
	path := packPath(s.dir.path, n)
	if err = durable.Unshare(path); errors.Is(err, fs.ErrNotExist) {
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
	s.dir.mu.Lock()
	defer s.dir.mu.Unlock()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	x, err := s.dir.index(n, f, info)
	if err != nil {
		return err
	}
	var frames []byte
	var added []frame
	repeated := map[Key]bool{}
	for _, d := range docs {
		if _, held := x.read(f, d.Key); !held && !repeated[d.Key] && !s.erased[d.Key] {
			frames = appendFrame(frames, d)
			repeated[d.Key] = true
			added = append(added, frame{d.Key, place{x.end + int64(len(frames)-len(d.Data)), len(d.Data)}})
		}
	}
	if info.Size() > x.end { // A torn frame would swallow the next ones.
		if err := f.Truncate(x.end); err != nil {
			return err
		}
	}
	if _, err := f.WriteAt(frames, x.end); err != nil {
		return err
	}
	durable.Sync(f) // Even with nothing new: an earlier process may not have got this far.
	info, err = f.Stat()
	if err != nil {
		return err
	}
	// The index follows the file, or the next append would read the whole pack again.
	for _, at := range added {
		x.add(at)
	}
	x.of, x.end = info, info.Size()
	return nil
}

// Erase removes documents from this directory for good, whether or not they
// have arrived yet. Other copies that shared their packs keep them.
func (s *Store) Erase(keys ...Key) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	// The list is written before the packs, so that Tidy can finish what a crash cuts short.
	if slices.ContainsFunc(keys, func(k Key) bool { return !s.erased[k] }) {
		erased := maps.Clone(s.erased)
		for _, k := range keys {
			erased[k] = true
		}
		b := []byte(erasedHeader)
		for k := range erased {
			b = appendSum(appendKey(b, k), keyLen)
		}
		if err := durable.WriteFile(filepath.Join(s.dir.path, erasedName), b, 0o600); err != nil {
			return err
		}
		s.erased = erased
	}
	packs := map[uint64]bool{}
	for _, k := range keys {
		packs[k.Index/segment.Size] = true
	}
	for n := range packs {
		if err := s.filter(n, func(k Key) bool { return !s.erased[k] }); err != nil {
			return err
		}
	}
	return nil
}

// Tidy rewrites the pack of segment n if it holds damage or erased documents,
// as a crash in the middle of Erase leaves it.
func (s *Store) Tidy(n uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.filter(n, func(k Key) bool { return !s.erased[k] })
}

// Truncate removes the documents of the entries from index size on.
func (s *Store) Truncate(size uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	packs, err := s.dir.packs()
	for _, n := range packs {
		if n >= size/segment.Size {
			err = errors.Join(err, s.filter(n, func(k Key) bool { return k.Index < size }))
		}
	}
	return err
}

// filter rewrites pack n unless every byte of it is a true document to keep.
func (s *Store) filter(n uint64, keep func(Key) bool) error {
	info, err := os.Stat(packPath(s.dir.path, n))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	each := func(visit func(Document)) error {
		return s.dir.scanPack(n, func(k Key, _ int64, data []byte) {
			if keep(k) && k.Matches(data) {
				visit(Document{k, data})
			}
		})
	}
	length := int64(len(packHeader))
	if err := each(func(d Document) { length += int64(headLen + len(d.Data)) }); err != nil || length == info.Size() {
		return err
	}
	return writePack(s.dir.path, n, func(w Writer) error { return each(w.Add) })
}

// Merge takes in the documents and the erasures of the trusted store in dir.
func (s *Store) Merge(dir string) error {
	from := NewDir(dir)
	packs, err := from.packs()
	if err != nil {
		return err
	}
	for _, n := range packs {
		if _, err = os.Stat(packPath(s.dir.path, n)); errors.Is(err, fs.ErrNotExist) {
			err = durable.Copy(packPath(dir, n), packPath(s.dir.path, n))
		} else {
			batch := s.NewBatch()
			err = errors.Join(from.Scan(n*segment.Size, (n+1)*segment.Size, batch.Add), batch.Flush())
		}
		if err != nil {
			return err
		}
	}
	erased, err := ReadErased(dir)
	if err != nil {
		return err
	}
	return s.Erase(erased...)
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
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dir.Stat(n) != nil || slices.ContainsFunc(keys, func(k Key) bool { return s.erased[k] }) {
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
