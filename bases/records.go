package bases

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// Records are what a registry's records mean for its bases.
type Records struct {
	Registry trust.Hash
	// Epochs has one for each record, the founding first.
	Epochs []Bearing
}

// A Bearing is how one record bears on the entries.
type Bearing struct {
	// Head is the size of its head, and Reach as from trust.Chain.Reach.
	Head, Reach uint64
	IsRecovery  bool
	Lost        []trust.Hole
}

// RecordsOf returns those of a chain, and then a draft of the next, unless that is nil.
func RecordsOf(chain *trust.Chain, draft *trust.Record) Records {
	all := chain.Records(0)
	if draft != nil {
		all = append(all, draft)
	}
	records := Records{Registry: chain.ID()}
	for _, r := range all {
		records.Epochs = append(records.Epochs, Bearing{Head: r.Head.Size, Reach: chain.Reach(r), IsRecovery: r.Kind == trust.Recovery, Lost: r.Lost})
	}
	return records
}

// LastTakenIn is the Epoch of the base of so many entries: the last that begins among them, or whose record reaches them.
// So a later upkeep, or a recovery from a later attack, leaves the base as it was.
func (r Records) LastTakenIn(size uint64) uint64 {
	last := len(r.Epochs)
	for last > 1 && min(r.Epochs[last-1].Head, r.Epochs[last-1].Reach) >= size {
		last--
	}
	return uint64(last)
}

// Check says why a base is not the one that these records give for its size, if its description shows that.
func (r Records) Check(b *Base) error {
	switch last := r.LastTakenIn(b.Tree.Size); {
	case b.Registry != r.Registry:
		return fmt.Errorf("it is a base of the registry %s, and this is %s", b.Registry, r.Registry)
	case b.Epoch < last:
		return fmt.Errorf("the record of epoch %d reaches back into it", last)
	case b.Epoch > last:
		return fmt.Errorf("it takes in the record of epoch %d, and here the last that bears on it is that of epoch %d", b.Epoch, last)
	}
	return nil
}

// Decided is the head of the last recovery that the base of so many entries takes in, or 0. The irregular changes before it have been decided on.
func (r Records) Decided(size uint64) uint64 {
	for _, e := range slices.Backward(r.Epochs[:r.LastTakenIn(size)]) {
		if e.IsRecovery {
			return e.Head
		}
	}
	return 0
}

// Lost returns the entries before size that the records gave up, as the fewest stretches.
func (r Records) Lost(size uint64) (lost []rules.Stretch) {
	var holes []trust.Hole
	for _, e := range r.Epochs {
		holes = append(holes, e.Lost...)
	}
	slices.SortFunc(holes, func(a, b trust.Hole) int { return cmp.Compare(a.First, b.First) })
	for _, hole := range holes {
		last, end := len(lost)-1, min(hole.End, size)
		if last >= 0 && hole.First <= lost[last].End {
			lost[last].End = max(lost[last].End, end)
		} else if hole.First < end {
			lost = append(lost, rules.Stretch{First: hole.First, End: end})
		}
	}
	return lost
}
