package head

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// RivalPasts means that the sources prove two histories from before the latest record, that each has evidence, and that they conflict.
// More witnesses have then lied than the rule allows for, so no evidence for a rewind counts.
type RivalPasts struct{ Shorter, Longer checkpoint.Tree }

func (e *RivalPasts) Error() string {
	return fmt.Sprintf("the log cannot be rewound, since the histories %d:%s and %d:%s conflict, and trustees or witnesses in office stand behind each",
		e.Shorter.Size, e.Shorter.Root, e.Longer.Size, e.Longer.Root)
}

// A past is a point that the sources prove.
type past struct {
	trust.RewindPoint
	tree *stitch.Tree
}

// Rewinds lists the cuts that keep a copy from before the latest record, longest first, or fails with a *RivalPasts.
// A copy is passed over only for a longer history that is proven to contain it, and so keeps all its entries too. No claim
// by a source can hide one, and nor can a rewind that offline keys could not sign. A pool proves such a cut only with its Subtrees.
func Rewinds(ev Evidence, pool *stitch.Pool) (cuts []Cut, _ error) {
	if len(ev.Earlier) == 0 {
		return nil, nil
	}
	floor, base := ev.prove(pool, ev.Floor, stitch.Exhaustive), ev.base(pool)
	pasts := ev.pasts(pool)
	if err := rivalsAmong(pasts, floor, base); err != nil {
		return nil, err
	}
	var offered []past
	if base != nil {
		offered = append(offered, past{tree: base})
	}
	if floor != nil && isEndHeld(pool, floor) {
		offered = append(offered, past{tree: floor})
	}
	for _, p := range pasts {
		replaces := func(longer past) bool { return contains(longer.tree, p.Tree) && (longer.Travels() || !p.Travels()) }
		if slices.ContainsFunc(offered, replaces) || !isMostOfEndHeld(pool, p.tree) {
			continue
		}
		edge, err := merkle.EdgeOf(p.tree, 0, p.Size)
		if err != nil {
			continue
		}
		size := ev.Floor.Size + 1
		offered = append(offered, p)
		cuts = append(cuts, Cut{Tree: checkpoint.Tree{Size: size, Root: edge.Padded(size)}, RewindsTo: p.Size, Point: &p.RewindPoint})
	}
	return cuts, nil
}

// pasts returns the points that the sources prove, longest first, each with the evidence that serves most.
func (ev *Evidence) pasts(pool *stitch.Pool) (all []past) {
	for _, p := range ev.Earlier {
		if i := slices.IndexFunc(all, func(have past) bool { return have.Tree == p.Tree }); i >= 0 {
			if !all[i].Travels() {
				all[i].RewindPoint = p
			}
		} else if tree := pool.Prove(p.Size, p.Root, stitch.Exhaustive); tree != nil {
			all = append(all, past{p, tree})
		}
	}
	slices.SortFunc(all, func(a, b past) int { return byTree(b.Tree, a.Tree) })
	return all
}

// rivalsAmong compares each of the pasts with the longer ones, and with later histories, which may be nil.
func rivalsAmong(pasts []past, later ...*stitch.Tree) error {
	later = slices.DeleteFunc(later, func(t *stitch.Tree) bool { return t == nil })
	for _, p := range pasts {
		for _, longer := range later {
			if !contains(longer, p.Tree) && !EndsInHole(p.tree, longer) {
				return &RivalPasts{Shorter: p.Tree, Longer: treeOf(longer)}
			}
		}
		later = append(later, p.tree)
	}
	return nil
}

// History returns the part of a cut that has entries. That is all of it, unless it rewinds.
func (c Cut) History() checkpoint.Tree {
	if c.Point != nil {
		return c.Point.Tree
	}
	return c.Tree
}

// Subtrees returns those of a rewind's head, given the pool from which it was listed.
func (c Cut) Subtrees(pool *stitch.Pool) []merkle.Subtree {
	kept := pool.Prove(c.Point.Size, c.Point.Root, stitch.Exhaustive)
	if kept == nil {
		return nil
	}
	edge, err := merkle.EdgeOf(kept, 0, c.RewindsTo)
	if err != nil {
		return nil
	}
	return edge.PaddedSubtrees(c.Size)
}

// outdoes reports whether a rewind that any trustee can sign keeps all that a longer history has, as when only a record's hashes prove that.
func (c Cut) outdoes(longer *stitch.Tree) bool {
	if !c.Point.Travels() {
		return false
	}
	for index, reader := c.RewindsTo, longer.NewReader(); index < longer.Size(); {
		hole, isLost := reader.Chunk(index / stitch.ChunkSize).Holes.Covering(index)
		if !isLost {
			return false
		}
		index = hole.End()
	}
	return true
}

// keptSize returns how many entries a head keeps if it rewinds the log, or else 0.
func (ev *Evidence) keptSize(tree *stitch.Tree) uint64 {
	if tree == nil || tree.Size() != ev.Floor.Size+1 || !tree.IsBlank(ev.Floor.Size) {
		return 0
	}
	return tree.BlanksFrom()
}

// ErrNoSuchRewind refuses a rewind that is not among those which the sources allow.
var ErrNoSuchRewind = errors.New("the cut rewinds the log, and either the sources hold a later history that keeps as much, or nothing shows that the one it keeps was the registry's")

// rewindAt returns the head of a tree that ends in blanks, if that is one of the Rewinds.
func (ev *Evidence) rewindAt(pool *stitch.Pool, tree *stitch.Tree) (*Head, error) {
	rewinds, err := Rewinds(*ev, pool)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(rewinds, func(c Cut) bool { return c.Tree == treeOf(tree) }) {
		return nil, ErrNoSuchRewind
	}
	h := ev.place(tree)
	h.IsCut = true
	return h, nil
}
