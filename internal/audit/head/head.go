// Package head decides which history is the true one after a fence.
//
// The head is the shortest history that contains a quorum of the witnesses'
// answers and every checkpoint that a quorum cosigned. A saved update was
// cosigned by a quorum, two quorums share more witnesses than may lie, and an
// honest witness's last checkpoint extends all that it cosigned, so the head
// holds every saved update. Where there is no such history, a ruling may choose
// among those that keep all that a quorum vouches for (support.go, giveup.go).
//
// The functions here check no signature and talk to nobody. They take evidence
// that the caller has verified, and a pool of untrusted copies in which to look
// for the hashes that show one tree extending another.
package head

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// An Answer is the last checkpoint of one witness or mirror.
type Answer struct {
	// Name is unique to the signer's key.
	Name string
	// Tree is the floor if the signer has cosigned nothing in the current epoch.
	Tree checkpoint.Tree
}

// A Cosigned is a checkpoint of the current epoch with a quorum of witnesses.
type Cosigned struct {
	Note      *checkpoint.Signed
	Witnesses []string
	// Full says that enough mirrors cosigned too, so its updates were saved.
	Full bool
}

// Evidence is everything that bears on the head.
type Evidence struct {
	// Quorum witnesses must cosign, and among any Credible of them one is honest.
	Quorum, Credible int
	// MirrorQuorum mirrors must cosign, of the AllMirrors that the epoch has.
	MirrorQuorum, AllMirrors int

	Witnesses []Answer
	Mirrors   []Answer
	Cosigned  []Cosigned
	// Retained are checkpoints of the current epoch that witnesses cosigned before
	// their last. They bear only on what a ruling keeps.
	Retained []Answer
	// Floor is the head in the trustees' latest record. Every head extends it.
	Floor checkpoint.Tree
}

// EvidenceOf starts the evidence of an epoch that has this config and continues floor.
func EvidenceOf(config *trust.Config, floor checkpoint.Tree) Evidence {
	return Evidence{
		Quorum: config.Witnesses.Quorum, Credible: config.Witnesses.Credible(),
		MirrorQuorum: config.Mirrors.Quorum, AllMirrors: len(config.Mirrors.Members), Floor: floor,
	}
}

// A Head is the true history.
type Head struct {
	Tree *stitch.Tree
	// Saved is the size of the newest fully cosigned checkpoint that was shown.
	// Later entries are witnessed, but only may have been saved.
	Saved uint64
	// Unproven is how many of the last entries have too few witnesses' word for one
	// of them to be honest. Only Find and Describe set it.
	Unproven uint64
	// Note is the head itself as a quorum cosigned it, if that was shown.
	Note *checkpoint.Signed
	// Within names the witnesses whose answers the head contains.
	Within []string
	// Outside is every other answer, and any cosigned checkpoint given up.
	Outside []Branch
	// Abandoned is set when a ruling, and not the answers, settled the head.
	Abandoned bool
}

// A Branch is a tree that somebody reported and the head does not contain.
type Branch struct {
	checkpoint.Tree
	ReportedBy []string `json:"reported_by,omitempty"`
	// Cosigned says that a quorum of witnesses cosigned it.
	Cosigned bool `json:"cosigned,omitempty"`
	// Held says that the sources prove it. It is worked out only for a refusal.
	Held bool `json:"held,omitempty"`
}

// Find returns the head, or a *TooFew, *Conflict or *Stuck. A Quick search that
// is Stuck is worth repeating with more answers or more effort.
func Find(ev Evidence, pool *stitch.Pool, limit stitch.Effort) (*Head, error) {
	ev.Witnesses, ev.Mirrors = distinct(ev.Witnesses), distinct(ev.Mirrors)
	if len(ev.Witnesses) < ev.Quorum {
		return nil, &TooFew{Have: len(ev.Witnesses), Need: ev.Quorum}
	}
	candidates := ev.candidates()
	excluded := false
	for effort := stitch.Quick; effort <= limit; effort++ {
		if conflict := ev.conflict(pool, effort); conflict != nil {
			return nil, conflict
		}
		for _, c := range candidates {
			tree := pool.Prove(c.Size, c.Root, effort)
			if tree == nil || !tree.Contains(ev.Floor.Size, ev.Floor.Root) {
				continue
			}
			h := ev.describe(tree)
			if len(h.Within) < ev.Quorum || slices.ContainsFunc(h.Outside, func(b Branch) bool { return b.Cosigned }) {
				continue
			}
			excluded = ev.weigh(h, pool)
			if !excluded {
				return h, nil
			}
			break // A longer head would hold the same unwitnessed entries.
		}
	}
	stuck := ev.stuck(pool, limit)
	stuck.Excluded = excluded
	return nil, stuck
}

// weigh sets h.Unproven, and reports whether h's end is proven unwitnessed.
func (ev *Evidence) weigh(h *Head, pool *stitch.Pool) (excluded bool) {
	size, ending := h.Tree.Size(), 0
	for _, a := range ev.Witnesses {
		if a.Tree == treeOf(h.Tree) {
			ending++
		}
	}
	if h.Note != nil || size == ev.Floor.Size || ending >= ev.Quorum {
		return false
	}
	sup := ev.survey(pool, stitch.Quick).support(h.Tree)
	h.Unproven = size - min(size, max(ev.Floor.Size, sup.vouchedBy(ev.Credible)))
	return sup.excluded(size)
}

// distinct keeps the first answer of each key, however many addresses it has.
func distinct(answers []Answer) []Answer {
	seen := map[string]bool{}
	return slices.DeleteFunc(slices.Clone(answers), func(a Answer) bool {
		again := seen[a.Name]
		seen[a.Name] = true
		return again
	})
}

func byTree(a, b checkpoint.Tree) int {
	return cmp.Or(cmp.Compare(a.Size, b.Size), slices.Compare(a.Root[:], b.Root[:]))
}

// candidates lists the trees long enough to be the head, shortest first. The
// shortest history that contains some trees ends where one of them does.
func (ev *Evidence) candidates() []checkpoint.Tree {
	var trees []checkpoint.Tree
	for _, a := range ev.Witnesses {
		trees = append(trees, a.Tree)
	}
	slices.SortFunc(trees, byTree)
	least := max(trees[ev.Quorum-1].Size, ev.Floor.Size)
	trees = append(trees, ev.Floor)
	for _, c := range ev.Cosigned {
		trees = append(trees, c.Note.Tree)
		least = max(least, c.Note.Size)
	}
	trees = slices.DeleteFunc(trees, func(t checkpoint.Tree) bool { return t.Size < least })
	slices.SortFunc(trees, byTree)
	return slices.Compact(trees)
}

// describe sorts the evidence into what a tree contains and what it does not.
func (ev *Evidence) describe(tree *stitch.Tree) *Head {
	h := &Head{Tree: tree}
	outside := map[checkpoint.Tree]*Branch{}
	inside := map[checkpoint.Tree]bool{} // Most answers are the same few trees.
	branch := func(t checkpoint.Tree) *Branch {
		switch {
		case inside[t] || outside[t] != nil:
		case t.Size == 0 || tree != nil && contains(tree, t):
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
		if c.Full {
			h.Saved = max(h.Saved, c.Note.Size)
		}
		if tree != nil && c.Note.Size == tree.Size() {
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

// Describe says how the evidence bears on a head that was settled before.
func Describe(ev Evidence, pool *stitch.Pool, tree *stitch.Tree) *Head {
	h := ev.describe(tree)
	ev.weigh(h, pool)
	return h
}
