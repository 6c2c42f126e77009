package records

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

func newSealingShard(costLimit *stage.CostLimit) *Shard {
	plan := &stage.Plan{Size: 10, Shards: 1, Seals: true, CostLimit: costLimit, Ruled: []rules.Epoch{{}}}
	s := NewSet(plan.Prepare(), state.Empty(), nil, 1<<30, nil).Shard(0)
	plan.SealLimit().Work, s.chunk = 1<<30, new(stage.Chunk)
	s.beginSealing(s.chunk)
	return s
}

// joinCrowd adds the nth of many records with one covering prefix, in no order, and returns that.
func joinCrowd(s *Shard, n int) number.Range {
	name := entry.Name{Kind: entry.KindAssignment, Range: number.Range{Family: number.IPv4, First: number.From64(uint64(n * 1237 % 4096)), Last: number.From64(5000)}}
	s.reserve(1, 0)
	r, k := s.find(&name)
	s.claim(r, k, &name)
	s.store(r, s.editor.Import(entry.Imported{Name: name, Fields: entry.Fields{}.With("descr", "x")}, nil, 1))
	return rules.CoveringPrefix(name.Range)
}

func TestACrowdedBucketIsNotSortedForEachSeal(t *testing.T) {
	const count = 2000
	s, sorted := newSealingShard(nil), 0
	for n := range count {
		prefix := joinCrowd(s, n)
		s.sealer.few = nil
		s.sealer.writeBuckets()
		sorted += len(s.sealer.few)
		all := s.sealer.members(&prefix)
		if first := all[0]; len(all) != n+1 || !slices.IsSortedFunc(all, member.compare) || first.record != s.seek(s.keyOf(&first.name)) {
			t.Fatalf("the list of %d records has %d, is out of order, or is stale", n+1, len(all))
		}
	}
	if sorted == 0 || sorted > 3*count {
		t.Errorf("it sorted %d records, to add %d", sorted, count)
	}
}

func TestACheckThatIsCalledOffHashesNoMoreCrowds(t *testing.T) {
	done := make(chan struct{})
	s := newSealingShard(&stage.CostLimit{Done: done})
	for n := range 100 {
		if n == 10 {
			close(done)
		}
		joinCrowd(s, n)
		s.sealer.writeBuckets()
	}
	if got := s.Writes().Len(); got != 10 {
		t.Errorf("it wrote the bucket %d times, and was called off after 10", got)
	}
}

func TestAShardHashesACrowdedBucketOnlySoOftenInAChunk(t *testing.T) {
	hashed := func(count int) (times int, gaveUp bool) {
		s := newSealingShard(nil)
		s.plan.SealLimit().Work = 10_000
		for n := range count {
			joinCrowd(s, n)
			s.sealer.writeBuckets()
		}
		return s.Writes().Len(), s.plan.SealLimit().PassedBy(s.chunk.End)
	}
	if times, gaveUp := hashed(10); times != 10 || gaveUp {
		t.Errorf("it hashes a small crowd %d times for 10 seals (gave up: %t)", times, gaveUp)
	}
	fewer, _ := hashed(100)
	if times, gaveUp := hashed(400); times != fewer || !gaveUp {
		t.Errorf("it hashes the crowd %d times for 400 seals, and %d for 100 (gave up: %t)", times, fewer, gaveUp)
	}
}

func TestAStateThatDoesNotFitIsNotLoadedToCheckSeals(t *testing.T) {
	const count = 2000
	b := state.NewBuilder()
	for n := range uint64(count) {
		name := entry.Name{Kind: entry.KindAssignment, Range: number.Single(number.IPv4, number.From64(n))}
		b.PutRecord(name, new(rules.Editor).Import(entry.Imported{Name: name, Fields: entry.Fields{}.With("descr", "x")}, nil, 1))
	}
	base, err := b.Build()
	if err != nil {
		t.Fatal(err)
	}
	for room, want := range map[int64]int{100 * count: 0, 1 << 40: count} {
		plan := &stage.Plan{Size: 10, Shards: 1, Seals: true, Ruled: []rules.Epoch{{}}}
		all := NewSet(plan.Prepare(), base, nil, room, nil)
		if all.Expect(count); all.Shard(0).table.count != want {
			t.Errorf("with room for %d bytes it loads %d records", room, all.Shard(0).table.count)
		}
	}
}
