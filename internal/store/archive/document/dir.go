package document

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/store/archive/segment"
)

// ErrNotHeld reports a document that is absent, damaged or erased.
var ErrNotHeld = errors.New("is not held here")

// cachedPacks bounds the indexes in memory.
const cachedPacks = 16

// A Dir reads the packs in a directory that may be suspect or in use. It never
// writes, and returns only documents that match their keys.
type Dir struct {
	path    string
	mu      sync.Mutex // guards the maps, and is never held while a file is read
	locks   map[uint64]*sync.Mutex
	indexes map[uint64]*index
}

// An index locates the frames in one version of one pack.
type index struct {
	of     fs.FileInfo
	places map[Key]place
	frames []frame // all of them, since a suspect pack may have a key twice
	end    int64   // of the last whole frame
	// gaps says that some bytes before end are in no frame.
	gaps bool
	// unread is why the pack may have frames that are not here.
	unread error
	// synced says that this process has made this version of the pack durable.
	synced bool
}

type frame struct {
	key Key
	place
}

func (x *index) add(f frame) {
	if f.key != blank {
		x.places[f.key] = f.place
		x.frames = append(x.frames, f)
	}
	x.gaps = x.gaps || f.offset-headLen != x.end
	x.end = f.offset + int64(f.length)
}

type place struct {
	offset int64
	length int
}

// NewDir returns a reader for the packs in path.
func NewDir(path string) *Dir {
	return &Dir{path: path, locks: map[uint64]*sync.Mutex{}, indexes: map[uint64]*index{}}
}

// lock locks pack n and its index. Each pack has its own lock, so that
// work on an old one holds up no write to the newest.
func (d *Dir) lock(n uint64) (unlock func()) {
	d.mu.Lock()
	mu := d.locks[n]
	if mu == nil {
		mu = new(sync.Mutex)
		d.locks[n] = mu
	}
	d.mu.Unlock()
	mu.Lock()
	return mu.Unlock
}

func newIndex(info fs.FileInfo) *index {
	return &index{of: info, places: map[Key]place{}, end: min(info.Size(), int64(len(packHeader)))}
}

// index returns the index of the open pack n. The caller holds its lock.
func (d *Dir) index(n uint64, f *os.File, info fs.FileInfo) (*index, error) {
	d.mu.Lock()
	x := d.indexes[n]
	d.mu.Unlock()
	if x != nil && segment.SameVersion(x.of, info) {
		return x, nil
	}
	x = newIndex(info)
	err := scan(f, func(k Key, offset int64, data []byte) { x.add(frame{k, place{offset, len(data)}}) })
	if errors.Is(err, errFalseFrames) {
		x.unread = fmt.Errorf("%s: %w", f.Name(), err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Name(), err)
	}
	d.cache(n, x)
	return x, nil
}

func (d *Dir) cache(n uint64, x *index) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.indexes) >= cachedPacks {
		// Writes go to the newest, and would wait for it to be read again.
		newest := slices.Max(slices.Collect(maps.Keys(d.indexes)))
		maps.DeleteFunc(d.indexes, func(n uint64, _ *index) bool { return n != newest })
	}
	d.indexes[n] = x
}

