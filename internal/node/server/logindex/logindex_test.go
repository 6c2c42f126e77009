package logindex

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/verdict"
)

func TestFilterNeverMissesASpan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 2, 300, 60_000, 400_000} {
		var spans []span
		for range count {
			first := random.Uint64() >> (2 + random.IntN(3)*15)
			spans = append(spans, newSpan(byte(random.IntN(3)), first, min(1<<62-1, first+random.Uint64()>>(60-random.IntN(3)*random.IntN(2)*3))))
		}
		filter := encodeFilter(merkle.Hash{}, union(slices.Clone(spans)), filterBytes)
		if len(filter) > segment.ChunkSize {
			t.Errorf("%d spans take %d bytes", count, len(filter))
		}
		for _, s := range spans[:min(count, 3000)] {
			for _, key := range []uint64{s.first, s.last} {
				if may, sound := probe(filter, merkle.Hash{}, newSpan(s.keyspace, key, key)); !may || !sound {
					t.Fatalf("of %d spans, %v is missed", count, s)
				}
			}
		}
	}
}

func TestFullestFineFilterFitsItsBuffer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var spans []span
	for index := range uint64(4 * segment.ChunkSize) {
		key := random.Uint64() >> 2
		spans = append(spans, newSpan([]byte{0, 1, 4, 6}[index%4], key, key).inBlock(index/4))
	}
	if size := len(encodeFilter(merkle.Hash{}, union(spans), fineBytes)); size > len(scratch{}.fine) {
		t.Errorf("it takes %d bytes", size)
	}
}

func FuzzDamagedFilterRulesOutNothing(f *testing.F) {
	spans := []span{newSpan(4, 10, 20), newSpan(4, 1000, 1000)}
	f.Add(encodeFilter(merkle.Hash{}, spans, filterBytes))
	f.Fuzz(func(t *testing.T, filter []byte) {
		if may, _ := probe(filter, merkle.Hash{}, spans[1]); !may {
			t.Error("the span is ruled out")
		}
	})
}

// edit is a change to one of many addresses, most of which recur only within a chunk.
func edit(i int) []byte {
	name := entry.Name{Kind: entry.KindAssignment, Range: number.Single(number.IPv4, number.From64(uint64(i/20_000*4096+i%7*(i/20_000%2))))}
	op := &entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: entry.HolderID{byte(i % 250), 1}, Name: name, Addresses: name.Range}
	return (&entry.Change{Op: op}).Bytes()
}

func TestSearchFindsTheSameWhateverStateItsFiltersAreIn(t *testing.T) {
	testenv.Slow(t)
	dir, chain := t.TempDir(), trusttest.Found(t, trusttest.Founding(5, 4, 3))
	log, err := logstore.Open(dir+"/log", logstore.Options{})
	logtest.Must(t, err)
	defer log.Close()
	entries := make([][]byte, 3*segment.ChunkSize+500)
	for i := range entries {
		if entries[i] = entry.Seal([32]byte{}); i%97 == 0 {
			entries[i] = edit(i)
		}
	}
	logtest.Must(t, log.Append(entries))
	x, at := New(dir, log.Local()), checkpoint.Number{Epoch: 1, Size: log.Size()}
	build := func() { logtest.Must(t, x.Build(at.Size, func(time.Duration) bool { return true })) }
	search := func(text string) (total int) {
		t.Helper()
		subject, err := history.ParseSubject(text)
		logtest.Must(t, err)
		var got, want []uint64
		for i, e := range slices.Backward(entries) {
			if new(history.Scanner).Concerns(e, subject) {
				want = append(want, uint64(i))
			}
		}
		for before := at.Size; before > 0; {
			page, read, err := x.Search(chain, at, Request{subject, before, 50})
			logtest.Must(t, err)
			for _, l := range page.Entries {
				got = append(got, l.Index)
			}
			before, total = page.Next, total+read
		}
		if !slices.Equal(got, want) || len(want) == 0 {
			t.Fatalf("%s: found %v, want %v", text, got, want)
		}
		return total
	}
	const rare = "0.0.80.3" // only in the second chunk
	unindexed := search(rare)
	build()
	search("0.0.0.0/17")
	search("holder:" + entry.HolderID{7, 1}.String())
	indexed := search(rare)
	if indexed > segment.ChunkSize+500 || unindexed < len(entries) {
		t.Errorf("%d entries were read with filters, and %d without", indexed, unindexed)
	}
	// An index of release 0.2.0 has no fine filters. This holder has 8 entries, and every block others around it.
	holder := "holder:" + entry.HolderID{7, 1}.String()
	logtest.Must(t, errors.Join(os.Remove(x.finePath(0)), os.Remove(x.finePath(1)), os.Remove(x.finePath(2))))
	coarse := search(holder)
	if build(); 4*search(holder) > coarse {
		t.Errorf("%d entries were read with fine filters, and %d without", search(holder), coarse)
	}
	sound := map[string][]byte{x.path(1): nil, x.path(2): nil, x.finePath(1): nil}
	for path := range sound {
		sound[path], _ = os.ReadFile(path)
	}
	rebuilt := func() {
		t.Helper()
		if build(); search(rare) != indexed {
			t.Error("the filters were not built again")
		}
		for path, want := range sound {
			if got, err := os.ReadFile(path); err != nil || !slices.Equal(got, want) {
				t.Errorf("%s was not restored (%v)", path, err)
			}
		}
	}
	other, _ := os.ReadFile(x.path(0))
	for _, damage := range []func([]byte) []byte{
		func(b []byte) []byte { b[len(b)-6] ^= 1; return b },
		func(b []byte) []byte { return b[:len(b)/2] },
		func([]byte) []byte { return other },
	} {
		logtest.Damage(t, x.path(1), damage)
		logtest.Damage(t, x.path(2), damage)
		search(rare)
		rebuilt()
		logtest.Damage(t, x.finePath(1), damage)
		search(rare)
		rebuilt()
	}
	for path, twin := range map[string]string{x.path(1): x.finePath(1), x.finePath(1): x.path(1)} {
		logtest.Damage(t, path, func([]byte) []byte { return sound[twin] })
		search(rare)
		rebuilt()
	}
}

