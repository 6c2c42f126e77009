// Package memory keeps a process within the memory that it is allowed, and tells
// the system in advance what a busy one will need: huge pages under a large heap,
// and room for many open files.
package memory

import (
	"os"
	"runtime/debug"
	"sync"
)

// Expect says that the heap may grow to about size bytes, and be read at random.
// Such a heap spends much of its time on address translation, most of all in a
// virtual machine. Expect reserves addresses only, and no memory. Call it early:
// it takes longer in a busy process. Only the first call counts.
//
// Unless a pace was chosen already, the collector then runs when the heap has grown
// by half. Such a heap is mostly tables without pointers, which are cheaper to mark
// again than fresh memory is to touch. See journal/finish.md.
func Expect(size uint64) {
	expected.Do(func() {
		defer Growing()()
		repace(func() {
			if pacing.usual == 100 && os.Getenv("GOGC") == "" {
				pacing.usual = 50
			}
		})
		expect(size)
	})
}

var expected sync.Once

// Allowed is the bytes of memory that this process may use: the least of the
// machine's, its control group's, its limit on addresses, and GOMEMLIMIT.
func Allowed() uint64 { return allowedAtStart() }

// It is read once, so that it does not take the limit that Confine sets for the user's.
var allowedAtStart = sync.OnceValue(func() uint64 { return min(ofMachine(), ofGroup(), uint64(debug.SetMemoryLimit(-1))) })

// Confine has the collector work harder as the process nears what is Allowed. If
// memory runs out all the same, or the program panics, it ends by SIGABRT and not
// with the runtime's status 2, which commands use for a refusal. Call it first in
// main, since it may start the program again.
func Confine() {
	confine()
	debug.SetTraceback("crash")
	// The rest is for the program's code, and for what the kernel holds on its behalf.
	debug.SetMemoryLimit(int64(Allowed() / 10 * 9))
}

// ExpectFiles says that about n files and connections may be open at once.
// Linux doubles a process's table of them as it fills, and each time nothing can be
// opened or accepted for tens of milliseconds. ExpectFiles waits that long just
// once, and holds up nobody else. It costs 8 bytes a file.
func ExpectFiles(n int) { expectFiles(n) }
