package head

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// An Option is a head that a ruling may choose.
type Option struct {
	*Head
	// Doubt is nil for the longest held history that a quorum of witnesses vouches for.
	Doubt *Doubt
	// For and Against name the witnesses that signed a head in doubt, and that signed what excludes it.
	For, Against []string
	// Base is the size of the history that every option keeps.
	Base uint64
	// GiveUp is the branches that a ruling names in order to choose this head.
	GiveUp []checkpoint.Tree

	// least is the part of the first option that no ruling may stop short of.
	least *stitch.Tree
}

// A Doubt describes a checkpoint that a quorum neither vouches for nor excludes.
// It may have been saved, and only a receipt can show that it was.
type Doubt struct {
	// Witnesses and Mirrors count those that signed it, or an extension of it.
	Witnesses int `json:"witnesses"`
	Mirrors   int `json:"mirrors"`
}

// options returns the heads that a ruling may choose, the one to offer first.
//
// Whatever can be shown to be saved has a quorum's word, so every option keeps the
// longest held history that a quorum vouches for. Each checkpoint beyond it that may
// have been saved is one more option. A ruling chooses between rivals, and never stops short of
// what honest witnesses signed of the one on offer. Length never counts: anyone with the log key can make a branch long.
func (s *survey) options(pool *stitch.Pool, effort stitch.Effort) []*Option {
	tips := s.tips()
	supports := s.supports(tips)
	bases := s.vouched(tips, supports, pool, effort)
	var options []*Option
	for _, base := range bases {
		options = append(options, &Option{Head: s.describe(base)})
	}
	for _, t := range s.reported {
		i := slices.IndexFunc(tips, func(tip *stitch.Tree) bool { return contains(tip, t) })
		tree := s.held[t]
		if i < 0 || tree == nil || !slices.ContainsFunc(bases, func(base *stitch.Tree) bool { return t.Size > base.Size() && contains(tree, treeOf(base)) }) {
			continue
		}
		if doubt := s.doubt(supports[i], t.Size); doubt != nil {
			o := &Option{Head: s.describe(tree), Doubt: doubt}
			o.For, o.Against = supports[i].sides(t.Size)
			options = append(options, o)
		}
	}
	if len(options) == 0 {
		return nil
	}
	first := options[s.offered(options)]
	// The log key alone gets a round to every mirror, so their word must leave the trustees a choice.
	for _, o := range options {
		if contains(first.Tree, treeOf(o.Tree)) && (o.Doubt == nil || o.Doubt.Witnesses >= s.Credible) {
			first.least = o.Tree
		}
	}
	options = slices.DeleteFunc(options, func(o *Option) bool {
		return o == first || o.Tree != first.least && contains(first.least, treeOf(o.Tree))
	})
	options = slices.Insert(options, 0, first)
	for _, o := range options {
		o.GiveUp, o.Base = o.leavesOut(options), bases[len(bases)-1].Size()
	}
	return options
}

// vouched returns the longest held trees that a quorum vouches for. There is one,
// unless the floor is lost or more witnesses lie than the promises allow.
func (s *survey) vouched(tips []*stitch.Tree, supports []support, pool *stitch.Pool, effort stitch.Effort) []*stitch.Tree {
	var all []*stitch.Tree
	if floor := s.held[s.Floor]; floor != nil {
		all = append(all, floor)
	}
	for i, tip := range tips {
		size := supports[i].vouchedBy(s.Quorum)
		// Where the witnesses' branches part need not be a checkpoint that anyone reports.
		if root, known := tip.RootAt(size); known && size > s.Floor.Size {
			if tree := pool.Prove(size, root, effort); tree != nil {
				all = append(all, tree)
			}
		}
		for _, t := range slices.Backward(s.reported) {
			if s.Floor.Size < t.Size && t.Size <= size && s.held[t] != nil && contains(tip, t) {
				all = append(all, s.held[t])
				break
			}
		}
	}
	slices.SortFunc(all, func(a, b *stitch.Tree) int { return byTree(treeOf(b), treeOf(a)) })
	var longest []*stitch.Tree
	for _, tree := range all {
		if !slices.ContainsFunc(longest, func(other *stitch.Tree) bool { return contains(other, treeOf(tree)) }) {
			longest = append(longest, tree)
		}
	}
	return longest
}

// doubt describes the prefix of a size, or returns nil if it is proven unsaved.
// Of the mirrors that proof takes all: a saved update is only at some, and one may lie.
func (s *survey) doubt(sup support, size uint64) *Doubt {
	witnesses, _ := tally(sup.witnesses, size)
	mirrors, lacking := tally(sup.mirrors, size)
	if sup.excluded(size) || s.AllMirrors > 0 && lacking >= s.AllMirrors {
		return nil
	}
	return &Doubt{witnesses, mirrors}
}

// leavesOut lists the answers, cosigned checkpoints and other options that o lacks.
func (o *Option) leavesOut(options []*Option) []checkpoint.Tree {
	var trees []checkpoint.Tree
	for _, b := range o.Outside {
		trees = append(trees, b.Tree)
	}
	for _, other := range options {
		if t := treeOf(other.Tree); !contains(o.Tree, t) {
			trees = append(trees, t)
		}
	}
	slices.SortFunc(trees, byTree)
	return slices.Compact(trees)
}

