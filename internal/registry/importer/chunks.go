package importer

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
)

// A chunkList has a manifest's chunks, in a temporary file if they are many.
type chunkList struct {
	list *spill.List
	// next has the hash that each chunk lacks, if they were added without. A chunk names the one after it.
	next []entry.Hash
}

func newChunkList() *chunkList { return &chunkList{list: spill.New("")} }

func (c *chunkList) add(chunks ...[]byte) {
	for _, chunk := range chunks {
		c.list.Add(uint64(c.list.Len()), chunk)
	}
}

// link goes back from the last chunk, and returns the hash of the first.
func (c *chunkList) link() (first entry.Hash) {
	const atOnce = 1024 // the list reads only forwards
	c.next = make([]entry.Hash, c.list.Len())
	for end := c.list.Len(); end > 0; end -= atOnce {
		start := max(0, end-atOnce)
		var some [][]byte
		for at := c.list.At(start); at.Place < end; at.Next() {
			some = append(some, slices.Clone(at.Record))
		}
		for i, chunk := range slices.Backward(some) {
			c.next[start+i], first = first, entry.LinkImport(chunk, first)
		}
	}
	return first
}

// all yields the chunks in order. The caller may keep them.
func (c *chunkList) all(yield func([]byte) bool) {
	for at := c.list.At(0); !at.Done(); at.Next() {
		chunk := slices.Clone(at.Record)
		if c.next != nil {
			entry.LinkImport(chunk, c.next[at.Place])
		}
		if !yield(chunk) {
			return
		}
	}
}

// inTemporaryFile explains an error, which may be nil.
func inTemporaryFile(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("keeping the import in a temporary file; set TMPDIR to a directory with more room: %w", err)
}
