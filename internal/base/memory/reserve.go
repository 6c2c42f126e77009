package memory

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// A Loan is a part of the heap that the system is made to back before it is needed. A page's
// first use costs more than most work on it: a virtual machine can take 4 s over a gigabyte.
type Loan struct {
	pieces   [][]byte
	next     atomic.Int64
	touching sync.WaitGroup
	released sync.Once
}

// Borrow starts to touch size bytes, on so many cores.
func Borrow(size uint64, cores int) *Loan {
	const piece = 16 << 20
	l := &Loan{pieces: make([][]byte, size/piece)}
	for range cores {
		l.touching.Go(func() {
			for n := l.next.Add(1) - 1; n < int64(len(l.pieces)); n = l.next.Add(1) - 1 {
				l.pieces[n] = make([]byte, piece)
				for at := 0; at < piece; at += os.Getpagesize() {
					l.pieces[n][at] = 1
				}
			}
		})
	}
	return l
}

// Wait returns once all of it is touched.
func (l *Loan) Wait() { l.touching.Wait() }

// Release leaves what was touched so far to the next collection, after which the heap
// reuses it. What the heap then does not use goes back to the system by itself.
func (l *Loan) Release() {
	l.released.Do(func() {
		l.next.Store(int64(len(l.pieces)))
		l.Wait()
		clear(l.pieces)
	})
}

// GrowingBy is Growing for work in which many cores make about size bytes of small objects. They would all
// reach each fresh huge page at once, and the system would clear one for each of them, and keep just one.
func GrowingBy(size uint64) (done func()) {
	done = Growing()
	if loan := Borrow(min(size, Allowed()/4), runtime.GOMAXPROCS(0)); len(loan.pieces) > 0 {
		loan.Wait()
		loan.Release()
		runtime.GC()
	}
	return done
}

// Reserve is Borrow for a process that is idle now and will soon be in a hurry. Once
// release is called, the heap keeps the memory for good.
func Reserve(size uint64) (release func()) {
	loan := Borrow(size, (runtime.GOMAXPROCS(0)+1)/2)
	return sync.OnceFunc(func() {
		loan.Release()
		keepHeap(size)
	})
}

// keepHeap has the collector wait until the heap has size bytes, or has grown by half. At
// its usual pace, the runtime would give the reserve back within a second.
func keepHeap(size uint64) {
	Growing()
	most := debug.SetMemoryLimit(-1)
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	adjust := func() {
		const rest = 256 << 20 // stacks, and the runtime's own tables
		metrics.Read(live)
		debug.SetMemoryLimit(min(most, int64(max(size, live[0].Value.Uint64()*3/2)+rest)))
	}
	runtime.GC()
	adjust()
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			adjust()
		}
	}()
}