// withIndex calls use with pack n open, indexed and locked. It does nothing if there is no such pack.
func (d *Dir) withIndex(n uint64, use func(*os.File, *index) error) error {
	if _, err := os.Stat(packPath(d.path, n)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	defer d.lock(n)()
	f, info, err := segment.OpenRegular(packPath(d.path, n))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer f.Close()
	x, err := d.index(n, f, info)
	if err != nil {
		return err
	}
	return use(f, x)
}

func (x *index) read(f *os.File, k Key) ([]byte, bool) {
	p, ok := x.places[k]
	if !ok {
		return nil, false
	}
	data := make([]byte, p.length)
	_, err := f.ReadAt(data, p.offset)
	return data, err == nil && k.Matches(data)
}

// Get returns one document.
func (d *Dir) Get(k Key) ([]byte, error) {
	var data []byte
	var held bool
	err := d.withIndex(k.Index/segment.Size, func(f *os.File, x *index) error {
		data, held = x.read(f, k)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if !held {
		return nil, fmt.Errorf("%v %w", k, ErrNotHeld)
	}
	return data, nil
}

// Scan visits the documents of the entries [first, end), in no set order and
// perhaps twice. The data is valid only during its visit. Scans may run in parallel.
func (d *Dir) Scan(first, end uint64, visit func(Key, []byte)) error {
	_, err := d.scanRange(first, end, anyKey, visit)
	return err
}

func anyKey(Key) bool { return true }

// scanRange is Scan for the wanted documents, and also returns the packs in which it met damage.
func (d *Dir) scanRange(first, end uint64, wanted func(Key) bool, visit func(Key, []byte)) (damaged []uint64, err error) {
	packs, err := d.packs()
	for _, n := range packs {
		if n < first/segment.Size || n*segment.Size >= end {
			continue
		}
		var mismatch, gaps bool
		check := func(k Key, _ int64, data []byte) {
			switch {
			case k.Index < first || k.Index >= end || k == blank || !wanted(k):
			case k.Matches(data):
				visit(k, data)
			default:
				mismatch = true
			}
		}
		var unread error
		if end-first <= segment.ChunkSize {
			gaps, unread = d.scanPart(n, first, end, check)
		} else {
			next := int64(len(packHeader))
			unread = d.scanPack(n, func(k Key, offset int64, data []byte) {
				gaps = gaps || offset-headLen != next
				next = offset + int64(len(data))
				check(k, offset, data)
			})
		}
		if mismatch || gaps {
			damaged = append(damaged, n)
		}
		err = errors.Join(err, unread)
	}
	return damaged, err
}

// scanPart goes by the index, so that many short scans read a pack only twice.
func (d *Dir) scanPart(n, first, end uint64, visit func(Key, int64, []byte)) (gaps bool, err error) {
	if _, err := os.Stat(packPath(d.path, n)); errors.Is(err, fs.ErrNotExist) {
		return gaps, nil
	}
	unlock := sync.OnceFunc(d.lock(n))
	defer unlock()
	f, info, err := segment.OpenRegular(packPath(d.path, n))
	if err != nil {
		return gaps, err
	}
	defer f.Close()
	x, err := d.index(n, f, info)
	if err != nil {
		return gaps, err
	}
	frames, gaps, unread := x.frames, x.gaps, x.unread
	unlock() // The visitor may be slow.
	var data []byte
	for _, at := range frames {
		if at.key.Index < first || at.key.Index >= end {
			continue
		}
		data = slices.Grow(data[:0], at.length)[:at.length]
		_, err := f.ReadAt(data, at.offset)
		if errors.Is(err, io.EOF) { // the pack was cut short after it was indexed
			return gaps, nil
		}
		if err != nil {
			return gaps, err
		}
		visit(at.key, at.offset, data)
	}
	return gaps, unread
}

// Stat describes the pack of segment n, or returns nil if it cannot.
func (d *Dir) Stat(n uint64) fs.FileInfo {
	info, _ := os.Stat(packPath(d.path, n)) // a scan says what is wrong
	return info
}

func (d *Dir) scanPack(n uint64, visit func(Key, int64, []byte)) error {
	f, _, err := segment.OpenRegular(packPath(d.path, n))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer f.Close()
	if err := scan(f, visit); err != nil {
		return fmt.Errorf("%s: %w", f.Name(), err)
	}
	return nil
}

// packs returns the numbers of the segments that have a pack.
func (d *Dir) packs() ([]uint64, error) {
	files, err := os.ReadDir(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var packs []uint64
	for _, f := range files {
		if n, ok := packNumber(f.Name()); ok {
			packs = append(packs, n)
		}
	}
	return packs, err
}

// Segments lists the segments that have a pack, as far as the directory can be read.
func (d *Dir) Segments() []uint64 {
	packs, _ := d.packs()
	return packs
}
