package head

import (
	"math"
	"math/bits"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// A survey is the trees in the evidence, as far as the sources prove them.
type survey struct {
	*Evidence
	// reported lists, shortest first, the floor, each tree that somebody signed, and those Copied.
	reported []checkpoint.Tree
	// held has those of them that the sources prove.
	held map[checkpoint.Tree]*stitch.Tree
	// signed has each witness's notes and retained checkpoints.
	signed map[string][]checkpoint.Tree
}

func (ev *Evidence) survey(pool *stitch.Pool, effort stitch.Effort) *survey {
	s := &survey{
		Evidence: ev,
		reported: []checkpoint.Tree{ev.Floor},
		held:     map[checkpoint.Tree]*stitch.Tree{},
		signed:   map[string][]checkpoint.Tree{},
	}
	report := func(t checkpoint.Tree) {
		if !slices.Contains(s.reported, t) {
			s.reported = append(s.reported, t)
		}
	}
	for _, a := range slices.Concat(ev.Witnesses, ev.Mirrors, ev.Retained) {
		report(a.Tree)
	}
	for _, t := range ev.Copied {
		report(t)
	}
	for _, a := range ev.Retained {
		s.signed[a.Name] = append(s.signed[a.Name], a.Tree)
	}
	for _, c := range ev.Cosigned {
		report(c.Note.Tree)
		for _, name := range c.Witnesses {
			s.signed[name] = append(s.signed[name], c.Note.Tree)
		}
	}
	slices.SortFunc(s.reported, byTree)
	for _, t := range s.reported {
		if tree := ev.Prove(pool, t, effort); tree != nil {
			s.held[t] = tree
		}
	}
	return s
}

// tips returns the held trees that extend the floor and that no other extends.
func (s *survey) tips() []*stitch.Tree {
	var tips []*stitch.Tree
	for _, t := range slices.Backward(s.reported) {
		tree := s.held[t]
		if tree != nil && contains(tree, s.Floor) && !slices.ContainsFunc(tips, func(tip *stitch.Tree) bool { return contains(tip, t) }) {
			tips = append(tips, tree)
		}
	}
	return tips
}

func contains(tree *stitch.Tree, t checkpoint.Tree) bool { return tree.Contains(t.Size, t.Root) }

func treeOf(tree *stitch.Tree) checkpoint.Tree {
	return checkpoint.Tree{Size: tree.Size(), Root: tree.Root()}
}

// A stance is what one cosigner's signatures prove about the prefixes of a tree.
type stance struct {
	// It signed an extension of each prefix up to the size vouches.
	vouches uint64
	// If it is honest, it never signed a prefix of the size excludes or more.
	excludes uint64
}

const never = math.MaxUint64

// support is the stance of every witness and mirror on one tree.
type support struct {
	quorum             int
	witnesses, mirrors []stance
	// names are those of the witnesses.
	names []string
}

func (s *survey) supports(tips []*stitch.Tree) []support {
	supports := make([]support, len(tips))
	for i, tip := range tips {
		supports[i] = s.support(tip)
	}
	return supports
}

// support weighs all that was signed against one tree.
func (s *survey) support(tree *stitch.Tree) support {
	compared := map[checkpoint.Tree]stance{}
	weigh := func(answer *checkpoint.Tree, others []checkpoint.Tree) stance {
		all := stance{excludes: never}
		if answer != nil {
			// An answer is the last thing signed, so it also excludes what is longer.
			all.excludes = answer.Size + 1
			others = append(slices.Clip(others), *answer)
		}
		for _, t := range others {
			one, done := compared[t]
			if !done {
				one = compare(tree, t, s.held[t])
				compared[t] = one
			}
			all = stance{max(all.vouches, one.vouches), min(all.excludes, one.excludes)}
		}
		return all
	}
	sup := support{quorum: s.Quorum}
	answered := map[string]bool{}
	for _, a := range s.Witnesses {
		sup.witnesses = append(sup.witnesses, weigh(&a.Tree, s.signed[a.Name]))
		sup.names = append(sup.names, a.Name)
		answered[a.Name] = true
	}
	for name, trees := range s.signed {
		if !answered[name] {
			sup.witnesses = append(sup.witnesses, weigh(nil, trees))
			sup.names = append(sup.names, name)
		}
	}
	for _, a := range s.Mirrors {
		sup.mirrors = append(sup.mirrors, weigh(&a.Tree, nil))
	}
	return sup
}

// compare returns what signing t says about tree. held is t's proof, or nil.
func compare(tree *stitch.Tree, t checkpoint.Tree, held *stitch.Tree) stance {
	root, known := tree.RootAt(t.Size)
	if known && root == t.Root {
		return stance{t.Size, never}
	}
	s := stance{excludes: never}
	if known {
		s.excludes = t.Size
	}
	if held == nil {
		return s
	}
	// Walk down to the first entry that differs, taking each subtree that agrees.
	size := min(tree.Size(), t.Size)
	for level := bits.Len64(size) - 1; level >= 0; level-- {
		node := stitch.Span{First: s.vouches, End: s.vouches + 1<<level}
		if node.End > size {
			continue
		}
		ours, haveOurs := tree.Node(node)
		theirs, haveTheirs := held.Node(node)
		switch {
		case !haveOurs || !haveTheirs:
			return s
		case ours == theirs:
			s.vouches = node.End
		default:
			s.excludes = min(s.excludes, node.End)
		}
	}
	return s
}

// vouchedBy returns the size of the longest prefix that n witnesses vouch for.
func (s support) vouchedBy(n int) uint64 {
	if n > len(s.witnesses) {
		return 0
	}
	var sizes []uint64
	for _, w := range s.witnesses {
		sizes = append(sizes, w.vouches)
	}
	slices.Sort(sizes)
	return sizes[len(sizes)-max(n, 1)]
}

// tally counts the stances that vouch for the prefix of a size, and those that exclude it.
func tally(stances []stance, size uint64) (vouch, exclude int) {
	for _, s := range stances {
		if s.vouches >= size {
			vouch++
		}
		if s.excludes <= size {
			exclude++
		}
	}
	return vouch, exclude
}

// sides names the witnesses that vouch for the prefix of a size, and the others that exclude it.
func (s support) sides(size uint64) (vouch, exclude []string) {
	for i, w := range s.witnesses {
		if w.vouches >= size {
			vouch = append(vouch, s.names[i])
		} else if w.excludes <= size {
			exclude = append(exclude, s.names[i])
		}
	}
	return vouch, exclude
}

// excluded reports whether the prefix of a size is proven never to have been
// cosigned by a quorum. Two quorums share an honest witness, so none can cosign
// what another excludes.
func (s support) excluded(size uint64) bool {
	_, exclude := tally(s.witnesses, size)
	return exclude >= s.quorum
}
