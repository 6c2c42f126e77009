package audit

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// describe lays out a change, which is nil for an entry that is not one.
func describe(index uint64, change *entry.Change, signers []sig.PublicKey) Change {
	c := Change{Index: index, Signers: signers}
	if change == nil {
		return c
	}
	body := change.AppendBody(nil)
	c.ID, c.Unsigned = entry.BodyID(body), entry.AppendSignatures(body, nil)
	c.Op, c.Says = change.Op.Code().String(), change.Op.String()
	c.place(change)
	return c
}

func (c *Change) place(change *entry.Change) {
	c.Parties = change.Parties()
	if r, ok := entry.Addresses(change.Op); ok {
		c.Range = &r
	}
}

func describeLine(line *replay.Line) Change {
	a := line.Action()
	c := describe(a.Index, a.Change, a.Signers)
	c.ID, c.Class, c.Fault, c.Skipped, c.ReliedOn, c.Causes = line.ID, line.Class, line.Fault, line.Skipped, line.ReliedOn, line.Causes
	return c
}

// addReplay fills in what the replay found. Unwitnessed must be set already.
// recovered is the size of the latest recovery's head.
func (f *Findings) addReplay(r *replay.Result, recovered uint64) {
	f.Replayed, f.Changes, f.Reviewable = true, r.Changes, r.Reviewable
	f.HeadStateRoot, f.QuarantineRoot, f.Quarantined = r.State.Root(), r.Ledger.Root(), r.Ledger.Len()
	f.Review = make([]Change, len(r.Review))
	inParts(len(f.Review), runtime.GOMAXPROCS(0), func(_, from, to int) {
		for i := from; i < to; i++ {
			a := r.Review[i]
			f.Review[i] = describe(a.Index, a.Change, a.Signers)
			f.Review[i].Unsigned = nil
		}
	})
	f.list(r.Ledger, recovered)
	f.addStolen(r)
	if len(f.Unwitnessed) > 0 {
		f.Classes[verdict.Unwitnessed] = len(f.Unwitnessed)
	}
	f.Holders = map[entry.HolderID]Holder{}
	legitimate := r.State.Begin()
	for _, list := range [][]Change{f.Quarantine, f.Unwitnessed, f.Review, f.Irregular} {
		for _, c := range list {
			for _, id := range c.Parties {
				if _, done := f.Holders[id]; !done {
					h, exists := legitimate.Holder(id)
					f.Holders[id] = Holder{Exists: exists, Handle: h.Handle(), Name: h.Fields.Get("name")}
				}
			}
		}
	}
}

// RootCauses returns the unauthorized and voided changes, those with the most
// dependents first, and the number of each one's dependents by index.
func (f *Findings) RootCauses() ([]*Change, map[uint64]int) {
	dependents, roots := map[uint64]int{}, map[uint64]*Change{}
	for i, c := range f.Quarantine {
		if c.Class == verdict.Unauthorized || c.Class == verdict.Voided {
			roots[c.Index] = &f.Quarantine[i]
		}
		for _, cause := range c.Causes {
			dependents[cause]++
		}
	}
	return slices.SortedFunc(maps.Values(roots), func(a, b *Change) int {
		return cmp.Or(cmp.Compare(dependents[b.Index], dependents[a.Index]), cmp.Compare(a.Index, b.Index))
	}), dependents
}

// DateCauses adds what people ask first: whose the keys are, and when, by the witnesses,
// the chief root causes and roughly every other entry were logged. It is apart from
// Examine because a recovery need not wait for it.
func (r *Result) DateCauses(ctx context.Context) {
	if r.Replay == nil {
		return
	}
	r.Findings.Trust = string(r.timeline.chain.Marshal())
	r.Findings.addPeople(r.timeline.chain, r.Replay.State, r.certified)
	// Three date the newest days of ten years to the minute. A recovery spares the round trips.
	closeUps := 3
	if r.heard.Fenced {
		closeUps = 0
	}
	const chief = 8
	roots, _ := r.Findings.RootCauses()
	dated := map[*Change]bool{}
	for _, c := range roots[:min(len(roots), chief)] {
		dated[c] = true
	}
	roots = slices.DeleteFunc(roots, func(c *Change) bool { return c.Earlier })
	if len(roots) > 0 {
		inOrder := func(a, b *Change) int { return cmp.Compare(a.Index, b.Index) }
		dated[slices.MinFunc(roots, inOrder)], dated[slices.MaxFunc(roots, inOrder)] = true, true
	}
	var wg sync.WaitGroup
	for c := range dated {
		wg.Go(func() { c.When = r.timeline.around(ctx, c.Index).period() })
	}
	r.Findings.Calendar = r.timeline.calendar(ctx, closeUps)
	wg.Wait()
}
