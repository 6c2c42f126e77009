// Package head decides which history is the true one. A recovery, an upkeep, an audit,
// the monitor and a trustee's check all go by its one rule, which is Find:
//
//	The head is the shortest history that is proven to contain a quorum of the witnesses'
//	answers, and every note that a quorum of witnesses cosigned. In an epoch of the new
//	kind it must also be escrowed, or be the head of the epoch's own record.
//
// A saved update was cosigned by a quorum, two quorums share more witnesses than may lie, and
// an honest witness's last checkpoint extends all that it cosigned. So the head holds every
// saved update. The notes keep that true when one witness too many has lost its disk.
//
// In an epoch of the old kind, a fence can cut a round short among the witnesses. A recovery counts
// their answers as within the head if it can prove that round unsaved (unsaved.go).
//
// Where the sources hold no such history, Find says what is lacking (stuck.go). The only
// other way to a head is a cut, which the trustees name by size and root (cut.go).
//
// The functions here check no signature and talk to nobody. They take evidence that the
// caller has verified, and a pool of untrusted copies in which to look for the hashes that
// show one tree extending another. The files in testdata are worked examples.
package head

import (
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// Find returns the head, or a *TooFew, *Conflict or *Stuck. A Quick search that
// is Stuck is worth repeating with more answers or more effort.
func Find(evidence Evidence, pool *stitch.Pool, limit stitch.Effort) (*Head, error) {
	ev, err := evidence.withQuorum()
	if err != nil {
		return nil, err
	}
	var h *Head
	for effort := stitch.Quick; effort <= limit; effort++ {
		if conflict := ev.conflict(pool, effort); conflict != nil {
			return nil, conflict
		}
		if h = ev.shortest(pool, effort); h != nil && !h.Excluded {
			return h, nil
		}
		if witnessed := ev.withoutUnsaved(pool, effort, h != nil); witnessed != nil {
			return witnessed, nil
		}
	}
	stuck := ev.stuck(pool, limit)
	stuck.Excluded = h != nil
	return nil, stuck
}

// shortest returns the first candidate that contains a quorum's answers and
// every cosigned note, or nil if the sources prove none.
func (ev *Evidence) shortest(pool *stitch.Pool, effort stitch.Effort) *Head {
	for _, c := range ev.candidates() {
		tree := ev.prove(pool, c, effort)
		if tree == nil {
			continue
		}
		if h := ev.place(tree); len(h.Within) >= ev.Quorum && len(h.LackedNotes()) == 0 {
			ev.weigh(h, pool, effort)
			return h
		}
	}
	return nil
}

// candidates lists the trees that may be the head, shortest first. The
// shortest history that contains some trees ends where one of them does.
func (ev *Evidence) candidates() []checkpoint.Tree {
	trees, least := []checkpoint.Tree{ev.Floor}, max(ev.bound(), ev.Floor.Size)
	for _, c := range ev.Cosigned {
		least = max(least, c.Note.Size)
	}
	for _, e := range ev.Escrowed {
		trees = append(trees, e.Note.Tree)
	}
	if !ev.Escrow {
		trees = append(trees, treesOf(ev.Witnesses)...)
	}
	// Honest witnesses cosign only what is escrowed, and only a record needs the mirrors' lines to show it.
	if !ev.Escrow || ev.Purpose == ForAudit {
		for _, c := range ev.Cosigned {
			trees = append(trees, c.Note.Tree)
		}
	}
	trees = slices.DeleteFunc(trees, func(t checkpoint.Tree) bool { return t.Size < least })
	slices.SortFunc(trees, byTree)
	return slices.Compact(trees)
}

// A Head is a history, and how the evidence bears on it.
type Head struct {
	Tree *stitch.Tree
	// Saved is the size of the newest fully cosigned checkpoint that was shown.
	// Later entries are witnessed, but only may have been saved.
	Saved uint64
	// SavedNote is that checkpoint, or nil.
	SavedNote *checkpoint.Signed
	// Note is the newest checkpoint within the head that a quorum cosigned, or nil.
	Note *checkpoint.Signed
	// Escrow is the head's escrowed note, in an epoch of the new kind, or nil.
	Escrow *checkpoint.Signed
	// InDoubt is how many of the last entries no quorum of witnesses is shown to have signed,
	// and Unproven how many have too few witnesses' word for one of them to be honest.
	// Both are 0 for an escrowed head, since a quorum voted for it.
	InDoubt, Unproven uint64
	// Excluded says that the answers prove its end unsaved. Find never returns such a head.
	Excluded bool
	// IsCut says that the rule does not find it, so that it gives up all that is Outside.
	IsCut bool
	// Branches prove how the longer answers bear on the head, where that matters.
	Branches []trust.Branch
	// Unsaved lists the trees outside the head, if a quorum's answers need them and they provably were never saved.
	Unsaved []checkpoint.Tree
	// Within names the witnesses whose answers the head contains.
	Within []string
	// Outside is every other answer, and any cosigned note that the head lacks.
	Outside []Branch
}

// A Branch is a tree that somebody reported and the head does not contain.
type Branch struct {
	checkpoint.Tree
	ReportedBy []string `json:"reported_by,omitempty"`
	// Cosigned says that a quorum of witnesses cosigned it.
	Cosigned bool `json:"cosigned,omitempty"`
}

// LackedNotes lists the trees outside the head that a quorum of witnesses cosigned.
func (h *Head) LackedNotes() (trees []checkpoint.Tree) {
	for _, b := range h.Outside {
		if b.Cosigned {
			trees = append(trees, b.Tree)
		}
	}
	return trees
}

// Describe says how the evidence bears on a head that was settled before.
func Describe(ev Evidence, pool *stitch.Pool, tree *stitch.Tree) *Head {
	h := ev.place(tree)
	ev.weigh(h, pool, stitch.Exhaustive)
	return h
}

// place sorts the evidence into what a tree, which may be nil, contains and what it does not.
func (ev *Evidence) place(tree *stitch.Tree) *Head {
	h := &Head{Tree: tree}
	outside := map[checkpoint.Tree]*Branch{}
	inside := map[checkpoint.Tree]bool{} // Most answers are the same few trees.
	branch := func(t checkpoint.Tree) *Branch {
		switch {
		case inside[t] || outside[t] != nil:
		case t.Size == 0 || tree != nil && (contains(tree, t) || t == ev.Floor && ev.extendsFloor(tree)):
			inside[t] = true
		default:
			outside[t] = &Branch{Tree: t}
		}
		return outside[t]
	}
	for i, a := range slices.Concat(ev.Witnesses, ev.Mirrors) {
		if b := branch(a.Tree); b != nil {
			b.ReportedBy = append(b.ReportedBy, a.Name)
		} else if i < len(ev.Witnesses) {
			h.Within = append(h.Within, a.Name)
		}
	}
	for _, c := range ev.Cosigned {
		if b := branch(c.Note.Tree); b != nil {
			b.Cosigned = true
			continue
		}
		if c.Full && c.Note.Size > h.Saved {
			h.Saved, h.SavedNote = c.Note.Size, c.Note
		}
		if tree != nil && (h.Note == nil || c.Note.Size >= h.Note.Size) {
			h.Note = c.Note
		}
	}
	for _, b := range outside {
		slices.Sort(b.ReportedBy)
		h.Outside = append(h.Outside, *b)
	}
	slices.Sort(h.Within)
	slices.SortFunc(h.Outside, func(a, b Branch) int { return byTree(a.Tree, b.Tree) })
	return h
}
