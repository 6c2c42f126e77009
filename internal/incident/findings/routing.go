package findings

import (
	"fmt"
	"io"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/routes/inforce"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// AddRouting lists the routes and delegations that the new verdicts withdraw or restore, and what AS sets have lost.
// certified is the earlier quarantine, or nil.
func (f *Findings) AddRouting(r *replay.Result, certified *verdict.Store, epochs []rules.Epoch) {
	undoing := inforce.NewUndoing(func(yield func(*verdict.Verdict, entry.Op) bool) {
		earlier := certified.Finder()
		var decoder entry.Decoder
		var change entry.Change
		for line := range r.Ledger.Lines(0) {
			if was := earlier.Find(line.Index); was != nil && slices.Equal(was.Skipped, line.Skipped) {
				continue
			}
			if line.Decode(&decoder, &change) && !yield(&line.Verdict, rules.AsApplied(change.Op, line.Index, epochs)) {
				return
			}
		}
	})
	f.Routing = undoing.In(r.State)
	f.MoreRouting = undoing.Partial
	f.addOverwritten(r, f.firstUntold(epochs))
}

func (f *Findings) writeRouting(w io.Writer) {
	const shown = 4
	var withdrawn, restored, lost []string
	for _, u := range f.Routing {
		withdrawn, restored = append(withdrawn, u.Withdrawn...), append(restored, u.Restored...)
		lost = append(lost, u.NotRestored()...)
	}
	for _, o := range f.Overwritten {
		lost = append(lost, o.String())
	}
	for i, lines := range [][]string{withdrawn, restored, lost} {
		for _, line := range lines[:min(len(lines), shown)] {
			fmt.Fprintf(w, "Routing:     a recovery %s %.200s\n", [...]string{"WITHDRAWS", "RESTORES", "DOES NOT RESTORE"}[i], line)
		}
		if len(lines) > shown {
			fmt.Fprintf(w, "             and %d more\n", len(lines)-shown)
		}
	}
	if f.MoreRouting {
		fmt.Fprintln(w, "Routing:     too many changes fall to list all that they did to routes; compare the feeds from before and after")
	}
}
