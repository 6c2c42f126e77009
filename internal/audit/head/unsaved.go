package head

import (
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// withoutUnsaved returns the shortest history outside which nothing was saved, or nil if
// the answers prove that of none. It keeps all that a quorum of witnesses vouches for.
//
// withQuorum is the history that contains a quorum's answers, if the sources hold one. If
// they do not, they may lack something witnessed, and only a ruling can give that up.
func (ev *Evidence) withoutUnsaved(withQuorum *Head, pool *stitch.Pool, effort stitch.Effort) *Head {
	if ev.KeepOpenRound {
		return nil
	}
	shown := *ev
	if withQuorum != nil {
		shown.Retained, shown.Copied = nil, nil // no record shows them, so a trustee would refuse a head that rests on them
	}
	s := shown.survey(pool, effort)
	tips := s.tips()
	supports := s.supports(tips)
	bases := s.vouched(tips, supports, pool, effort)
	if len(bases) != 1 {
		return nil
	}
	base := treeOf(bases[0])
	for _, end := range s.ends(base, tips, supports) {
		if withQuorum != nil && !contains(withQuorum.Tree, end) {
			continue
		}
		tree := ev.Prove(pool, end, effort)
		if tree == nil || !contains(tree, base) {
			continue
		}
		h := ev.describe(tree)
		if h.leavesOutCosigned() {
			continue
		}
		w := ev.weigh(h, pool, effort)
		if w.Complete && w.Standing != trust.Excluded && (withQuorum != nil || !w.MoreWitnessed) {
			return h
		}
	}
	return nil
}

// Unsaved returns the branches that a record must name, for a head that Find returned.
func (h *Head) Unsaved(quorum int) (trees []checkpoint.Tree) {
	if len(h.Within) >= quorum {
		return nil
	}
	for _, b := range h.Outside {
		trees = append(trees, b.Tree)
	}
	return trees
}

// ends lists, shortest first, the trees from base on at which what may have been saved can end.
func (s *survey) ends(base checkpoint.Tree, tips []*stitch.Tree, supports []support) []checkpoint.Tree {
	trees := append(slices.Clone(s.reported), base)
	// The log key can sign a tree of any size. So an answer that no source holds may share
	// all but its last entry with a tip, and the part that it shares may have been saved.
	for i, tip := range tips {
		for _, one := range slices.Concat(supports[i].witnesses, supports[i].mirrors) {
			size := one.excludes - 1
			if size <= base.Size {
				continue
			}
			if root, known := tip.RootAt(size); known {
				trees = append(trees, checkpoint.Tree{Size: size, Root: root})
			}
		}
	}
	trees = slices.DeleteFunc(trees, func(t checkpoint.Tree) bool { return t.Size < base.Size })
	slices.SortFunc(trees, byTree)
	return slices.Compact(trees)
}
