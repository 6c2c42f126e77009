package notices

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// maxListed is the most changes of its holder's that one notice lists, and the most ranges.
// The rest go in further parts, since an intruder can make a flood look like any theft.
const maxListed = 10_000

// A kind is undone changes that are alike to one holder.
type kind struct {
	class verdict.Class
	fault rules.Fault
	code  entry.Code
	// holds says that they are of numbers which the holder has in the recovered state.
	holds bool
	// old says that they are from before an earlier recovery's notices.
	old bool
}

// news is all that one holder is to be told.
type news struct {
	// kinds gives each kind's place in byKind, which holds the indexes of undone changes.
	kinds  map[kind]int
	byKind [][]uint64
	// moved are numbers that came to it or left it without a verdict.
	moved []number.Range
	// givenUp says that it is to be told of entries that were given up.
	givenUp bool
	// overwritten and paged all go in the first part.
	overwritten []findings.Overwritten
	paged       []inforce.PagedSet
	// wiped each go in the part that has the change which hid them.
	wiped []*partsPast
	// enrolled says that its enrolment is among the undone changes, so its id is a hash and nobody's choice.
	enrolled bool
	// sameKey are the ids that have its key in the index of verdicts, its own among them.
	sameKey []entry.HolderID
}

func (n *news) add(k kind, index uint64) {
	at, known := n.kinds[k]
	if !known {
		at = len(n.byKind)
		n.kinds[k], n.byKind = at, append(n.byKind, nil)
	}
	if list := n.byKind[at]; len(list) == 0 || list[len(list)-1] != index { // a change may name a holder twice
		n.byKind[at] = append(list, index)
	}
}

// A part is what one notice tells.
type part struct {
	undone      []uint64
	lookalikes  []uint64
	moved       []number.Range
	overwritten []findings.Overwritten
	paged       []inforce.PagedSet
	wiped       []*partsPast
}

// parts returns at least one. The kinds take turns, so that a flood does not push a theft out of the first.
func (n *news) parts() []part {
	lists := slices.Clone(n.byKind)
	slices.SortStableFunc(lists, func(a, b []uint64) int { return cmp.Compare(len(b), len(a)) })
	var undone []uint64
	for turn := 0; len(lists) > 0 && turn < len(lists[0]); turn++ {
		for i := 0; i < len(lists) && turn < len(lists[i]); i++ {
			undone = append(undone, lists[i][turn])
		}
	}
	parts := make([]part, max(1, (max(len(undone), len(n.moved))+maxListed-1)/maxListed))
	for i := range parts {
		parts[i] = part{undone: page(undone, i), moved: page(n.moved, i), wiped: n.wiped}
		slices.Sort(parts[i].undone)
	}
	parts[0].overwritten, parts[0].paged = n.overwritten, n.paged
	return parts
}

func page[T any](all []T, n int) []T {
	return all[min(len(all), n*maxListed):min(len(all), (n+1)*maxListed)]
}
