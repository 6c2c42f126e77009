package replay

import (
	"runtime"
	"sync"

	"meridian.example/cadastre/internal/memory"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/state"
)

// borrowForState has a spare core touch the memory that buildState will need. A replay on this
// machine leaves it that much, but with workers the heap is still small at the end.
func (r *run) borrowForState() *memory.Loan {
	// The usual registry needs about 4 bytes for each entry. See journal/finish.md.
	const eachEntry, most, coresForOneSpare = 4, 3 << 30, 6
	return memory.Borrow(min(r.Size*eachEntry, most, memory.Allowed()/8), min(1, r.Workers/coresForOneSpare))
}

// buildState makes the trie of the tables and the records, after a replay of so many entries.
func buildState(replayed uint64, tables *holdings.Tables, show func(*state.Preview), putRecords func(*state.Builder) error) (*state.State, error) {
	if replayed >= 1<<20 {
		// The trie then reuses the memory of the work that was in flight.
		runtime.GC()
		defer memory.Growing()()
	}
	builder := state.NewBuilder()
	builder.ShowTo(show)
	var wait sync.WaitGroup
	wait.Go(func() { tables.Put(builder) })
	err := putRecords(builder)
	wait.Wait()
	if err != nil {
		return nil, err
	}
	return builder.Build()
}
