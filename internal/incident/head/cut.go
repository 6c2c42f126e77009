package head

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A cut is a head that the trustees name, by size and root, where the rule finds none. It gives up every
// answer outside it, in public. It may lose saved updates, so nothing here ranks cuts or calls one safe.

// A Cut is a history at which the trustees could cut the log.
type Cut struct {
	checkpoint.Tree
	// Marked says that it keeps every saved update, provided that at most one mirror has lied or lost its disk.
	// Its end may be a round that was never saved.
	Marked bool `json:"marked,omitempty"`
}

// Cuts lists the newest note that the sources hold, and each earlier note, mirror's answer, escrowed
// note and vouched tree that would do as a cut, shortest first.
func Cuts(evidence Evidence, pool *stitch.Pool) (cuts []Cut) {
	ev, err := evidence.withQuorum()
	if err != nil {
		return nil
	}
	base := ev.base(pool)
	if base == nil {
		return nil
	}
	trees := append(slices.Concat(treesOf(ev.Mirrors), ev.attested()), treeOf(base), ev.Floor)
	for _, c := range ev.Cosigned {
		if c.Note.Size < base.Size() {
			trees = append(trees, c.Note.Tree)
		}
	}
	marked := false
	for _, t := range ev.worthListing(pool, trees, base) {
		h, err := ev.cutAt(pool, t, base)
		if err != nil {
			continue
		}
		// Whatever extends the marked cut keeps as much, and only adds what was not saved.
		mark := !marked && ev.keepsEverySavedUpdate(pool, h)
		cuts, marked = append(cuts, Cut{t, mark}), marked || mark
	}
	return cuts
}

// worthListing sorts trees. Of many receipts each would do as a cut, and the trustees must find a backup's end among them. So
// a tree before the base counts only if the sources hold its end. With it comes the note, perhaps a receipt's, that its cut must keep.
func (ev *Evidence) worthListing(pool *stitch.Pool, trees []checkpoint.Tree, base *stitch.Tree) (listed []checkpoint.Tree) {
	slices.SortFunc(trees, byTree)
	for _, t := range slices.Compact(trees) {
		if t.Size >= base.Size() {
			listed = append(listed, t)
		} else if tree := pool.Prove(t.Size, t.Root, stitch.Exhaustive); tree != nil && isEndHeld(tree) {
			listed = append(listed, t, treeOf(ev.mustKeep(pool, tree, base)))
		}
	}
	slices.SortFunc(listed, byTree)
	return slices.Compact(listed)
}

// isEndHeld tells a copy's tree from one that only a receipt's or a record's hashes prove. The copy may have lost some of its last tile.
func isEndHeld(tree *stitch.Tree) bool {
	return canRead(tree, (tree.Size()-1)/segment.TileSize*segment.TileSize) || slices.ContainsFunc(tree.Sources(), func(src stitch.Source) bool {
		_, isSparse := src.(*stitch.Sparse)
		return !isSparse && src.Size() >= tree.Size()
	})
}

// attested lists the trees that a quorum of witnesses is known to have signed or voted for, though no cosigned note may show it.
func (ev *Evidence) attested() []checkpoint.Tree {
	trees := slices.Clone(ev.Vouched)
	for _, e := range ev.Escrowed {
		trees = append(trees, e.Note.Tree)
	}
	return trees
}

// ErrUnwitnessed refuses a cut that ends in a hole of the newest note. No hash there tells a true copy from a branch that a stolen log key signed.
var ErrUnwitnessed = errors.New("the cut ends among the lost entries of a later cosigned history, and no witnesses vouch for it, so an intruder may have written its end")

// isWitnessed reports whether the trustees or a quorum of witnesses are known to have signed or voted for a tree.
func (ev *Evidence) isWitnessed(t checkpoint.Tree) bool {
	return t == ev.Floor || slices.Contains(ev.attested(), t) || slices.ContainsFunc(ev.Cosigned, func(c Cosigned) bool { return c.Note.Tree == t })
}

