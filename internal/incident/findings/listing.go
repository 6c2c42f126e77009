package findings

import (
	"cmp"
	"maps"
	"math"
	"runtime"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// A verdict weighs one for each weightBytes or part of it, so that a list of
// weight verdict.MaxListed is of bounded size too.
const weightBytes = 1 << 10

func weight(line *replay.Line) int { return 1 + line.Size()/weightBytes }

// A verdictKind is verdicts that are alike. A list that cannot hold all gives each kind
// an equal share, so that a flood of junk does not crowd out the forgeries.
type verdictKind struct {
	recent bool // since the latest recovery
	class  verdict.Class
	fault  rules.Fault
	code   entry.Code
}

// list counts the ledger's verdicts, and describes as many as the findings hold.
func (f *Findings) list(ledger *replay.Ledger, recovered uint64) {
	kindOf := func(line *replay.Line) verdictKind {
		return verdictKind{recent: line.Index >= recovered, class: line.Class, fault: line.Fault, code: line.Code()}
	}
	// Each core weighs a part of the ledger, and then chooses from it what the parts before leave room for.
	parts := make([]partCounts, runtime.GOMAXPROCS(0))
	parallel.InParts(ledger.Len(), len(parts), func(n, from, to int) {
		p := partCounts{weights: map[verdictKind]int{}, classes: map[verdict.Class]int{}}
		for line := range ledger.Between(from, to) {
			p.weights[kindOf(line)] += weight(line)
			p.classes[line.Class]++
		}
		parts[n] = p
	})
	weights := map[verdictKind]int{}
	for n, p := range parts {
		parts[n].weights = maps.Clone(weights) // from here on, the weights before the part
		for k, w := range p.weights {
			weights[k] += w
		}
		for class, count := range p.classes {
			f.Classes[class] += count
		}
	}
	limit := max(1, fairLimit(slices.Collect(maps.Values(weights)), cmp.Or(f.MostListed, verdict.MaxListed)))
	chosen := make([][]uint64, len(parts))
	parallel.InParts(ledger.Len(), len(parts), func(n, from, to int) {
		before := parts[n].weights
		for line := range ledger.Between(from, to) {
			k := kindOf(line)
			if before[k] < limit {
				before[k] += weight(line)
				chosen[n] = append(chosen[n], line.Index)
			}
		}
	})
	listed := slices.Concat(chosen...)
	f.Unlisted = ledger.Len() - len(listed)
	if f.Unlisted > 0 || ledger.Len() > fewVerdicts {
		f.ledger, f.lines = ledger, ledger
	}
	if f.Unlisted > 0 {
		f.Marks = make(Marks, ledger.Len())
	}
	f.Quarantine = make([]Change, len(listed))
	parallel.InParts(len(listed), len(parts), func(_, from, to int) {
		find := ledger.LineFinder()
		for i := from; i < to; i++ {
			f.Quarantine[i] = DescribeLine(find(listed[i]))
		}
	})
}

// partCounts is what was counted in some of a ledger.
type partCounts struct {
	weights map[verdictKind]int
	classes map[verdict.Class]int
}

// fairLimit is the most that each of some demands may take, if they are to fit in room.
func fairLimit(demands []int, room int) int {
	slices.Sort(demands)
	for i, demand := range demands {
		if share := room / (len(demands) - i); demand > share {
			return share
		}
		room -= demand
	}
	return math.MaxInt
}
