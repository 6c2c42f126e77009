package replica

import (
	"slices"

	"meridian.example/cadastre/checkpoint"
)

// A trail is the line as Raft's commands alone give it: a tree, then the end of each round that follows.
//
// The line itself may be ahead, since a start loads the saved checkpoint and a catch-up takes a peer's.
// A round names only the tree that it starts from. If an upkeep has since dropped that tree, nothing
// but the trail tells the round from one that the line has yet to reach.
type trail []checkpoint.Tree

func (t trail) withRound(rd *round) trail {
	if i := slices.Index(t, rd.from); i >= 0 {
		return append(slices.Clone(t[:i+1]), rd.to)
	}
	return trail{rd.from, rd.to}
}

func (t trail) withSaved(tree checkpoint.Tree) trail {
	if i := slices.Index(t, tree); i >= 0 {
		return t[i:]
	}
	return trail{tree}
}

// leftBehind reports whether a tree of the trail is before l's saved state, or on a branch that parts before it.
func (t trail) leftBehind(tree checkpoint.Tree, l line) bool {
	for i := slices.Index(t, tree); i >= 0 && l.find(t[i]) < 0; i-- {
		if t[i].Size < l.base().size() {
			return true
		}
	}
	return false
}

// isNeeded reports whether the next round in Raft's log may be one that only the trail shows to be dead.
func (t trail) isNeeded(l line) bool {
	return slices.ContainsFunc(t, func(tree checkpoint.Tree) bool { return tree.Size >= l.base().size() && t.leftBehind(tree, l) })
}
