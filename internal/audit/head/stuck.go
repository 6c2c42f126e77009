package head

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/audit/stitch"
)

// Stuck means that no history in the sources contains a quorum of answers and
// every cosigned checkpoint. It describes what a ruling could settle for.
type Stuck struct {
	Quorum int
	// Missing says that a quorum vouches for one tree that the sources do not prove.
	// Otherwise the witnesses are scattered over several.
	Missing *checkpoint.Tree
	// Witnessed is the size of the longest cosigned tree before Missing that they do prove.
	Witnessed uint64
	// Most is the most answers that any one history in the sources contains.
	Most int
	// Turncoats cosigned a tree that a quorum did, and answered with one that
	// provably is on another branch.
	Turncoats []string
	// Options are the heads that a ruling may choose: one, unless the mirrors
	// disagree about the last round, or none if even the latest record is lost.
	Options []*Head
	// Branches is all that the first option, if any, leaves out.
	Branches []Branch
}

func (e *Stuck) Error() string {
	switch {
	case len(e.Options) == 0:
		return "no source holds even the trustees' latest record and the hashes before it"
	case e.Missing == nil && e.Most >= e.Quorum:
		return "a quorum of witnesses answered with one history, and a quorum cosigned another"
	case e.Missing == nil:
		return fmt.Sprintf("the witnesses are split: no one history in the sources contains more than %d of their answers, and it takes %d", e.Most, e.Quorum)
	}
	text := fmt.Sprintf("a quorum witnessed a history of %d entries that the sources do not hold", e.Missing.Size)
	if other := e.Options[0].Tree.Size(); other >= e.Missing.Size {
		text += fmt.Sprintf(" (theirs, of %d entries, is another branch)", other)
	}
	return text + fmt.Sprintf(": some or all of %s are in no source", stitch.Span{First: e.Witnessed, End: e.Missing.Size})
}

func (ev *Evidence) stuck(pool *stitch.Pool, effort stitch.Effort) *Stuck {
	e := &Stuck{Quorum: ev.Quorum, Branches: ev.describe(nil).Outside}
	var held []*stitch.Tree
	for _, tree := range ev.fallbacks(pool, effort) {
		h := ev.describe(tree)
		h.Abandoned = true
		e.Options, held = append(e.Options, h), append(held, tree)
	}
	if len(e.Options) > 0 {
		e.Branches = e.Options[0].Outside
	}
	for i := range e.Branches {
		b := &e.Branches[i]
		witnesses := slices.DeleteFunc(slices.Clone(ev.Witnesses), func(a Answer) bool { return a.Tree != b.Tree })
		if tree := pool.Prove(b.Size, b.Root, effort); tree != nil {
			b.Held, held = true, append(held, tree)
		} else if b.Cosigned || len(witnesses) >= ev.Quorum {
			e.Missing = &b.Tree
		}
	}
	for _, tree := range held {
		e.Most = max(e.Most, len(ev.describe(tree).Within))
	}
	e.examine(ev, held)
	return e
}

// examine sets Witnessed and Turncoats from the trees that the sources prove.
func (e *Stuck) examine(ev *Evidence, held []*stitch.Tree) {
	holder := func(t checkpoint.Tree) *stitch.Tree {
		if i := slices.IndexFunc(held, func(tree *stitch.Tree) bool { return tree.Contains(t.Size, t.Root) }); i >= 0 {
			return held[i]
		}
		return nil
	}
	apart := func(a, b checkpoint.Tree) bool {
		if a.Size > b.Size {
			a, b = b, a
		}
		if longer := holder(b); longer != nil {
			root, known := longer.RootAt(a.Size)
			return known && root != a.Root
		}
		return a.Size == b.Size && a.Root != b.Root
	}
	if e.Missing != nil && ev.Floor.Size < e.Missing.Size {
		e.Witnessed = ev.Floor.Size
	}
	for _, c := range ev.Cosigned {
		if e.Missing != nil && c.Note.Size < e.Missing.Size && holder(c.Note.Tree) != nil {
			e.Witnessed = max(e.Witnessed, c.Note.Size)
		}
		for _, a := range ev.Witnesses {
			if slices.Contains(c.Witnesses, a.Name) && !slices.Contains(e.Turncoats, a.Name) && apart(a.Tree, c.Note.Tree) {
				e.Turncoats = append(e.Turncoats, a.Name)
			}
		}
	}
	slices.Sort(e.Turncoats)
}

// fallbacks returns the newest fully cosigned tree that the sources hold, or in
// its place each longest extension of it that a mirror holds.
func (ev *Evidence) fallbacks(pool *stitch.Pool, effort stitch.Effort) []*stitch.Tree {
	extending := func(t, base checkpoint.Tree) *stitch.Tree {
		if tree := pool.Prove(t.Size, t.Root, effort); tree != nil && tree.Contains(base.Size, base.Root) {
			return tree
		}
		return nil
	}
	base := ev.Floor
	for _, c := range ev.Cosigned {
		if c.Full && c.Note.Size > base.Size && extending(c.Note.Tree, ev.Floor) != nil {
			base = c.Note.Tree
		}
	}
	rounds := []checkpoint.Tree{base}
	for _, a := range ev.Mirrors {
		rounds = append(rounds, a.Tree)
	}
	slices.SortFunc(rounds, func(a, b checkpoint.Tree) int { return byTree(b, a) })
	var tips []*stitch.Tree
	for _, t := range rounds {
		if slices.ContainsFunc(tips, func(tip *stitch.Tree) bool { return tip.Contains(t.Size, t.Root) }) {
			continue
		}
		if tree := extending(t, base); tree != nil {
			tips = append(tips, tree)
		}
	}
	return tips
}

// Settle returns the head under a ruling that abandons the named trees, or nil
// if the ruling does not name enough. A ruling cannot choose freely: the head is
// one of Options, it must leave out no cosigned checkpoint that is not named,
// and the answers that it contains or names must still make a quorum.
func (e *Stuck) Settle(ev Evidence, abandoned []checkpoint.Tree) *Head {
	var chosen *Head
	for _, h := range e.Options {
		if !e.accounted(ev, h, abandoned) {
			continue
		}
		if chosen != nil {
			return nil
		}
		chosen = h
	}
	return chosen
}

func (e *Stuck) accounted(ev Evidence, h *Head, abandoned []checkpoint.Tree) bool {
	named := func(t checkpoint.Tree) bool { return slices.Contains(abandoned, t) }
	treeOf := func(h *Head) checkpoint.Tree { return checkpoint.Tree{Size: h.Tree.Size(), Root: h.Tree.Root()} }
	if named(treeOf(h)) ||
		slices.ContainsFunc(e.Options, func(rival *Head) bool { return rival != h && !named(treeOf(rival)) }) ||
		slices.ContainsFunc(h.Outside, func(b Branch) bool { return b.Cosigned && !named(b.Tree) }) {
		return false
	}
	count := 0
	for _, a := range distinct(ev.Witnesses) {
		if slices.Contains(h.Within, a.Name) || named(a.Tree) {
			count++
		}
	}
	return count >= e.Quorum
}

// Fallback returns the best history that the sources prove when the answers
// settle nothing, or nil. It is fit to report on, but not to recover from.
func Fallback(ev Evidence, pool *stitch.Pool) *Head {
	ev.Witnesses, ev.Mirrors = distinct(ev.Witnesses), distinct(ev.Mirrors)
	if options := ev.stuck(pool, stitch.Exhaustive).Options; len(options) > 0 {
		return options[0]
	}
	return nil
}
