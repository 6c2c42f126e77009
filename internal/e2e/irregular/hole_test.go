package irregular

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/sig"
)

// destroy leaves no copy of one tile of the first chunk.
func (s *scene) destroy(tile uint64) {
	s.Check(s.Stop(s.Mirrors...))
	for _, m := range s.Mirrors {
		s.Check(os.RemoveAll(m.Dir))
	}
	s.Check(s.Start(s.Context(), s.Mirrors...))
	s.Check(s.Wait(s.Context(), s.Mirrors...))
	log := site.Must(logstore.OpenCopy(archive.LogDir(s.Disk)))
	entries := site.Must(log.Read(0, segment.ChunkSize, new(segment.Buffer)))
	hole := merkle.Subtree{Level: segment.TileLevel, N: tile}
	hole.Hash = site.Must(log.Hash(hole.Level, hole.N))
	clear(entries[hole.First():hole.End()])
	w := site.Must(segment.NewWriter(archive.LogDir(s.Disk), 0))
	site.Must(w.Add(0, entries, merkle.Holes{hole}))
	s.Check(w.Commit())
	s.Check(s.Wait(s.Context(), s.Mirrors...))
}

func TestVoidLeavesASaleWhoseApprovalALostEntryMayHaveAllowed(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	clerk := sig.GenerateKey()
	var appointed, sale uint64
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		pad := func(n int) { s.Check(in.Raw(slices.Repeat([][]byte{entry.Seal(entry.Hash{})}, n)...)) }
		pad(2 * segment.TileSize)
		appointment := &entry.AddContact{Holder: entry.Pool, Contact: entry.Contact{Key: clerk.Public(), Roles: entry.AllRoles}}
		appointed = site.Must(in.Log(appointment, site.Keys{s.Registrar()})).Index
		pad(segment.ChunkSize)
		sale = site.Must(in.Log(s.sale("10.200.0.0/24", time.Now().AddDate(1, 0, 0)), site.Keys{s.acmeKey, s.buyerKey, clerk})).Index
	})
	s.destroy(appointed / segment.TileSize)
	s.Refused(findings.MissingEntries, nil, "--source", s.Disk)
	s.Refused(findings.UndecidedIrregular, []string{"honest leader may have"}, "--source", s.Disk, "--ruling", s.GiveUp(), "--irregular", "void")
	s.wantIrregular(map[uint64]string{sale: "unapproved"})
	s.says(0, "in no source", s.explainArgs(fmt.Sprint(appointed))...)
}
