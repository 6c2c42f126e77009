package worker

import (
	"maps"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A chunk of an import takes about heavyTurns times as long to scan as another, and every later stage waits
// for it. So each chunk of a segment that is much larger than most is a span by itself. See journal/coordinator.md.
const heavyTurns = 8

// segmentSizes returns the bytes of some segments' files in dir.
func segmentSizes(dir string, segments []uint64) []int64 {
	sizes := make([]int64, len(segments))
	for i, n := range segments {
		if info, err := os.Stat(filepath.Join(archive.LogDir(dir), segment.Name(n))); err == nil {
			sizes[i] = info.Size()
		}
	}
	return sizes
}

// heavySegments are those that, on some worker's disk, are half as large again as the median.
func (p *Pool) heavySegments() map[uint64]bool {
	largest := map[uint64]int64{}
	for _, m := range p.members {
		for _, d := range m.Disks {
			for i, n := range d.Segments {
				largest[n] = max(largest[n], d.Sizes[i])
			}
		}
	}
	heavy, sizes := map[uint64]bool{}, slices.Sorted(maps.Values(largest))
	for n, size := range largest {
		heavy[n] = 2*size > 3*sizes[(len(sizes)-1)/2]
	}
	return heavy
}
