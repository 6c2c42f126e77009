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

// An Escrowed is a checkpoint of the current epoch with a quorum of mirrors.
type Escrowed struct {
	Note    *checkpoint.Signed
	Mirrors []string
}

// A Purpose is what a head is wanted for. It decides whose answers can prove, in an epoch
// of the old kind, that the end of a history was never saved.
type Purpose int

// The purposes.
const (
	// ForRecovery applies a head that no quorum may ever cosign, so witnesses and mirrors can exclude it.
	ForRecovery Purpose = iota
	// ForUpkeep opens an epoch that cosigns the round which the fence cut short, so only witnesses can.
	ForUpkeep
	// ForAudit has fenced nobody. Whoever lacks a round may yet sign it, so nobody can.
	ForAudit
)

// Evidence is everything that bears on the head.
type Evidence struct {
	// Quorum witnesses must cosign, and among any Credible of them one is honest.
	Quorum, Credible int
	// MirrorQuorum mirrors must cosign, of the AllMirrors that the epoch has.
	MirrorQuorum, AllMirrors int
	// Floor is the head in the trustees' latest record. Every head extends it.
	Floor checkpoint.Tree
	// MayGiveUp says that the next record can give up entries, as an upkeep's cannot. The floor may end among them.
	MayGiveUp bool
	// Escrow says that the epoch is of the new kind: witnesses cosign only what mirrors hold.
	Escrow  bool
	Purpose Purpose

	Witnesses, Mirrors []Answer
	Cosigned           []Cosigned
	Escrowed           []Escrowed
	// Vouched are trees that the witnesses' retained checkpoints show to be witnessed. They bear only on cuts.
	Vouched []checkpoint.Tree
	// Unread names the mirrors whose copies, and so whose notes, were not read.
	Unread []string
}

// EvidenceOf starts the evidence of an epoch.
func EvidenceOf(e *trust.Epoch) Evidence {
	config := &e.Config
	return Evidence{
		Quorum: config.Witnesses.Quorum, Credible: config.Witnesses.Credible(),
		MirrorQuorum: config.Mirrors.Quorum, AllMirrors: len(config.Mirrors.Members),
		Floor: e.Record.Head, Escrow: e.Escrows(),
	}
}

// withQuorum counts each key once, however many addresses it has, and fails if too few witnesses are left.
func (ev Evidence) withQuorum() (*Evidence, error) {
	ev.Witnesses, ev.Mirrors = distinct(ev.Witnesses), distinct(ev.Mirrors)
	if len(ev.Witnesses) < ev.Quorum {
		return &ev, &TooFew{Have: len(ev.Witnesses), Need: ev.Quorum}
	}
	return &ev, nil
}

func distinct(answers []Answer) []Answer {
	seen := map[string]bool{}
	return slices.DeleteFunc(slices.Clone(answers), func(a Answer) bool {
		again := seen[a.Name]
		seen[a.Name] = true
		return again
	})
}

// bound is the size of the longest of the quorum of shortest answers. A quorum
// has signed nothing longer, so no entry at or past that index was saved.
func (ev *Evidence) bound() uint64 {
	trees := treesOf(ev.Witnesses)
	slices.SortFunc(trees, byTree)
	return trees[ev.Quorum-1].Size
}

// escrowOf returns the escrowed note of a tree, or nil.
func (ev *Evidence) escrowOf(t checkpoint.Tree) *Escrowed {
	if i := slices.IndexFunc(ev.Escrowed, func(e Escrowed) bool { return e.Note.Tree == t }); i >= 0 {
		return &ev.Escrowed[i]
	}
	return nil
}

// prove returns the history with a root, or nil unless the sources hold it and it extends the floor.
func (ev *Evidence) prove(pool *stitch.Pool, t checkpoint.Tree, effort stitch.Effort) *stitch.Tree {
	tree := pool.Prove(t.Size, t.Root, effort)
	if tree == nil || !ev.extendsFloor(tree) {
		return nil
	}
	return tree
}

func (ev *Evidence) extendsFloor(tree *stitch.Tree) bool {
	return ev.testimony(tree).ShowsFloor(func(t checkpoint.Tree) bool { return contains(tree, t) })
}

// testimony returns the evidence as a record with that head would carry it.
func (ev *Evidence) testimony(head *stitch.Tree) *trust.Testimony {
	_, isPlaced := head.RootAt(ev.Floor.Size)
	t := &trust.Testimony{
		Quorum: ev.Quorum, Credible: ev.Credible, MirrorQuorum: ev.MirrorQuorum, AllMirrors: ev.AllMirrors,
		Floor: ev.Floor, FloorLost: ev.MayGiveUp && !isPlaced && ev.Floor.Size < head.Size(),
		Witnesses: treesOf(ev.Witnesses), Mirrors: treesOf(ev.Mirrors),
	}
	if ev.Escrow && ev.escrowOf(treeOf(head)) != nil {
		t.Escrowed = treeOf(head)
	}
	if slices.ContainsFunc(ev.Cosigned, func(c Cosigned) bool { return c.Note.Tree == treeOf(head) }) {
		t.Cosigned = treeOf(head)
	}
	return t
}

func treesOf(answers []Answer) (trees []checkpoint.Tree) {
	for _, a := range answers {
		trees = append(trees, a.Tree)
	}
	return trees
}

func byTree(a, b checkpoint.Tree) int {
	return cmp.Or(cmp.Compare(a.Size, b.Size), slices.Compare(a.Root[:], b.Root[:]))
}

func contains(tree *stitch.Tree, t checkpoint.Tree) bool { return tree.Contains(t.Size, t.Root) }

func treeOf(tree *stitch.Tree) checkpoint.Tree {
	return checkpoint.Tree{Size: tree.Size(), Root: tree.Root()}
}
