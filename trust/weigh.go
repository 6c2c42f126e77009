package trust

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
)

// Standing is what the answers to a fence prove about the end of a head.
type Standing int

// The standings.
const (
	// Unproven means that the answers fit both a saved and an unsaved end.
	Unproven Standing = iota
	// Vouched means that a quorum of witnesses signed the head or an extension of it.
	Vouched
	// Excluded means that a quorum of witnesses, or every mirror, provably did not.
	Excluded
)

// A Weight is all that the answers prove about a head.
type Weight struct {
	Standing Standing
	// Witnessed, Credible and Mirrored are the sizes of the longest prefixes that are vouched
	// for by a quorum of witnesses, by more witnesses than may lie, and by a quorum of mirrors.
	Witnessed, Credible, Mirrored uint64
	// Complete says that no update outside the head was saved in the fenced epoch.
	Complete bool
	// MoreWitnessed says that a quorum's answers may share an entry outside the head.
	MoreWitnessed bool
}

// A Branch shows how an answer that is longer than a head bears on it.
type Branch struct {
	checkpoint.Tree
	// AtHead is the answer's prefix of the head's size, and Next is the one an entry longer.
	// Their proofs lead to the answer.
	AtHead, Next Prefix
}

// ProveBranch returns the Branch of an answer, given the answer's own hashes.
func ProveBranch(answer checkpoint.Tree, hashes Hashes, headSize uint64) (Branch, error) {
	atHead, err := provePrefix(hashes, headSize, answer.Size)
	if err != nil {
		return Branch{}, err
	}
	next, err := provePrefix(hashes, headSize+1, answer.Size)
	return Branch{answer, atHead, next}, err
}

func (b Branch) holds(head checkpoint.Tree) bool {
	return b.AtHead.Size == head.Size && b.Next.Size == head.Size+1 &&
		b.Extends(b.AtHead.Tree, b.AtHead.Proof) == nil && b.Extends(b.Next.Tree, b.Next.Proof) == nil
}

// A Testimony is what one epoch's cosigners signed, with the signatures checked.
type Testimony struct {
	// Quorum witnesses must cosign, and among any Credible of them one is honest.
	Quorum, Credible int
	// MirrorQuorum mirrors must cosign, of the AllMirrors that the epoch has.
	MirrorQuorum, AllMirrors int
	// Floor is the head in the epoch's own record.
	Floor checkpoint.Tree
	// FloorLost says that the floor ends inside entries that no copy holds, so no hashes can show what extends it.
	FloorLost bool
	// Witnesses and Mirrors have the last checkpoint of each that answered.
	Witnesses, Mirrors []checkpoint.Tree
	// Cosigned is a tree that a quorum of witnesses cosigned, or zero.
	Cosigned checkpoint.Tree
	// Escrowed is a tree that a quorum of mirrors escrowed, or zero.
	Escrowed checkpoint.Tree
}

// ShowsFloor reports whether a head extends the floor, given the trees that hashes prove it to contain.
//
// An honest witness votes for and cosigns nothing in an epoch without a proof that it extends the floor.
// Where that proof can no longer be made, its word for a later tree stands in.
func (t *Testimony) ShowsFloor(contains func(checkpoint.Tree) bool) bool {
	isLater := func(tree checkpoint.Tree) bool { return tree.Size > t.Floor.Size && contains(tree) }
	if contains(t.Floor) {
		return true
	}
	// Of two mirrors one is honest, and has counted a quorum's votes.
	return t.FloorLost && (t.MirrorQuorum >= 2 && isLater(t.Escrowed) || isLater(t.Cosigned) || count(t.Witnesses, isLater) >= t.Credible)
}

// A stance is what the proofs show of one answer.
type stance struct {
	// within and beyond say that the head contains the answer, or the answer goes on from
	// the head. With neither, the answer may have left the head at any entry.
	within, beyond bool
	size           uint64
	// apart says that it is proven not to go on from the head.
	apart bool
	// next is its root one entry past the head, or zero if it has none or that is unknown.
	next checkpoint.Hash
}

// Weigh is the one rule by which an audit, a trustee and a certificate judge a head.
// It fails if a prefix's proof does, or if the head is not proven to extend the floor.
// A branch whose proofs fail only shows nothing.
//
// An honest cosigner's answer extends all that it cosigned. A saved update was cosigned
// by a quorum of witnesses, and two quorums share an honest one. So what a quorum's
// answers do not extend was never saved.
func (t *Testimony) Weigh(head checkpoint.Tree, prefixes []Prefix, branches []Branch) (Weight, error) {
	within, err := t.provenWithin(head, prefixes)
	if err != nil {
		return Weight{}, err
	}
	branches = slices.DeleteFunc(slices.Clone(branches), func(b Branch) bool { return !b.holds(head) })
	stances := func(answers []checkpoint.Tree) (all []stance) {
		for _, answer := range answers {
			all = append(all, stanceOf(answer, head, within, branches))
		}
		return all
	}
	witnesses, mirrors := stances(t.Witnesses), stances(t.Mirrors)
	unsaved := func(excludes func(stance) bool) bool {
		return count(witnesses, excludes) >= t.Quorum || t.mirrorsCanExclude(head) && count(mirrors, excludes) == len(mirrors)
	}

	w := Weight{Witnessed: max(t.Floor.Size, vouchedBy(witnesses, t.Quorum, head)), Complete: true}
	if within[t.Cosigned] {
		w.Witnessed = max(w.Witnessed, t.Cosigned.Size)
	}
	w.Credible = max(w.Witnessed, vouchedBy(witnesses, t.Credible, head))
	w.Mirrored = max(t.Floor.Size, vouchedBy(mirrors, t.MirrorQuorum, head))
	switch {
	case w.Witnessed == head.Size:
		w.Standing = Vouched
	case unsaved(func(s stance) bool { return s.apart || s.size < head.Size }):
		w.Standing = Excluded
	}
	for _, excludes := range waysOut(head, slices.Concat(witnesses, mirrors)) {
		w.Complete = w.Complete && unsaved(excludes)
		w.MoreWitnessed = w.MoreWitnessed || len(witnesses)-count(witnesses, excludes) >= t.Quorum
	}
	return w, nil
}