// keepsEverySavedUpdate reports whether h contains every note and attested tree, and every mirror's answer that the witnesses do not exclude.
//
// An honest mirror cosigned each saved update. In an epoch of the old kind it takes a round only once it holds the
// witnesses' note for its last. So the update is under a note that it shows, or is in its last round, which no
// quorum of witnesses can exclude. Two mirrors of three are not enough: they may be the liar and a laggard.
func (ev *Evidence) keepsEverySavedUpdate(pool *stitch.Pool, h *Head) bool {
	if ev.MirrorQuorum < 2 || len(ev.Mirrors) < ev.AllMirrors || len(h.LackedNotes()) > 0 {
		return false
	}
	if !slices.ContainsFunc(ev.Mirrors, func(m Answer) bool { return m.Tree.Size >= h.Saved }) {
		return false // Two of them cosigned that note, so two have gone back.
	}
	if slices.ContainsFunc(ev.attested(), func(t checkpoint.Tree) bool { return !contains(h.Tree, t) }) {
		return false
	}
	if ev.Escrow && len(ev.Witnesses)-len(h.Within) >= ev.Credible {
		return false // An honest witness has cosigned something else, which two mirrors must have held.
	}
	return !slices.ContainsFunc(ev.Mirrors, func(m Answer) bool {
		showsItsNote := !ev.Escrow && !slices.Contains(ev.Unread, m.Name)
		return !contains(h.Tree, m.Tree) && (!showsItsNote || !ev.witnessesExclude(pool, m.Tree))
	})
}

// witnessesExclude reports whether a quorum's answers provably do not extend t, which was then never saved.
func (ev *Evidence) witnessesExclude(pool *stitch.Pool, t checkpoint.Tree) bool {
	isApart := map[checkpoint.Tree]bool{}
	excluding := 0
	for _, w := range ev.Witnesses {
		apart, known := isApart[w.Tree]
		if !known {
			apart = w.Tree.Size <= t.Size && w.Tree != t
			if w.Tree.Size > t.Size {
				if longer := pool.Prove(w.Tree.Size, w.Tree.Root, stitch.Exhaustive); longer != nil {
					root, placed := longer.RootAt(t.Size)
					apart = placed && root != t.Root
				}
			}
			isApart[w.Tree] = apart
		}
		if apart {
			excluding++
		}
	}
	return excluding >= ev.Quorum
}

// base returns the newest note that the sources hold, or else the floor. It is nil if they lack even that.
func (ev *Evidence) base(pool *stitch.Pool) *stitch.Tree { return ev.newestHeld(pool, nil) }

// mustKeep returns the history that a cut has to contain. That is the base, unless the cut ends in one of its holes.
//
// A receipt proves a note, with one hash for each subtree before its entry. No entry of a backup that ends in such
// a subtree can be proven under that note. The trustees must then choose which of the two to lose.
func (ev *Evidence) mustKeep(pool *stitch.Pool, cut, base *stitch.Tree) *stitch.Tree {
	if !EndsInHole(cut, base) {
		return base
	}
	return cmp.Or(ev.newestHeld(pool, cut), base)
}

// EndsInHole reports whether a tree ends among entries that a longer one lacks, and agrees with it up to there.
func EndsInHole(tree, longer *stitch.Tree) bool {
	if tree.Size() >= longer.Size() {
		return false
	}
	// Each step leaves out the last complete subtree. The root at size 0 is always known.
	for size := tree.Size(); ; size &= size - 1 {
		if root, isPlaced := longer.RootAt(size); isPlaced {
			return size < tree.Size() && tree.Contains(size, root)
		}
	}
}

// newestHeld is base. It passes over each note with a hole in which cut, which may be nil, ends.
func (ev *Evidence) newestHeld(pool *stitch.Pool, cut *stitch.Tree) *stitch.Tree {
	notes := slices.Clone(ev.Cosigned)
	slices.SortFunc(notes, func(a, b Cosigned) int { return byTree(a.Note.Tree, b.Note.Tree) })
	var base *stitch.Tree
	// Each note is tried from the newest down, against the one before it.
	for i := len(notes) - 1; i >= 0 && base == nil; i-- {
		base = ev.prove(pool, notes[i].Note.Tree, stitch.Exhaustive)
		if base != nil && cut != nil && EndsInHole(cut, base) {
			base = nil
		}
		if base == nil || slices.ContainsFunc(notes, func(c Cosigned) bool { return c.Full && c.Note.Tree == notes[i].Note.Tree }) {
			continue
		}
		// One mirror can prove an unsaved round by its last entries, and withhold the rest.
		before := ev.Floor.Size
		for _, c := range notes[:i] {
			if c.Note.Size < base.Size() {
				before = max(before, c.Note.Size)
			}
		}
		if !canRead(base, before) {
			base = nil
		}
	}
	if base == nil {
		return ev.prove(pool, ev.Floor, stitch.Exhaustive)
	}
	return base
}

