package verifying

import (
	"fmt"
	"io"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/notice"
)

// Of a notice with more than shownWhole changes, only the first shownOfEachKind are printed in full, and those that can be made again.
const shownWhole, shownOfEachKind = 50, 5

// A kindUndone is what a notice's changes are summed up by.
type kindUndone struct{ what, why string }

func kindOfUndone(holder entry.HolderID, u notice.Undone) kindUndone {
	k := kindUndone{u.Op, whyUndone(u.Verdict)}
	if t, ok := u.Change.Op.(*entry.Transfer); ok && t.From == holder {
		k.what = "transfer from this holder"
	} else if ok {
		k.what = "transfer to this holder"
	}
	return k
}

// printNoticeSummary says what the undone changes come to.
func printNoticeSummary(w io.Writer, n *notice.Notice) {
	if len(n.Undone) == 0 {
		return
	}
	var kinds []kindUndone
	counts, amounts := map[kindUndone]int{}, map[kindUndone]explain.Amount{}
	own, repeatable := 0, 0
	for _, u := range n.Undone {
		k := kindOfUndone(n.Holder, u)
		if counts[k]++; counts[k] == 1 {
			kinds = append(kinds, k)
		}
		amounts[k] = append(amounts[k], u.Verdict.Skipped...)
		if r, ok := entry.Addresses(u.Change.Op); ok && len(u.Verdict.Skipped) == 0 {
			amounts[k] = append(amounts[k], r)
		}
		if u.Own {
			own++
		}
		if len(u.Drafts) > 0 || u.Again {
			repeatable++
		}
	}
	fmt.Fprintf(w, "\nUndone: %s, of which this holder's present keys signed %s. To consider making again: %s.\n",
		explain.Plural(len(n.Undone), "change"), explain.Commas(own), explain.Commas(repeatable))
	for _, k := range kinds {
		amount := ""
		if len(amounts[k]) > 0 {
			amount = fmt.Sprintf(" (%s)", amounts[k])
		}
		fmt.Fprintf(w, "  %s × %s%s: %s\n", explain.Commas(counts[k]), k.what, amount, k.why)
	}
}
