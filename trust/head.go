package trust

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
)

// A Prefix is an earlier tree, with the proof that a head extends it.
type Prefix struct {
	checkpoint.Tree
	Proof []checkpoint.Hash `json:"proof"`
}

// Hashes supplies the hash of a log's nth complete subtree of a level.
type Hashes interface {
	Hash(level int, n uint64) (checkpoint.Hash, error)
}

// ProveHead returns what CheckHead needs for r, the record after e, given the
// hashes of r's head. An answer on another branch gets no proof.
func (e *Epoch) ProveHead(r *Record, head Hashes) []Prefix {
	trees := []checkpoint.Tree{e.Record.Head}
	for _, a := range r.Answers {
		trees = append(trees, a.Tree)
	}
	if r.Cosigned != nil {
		trees = append(trees, r.Cosigned.Tree)
	}
	return ProvePrefixes(r.Head, head, trees)
}

// ProvePrefixes returns a proof for each of the trees that a head extends.
func ProvePrefixes(head checkpoint.Tree, hashes Hashes, trees []checkpoint.Tree) (prefixes []Prefix) {
	seen := map[checkpoint.Tree]bool{}
	for _, t := range trees {
		if seen[t] || t.Size == 0 || t.Size >= head.Size {
			continue
		}
		seen[t] = true
		proof, err := merkle.ProveConsistency(hashes, t.Size, head.Size)
		if err == nil && head.Extends(t, proof) == nil {
			prefixes = append(prefixes, Prefix{t, proof})
		}
	}
	return prefixes
}

func provePrefix(hashes Hashes, size, whole uint64) (Prefix, error) {
	root, err := merkle.Root(hashes, size)
	if err != nil {
		return Prefix{}, err
	}
	proof, err := merkle.ProveConsistency(hashes, size, whole)
	return Prefix{checkpoint.Tree{Size: size, Root: root}, proof}, err
}

// Within names the cosigners whose answers a head contains.
type Within struct{ Witnesses, Mirrors []string }

func (e *Epoch) answersIn(r *Record, contains func(checkpoint.Tree) bool) Within {
	var w Within
	for _, a := range r.Answers {
		if !contains(a.Tree) {
			continue
		}
		switch e.members[a.Cosigner].role {
		case Witness:
			w.Witnesses = append(w.Witnesses, a.Cosigner)
		case Mirror:
			w.Mirrors = append(w.Mirrors, a.Cosigner)
		case NoRole:
		}
	}
	return w
}

// CheckHead checks that the head of r, a record that passes CheckNext, is proven
// to extend e's head, and that a quorum of witnesses' answers is in it or on
// branches that r leaves out by name. WeighHead says what those answers prove.
func (e *Epoch) CheckHead(r *Record, prefixes []Prefix) (Within, error) {
	if e.Escrows() && len(r.Unsaved) > 0 {
		return Within{}, errors.New("it leaves out answers as unsaved, which in an epoch that escrows only a cut can do")
	}
	proven, err := e.testimony(r).provenWithin(r.Head, prefixes)
	if err != nil {
		return Within{}, err
	}
	within := e.answersIn(r, func(t checkpoint.Tree) bool { return proven[t] })
	counted := e.answersIn(r, func(t checkpoint.Tree) bool {
		return proven[t] || slices.Contains(r.Abandoned, t) || slices.Contains(r.Unsaved, t)
	})
	if need := e.Config.Witnesses.Quorum; len(counted.Witnesses) < need {
		return Within{}, fmt.Errorf("the head is proven to contain the answers of %d witnesses, and must contain %d", len(within.Witnesses), need)
	}
	return within, nil
}

// WeighHead weighs the head of r, a record that passes CheckNext, by its answers,
// its Branches and its Cosigned note.
func (e *Epoch) WeighHead(r *Record, prefixes []Prefix) (Weight, error) {
	w, err := e.testimony(r).Weigh(r.Head, prefixes, r.Branches)
	if err == nil && r.Escrow != nil { // an honest mirror has counted a quorum's votes for it
		w.Standing, w.Witnessed, w.Credible = Vouched, r.Head.Size, r.Head.Size
	}
	return w, err
}

