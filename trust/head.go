package trust

import (
	"bytes"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/merkle"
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
	var prefixes []Prefix
	seen := map[checkpoint.Tree]bool{}
	for _, t := range trees {
		if seen[t] || t.Size == 0 || t.Size >= r.Head.Size {
			continue
		}
		seen[t] = true
		proof, err := merkle.ProveConsistency(head, t.Size, r.Head.Size)
		if err == nil && r.Head.Extends(t, proof) == nil {
			prefixes = append(prefixes, Prefix{t, proof})
		}
	}
	return prefixes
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
// branches that r gives up by name.
//
// A saved update was cosigned by a quorum, and two quorums share an honest
// witness, whose answer extends all that it cosigned. So a head that contains a
// quorum of answers holds every saved update.
func (e *Epoch) CheckHead(r *Record, prefixes []Prefix) (Within, error) {
	proven := map[checkpoint.Tree]bool{r.Head: true, checkpoint.EmptyTree(): true}
	for _, p := range prefixes {
		if err := r.Head.Extends(p.Tree, p.Proof); err != nil {
			return Within{}, fmt.Errorf("a proof of what the head contains fails: %w", err)
		}
		proven[p.Tree] = true
	}
	if !proven[e.Record.Head] {
		return Within{}, fmt.Errorf("the head is not proven to extend the head of epoch %d", e.Number)
	}
	within := e.answersIn(r, func(t checkpoint.Tree) bool { return proven[t] })
	counted := e.answersIn(r, func(t checkpoint.Tree) bool { return proven[t] || slices.Contains(r.Abandoned, t) })
	if need := e.Config.Witnesses.Quorum; len(counted.Witnesses) < need {
		return Within{}, fmt.Errorf("the head is proven to contain the answers of %d witnesses, and must contain %d", len(within.Witnesses), need)
	}
	return within, nil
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

// proofMark starts a line that carries one of a record's Proofs. To every other
// reader of a record, the line is a comment.
const proofMark = "#proof "

// MarshalDraft returns the file that trustees pass around: s, and after it any
// Proofs that they check before they sign.
func MarshalDraft(s Statement) []byte {
	file := s.Marshal()
	r, ok := s.(*Record)
	if !ok {
		return file
	}
	for _, p := range r.Proofs {
		file = fmt.Appendf(file, "%s%d %s", proofMark, p.Size, p.Root)
		for _, h := range p.Proof {
			file = fmt.Appendf(file, " %s", h)
		}
		file = append(file, '\n')
	}
	return appendBriefing(file, r.Briefing)
}

// readProofs returns the proofs that MarshalDraft wrote. A garbled line is only a
// comment, so CheckHead then misses that proof.
func readProofs(file []byte) (prefixes []Prefix) {
	for text := range bytes.Lines(file) {
		rest, ok := bytes.CutPrefix(bytes.TrimSpace(text), []byte(proofMark))
		if !ok {
			continue
		}
		l := &line{rest: string(rest)}
		p := Prefix{Tree: l.tree()}
		for l.rest != "" && l.err == nil {
			p.Proof = append(p.Proof, l.root())
		}
		if l.err == nil {
			prefixes = append(prefixes, p)
		}
	}
	return prefixes
}
