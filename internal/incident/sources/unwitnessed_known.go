package sources

import (
	"cmp"
	"context"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// Known remembers the unwitnessed changes of copies that no longer grow. A
// backup that was rewritten months back takes many seconds to compare.
type Known struct {
	// Copies gives the tree that each claimed, by name.
	Copies  map[string]checkpoint.Tree `json:"copies,omitempty"`
	Changes []findings.Change          `json:"changes,omitempty"`
}

// within returns those of changes that the copies hold, with only those as sources.
func (s Known) within(changes []findings.Change) (held []findings.Change) {
	for _, c := range changes {
		c.Sources = slices.DeleteFunc(slices.Clone(c.Sources), func(name string) bool { return s.Copies[name].Size == 0 })
		if len(c.Sources) > 0 {
			held = append(held, c)
		}
	}
	return held
}

// Unwitnessed is unwitnessed, but takes an earlier audit's word for the
// copies that claim the same tree as then. earlier is what the audit of a head of earlierSize entries returned, or zero.
func Unwitnessed(ctx context.Context, c *provenlog.Copies, chain *trust.Chain, tree *stitch.Tree, agreed []uint64, earlier Known, earlierSize uint64) (changes []findings.Change, more bool, now Known) {
	same := Known{Copies: map[string]checkpoint.Tree{}}
	now.Copies = map[string]checkpoint.Tree{}
	agreed = slices.Clone(agreed)
	for i, src := range c.Opened {
		// A node may show anything next time, and the head may yet grow into a longer copy.
		if src.Remote || agreed[i] == src.Size() || src.Size() > tree.Size() {
			continue
		}
		if root, ok := c.Pool.ClaimedRoot(i, src.Size()); ok {
			claim := checkpoint.Tree{Size: src.Size(), Root: root}
			now.Copies[src.Name()] = claim
			if earlier.Copies[src.Name()] == claim {
				same.Copies[src.Name()] = claim
				agreed[i] = src.Size()
			}
		}
	}
	changes, more = unwitnessed(ctx, c, chain, tree, agreed)
	if len(same.Copies) > 0 {
		changes = mergeUnwitnessed(changes, stillUnwitnessed(ctx, c, chain, tree, earlierSize, same.within(earlier.Changes)))
	}
	if more {
		return changes, true, Known{}
	}
	now.Changes = now.within(changes)
	return changes, false, now
}

// stillUnwitnessed drops the changes that the head has gained from entry first on.
func stillUnwitnessed(ctx context.Context, c *provenlog.Copies, chain *trust.Chain, tree *stitch.Tree, first uint64, changes []findings.Change) []findings.Change {
	d := newDiffer(c, chain, tree, nil)
	for _, change := range changes {
		d.extra[change.ID] = new(extraChange)
	}
	d.each(ctx, first, tree.Size(), d.dropWitnessed)
	return slices.DeleteFunc(changes, func(change findings.Change) bool { return d.extra[change.ID] == nil })
}

func mergeUnwitnessed(fresh, remembered []findings.Change) []findings.Change {
	at := make(map[[32]byte]int, len(fresh))
	for i, c := range fresh {
		at[c.ID] = i
	}
	for _, c := range remembered {
		if i, ok := at[c.ID]; ok {
			fresh[i].Sources = append(fresh[i].Sources, c.Sources...)
		} else {
			fresh = append(fresh, c)
		}
	}
	slices.SortFunc(fresh, func(a, b findings.Change) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), slices.Compare(a.ID[:], b.ID[:]))
	})
	return fresh
}
