package replay

import (
	"runtime"
	"sync"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/state"
)

func (r *run) newStorage() *spill.Bytes { return spill.NewBytes(r.Scratch, storageRoom(r.heapRoom())) }

// newBuilder returns one whose state keeps its subtries as bytes.
func (r *run) newBuilder(s sharing) *state.Builder {
	b := state.NewBuilder()
	b.StoreIn(s.over(r.newStorage()))
	return b
}

// building is held by each build while memory is short. A builder has a copy of all the
// holdings, and the replays with and without a ruling end together.
var building sync.Mutex

// buildState gives a result the state of the tables and the records, after a replay of so many entries. show is as Observers.Building.
func (r *run) buildState(result *Result, replayed uint64, tables *holdings.Tables, records stage.Lower, show func(*state.Preview)) (err error) {
	if int64(memory.Live()) > r.heapRoom()/2 {
		building.Lock()
		defer building.Unlock()
	}
	var collecting sync.WaitGroup
	if replayed >= 1<<20 {
		// The state then reuses the memory of the work that was in flight.
		collecting.Go(runtime.GC)
		defer r.paceForBuilding()()
	}
	builder := r.newBuilder(result.sharing)
	if r.ForLookups {
		builder = state.NewBuilder()
	}
	builder.ShowTo(show)
	tables.Put(builder)
	err = records.EachSetRow(builder.PutSetRow)
	if collecting.Wait(); err != nil {
		return err
	}
	result.State, err = builder.BuildWith(records)
	if err == nil && !r.ForLookups {
		result.sharing.follow(result.State)
	}
	result.FalseSeals, result.bulky, result.weighed = FalseSeals{}, builder.Bulky(), false
	return err
}

// paceForBuilding pauses the collector, unless a large state is to be stored. That leaves more garbage than the tables take.
func (r *run) paceForBuilding() (done func()) {
	const large = 1 << 30
	if r.ForLookups || memory.Live() < large {
		return memory.Growing()
	}
	return memory.FrugalEarly()
}