func TestNeighboursAreSharedOnlyWhereTheyAreTheSame(t *testing.T) {
	q := history.NewQuarantine(verdict.List{{Index: 3}, {Index: 4}, {Index: 8}})
	for later := range uint64(12) {
		logged := history.Logged{Index: later, Quarantine: q.Around(later)}
		for index := range later {
			if want := q.Find(later) == nil && q.Find(index) == nil && reflect.DeepEqual(logged.Quarantine, q.Around(index)); sameNeighbours(logged, index) != want {
				t.Errorf("entries %d and %d: want %t", index, later, want)
			}
		}
	}
}

var archiveDir = flag.String("archive", "", "an archive for BenchmarkIndex, such as a generated history's copies/mirror0")

// BenchmarkIndex probes every filter for subjects drawn evenly from those in the log.
func BenchmarkIndex(b *testing.B) {
	if *archiveDir == "" {
		b.Skip("give -archive")
	}
	log, err := logstore.OpenCopy(archive.LogDir(*archiveDir))
	logtest.Must(b, err)
	x, chunks, began := New(b.TempDir(), log), log.Size()/segment.ChunkSize, time.Now()
	logtest.Must(b, x.Build(log.Size(), func(time.Duration) bool { return true }))
	built := time.Since(began)

	var scanner history.Scanner
	var bytes, changes int
	named, filters := make([][]span, chunks), make([][]byte, chunks)
	subjects := map[history.Subject]bool{}
	for chunk := range chunks {
		entries, err := log.Read(chunk*segment.ChunkSize, segment.ChunkSize, new(segment.Buffer))
		logtest.Must(b, err)
		for _, e := range entries {
			if entry.TypeOf(e) == entry.TypeChange {
				changes++
			}
			for s := range scanner.Subjects(e) {
				named[chunk], subjects[s] = append(named[chunk], spanOf(s)), true
			}
		}
		named[chunk] = union(named[chunk])
		filters[chunk], _ = os.ReadFile(x.path(chunk))
		bytes += len(filters[chunk])
	}
	var absent, passed, probes float64
	began = time.Now()
	for subject := range subjects {
		for chunk := range chunks {
			hash, _ := log.Hash(segment.ChunkLevel, chunk)
			s := spanOf(subject)
			may, _ := probe(filters[chunk], hash, s)
			_, truly := slices.BinarySearchFunc(named[chunk], s, func(a, s span) int {
				if a.keyspace < s.keyspace || a.keyspace == s.keyspace && a.last < s.first {
					return -1
				} else if a.keyspace > s.keyspace || a.first > s.last {
					return 1
				}
				return 0
			})
			if probes++; truly && !may {
				b.Fatalf("chunk %d's filter misses %s", chunk, subject)
			} else if !truly {
				if absent++; may {
					passed++
				}
			}
		}
		if probes > 200_000 {
			break
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(time.Since(began).Microseconds())/probes, "µs/probe")
	b.ReportMetric(float64(built.Milliseconds())/float64(chunks), "ms/chunk")
	b.ReportMetric(float64(bytes)/float64(changes), "B/change")
	b.ReportMetric(100*passed/absent, "%false")
	b.ReportMetric(100*(1-absent/probes), "%true")
}

// BenchmarkFullFilter is the hard case: 56,000 changes to records drawn evenly
// from 4 million that lie side by side, by holders drawn evenly from 30,000.
func BenchmarkFullFilter(b *testing.B) {
	const changes, records = 56_000, 4_000_000
	random, named := rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}
	var spans []span
	for range changes {
		record, holder := random.Uint64N(records), random.Uint64N(30_000)*0x9e3779b97f4a7c15>>2
		named[record], spans = true, append(spans, newSpan(4, record<<8, record<<8+255), newSpan(0, holder, holder))
	}
	filter := encodeFilter(merkle.Hash{}, union(spans), filterBytes)
	var absent, passed float64
	for b.Loop() {
		key := random.Uint64N(records << 8)
		if may, _ := probe(filter, merkle.Hash{}, newSpan(4, key, key)); !named[key>>8] {
			if absent++; may {
				passed++
			}
		}
	}
	b.ReportMetric(float64(len(filter))/changes, "B/change")
	b.ReportMetric(100*passed/absent, "%false")
}
