package replay

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
)

// WithChunkWork is job with another bound on what the seals of a chunk may cost.
func WithChunkWork(job Job, bytes int64) Job {
	job.chunkWork = bytes
	return job
}

// sealEach returns a script with a true seal after each of some lines, and the indexes of those seals.
func sealEach(t *testing.T, start, lines string) (s *script, seals []uint64) {
	s = parseScript(t, start+strings.ReplaceAll(lines, "\n", "\npass 1\n"))
	var before *Result
	for index, e := range s.log {
		if _, isSeal := entry.ParseSeal(e); isSeal {
			job := s.job(uint64(index))
			job.From = before
			before = s.run(job)
			s.log[index], seals = entry.Seal(before.State.Root()), append(seals, uint64(index))
		}
	}
	return s, seals
}

func TestCostlySealsAreCheckedOnlyWhileNoneIsFalse(t *testing.T) {
	const count = 60
	var crowd strings.Builder
	for n := range count {
		fmt.Fprintf(&crowd, "a create alpha 10.0.0.%d-10.0.0.200 descr=x\n", n)
	}
	for shape, lines := range map[string]string{
		"a crowded bucket":       crowd.String(),
		"sales under one record": "a create alpha 10.0.0.0/24 descr=x\n" + eachAddress("a+b transfer alpha beta", count-1, 2),
	} {
		s, seals := sealEach(t, twoHolders+wholeBlock, lines)
		check := func(leaves bool) CheckedSeals {
			job := WithChunkWork(s.job(s.size()), 10_000)
			job.LeavesCostlySeals = leaves
			onTrie := must(job.CheckSealsFrom(t.Context(), 0))
			job.Shards = 3
			if inShards := must(job.CheckSealsFrom(t.Context(), 0)); !reflect.DeepEqual(inShards, onTrie) {
				t.Errorf("of %s, shards check %+v, and the trie %+v", shape, inShards, onTrie)
			}
			return onTrie
		}
		last := seals[count-1]
		s.log[last] = entry.Seal(entry.Hash{1})
		if got := check(false); got.False != (FalseSeals{last, last, 1}) {
			t.Errorf("%s hides a false seal: %+v", shape, got)
		}
		left := check(true)
		if left.End <= seals[2] || left.End > seals[count*2/3] || left.False.Count > 0 {
			t.Errorf("of %s, a check that may leave some gives %+v", shape, left)
		}
		s.log[seals[2]] = entry.Seal(entry.Hash{1})
		if got := check(false); got.End != left.End || got.False.First != seals[2] {
			t.Errorf("of %s, a check after a false seal gives %+v, and should end at %d", shape, got, left.End)
		}
	}
}

// sealWork is, to within a tenth, the least that a chunk may be allowed for all of a script's seals to be checked.
func (s *script) sealWork() int64 {
	for work := int64(1 << 12); ; work += work / 10 {
		job := WithChunkWork(s.job(s.size()), work)
		job.LeavesCostlySeals = true
		if must(job.CheckSealsFrom(s.t.Context(), 0)).End == s.size() {
			return work
		}
	}
}

// See journal/bugs/seals-over-a-crowded-bucket-cost-as-the-square.md.
func TestKnownIssueTrueSealsOverOneBucketCostAsTheSquare(t *testing.T) {
	testenv.Slow(t)
	var unchecked []string
	shapes := map[string]func(n int) string{
		"records in one bucket": func(n int) (lines string) {
			for i := range n {
				lines += fmt.Sprintf("a create alpha 10.0.%d.%d-10.0.200.0 descr=x\n", i/256, i%256)
			}
			return lines
		},
		"sales under one record": func(n int) string {
			return "a create alpha 10.0.0.0/16 descr=x\n" + eachAddress("a+b transfer alpha beta", n-1, 2)
		},
	}
	for shape, lines := range shapes {
		small, _ := sealEach(t, twoHolders+wholeBlock, lines(40))
		large, _ := sealEach(t, twoHolders+wholeBlock, lines(160))
		check := func(leaves bool) CheckedSeals {
			job := WithChunkWork(large.job(large.size()), 6*small.sealWork())
			job.LeavesCostlySeals = leaves
			return must(job.CheckSealsFrom(t.Context(), 0))
		}
		if got := check(true); got.False.Count > 0 {
			t.Errorf("of four times the %s, six times the work gives %+v", shape, got)
		} else if got.End < large.size() {
			unchecked = append(unchecked, shape)
		}
		if got := check(false); got.End != large.size() || got.False.Count > 0 {
			t.Errorf("of the %s, a scan gives %+v", shape, got)
		}
	}
	if len(unchecked) > 0 {
		t.Skipf("known issue: six times the work does not check four times the seals over %q", unchecked)
	}
}
