package head

import (
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// TooFew means that less than a quorum of witnesses answered.
type TooFew struct{ Have, Need int }

func (e *TooFew) Error() string {
	return fmt.Sprintf("only %d witnesses answered, and the quorum is %d", e.Have, e.Need)
}

// A Conflict is two checkpoints, each cosigned by a quorum, that cannot both be
// true. Whoever cosigned both has lied, and they are more than the promises allow.
type Conflict struct {
	Shorter *checkpoint.Signed `json:"shorter"`
	Longer  *checkpoint.Signed `json:"longer"`
	// Prefix is the root that Longer has at Shorter's size, and Proof shows it.
	Prefix checkpoint.Hash   `json:"prefix"`
	Proof  []checkpoint.Hash `json:"proof"`
	Liars  []string          `json:"liars"`
}

func (e *Conflict) Error() string {
	return fmt.Sprintf("two conflicting histories, of %d and %d entries, were each cosigned by a quorum; %d witnesses signed both: %s",
		e.Shorter.Size, e.Longer.Size, len(e.Liars), strings.Join(e.Liars, ", "))
}

// conflict looks for two cosigned checkpoints that are proven to disagree.
func (ev *Evidence) conflict(pool *stitch.Pool, effort stitch.Effort) *Conflict {
	all := slices.Clone(ev.Cosigned)
	slices.SortStableFunc(all, func(a, b Cosigned) int { return byTree(b.Note.Tree, a.Note.Tree) })
	for i := 1; i < len(all); i++ {
		if a, b := all[i-1], all[i]; a.Note.Size == b.Note.Size && a.Note.Root != b.Note.Root {
			return newConflict(b, a, a.Note.Root, nil)
		}
	}
	for i, longer := range all {
		tree := pool.Prove(longer.Note.Size, longer.Note.Root, effort)
		if tree == nil {
			continue
		}
		for _, shorter := range all[i+1:] {
			root, known := tree.RootAt(shorter.Note.Size)
			if !known || root == shorter.Note.Root {
				continue
			}
			if proof, err := merkle.ProveConsistency(tree, shorter.Note.Size, tree.Size()); err == nil {
				return newConflict(shorter, longer, root, proof)
			}
		}
		break // what agrees with one tree agrees with each other
	}
	return nil
}

func newConflict(shorter, longer Cosigned, prefix checkpoint.Hash, proof []checkpoint.Hash) *Conflict {
	c := &Conflict{Shorter: shorter.Note, Longer: longer.Note, Prefix: prefix, Proof: proof}
	for _, name := range shorter.Witnesses {
		if slices.Contains(longer.Witnesses, name) {
			c.Liars = append(c.Liars, name)
		}
	}
	slices.Sort(c.Liars)
	return c
}
