package archive

import (
	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// isSeed reports whether dir, whose log has so many entries, is a recovery's seed:
// it names copies to fetch from, and ends where its last epoch opens.
func isSeed(dir string, size uint64) bool {
	if copies, _ := ReadCopies(dir); len(copies) == 0 {
		return false
	}
	records := ReadRecords(dir)
	if len(records) == 0 {
		return false
	}
	last, err := trust.ParseRecord(records[len(records)-1])
	return err == nil && last.Kind == trust.Recovery && size == last.Head.Size+uint64(len(certificate.Entries(last)))
}

// IsSeed reports whether the copy is a recovery's seed, which by design leaves most
// entries and documents to other copies. To lack them is then no damage.
func (c *Copy) IsSeed() bool { return c.seed }

// Defers reports whether the copy is a seed, or an Attached, that does not claim to hold a chunk.
func (c *Copy) Defers(chunk uint64) bool {
	if attached, ok := c.Log.(*attachedCopy); ok {
		return attached.omits(chunk / segment.Chunks)
	}
	if !c.seed || chunk >= c.Log.Size()/segment.ChunkSize {
		return false
	}
	_, held, _ := segment.NewDir(LogDir(c.Name)).Roots(chunk / segment.Chunks)
	return !held[chunk%segment.Chunks]
}