// canRead reports whether the sources hold every entry of a tree from index first on.
func canRead(tree *stitch.Tree, first uint64) bool {
	reader := tree.NewReader()
	for index := first; index < tree.Size(); index++ {
		if reader.Entry(index) == nil {
			return false
		}
	}
	return true
}

// Needless means that the rule finds another head than a cut, and that the sources hold all that the cut would give up.
type Needless struct{ Head *Head }

func (e *Needless) Error() string {
	return fmt.Sprintf("the answers settle a head of %d entries, with root %s, and the sources hold it", e.Head.Tree.Size(), e.Head.Tree.Root())
}

// CutAt returns the head that a cut gives. It fails as Find does if no cut could help, and with a *Needless.
func CutAt(evidence Evidence, pool *stitch.Pool, at checkpoint.Tree) (*Head, error) {
	found, err := Find(evidence, pool, stitch.Exhaustive)
	if _, stuck := errors.AsType[*Stuck](err); err != nil && !stuck {
		return nil, err
	}
	ev, _ := evidence.withQuorum() // Find has counted them.
	base := ev.base(pool)
	if base == nil {
		return nil, ev.stuck(pool, stitch.Exhaustive)
	}
	if found != nil {
		if treeOf(found.Tree) == at {
			return found, nil
		}
		// A head whose last entries are withheld is no better than one that no source proves.
		if canRead(found.Tree, min(at.Size, base.Size())) {
			return nil, &Needless{found}
		}
	}
	return ev.cutAt(pool, at, base)
}

func (ev *Evidence) cutAt(pool *stitch.Pool, at checkpoint.Tree, base *stitch.Tree) (*Head, error) {
	tree := ev.prove(pool, at, stitch.Exhaustive)
	if tree == nil {
		return nil, fmt.Errorf("the sources hold no history of %d entries with root %s that continues the latest record", at.Size, at.Root)
	}
	if EndsInHole(tree, base) && !ev.isWitnessed(at) {
		return nil, ErrUnwitnessed
	}
	if base = ev.mustKeep(pool, tree, base); !contains(tree, treeOf(base)) {
		return nil, fmt.Errorf("the cut gives up a history of %d entries, with root %s, that a quorum of witnesses cosigned and the sources hold", base.Size(), base.Root())
	}
	h, judged := ev.place(tree), *ev
	h.IsCut = true
	if len(h.Outside) > 0 {
		// As in trust.Epoch.CheckDraft: a disaster may have put all the mirrors back.
		judged.Purpose = ForUpkeep
	}
	if judged.weigh(h, pool, stitch.Exhaustive); h.Excluded {
		return nil, fmt.Errorf("the answers prove that the end of the history of %d entries with root %s was never saved", at.Size, at.Root)
	}
	if ev.Escrow && h.Escrow == nil && at != ev.Floor && len(h.Outside) == 0 {
		return nil, fmt.Errorf("the history of %d entries with root %s is not escrowed, and leaves out no answer that a cut could give up", at.Size, at.Root)
	}
	return h, nil
}

// Abandoned lists the trees that the record of a cut names as given up.
func (h *Head) Abandoned() (trees []checkpoint.Tree) {
	for _, b := range h.Outside {
		trees = append(trees, b.Tree)
	}
	return trees
}

// AtRisk returns the indexes at which a cut may lose saved entries. It may be empty. They begin after the newest
// note that the sources hold, or that each of the given cuts must keep, since a cut may go on along the wrong branch.
func AtRisk(evidence Evidence, pool *stitch.Pool, cuts ...checkpoint.Tree) stitch.Span {
	ev, err := evidence.withQuorum()
	if err != nil {
		return stitch.Span{}
	}
	risk := stitch.Span{End: ev.bound()}
	if base := ev.base(pool); base != nil {
		risk.First = base.Size()
		for _, at := range cuts {
			if cut := pool.Prove(at.Size, at.Root, stitch.Exhaustive); cut != nil {
				risk.First = min(risk.First, at.Size, ev.mustKeep(pool, cut, base).Size())
			}
		}
	}
	for _, c := range ev.Cosigned { // which exceed the bound only if too many witnesses have lied or lost their disks
		risk.End = max(risk.End, c.Note.Size)
	}
	risk.End = max(risk.First, risk.End)
	return risk
}

// Fallback returns the newest cosigned history that the sources hold, or nil.
// It is fit to report on when the answers settle nothing, but not to recover from.
func Fallback(ev Evidence, pool *stitch.Pool) *Head {
	if base := ev.base(pool); base != nil {
		return ev.place(base)
	}
	return nil
}
