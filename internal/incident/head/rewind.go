package head

import (
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// Rewind returns the cut that keeps a copy from before the latest record, if the sources lack the hashes that would prove
// that copy under any later history. There is at most one: that of the longest such copy. A pool proves its head only with its Blanks.
func Rewind(ev Evidence, pool *stitch.Pool) (_ Cut, ok bool) {
	points := slices.SortedFunc(slices.Values(ev.Earlier), func(a, b trust.RewindPoint) int { return byTree(b.Tree, a.Tree) })
	for _, p := range points {
		kept := pool.Prove(p.Size, p.Root, stitch.Exhaustive)
		if kept == nil || !isEndHeld(kept) {
			continue
		}
		if base := ev.base(pool); base != nil && !EndsInHole(kept, base) {
			break
		}
		edge, err := merkle.EdgeOf(kept, 0, p.Size)
		if err != nil {
			continue
		}
		for _, blank := range merkle.Blanks(p.Size, ev.Floor.Size+1) {
			edge.AppendSubtree(blank.Level, blank.Hash)
		}
		return Cut{Tree: checkpoint.Tree{Size: edge.Size(), Root: edge.Root()}, RewindsTo: p.Size}, true
	}
	return Cut{}, false
}

// Blanks returns those of a cut's head. Only a rewind has any.
func (c Cut) Blanks() merkle.Holes {
	if c.RewindsTo == 0 {
		return nil
	}
	return merkle.Blanks(c.RewindsTo, c.Size)
}

func (ev *Evidence) isRewound(tree *stitch.Tree) bool {
	return tree.Size() == ev.Floor.Size+1 && tree.IsBlank(ev.Floor.Size)
}

// keptBy returns the point to which a head rewinds the log, or the zero one if it is not in the evidence.
func (ev *Evidence) keptBy(rewound *stitch.Tree) trust.RewindPoint {
	for _, p := range ev.Earlier {
		if rewound.IsBlank(p.Size) && contains(rewound, p.Tree) {
			return p
		}
	}
	return trust.RewindPoint{}
}

// rewoundAt returns the head of the rewind at a tree, or nil if that is not the one which the sources allow.
func (ev *Evidence) rewoundAt(pool *stitch.Pool, at checkpoint.Tree) *Head {
	if at.Size != ev.Floor.Size+1 {
		return nil
	}
	if rewind, ok := Rewind(*ev, pool); !ok || rewind.Tree != at {
		return nil
	}
	tree := pool.Prove(at.Size, at.Root, stitch.Exhaustive)
	if tree == nil {
		return nil
	}
	h := ev.place(tree)
	h.IsCut = true
	return h
}