func (e *Epoch) testimony(r *Record) *Testimony {
	t := &Testimony{
		Quorum: e.Config.Witnesses.Quorum, Credible: e.Config.Witnesses.Credible(),
		MirrorQuorum: e.Config.Mirrors.Quorum, AllMirrors: len(e.Config.Mirrors.Members), Floor: e.Record.Head,
	}
	t.FloorLost = slices.ContainsFunc(r.Lost, func(h Hole) bool { return h.First < t.Floor.Size && t.Floor.Size < h.End })
	if r.Escrow != nil {
		t.Escrowed = r.Escrow.Tree
	}
	for _, a := range r.Answers {
		switch e.members[a.Cosigner].role {
		case Witness:
			t.Witnesses = append(t.Witnesses, a.Tree)
		case Mirror:
			t.Mirrors = append(t.Mirrors, a.Tree)
		case NoRole:
		}
	}
	if r.Cosigned != nil {
		tally, err := e.Tally(r.Cosigned)
		if err == nil && tally.Witnessed {
			t.Cosigned = r.Cosigned.Tree
		}
	}
	return t
}

// ErrExcluded means that a record would apply entries that were provably never saved.
var ErrExcluded = errors.New("the answers prove that the end of its head was never saved")

// CheckDraft is a trustee's check of the head of r, a record that passes CheckNext, by the
// proofs that travel with it. The head must hold every saved update that r does not give up
// in public, and must not end in what was provably never saved.
func (e *Epoch) CheckDraft(r *Record) (Weight, error) {
	if _, err := e.CheckHead(r, r.Proofs); err != nil {
		return Weight{}, fmt.Errorf("%w, so it could drop saved updates", err)
	}
	w, err := e.WeighHead(r, r.Proofs)
	if err != nil {
		return Weight{}, err
	}
	if e.Escrows() { // CheckNext saw the head escrowed, and liars' answers could exclude the only such head
		return w, nil
	}
	if len(r.Unsaved) > 0 && !w.Complete {
		return Weight{}, errors.New("the branches that it leaves out as unsaved are not proven to be so, and it could drop saved updates")
	}
	// An upkeep completes an open round, and a ruling keeps what the witnesses retain.
	// Both may go past all the mirrors, but neither past a quorum of witnesses.
	if r.Kind == Upkeep || len(r.Abandoned) > 0 {
		t := e.testimony(r)
		t.MirrorQuorum = 0
		byWitnesses, _ := t.Weigh(r.Head, r.Proofs, r.Branches) // the same proofs passed above
		w.Standing = byWitnesses.Standing
	}
	if w.Standing == Excluded {
		return Weight{}, fmt.Errorf("%w: it has %d entries, and only %d are shown to be witnessed", ErrExcluded, r.Head.Size, w.Witnessed)
	}
	return w, nil
}

// A BadUpkeep is an upkeep whose head left out what the witnesses had cosigned.
type BadUpkeep struct {
	Epoch        uint64
	Within, Need int
	// Branches are the trees that witnesses answered with and the log lacks.
	Branches []checkpoint.Tree
}

func (b *BadUpkeep) Error() string {
	return fmt.Sprintf("the upkeep that opened epoch %d may have dropped saved updates: its head contains the answers of %d witnesses, and must contain %d",
		b.Epoch, b.Within, b.Need)
}

// CheckUpkeeps checks each upkeep in the chain against the log, and returns the
// first that is bad, or nil. No certificate holds an upkeep's proofs.
//
// rootAt gives the root that the log had at a size. Where it cannot, as inside
// entries that were lost, the answer is not held against the upkeep. Nor is one
// on a branch that a record gave up, or that is among givingUp.
func (c *Chain) CheckUpkeeps(rootAt func(size uint64) (checkpoint.Hash, bool), givingUp ...checkpoint.Tree) *BadUpkeep {
	for _, r := range c.Records(1) {
		givingUp = slices.Concat(givingUp, r.Abandoned)
	}
	for _, r := range c.Records(1) {
		if r.Kind != Upkeep {
			continue
		}
		fenced := c.Epoch(r.Epoch - 1)
		bad := &BadUpkeep{Epoch: r.Epoch}
		within := fenced.answersIn(r, func(t checkpoint.Tree) bool {
			if slices.Contains(givingUp, t) {
				return true
			}
			if t.Size <= r.Head.Size {
				if root, known := rootAt(t.Size); !known || root == t.Root {
					return true
				}
			}
			if !slices.Contains(bad.Branches, t) {
				bad.Branches = append(bad.Branches, t)
			}
			return false
		})
		bad.Within = len(within.Witnesses)
		bad.Need = fenced.Config.Witnesses.Quorum
		if bad.Within < bad.Need {
			return bad
		}
	}
	return nil
}
