// Package head decides which history is the true one after a fence.
//
// The head is the shortest history that contains a quorum of the witnesses'
// answers and every checkpoint that a quorum cosigned. A saved update was
// cosigned by a quorum, two quorums share more witnesses than may lie, and an
// honest witness's last checkpoint extends all that it cosigned, so the head
// holds every saved update. A round that the answers prove unsaved is left out
// of it (unsaved.go). Where there is no such history, a ruling may choose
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
	// Copied are the ends of copies that nobody is shown to have signed, but that may have been saved.
	// They too bear only on what a ruling keeps.
	Copied []checkpoint.Tree
	// OnDisks are what mirrors' disks give as their last checkpoints. A disk may have more entries, which its mirror refused.
	OnDisks []checkpoint.Tree
	// Denied are rounds that a quorum of witnesses shows it never signed. A ruling need not keep them.
	Denied []checkpoint.Tree
	// GivenUp are the sizes of histories that the trustees give up, though they may have been saved.
	GivenUp []uint64
	// Floor is the head in the trustees' latest record. Every head extends it.
	Floor checkpoint.Tree
	// KeepOpenRound is for an upkeep, whose head must contain a quorum's answers. Its
	// epoch cosigns the round that the fence cut short, so no mirror can exclude that.
	KeepOpenRound bool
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
	// SavedNote is that checkpoint, or nil.
	SavedNote *checkpoint.Signed
	// InDoubt is how many of the last entries no quorum of witnesses is shown to have
	// signed, and Unproven how many have too few witnesses' word for one of them to be
	// honest. Only Find and Describe set them.
	InDoubt, Unproven uint64
	// Excluded says that the answers prove its end unsaved. Find never returns such a head.
	Excluded bool
	// Note is the newest checkpoint within the head that a quorum cosigned, or nil.
	Note *checkpoint.Signed
	// Branches prove how the longer answers bear on the head, where that matters.
	Branches []trust.Branch
	// Within names the witnesses whose answers the head contains.
	Within []string
	// Outside is every other answer, and any cosigned checkpoint given up.
	Outside []Branch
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
	excluded := false
	for effort := stitch.Quick; effort <= limit; effort++ {
		if conflict := ev.conflict(pool, effort); conflict != nil {
			return nil, conflict
		}
		h := ev.withQuorum(pool, effort)
		if h != nil {
			ev.weigh(h, pool, effort)
			if h.InDoubt == 0 {
				return h, nil
			}
			excluded = h.Excluded
		}
		if shorter := ev.withoutUnsaved(h, pool, effort); shorter != nil {
			return shorter, nil
		}
		if h != nil && !excluded {
			return h, nil
		}
	}
	stuck := ev.stuck(pool, limit)
	stuck.Excluded = excluded
	return nil, stuck
}

// withQuorum returns the shortest history that contains a quorum's answers and
// every cosigned checkpoint, or nil if the sources prove none.
func (ev *Evidence) withQuorum(pool *stitch.Pool, effort stitch.Effort) *Head {
	for _, c := range ev.candidates() {
		tree := ev.Prove(pool, c, effort)
		if tree == nil || !contains(tree, ev.Floor) {
			continue
		}
		if h := ev.describe(tree); len(h.Within) >= ev.Quorum && !h.leavesOutCosigned() {
			return h
		}
	}
	return nil
}

func (h *Head) leavesOutCosigned() bool {
	return slices.ContainsFunc(h.Outside, func(b Branch) bool { return b.Cosigned })
}

// weigh judges h as a trustee will, from the same proofs, and notes the outcome in h.
func (ev *Evidence) weigh(h *Head, pool *stitch.Pool, effort stitch.Effort) trust.Weight {
	t := trust.Testimony{
		Quorum: ev.Quorum, Credible: ev.Credible, MirrorQuorum: ev.MirrorQuorum, AllMirrors: ev.AllMirrors,
		Floor: ev.Floor, Witnesses: treesOf(ev.Witnesses), Mirrors: treesOf(ev.Mirrors),
	}
	if ev.KeepOpenRound {
		t.MirrorQuorum = 0
	}
	if h.Note != nil {
		t.Cosigned = h.Note.Tree
	}
	head := treeOf(h.Tree)
	prefixes := trust.ProvePrefixes(head, h.Tree, slices.Concat(t.Witnesses, t.Mirrors, []checkpoint.Tree{t.Floor, t.Cosigned}))
	// Without the hashes to prove the floor the weight is zero, which claims nothing.
	w, _ := t.Weigh(head, prefixes, nil)
	if w.Standing != trust.Vouched || !w.Complete || w.MoreWitnessed {
		h.Branches = h.proveBranches(pool, effort)
		w, _ = t.Weigh(head, prefixes, h.Branches)
	}
	h.InDoubt, h.Unproven = head.Size-w.Witnessed, head.Size-w.Credible
	h.Excluded = w.Standing == trust.Excluded
	return w
}

// proveBranches proves those of the longer answers that the sources hold.
func (h *Head) proveBranches(pool *stitch.Pool, effort stitch.Effort) (branches []trust.Branch) {
	for _, b := range h.Outside {
		if b.Size <= h.Tree.Size() {
			continue
		}
		tree := pool.Prove(b.Size, b.Root, effort)
		if tree == nil {
			continue
		}
		if branch, err := trust.ProveBranch(b.Tree, tree, h.Tree.Size()); err == nil {
			branches = append(branches, branch)
		}
	}
	return branches
}

func treesOf(answers []Answer) (trees []checkpoint.Tree) {
	for _, a := range answers {
		trees = append(trees, a.Tree)
	}
	return trees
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
	trees := treesOf(ev.Witnesses)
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

// Describe says how the evidence bears on a head that was settled before.
func Describe(ev Evidence, pool *stitch.Pool, tree *stitch.Tree) *Head {
	h := ev.describe(tree)
	ev.weigh(h, pool, stitch.Exhaustive)
	return h
}
