package replay

import (
	"errors"
	"strings"
	"testing"
)

// countedUpTo returns the job of a script, and the same with what WithoutRuling gave before the line labelled "new".
func countedUpTo(t *testing.T, lines string) (cold, prepared Job) {
	s := parseScript(t, twoHolders+lines)
	cold, prepared = s.job(s.size()), s.job(s.size())
	prepared.Counted = must(s.job(s.labels["new"]).WithoutRuling(t.Context(), ample))
	prepared.From = prepared.Counted.OnlySignatures()
	return cold, prepared
}

const newEntries = "\nnew: a set alpha descr=x\n"

func TestAPreparedCountGivesUpExactlyWhereAColdOneDoes(t *testing.T) {
	there, back := "a+b transfer alpha beta 10.0.0.0/16 keep\n", "a+b transfer beta alpha 10.0.0.0/16 keep\n"
	sales, record := eachAddress("a+b transfer alpha beta", 100, 2), "a create alpha 10.0.0.0/16"+largeFields+"\n"
	for name, lines := range map[string]string{
		"titles that the holdings have joined": wholeBlock + sales + back + there + back + newEntries + there + back,
		"such titles among the new entries":    wholeBlock + newEntries + sales + back + strings.Repeat(there+back, 20),
		"cuts that were put off":               wholeBlock + record + sales + newEntries + "a edit alpha 10.0.0.0/16 descr=x",
		"records over many holdings":           wholeBlock + sales + newEntries + "times 5 a create alpha 10.0.0.0/16 descr=wide",
	} {
		cold, prepared := countedUpTo(t, lines)
		exact := must(cold.WithoutRuling(t.Context(), ample)).judgingCost
		if bound := must(prepared.WithoutRuling(t.Context(), ample)).judgingCost; exact.Exceeds(bound) {
			t.Errorf("%s: it counts %+v, and a cold run %+v", name, bound, exact)
		}
		for _, left := range []Cost{exact, {Reads: exact.Reads - 1, Bytes: ample.Bytes}, {Reads: ample.Reads, Bytes: exact.Bytes - 1}} {
			_, want := cold.WithoutRuling(t.Context(), left)
			if _, err := prepared.WithoutRuling(t.Context(), left); !errors.Is(err, want) {
				t.Errorf("%s: within %+v it ends with %v, and a cold run with %v", name, left, err, want)
			}
		}
	}
}

// The shard still holds the large record, which the state no longer shows.
func TestAPreparedCountKnowsOfRecordsThatAShardHasYetToCut(t *testing.T) {
	_, prepared := countedUpTo(t, wholeBlock+"registrar+a transfer pool alpha 10.1.0.0/16\na create alpha 10.0.0.0/15"+largeFields+
		"\na+b transfer alpha beta 10.1.0.0/16"+newEntries)
	if got := must(prepared.WithoutRuling(t.Context(), ample)).count.largestUncut; got < int64(len(largeFields))-16 {
		t.Errorf("the largest uncut piece is taken to have %d bytes", got)
	}
}

func TestNarrowChangesAddNothingToAPreparedCount(t *testing.T) {
	_, prepared := countedUpTo(t, wholeBlock+newEntries+eachAddress("a+b transfer alpha beta", 100, 2)+"times 100 a create alpha 10.0.1.1/32"+largeFields)
	if r, err := extendCounted(t.Context(), prepared.unruled(ample).job(prepared.Log), prepared.Counted); r == nil || r.judgingCost != (Cost{}) {
		t.Errorf("it counts them, or leaves them to a run from the ruling's reach: %v", err)
	}
}
