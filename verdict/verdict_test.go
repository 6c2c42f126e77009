package verdict_test

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

func TestAChainOfForgeriesDoesNotSquareItsRootCauses(t *testing.T) {
	const length = 1000
	var list verdict.List
	var roots []uint64
	for i := uint64(1); i <= length; i++ {
		roots = append(roots, 2*i)
		next := verdict.Verdict{Index: 2*i + 1, Class: verdict.Dependent, ReliedOn: []uint64{2*i - 1, 2 * i}}
		if i == 1 {
			next.ReliedOn = next.ReliedOn[1:]
		}
		list = append(list, verdict.Verdict{Index: 2 * i, Class: verdict.Unauthorized}, next)
	}
	for index, causes := range list.Causes() {
		if want := roots[:min(index/2, 64)]; !slices.Equal(causes, want) {
			t.Fatalf("entry %d has %d root causes, want the first %d", index, len(causes), len(want))
		}
	}
}

func TestAWideChangeOverManyForgeriesHasFewLinksAndIsStillJudgedOnAll(t *testing.T) {
	const forged = 1000
	addresses := func(first, last uint64) number.Range {
		return number.Range{Family: number.IPv4, First: number.Number{Lo: first}, Last: number.Number{Lo: last}}
	}
	thief := entry.HolderID{1}
	var judge verdict.Judge
	var want []uint64
	for i := range uint64(forged) { // from the highest address down, so that index and address order differ
		judge.Next(&verdict.Skip{Index: i, Op: &entry.Transfer{To: thief, Range: addresses(forged-i, forged-i)}, Outcome: rules.Outcome{Fault: rules.Unsigned}}, nil)
		want = append(want, i)
	}
	sell := func(r number.Range) verdict.Verdict {
		return judge.Next(&verdict.Skip{Index: forged, Op: &entry.Transfer{From: thief, Range: r}, Outcome: rules.Outcome{Misses: []rules.Miss{{Range: r, Fault: rules.NotHeld}}}}, nil)
	}
	if v := sell(addresses(1, forged)); v.Class != verdict.Dependent || !slices.Equal(v.ReliedOn, want[:64]) || cap(v.ReliedOn) > 128 {
		t.Errorf("%s, with %d links in room for %d", v.Class, len(v.ReliedOn), cap(v.ReliedOn))
	}
	if v := sell(addresses(0, forged)); v.Class != verdict.Unexplained(rules.NotHeld, rules.Version) {
		t.Errorf("a sale of one address more is %s", v.Class)
	}
}
