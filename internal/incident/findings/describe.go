package findings

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// Describe lays out a change, which is nil for an entry that is not one.
func Describe(index uint64, change *entry.Change, signers []sig.PublicKey) Change {
	c := Change{Index: index, Signers: signers}
	if change == nil {
		return c
	}
	body := change.AppendBody(nil)
	c.ID = entry.BodyID(body)
	c.Unsigned = entry.AppendSignatures(body, nil)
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

// DescribeLine lays out a quarantined change with its verdict.
func DescribeLine(line *replay.Line) Change {
	a := line.Action()
	c := Describe(a.Index, a.Change, a.Signers)
	c.takeVerdict(line)
	return c
}

func (c *Change) takeVerdict(line *replay.Line) {
	c.ID, c.Class, c.Fault, c.Skipped, c.ReliedOn, c.Causes = line.ID, line.Class, line.Fault, line.Skipped, line.ReliedOn, line.Causes
}

// AddReplay fills in what the replay found. Unwitnessed must be set already.
// recovered is the size of the latest recovery's head.
func (f *Findings) AddReplay(r *replay.Result, recovered uint64) {
	f.Replayed = true
	f.Changes = r.Changes
	f.HeadStateRoot = r.State.Root()
	f.QuarantineRoot = r.Ledger.Root()
	f.Quarantined = r.Ledger.Len()
	if lost := FirstNewGap(r.Gaps, f.Lost); lost < r.Size {
		f.FirstLost = &lost
	}
	var reviewing sync.WaitGroup
	reviewing.Go(func() { f.listReview(r) })
	f.list(r.Ledger, recovered)
	f.addForged(r)
	f.addHeld(r.State)
	reviewing.Wait()
	f.countWithFormerCustodian(r.State)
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

// RootCauses returns, for printers, the listed unauthorized, inapplicable and voided changes, those with the most
// dependents first, and the number of each one's dependents by index.
func (f *Findings) RootCauses() ([]*Change, map[uint64]int) {
	dependents := map[uint64]int{}
	roots := map[uint64]*Change{}
	for i, c := range f.Quarantine {
		if c.Class.IsRootCause() {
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

// ByIndex orders changes as the log does.
func ByIndex(a, b Change) int { return cmp.Compare(a.Index, b.Index) }
