package history

import (
	"os"
	"path/filepath"
	"strings"

	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// LogBytes returns what the entries from first on take in a mirror's copy of a log of that size, with their hashes and hints.
// The whole is exact. The entries of a part each count as the average of their segment, or of the last one if they are in none yet.
func (d Dir) LogBytes(first, size uint64) (bytes uint64, err error) {
	if first == 0 {
		return machine.DiskUsed(d.mirroredLog())
	}
	return d.bytesOfPart(first, size, ".seg", ".hints")
}

// EntryBytes is LogBytes without the hints, which only save a reader some computing.
func (d Dir) EntryBytes(first, size uint64) (bytes uint64, err error) {
	return d.bytesOfPart(first, size, ".seg")
}

func (d Dir) mirroredLog() string { return archive.LogDir(d.Copy(Name("mirror", 0))) }

func (d Dir) bytesOfPart(first, size uint64, extensions ...string) (bytes uint64, err error) {
	dir, stored := d.mirroredLog(), size-size%segment.ChunkSize
	if stored == 0 {
		bytes, err = machine.DiskUsed(dir)
		return uint64(float64(bytes) * float64(size-first) / float64(size)), err
	}
	for at := first; at < size; {
		n := min(at, stored-1) / segment.Size
		end := min(size, at-at%segment.Size+segment.Size)
		name := filepath.Join(dir, segment.Name(n))
		for _, extension := range extensions {
			info, err := os.Stat(strings.TrimSuffix(name, filepath.Ext(name)) + extension)
			if err != nil {
				return 0, err
			}
			bytes += uint64(info.Size()) * (end - at) / min(stored-n*segment.Size, segment.Size)
		}
		at = end
	}
	return bytes, nil
}
