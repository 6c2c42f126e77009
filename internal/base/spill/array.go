package spill

import (
	"errors"
	"io"
	"os"
	"unsafe"

	"meridian.example/cadastre/internal/base/durable"
)

const (
	pageBytes = 4 << 10
	// cachedPages is how many pages an Array keeps in memory.
	cachedPages = inMemory / pageBytes
)

// An Array has a T at every place, which is zero until it is set. T must hold no pointer,
// and fit in a page. Even reading changes an Array, so it is for one goroutine.
type Array[T any] struct {
	dir string
	// cache has the nth page at n modulo cachedPages, if anywhere.
	cache []page[T]
	file  *os.File
	// unwritten has the pages that the disk refused. They cost memory, and no wrong answer.
	unwritten map[uint64][]T
}

type page[T any] struct {
	number uint64
	items  []T
	dirty  bool
}

// NewArray returns an array that overflows into dir, as in New.
func NewArray[T any](dir string) *Array[T] { return &Array[T]{dir: dir} }

// Get returns the item at a place.
func (a *Array[T]) Get(place uint64) T {
	p, at := a.locate(place)
	return p.items[at]
}

// Set replaces the item at a place.
func (a *Array[T]) Set(place uint64, item T) {
	p, at := a.locate(place)
	p.items[at], p.dirty = item, true
}

// locate brings a place's page into the cache.
func (a *Array[T]) locate(place uint64) (p *page[T], at uint64) {
	var item T
	perPage := uint64(pageBytes / unsafe.Sizeof(item))
	number := place / perPage
	for uint64(len(a.cache)) <= number%cachedPages {
		a.cache = append(a.cache, page[T]{})
	}
	p = &a.cache[number%cachedPages]
	if p.items != nil && p.number == number {
		return p, place % perPage
	}
	if p.dirty && a.write(p) != nil {
		if a.unwritten == nil {
			a.unwritten = map[uint64][]T{}
		}
		a.unwritten[p.number], p.items = p.items, nil
	}
	if p.items == nil {
		p.items = make([]T, perPage)
	}
	a.read(p, number)
	return p, place % perPage
}

func (p *page[T]) bytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&p.items[0])), len(p.items)*int(unsafe.Sizeof(p.items[0])))
}

func (a *Array[T]) write(p *page[T]) (err error) {
	if a.file == nil {
		a.file, err = durable.CreateUnnamed(a.dir)
		if err != nil {
			return err
		}
		readAtRandom(a.file)
	}
	_, err = a.file.WriteAt(p.bytes(), int64(p.number)*pageBytes)
	return err
}

func (a *Array[T]) read(p *page[T], number uint64) {
	p.number, p.dirty = number, false
	if items, ok := a.unwritten[number]; ok {
		p.items, p.dirty = items, true
		delete(a.unwritten, number)
		return
	}
	clear(p.items)
	if a.file == nil {
		return
	}
	// A page past the end of the file was never written, and stays zero.
	if _, err := a.file.ReadAt(p.bytes(), int64(number)*pageBytes); err != nil && !errors.Is(err, io.EOF) {
		Lost(err)
	}
}

// discard frees the array's disk now, as garbage collection would later.
func (a *Array[T]) discard() {
	if a.file != nil {
		_ = a.file.Close() // nothing in it is wanted
	}
	*a = Array[T]{dir: a.dir}
}