func (t *Testimony) provenWithin(head checkpoint.Tree, prefixes []Prefix) (map[checkpoint.Tree]bool, error) {
	within := map[checkpoint.Tree]bool{head: true, checkpoint.EmptyTree(): true}
	for _, p := range prefixes {
		if err := head.Extends(p.Tree, p.Proof); err != nil {
			return nil, fmt.Errorf("a proof of what the head contains fails: %w", err)
		}
		within[p.Tree] = true
	}
	if !t.ShowsFloor(func(tree checkpoint.Tree) bool { return within[tree] }) {
		return nil, fmt.Errorf("the head is not proven to extend the head of the epoch before, at size %d", t.Floor.Size)
	}
	within[t.Floor] = true
	return within, nil
}

func stanceOf(answer, head checkpoint.Tree, within map[checkpoint.Tree]bool, branches []Branch) stance {
	s := stance{within: within[answer], size: answer.Size, apart: answer.Size == head.Size && answer != head}
	if answer.Size == head.Size+1 {
		s.next = answer.Root
	}
	if i := slices.IndexFunc(branches, func(b Branch) bool { return b.Tree == answer }); i >= 0 {
		s.beyond = branches[i].AtHead.Tree == head
		s.apart = !s.beyond
		s.next = branches[i].Next.Root
	}
	return s
}

// waysOut covers every tree that the head does not contain. Such a tree either leaves
// the head before its end, or goes on from it with some entry. For each of those ways
// there is a function, which says whether an answer cannot extend a tree that takes it.
func waysOut(head checkpoint.Tree, stances []stance) []func(stance) bool {
	ways := []func(stance) bool{func(s stance) bool { return s.within || s.beyond }}
	// The zero root stands for all the next entries that no answer is known to have.
	var unknown checkpoint.Hash
	nexts := []checkpoint.Hash{unknown}
	for _, s := range stances {
		if !slices.Contains(nexts, s.next) {
			nexts = append(nexts, s.next)
		}
	}
	for _, next := range nexts {
		ways = append(ways, func(s stance) bool {
			return s.size <= head.Size || s.apart || s.next != unknown && s.next != next
		})
	}
	return ways
}

// mirrorsCanExclude reports whether the mirrors' answers together prove anything. It takes
// all of them, and a quorum with an honest member: of three, two may be the liar and a
// laggard, while the liar and the third cosigned. Mirrors that have all lost their disks
// answer with the floor, and must not talk a recovery out of what the witnesses saw.
func (t *Testimony) mirrorsCanExclude(head checkpoint.Tree) bool {
	remember := head == t.Floor || slices.ContainsFunc(t.Mirrors, func(m checkpoint.Tree) bool { return m != t.Floor })
	return t.MirrorQuorum >= 2 && len(t.Mirrors) == t.AllMirrors && remember
}

func count[T any](all []T, holds func(T) bool) (n int) {
	for _, s := range all {
		if holds(s) {
			n++
		}
	}
	return n
}

// vouchedBy returns the size of the head's longest prefix that n of the answers extend.
func vouchedBy(stances []stance, n int, head checkpoint.Tree) uint64 {
	var sizes []uint64
	for _, s := range stances {
		if s.within || s.beyond {
			sizes = append(sizes, min(s.size, head.Size))
		}
	}
	if n < 1 || n > len(sizes) {
		return 0
	}
	slices.Sort(sizes)
	return sizes[len(sizes)-n]
}

// Doubts says in plain words which of the head's entries are not proven witnessed.
func (w Weight) Doubts(head checkpoint.Tree) (lines []string) {
	if w.Standing == Excluded {
		return []string{fmt.Sprintf("The answers prove that the head's last entry, %d, was never saved. Entries %d to %d are not proven witnessed.", head.Size-1, w.Witnessed, head.Size-1)}
	}
	if w.Witnessed < head.Size {
		lines = append(lines, fmt.Sprintf("Entries %d to %d are kept because they may have been saved. No quorum of witnesses is shown to have cosigned them.", w.Witnessed, head.Size-1))
	}
	if w.Credible < head.Size {
		lines = append(lines, fmt.Sprintf("So few witnesses vouch for entries %d to %d that all of those may be lying.", w.Credible, head.Size-1))
	}
	return lines
}
