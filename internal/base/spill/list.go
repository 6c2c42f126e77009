// Package spill holds lists and tables whose length an intruder chooses.
//
// Whoever has the log key can get any amount of junk witnessed, and every junk
// entry needs a verdict. A List keeps such records in memory while they are few,
// and then moves them to a file that has no name, so that no crash leaves one behind.
// An Array and a Map do the same for what is read and written at random.
package spill

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"sort"

	"meridian.example/cadastre/internal/base/durable"
)

const (
	// blockSize is how many records are read at once.
	blockSize = 64
	// inMemory is how many bytes a list holds before it writes them out.
	inMemory = 16 << 20
)

// A List is a list of records in ascending order of a key, such as a log index.
// Any number of goroutines may read it while none adds to it. A nil List is empty.
type List struct {
	dir    string
	stays  bool // in memory, however long
	count  int
	last   uint64
	blocks []block

	// The list is the first written bytes of file, and then tail.
	file    *os.File
	written int64
	tail    []byte
	err     error
}

type block struct {
	first  uint64
	offset int64
}

// New returns an empty list that overflows into dir, or the system's temporary
// directory if that is "".
func New(dir string) *List { return &List{dir: dir} }

// InMemory returns an empty list that never overflows, and so needs no disk.
func InMemory() *List { return &List{stays: true} }

// Len is the number of records.
func (t *List) Len() int {
	if t == nil {
		return 0
	}
	return t.count
}

// Err is why records have been dropped since some point. Check it after the last Add.
func (t *List) Err() error {
	if t == nil {
		return nil
	}
	return t.err
}

// Add appends a record, whose key must exceed the last. It ends the use of
// earlier cursors, and of the records that they and Find returned.
func (t *List) Add(key uint64, record []byte) {
	if t.err == nil && t.count > 0 && key <= t.last {
		t.err = fmt.Errorf("entry %d is listed after entry %d", key, t.last)
	}
	if t.err == nil && t.count%blockSize == 0 && len(t.tail) >= inMemory && !t.stays {
		if err := t.flush(); err != nil {
			t.err = fmt.Errorf("keeping a list of over %d entries on disk: %w", t.count, err)
		}
	}
	if t.err != nil {
		return
	}
	if len(t.tail) > inMemory/16 && cap(t.tail) < inMemory { // at once, not by many copies
		t.tail = slices.Grow(t.tail, inMemory)
	}
	if t.count%blockSize == 0 {
		t.blocks = append(t.blocks, block{key, t.written + int64(len(t.tail))})
	}
	t.tail = append(binary.AppendUvarint(binary.AppendUvarint(t.tail, key), uint64(len(record))), record...)
	t.count, t.last = t.count+1, key
}

func (t *List) flush() (err error) {
	if t.file == nil {
		t.file, err = durable.CreateUnnamed(t.dir)
		if err != nil {
			return err
		}
	}
	if _, err := t.file.Write(t.tail); err != nil {
		return err
	}
	t.written += int64(len(t.tail))
	t.tail = t.tail[:0]
	return nil
}

// Discard empties the list and frees its disk now, as garbage collection would later.
func (t *List) Discard() {
	if t.file != nil {
		_ = t.file.Close() // nothing in it is wanted
	}
	*t = List{dir: t.dir, err: errors.New("the list was discarded")}
}

// block returns the nth block, using buffer if it is on disk.
func (t *List) block(n int, buffer *[]byte) []byte {
	from := t.blocks[n].offset
	to := t.written + int64(len(t.tail))
	if n+1 < len(t.blocks) {
		to = t.blocks[n+1].offset
	}
	if from >= t.written {
		return t.tail[from-t.written : to-t.written]
	}
	if int64(cap(*buffer)) < to-from {
		*buffer = make([]byte, 2*(to-from))
	}
	b := (*buffer)[:to-from]
	if _, err := t.file.ReadAt(b, from); err != nil {
		Lost(err)
	}
	return b
}

// Lost ends the process for a disk that did not give back what was put on it. Such a file stands
// in for memory: no answer is right without it, and it is read on any goroutine by code that cannot fail.
func Lost(err error) {
	durable.Exit("the disk did not give back what was put on it; check the disk, then run the command again", "error", err)
}

// A Cursor is a place in a list, for one goroutine.
type Cursor struct {
	// Key and Record are those at Place, unless Done. Record lasts until the cursor moves.
	Key    uint64
	Record []byte
	Place  int

	list *List
	// floor is a key from which the list has no record before Place.
	floor        uint64
	rest, buffer []byte
}

// At returns a cursor on the record at place, counting from 0.
func (t *List) At(place int) *Cursor {
	c := &Cursor{list: t}
	c.load(place / blockSize)
	for c.Place < place && !c.Done() {
		c.Next()
	}
	return c
}

// Done reports whether the cursor is past the last record.
func (c *Cursor) Done() bool { return c.Place >= c.list.Len() }

func (c *Cursor) load(block int) {
	c.Place, c.floor = block*blockSize, ^uint64(0)
	if !c.Done() {
		c.rest = c.list.block(block, &c.buffer)
		c.read()
		c.floor = c.Key
	}
	if block == 0 {
		c.floor = 0
	}
}

func (c *Cursor) read() {
	key, n := binary.Uvarint(c.rest)
	size, m := binary.Uvarint(c.rest[n:])
	c.Key = key
	c.Record = c.rest[n+m:][:size:size]
	c.rest = c.rest[n+m:][size:]
}

// Next moves to the next record.
func (c *Cursor) Next() {
	floor := c.Key + 1
	c.Place++
	if len(c.rest) > 0 {
		c.read()
	} else if !c.Done() {
		c.load(c.Place / blockSize)
	}
	c.floor = floor
}

// Seek moves to the first record whose key is at least key, and reports whether
// it is key. It is quickest for keys that rise.
func (c *Cursor) Seek(key uint64) bool {
	if c.list.Len() == 0 {
		return false
	}
	if key >= c.floor && (c.Done() || key <= c.Key) {
		return !c.Done() && key == c.Key
	}
	blocks := c.list.blocks
	if next := c.Place/blockSize + 1; key < c.floor || next < len(blocks) && blocks[next].first <= key {
		c.load(c.list.blockOf(key))
	}
	for !c.Done() && c.Key < key {
		c.Next()
	}
	return !c.Done() && key == c.Key
}

func (t *List) blockOf(key uint64) int {
	return max(0, sort.Search(len(t.blocks), func(n int) bool { return t.blocks[n].first > key })-1)
}

// Find returns the record with this key, if there is one.
func (t *List) Find(key uint64) ([]byte, bool) {
	if t.Len() == 0 {
		return nil, false
	}
	c := t.At(t.blockOf(key) * blockSize)
	found := c.Seek(key)
	return c.Record, found
}

// Merge yields the records of all the lists in order of key, with the position
// of the list that each is from. Equal keys come in the order of their lists.
func Merge(lists ...*List) iter.Seq2[int, *Cursor] {
	return func(yield func(int, *Cursor) bool) {
		cursors := make([]*Cursor, len(lists))
		for i, t := range lists {
			cursors[i] = t.At(0)
		}
		for {
			least := -1
			for i, c := range cursors {
				if !c.Done() && (least < 0 || c.Key < cursors[least].Key) {
					least = i
				}
			}
			if least < 0 || !yield(least, cursors[least]) {
				return
			}
			cursors[least].Next()
		}
	}
}
