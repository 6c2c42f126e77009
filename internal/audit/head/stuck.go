package head

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog/stitch"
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
	// Excluded says that a history does contain a quorum's answers, but that another
	// quorum provably never cosigned its end.
	Excluded bool
	// Options are the heads that a ruling may choose, the one to offer first. There
	// is one, unless something is in doubt, or none if even the latest record is lost.
	Options []*Option
	// Branches is all that the first option, if any, leaves out.
	Branches []Branch

	longest uint64 // of the histories in the sources
}

func (e *Stuck) Error() string {
	switch {
	case len(e.Options) == 0:
		return "no source holds even the trustees' latest record and the hashes before it"
	case e.Missing == nil && e.Excluded:
		return "the only history that contains a quorum of the witnesses' answers ends in entries that a quorum provably never cosigned"
	case e.Missing == nil && e.Most >= e.Quorum:
		return "a quorum of witnesses answered with one history, and a quorum cosigned another"
	case e.Missing == nil:
		return fmt.Sprintf("the witnesses are split: no one history in the sources contains more than %d of their answers, and it takes %d", e.Most, e.Quorum)
	}
	text := fmt.Sprintf("a quorum witnessed a history of %d entries that the sources do not hold", e.Missing.Size)
	if e.longest >= e.Missing.Size {
		text += fmt.Sprintf(" (theirs, of %d entries, is another branch)", e.longest)
	}
	return text + fmt.Sprintf(": some or all of %s are in no source", stitch.Span{First: e.Witnessed, End: e.Missing.Size})
}

// LacksEntries reports whether somebody answered with a tree that the sources do not hold.
func (e *Stuck) LacksEntries() bool {
	return slices.ContainsFunc(e.Branches, func(b Branch) bool { return !b.Held })
}

func (ev *Evidence) stuck(pool *stitch.Pool, effort stitch.Effort) *Stuck {
	e := &Stuck{Quorum: ev.Quorum, Branches: ev.describe(nil).Outside}
	s := ev.survey(pool, effort)
	e.Options = s.options(pool, effort)
	var held []*stitch.Tree
	for _, o := range e.Options {
		held = append(held, o.Tree)
	}
	if len(e.Options) > 0 {
		e.Branches = e.Options[0].Outside
	}
	for i := range e.Branches {
		b := &e.Branches[i]
		witnesses := slices.DeleteFunc(slices.Clone(ev.Witnesses), func(a Answer) bool { return a.Tree != b.Tree })
		if tree := s.held[b.Tree]; tree != nil {
			b.Held, held = true, append(held, tree)
		} else if b.Cosigned || len(witnesses) >= ev.Quorum {
			e.Missing = &b.Tree
		}
	}
	for _, tree := range held {
		e.Most = max(e.Most, len(ev.describe(tree).Within))
		e.longest = max(e.longest, tree.Size())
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
