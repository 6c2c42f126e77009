package head

import (
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// weigh judges the end of h as a trustee will, from the same proofs, and notes the outcome in h.
// An escrowed head needs no weighing, and gets the zero Weight.
func (ev *Evidence) weigh(h *Head, pool *stitch.Pool, effort stitch.Effort) trust.Weight {
	head := treeOf(h.Tree)
	if escrowed := ev.escrowOf(head); ev.Escrow && escrowed != nil {
		h.Escrow = escrowed.Note
		return trust.Weight{}
	}
	t := ev.testimony(h.Tree)
	if ev.Purpose != ForRecovery {
		t.MirrorQuorum = 0
	}
	if h.Note != nil {
		t.Cosigned = h.Note.Tree
	}
	prefixes := trust.ProvePrefixes(head, h.Tree, slices.Concat(t.Witnesses, t.Mirrors, []checkpoint.Tree{t.Floor, t.Cosigned}))
	// Without the hashes to prove the floor the weight is zero, which claims nothing.
	w, _ := t.Weigh(head, prefixes, nil)
	if w.Standing != trust.Vouched || !w.Complete || w.MoreWitnessed {
		h.Branches = h.proveBranches(pool, effort)
		w, _ = t.Weigh(head, prefixes, h.Branches)
	}
	h.InDoubt, h.Unproven = head.Size-w.Witnessed, head.Size-w.Credible
	// In an epoch of the new kind, liars' junk answers could exclude the only escrowed head.
	h.Excluded = w.Standing == trust.Excluded && !ev.Escrow && ev.Purpose != ForAudit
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
