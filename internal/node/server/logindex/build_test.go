package logindex

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

func union(spans []span) []span { return new(sorter).union(spans) }

func TestAUnionCoversExactlyItsSpans(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		spans, width := make([]span, random.IntN(3000)), 1+random.IntN(61)
		for i := range spans {
			first := random.Uint64N(1 << width)
			spans[i] = newSpan(byte(random.IntN(3)*60), first, first+random.Uint64N(4))
		}
		var want []span
		for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b span) int {
			return cmp.Or(cmp.Compare(a.keyspace, b.keyspace), cmp.Compare(a.first, b.first))
		}) {
			if last := len(want) - 1; last >= 0 && want[last].keyspace == s.keyspace && s.first <= want[last].last+1 {
				want[last].last = max(want[last].last, s.last)
			} else {
				want = append(want, s)
			}
		}
		if !slices.Equal(union(spans), want) {
			t.Fatalf("the union of %d spans of %d bits is wrong", len(spans), width)
		}
	}
}

func TestColumnsNameWhatParsingDoesUnlessTheyAreDamaged(t *testing.T) {
	testenv.Slow(t)
	dir, random := t.TempDir(), rand.New(rand.NewPCG(5, 6))
	entries := make([][]byte, 2*segment.ChunkSize)
	for i := range entries {
		family := []number.Family{number.IPv4, number.IPv6, number.ASN}[random.IntN(3)]
		name := entry.Name{Kind: entry.KindAssignment, Range: number.Single(family, number.From64(random.Uint64N(1<<20)))}
		op := &entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: entry.HolderID{byte(random.IntN(256)), 1}, Name: name, Addresses: name.Range}
		change := &entry.Change{Op: op, Signatures: []entry.Signature{{Key: sig.PublicKey{op.Holder[0]}}}}
		switch random.IntN(50) {
		case 0:
			change.Op = &entry.Erase{Index: uint64(i)}
		case 1:
			change.Signatures = nil
		}
		entries[i] = change.Bytes()
		if random.IntN(50) == 0 {
			entries[i] = [][]byte{entry.Seal([32]byte{}), entries[i][:random.IntN(len(entries[i]))+1]}[i%2]
		}
	}
	log, err := logstore.Open(archive.LogDir(dir), logstore.Options{})
	logtest.Must(t, err)
	logtest.Must(t, errors.Join(log.Append(entries), log.Close()))
	log, err = logstore.Open(archive.LogDir(dir), logstore.Options{})
	logtest.Must(t, err)
	defer log.Close()
	x := New(dir, log.Local())
	hash, err := log.Hash(segment.ChunkLevel, 0)
	quick, plain := &builder{Index: x}, &builder{Index: x}
	logtest.Must(t, errors.Join(err, plain.read(0)))
	for deadline := time.Now().Add(time.Minute); !quick.walk(0, hash); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the chunk is never stored so that it can be walked")
		}
	}
	if !slices.Equal(quick.spans, plain.spans) || !slices.Equal(quick.fine, plain.fine) ||
		!slices.Equal(quick.hulls, plain.hulls) || !slices.Equal(quick.changes, plain.changes) {
		t.Error("the columns name something else")
	}
	path := filepath.Join(archive.LogDir(dir), segment.Name(0))
	file, err := os.ReadFile(path)
	logtest.Must(t, err)
	file[len(quick.packed.Blocks)/2] ^= 1
	logtest.Must(t, os.WriteFile(path, file, 0o644))
	if quick.walk(0, hash) {
		t.Error("a damaged chunk is indexed")
	}
}

// BenchmarkBuild indexes one segment of an archive on one core.
func BenchmarkBuild(b *testing.B) {
	if *archiveDir == "" {
		b.Skip("give -archive")
	}
	dir := b.TempDir()
	logtest.Must(b, archive.Clone(*archiveDir, dir))
	log, err := logstore.Open(archive.LogDir(dir), logstore.Options{})
	logtest.Must(b, err)
	defer log.Close()
	for b.Loop() {
		x := New(dir, log.Local())
		x.dir = b.TempDir()
		logtest.Must(b, x.Build(segment.Size, func(time.Duration) bool { return true }))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*segment.Size), "ns/entry")
}
