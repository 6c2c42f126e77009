// Package uncached reads and writes long files around the page cache. Filling the cache
// touches new memory on one core, which on a virtual machine is several times slower
// than the disk. See journal/finish.md.
package uncached

import "os"

// Align is what the offset, length and memory of an uncached read or write are multiples of.
const Align = 4096

// Set asks that reads and writes of f go around the page cache, or no longer. A file
// system that cannot do that refuses, and works as ever.
func Set(f *os.File, on bool) { set(f, on) }

// Buffer returns aligned memory, if size is 32 KiB or more: Go starts a large object on a page.
func Buffer(size int) []byte {
	b := make([]byte, size)
	// With small pages the disk gets many more requests, and is a third as fast.
	adviseHuge(b)
	return b
}