// offered picks the option that a refusal puts first. A checkpoint in doubt is kept if the
// liars alone cannot account for its support. Only a rival stands in its way.
// Between equal claims nothing is kept, and the trustees must choose.
func (s *survey) offered(options []*Option) int {
	// Beyond the tolerance there can be several bases, and a saved one comes first.
	chosen := 0
	for i, o := range options {
		if o.Doubt == nil && o.Saved > options[chosen].Saved {
			chosen = i
		}
	}
	// Those in doubt come shortest first, so each step extends the one before.
	for i, o := range options {
		beaten := func(rival *Option) bool {
			apart := !contains(o.Tree, treeOf(rival.Tree)) && !contains(rival.Tree, treeOf(o.Tree))
			return apart && s.claim(rival) >= s.claim(o)
		}
		if s.claim(o) > 0 && contains(o.Tree, treeOf(options[chosen].Tree)) && !slices.ContainsFunc(options, beaten) {
			chosen = i
		}
	}
	return chosen
}

// claim ranks a doubt by who must be honest among its supporters. Witnesses count
// for more, since an honest mirror takes one round that no witness has seen.
func (s *survey) claim(o *Option) int {
	d := o.Doubt
	if d == nil || slices.Contains(s.Denied, treeOf(o.Tree)) {
		return 0
	}
	rank := 0
	if d.Witnesses >= s.Credible {
		rank += 4
	}
	if d.Mirrors >= max(s.MirrorQuorum, 2) {
		rank += 2
	}
	if d.Mirrors > 0 && rank > 0 {
		rank++
	}
	return rank
}

// Settle returns the head under a ruling that abandons the named trees, or nil
// if the ruling does not name enough. A ruling cannot choose freely: the head is
// one of Options, it must leave out no other option or cosigned checkpoint that is
// not named, and the answers that it contains or names must still make a quorum.
func (e *Stuck) Settle(ev Evidence, abandoned []checkpoint.Tree) *Head {
	for _, o := range e.Options {
		if e.accounted(ev, o.Head, abandoned) {
			return o.Head
		}
	}
	return nil
}

func (e *Stuck) accounted(ev Evidence, h *Head, abandoned []checkpoint.Tree) bool {
	named := func(t checkpoint.Tree) bool { return slices.Contains(abandoned, t) }
	for _, o := range e.Options {
		// Each option is either kept or named, so at most one of them fits a ruling.
		if t := treeOf(o.Tree); contains(h.Tree, t) == named(t) {
			return false
		}
	}
	if slices.ContainsFunc(h.Outside, func(b Branch) bool { return b.Cosigned && !named(b.Tree) }) {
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

// Options returns the heads that a ruling could choose, as a Stuck has them.
func Options(ev Evidence, pool *stitch.Pool) []*Option {
	ev.Witnesses, ev.Mirrors = distinct(ev.Witnesses), distinct(ev.Mirrors)
	return ev.survey(pool, stitch.Exhaustive).options(pool, stitch.Exhaustive)
}

// Fallback returns the best history that the sources prove when the answers
// settle nothing, or nil. It is fit to report on, but not to recover from.
func Fallback(ev Evidence, pool *stitch.Pool) *Head {
	if options := Options(ev, pool); len(options) > 0 {
		return options[0].Head
	}
	return nil
}

// StopsShort returns a witnessed history within the one that a refusal would offer, if it extends a head and the
// sources hold the rest of it. It returns nil otherwise. No ruling may choose such a head.
func StopsShort(ev Evidence, pool *stitch.Pool, head *stitch.Tree) *stitch.Tree {
	ev.Witnesses, ev.Mirrors = distinct(ev.Witnesses), distinct(ev.Mirrors)
	s := ev.survey(pool, stitch.Exhaustive)
	options := s.options(pool, stitch.Exhaustive)
	if len(options) == 0 || !contains(options[0].least, treeOf(head)) {
		return nil
	}
	// A liar may have extended a saved round by one that cannot be read, so each round is tried.
	offered := options[0].least
	for _, t := range append(slices.Clip(s.reported), treeOf(offered)) {
		if t.Size > head.Size() && contains(offered, t) && canRead(offered, head.Size(), t.Size) {
			return cmp.Or(s.held[t], offered)
		}
	}
	return nil
}

// LeftOut returns a history that the sources hold, that a quorum of witnesses vouches
// for, and that a head does not contain. It returns nil if there is none.
func LeftOut(ev Evidence, pool *stitch.Pool, head *stitch.Tree) *stitch.Tree {
	s := ev.survey(pool, stitch.Exhaustive)
	tips := s.tips()
	for _, tree := range s.vouched(tips, s.supports(tips), pool, stitch.Exhaustive) {
		// One mirror can prove a tree by its right edge and withhold the rest, and no recovery could keep that.
		for _, t := range append(slices.Clip(s.reported), treeOf(tree)) {
			isSaved := slices.ContainsFunc(ev.Cosigned, func(c Cosigned) bool { return c.Full && c.Note.Tree == t })
			if !contains(head, t) && !ev.isGivenUpIn(head, t.Size) && contains(tree, t) && (isSaved || canRead(tree, head.Size(), t.Size)) {
				return cmp.Or(s.held[t], tree)
			}
		}
	}
	return nil
}

func canRead(tree *stitch.Tree, first, end uint64) bool {
	reader := tree.NewReader()
	for index := first; index < end; index++ {
		if reader.Entry(index) == nil {
			return false
		}
	}
	return true
}
