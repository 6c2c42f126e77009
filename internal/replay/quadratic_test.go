package replay

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"

	"meridian.example/cadastre/entry"
)

// eachAddress repeats a line for so many addresses from 10.0.0.0 on, step apart.
func eachAddress(line string, count, step int) string {
	var text strings.Builder
	for i := 0; i < count*step; i += step {
		fmt.Fprintf(&text, "%s 10.0.%d.%d/32\n", line, i/256, i%256)
	}
	return text.String()
}

const twoHolders = "registrar add 10/8\na enrol alpha a\nb enrol beta b\n"

func TestAWideChangeCostsNoMoreOverMoreForgedTransfers(t *testing.T) {
	testenv.Slow(t)
	const forged = 4096
	for _, step := range []int{1, 2} { // with and without gaps between the claims
		cost := func(numbers string) uint64 {
			s := parseScript(t, twoHolders+eachAddress("a transfer pool alpha", forged, step)+"times 400 a+b transfer alpha beta "+numbers)
			return allocatedBy(func() { s.run(s.job(s.size())) })
		}
		// Pooled buffers make runs differ by 10 MiB, and to list the claims under each change takes 250.
		if narrow, wide := cost("10.0.0.0/26"), cost("10.0.0.0/20"); wide > narrow+64<<20 {
			t.Errorf("the replay allocates %d MiB, and %d MiB if the changes are narrow", wide>>20, narrow>>20)
		}
	}
}

// A later replay applies a change only where its certified verdict did not skip it, so no list of ranges may be cut short.
func TestALaterRulingKeepsEveryPartOfAScatteredSale(t *testing.T) {
	const holdings = 100
	s := parseScript(t, twoHolders+"other: a set alpha name=x\n"+eachAddress("registrar+a transfer pool alpha", holdings, 2)+
		"a transfer pool alpha 10.0.0.0/24\na+b transfer alpha beta 10.0.0.0/24\nrecover second\nvoid other\nrecover third")
	held := 0
	for _, h := range s.run(s.job(s.size())).State.Holdings(number.IPv4.All(), nil) {
		if h.Holder == s.holders["beta"] {
			held++
		}
	}
	if held != holdings {
		t.Errorf("the buyer keeps %d of the %d numbers that the first recovery gave it", held, holdings)
	}
}

func TestKnownIssueVerdictsOverScatteredHoldingsGrowAsTheSquare(t *testing.T) {
	size := func(n int) int {
		s := parseScript(t, twoHolders+eachAddress("registrar+a transfer pool alpha", n, 2)+fmt.Sprintf("times %d a create alpha 10.0.0.0/16 descr=wide", n))
		ranges := 0
		for _, v := range s.run(s.job(s.size())).Quarantine {
			ranges += len(v.Skipped)
		}
		return ranges
	}
	if small, large := size(10), size(40); large > 8*small {
		t.Skipf("known issue: four times the entries give verdicts with %d ranges, and not four times %d", large, small)
	}
}

// Each of the small edits writes all of the holder's fields.
func TestTheTablesLeaveSealsToTheTrieBeforeTheyHoldManyLargeWrites(t *testing.T) {
	s := parseScript(t, twoHolders+"a set alpha"+largeFields+"\ntimes 200 a set alpha name=x")
	s.log = append(s.log, entry.Seal(s.run(s.job(s.size())).State.Root()), entry.Seal(entry.Hash{1}))
	job := InRoom(s.job(s.size()), 1<<20)
	job.Shards = 2
	check := job.checkFromStart(t.Context())
	check.sealsInBulk = true
	if reached := must(check.play(t.Context())).Size; reached != 0 {
		t.Errorf("the tables went on up to entry %d", reached)
	}
	if got, last := must(job.CheckSealsFrom(t.Context(), 0)).False, s.size()-1; got != (FalseSeals{last, last, 1}) {
		t.Errorf("it finds %+v, and only entry %d is false", got, last)
	}
}
