package sources

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestPassingErrorsAreNeitherDamageNorAReasonToGiveUp(t *testing.T) {
	t.Parallel()
	r := found(t)
	r.sealUpTo(5 * segment.TileSize / 2)
	var errorsLeft atomic.Int32
	url := r.serve(r.copy(), func(path string) bool { return path == "/log/tile/entries/001" && errorsLeft.Add(-1) >= 0 })
	for _, how := range []string{"plain", "scan", "ruled"} {
		for count := range int32(10) {
			errorsLeft.Store(count)
			a := r.auditor(from(url))
			a.Scan = how == "scan"
			if how == "ruled" {
				a.Draft.GiveUp.Entries = []stitch.Span{{End: uint64(len(r.log))}}
			}
			f := must(a.Run(t.Context())).Findings
			s := f.Sources[0]
			if len(s.Damaged) > 0 || s.Rewritten || s.Agreed < s.Size && s.Unread == "" {
				t.Errorf("%s, %d errors: %s", how, count, s.Describe())
			}
			if len(f.Missing) > 0 && f.Refusal == nil || f.Refusal != nil && f.Refusal.GiveUp != nil {
				t.Errorf("%s, %d errors: %v are missing, and the refusal is %+v", how, count, f.Missing, f.Refusal)
			}
		}
	}
}

func TestAFileNamedLikeAnUpkeepsTailHidesNoSource(t *testing.T) {
	t.Parallel()
	r := found(t)
	r.sealUpTo(10)
	dir := r.copy()
	path := filepath.Join(dir, "tail.json")
	for name, plant := range map[string]func() error{
		"an empty tail":   func() error { return os.WriteFile(path, []byte(`{"version":1}`), 0o644) },
		"a later version": func() error { return os.WriteFile(path, []byte(`{"version":2}`), 0o644) },
		"a pipe":          func() error { return syscall.Mkfifo(path, 0o644) },
		"a huge file":     func() error { ok(os.WriteFile(path, nil, 0o644)); return os.Truncate(path, 3<<30) },
	} {
		ok(plant())
		if f := r.audit(from(dir)); f.Refusal != nil || len(f.Sources) != 1 || f.Sources[0].Agreed != 10 {
			t.Errorf("with %s: %v, from %v", name, f.Refusal, f.Sources)
		}
		unread := provenlog.Sources{Locations: []string{dir}}.Open(t.Context(), r.chain).Unread()
		if mayBeSound := name == "a later version" || name == "a huge file"; (len(unread) > 0) != mayBeSound {
			t.Errorf("with %s, these are unread: %v", name, unread)
		}
		ok(os.Remove(path))
	}
}

func TestAScanReadsAChunkThatIsTooLargeForHaste(t *testing.T) {
	t.Parallel()
	r := found(t)
	large := bytes.Repeat([]byte{0xff}, 60_000)
	for range 2400 {
		r.log = append(r.log, large)
	}
	r.sealUpTo(segment.ChunkSize + 10)
	dir, other := r.copy(), t.TempDir()
	ok(archive.Clone(dir, other))
	a := r.auditor(from(dir, other))
	a.Scan, a.Purpose = true, audit.BeforeFence
	for _, s := range must(a.Run(t.Context())).Findings.Sources {
		if len(s.Damaged) > 0 || s.Unread != "" {
			t.Error(s.Describe())
		}
	}
}

// giveUp recovers from a copy that lacks a subtree.
func (r *registry) giveUp(hole merkle.Subtree) {
	hole.Hash = merkle.RootOf(r.log[hole.First():hole.End()], hole.First(), nil)
	r.holes = merkle.Holes{hole}
	_, _, err := r.recover(from(r.copy()), ruling.Draft{GiveUp: findings.GiveUp{Entries: provenlog.SpansOf(r.holes)}})
	ok(err)
}

func TestWhatTheTrusteesGaveUpIsNoDamage(t *testing.T) {
	for name, c := range map[string]struct {
		size int
		hole merkle.Subtree
	}{
		"a sealed tile":      {segment.ChunkSize + 10, merkle.Subtree{Level: segment.TileLevel, N: 1}},
		"a sealed chunk":     {2*segment.ChunkSize + 10, merkle.Subtree{Level: segment.ChunkLevel, N: 1}},
		"a tile in the tail": {1000, merkle.Subtree{Level: segment.TileLevel, N: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := found(t)
			r.do(&entry.AddNumbers{Range: block}, "registrar-1")
			r.sealUpTo(c.size)
			r.giveUp(c.hole)
			r.sealUpTo(len(r.log) + 5)
			dir, other := r.copy(), t.TempDir()
			ok(archive.Clone(dir, other))
			url := r.serve(other, func(string) bool { return false })
			for _, scan := range []bool{false, true} {
				a := r.auditor(from(dir, url))
				a.Scan = scan
				f := must(a.Run(t.Context())).Findings
				for _, s := range f.Sources {
					if len(s.Damaged) > 0 || s.Agreed != s.Size || f.Refusal != nil {
						t.Errorf("scan %v: %s; %v", scan, s.Describe(), f.Refusal)
					}
				}
			}
		})
	}
}

func TestCopiesThatAreWrongByTurnsAreToldApartByTheirSignatures(t *testing.T) {
	t.Parallel()
	r := found(t)
	first := len(r.log)
	for i := range 60 {
		r.enrol(strings.Repeat("A", i+1))
	}
	r.sealUpTo(len(r.log) + 1)
	r.copy()
	copies, random := [][][]byte{slices.Clone(r.log), slices.Clone(r.log)}, rand.New(rand.NewPCG(1, 2))
	for index := first; index < first+60; index++ {
		altered := bytes.Clone(r.log[index])
		altered[len(altered)-20] ^= 1
		copies[random.IntN(2)][index] = altered
	}
	var dirs []string
	for _, log := range copies {
		a := must(archive.Open(t.TempDir(), archive.Options{}))
		ok(a.Log.Append(log))
		ok(a.Close())
		dirs = append(dirs, a.Dir)
	}
	if f := r.audit(from(dirs...)); f.Refusal != nil || f.Head.Size != uint64(len(r.log)) {
		t.Errorf("the head has %d of %d entries: %v", f.Head.Size, len(r.log), f.Refusal)
	}
}
