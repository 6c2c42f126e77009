package replay

import "testing"

func runWith(cores int, memory int64) *run {
	return &run{job: job{Log: Log{Machine: Machine{Workers: cores, memory: memory}}}}
}

func TestMoreCoresTakeNoMoreOfASmallMemory(t *testing.T) {
	for _, memory := range []int64{512 << 20, 768 << 20, 1 << 30} {
		few, many := runWith(4, memory), runWith(64, memory)
		if many.shardsNeeded() > few.shardsNeeded() || many.shardsForSeals() > few.shardsForSeals() || many.scanLimits() != few.scanLimits() {
			t.Errorf("%d MiB on 64 cores has %d shards, %d for seals, and %+v", memory>>20, many.shardsNeeded(), many.shardsForSeals(), many.scanLimits())
		}
		const importChunk = 64 << 20
		if large := many.largeRoom(); large.oldest != 1 || large.mostExcess >= importChunk || !large.isTight() {
			t.Errorf("%d MiB admits several chunks of an import at once: %+v", memory>>20, large)
		}
		if many.windowWrites() > 3*ChunkSize || many.treeRoom(0) > memory/7 {
			t.Errorf("%d MiB has windows of %d writes, and %d MiB for their tree", memory>>20, many.windowWrites(), many.treeRoom(0)>>20)
		}
	}
}

func TestAmpleMemoryHoldsNoStageBack(t *testing.T) {
	r := runWith(32, 16<<30)
	if r.shardsNeeded() != 12 || r.shardsForSeals() != 18 || r.scanLimits().scanners != 32 || r.windowWrites() != 1<<19 || r.largeRoom().isTight() {
		t.Errorf("%d shards, %d for seals, %+v, windows of %d writes, and %+v", r.shardsNeeded(), r.shardsForSeals(), r.scanLimits(), r.windowWrites(), r.largeRoom())
	}
}
