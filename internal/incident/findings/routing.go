package findings

import (
	"fmt"
	"io"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// AddRouting lists the routes and delegations that the new verdicts withdraw or restore, and what AS sets have lost.
// certified is the earlier quarantine, or nil. atAdoption gives Undoing.PagedAtAdoption, if it can.
func (f *Findings) AddRouting(r *replay.Result, certified *verdict.Store, epochs []rules.Epoch, atAdoption func(u *inforce.Undoing, index uint64) ([]inforce.PagedSet, bool)) {
	signersAt := func(index uint64) []sig.PublicKey { return FallenAt(r, index).Signers }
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
	}, signersAt, epochs)
	f.Routing = undoing.In(r.State)
	var adopted []inforce.PagedSet
	known := true
	if index, hides := undoing.AdoptionHidesPages(r.State); hides {
		adopted, known = atAdoption(undoing, index)
	}
	paged := undoing.PagedSets(r.State, adopted)
	f.MoreRouting = undoing.Partial || !known
	f.addOverwritten(r, f.firstUntold(epochs))
	f.addPagedSets(r, paged)
}

// FallenAt returns the entry at index if it has a verdict, or else nothing.
func FallenAt(r *replay.Result, index uint64) replay.Action {
	_, place := r.Ledger.Finder().From(index)
	for line := range r.Ledger.Lines(place) {
		if line.Index == index {
			return line.Action()
		}
		break
	}
	return replay.Action{}
}

// addPagedSets leaves out a set of which Overwritten tells already, unless it knows what that lacks.
func (f *Findings) addPagedSets(r *replay.Result, all []inforce.PagedSet) {
	f.PagedSets = nil
	listed, overwritten := map[entry.HolderID]int{}, map[string]bool{}
	for _, o := range f.Overwritten {
		overwritten[o.Set] = true
	}
	for _, set := range all {
		if overwritten[set.Name] && !set.IsRestored() && len(set.Lacks) == 0 {
			continue
		}
		if listed[set.Holder] == mostOverwrittenOfEach || len(f.PagedSets) == mostOverwritten {
			f.MoreRouting = true
			continue
		}
		listed[set.Holder]++
		if f.PagedSets = append(f.PagedSets, set); set.IsRestored() {
			holder, _ := r.State.Holder(set.Holder)
			f.Routing = inforce.WithRestored(f.Routing, set, holder.Handle())
		}
	}
}

// IncompleteSets are those of PagedSets that their holders must replace.
func (f *Findings) IncompleteSets() []inforce.PagedSet {
	return slices.DeleteFunc(slices.Clone(f.PagedSets), inforce.PagedSet.IsRestored)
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
	for _, set := range f.IncompleteSets() {
		lost = append(lost, set.String())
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
