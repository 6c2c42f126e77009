package trust

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
)

// A backup from before the latest record cannot be proven under that record's head once the entries between them are lost:
// the proof takes their hashes. A recovery may then rewind the log. Its head is the backup's tree, and then blanks up to one
// entry past the latest record's head. So heads still grow, and every index that a record names keeps its meaning.
//
// The rule has two parts, which docs/spec/trust.md states with their argument. The form of the head is for every reader, and
// rests on the records and one proof. The evidence that the kept tree is part of the registry's history is for the trustees.

// IsBlank reports whether even the hash of these entries is lost.
func (h Hole) IsBlank() bool { return h.Hash == merkle.Blank }

func (h Hole) has(index uint64) bool { return h.First <= index && index < h.End }

// Rewinds reports whether r gives up the head of the record before it.
func (r *Record) Rewinds() bool { return slices.ContainsFunc(r.Lost, Hole.IsBlank) }

// LostRanges is Lost for people to read: blanks that touch are one range.
func (r *Record) LostRanges() (ranges []Hole) {
	for _, h := range r.Lost {
		if n := len(ranges) - 1; n >= 0 && h.IsBlank() && ranges[n].IsBlank() && ranges[n].End == h.First {
			ranges[n].End = h.End
		} else {
			ranges = append(ranges, h)
		}
	}
	return ranges
}

// A RewindPoint is a history from before an epoch's head, with the evidence that this head extends it.
type RewindPoint struct {
	checkpoint.Tree
	// Record is the epoch of a record whose head is the point, or holds it by the word of the Witnesses. It is 0 with no evidence.
	Record uint64
	// Witnesses are in office. They cosigned the point or an extension of it, and then answered within that record's head.
	Witnesses []string
	// Note has their cosignatures, unless their word was taken from the checkpoints that they retain.
	Note *checkpoint.Signed
}

// Travels reports whether a draft can carry the evidence, so that a trustee can check it offline.
func (p RewindPoint) Travels() bool { return p.Note != nil || len(p.Witnesses) == 0 }

// Word says on whose word the point is part of the registry's history. It is "" with no evidence.
func (p RewindPoint) Word() string {
	switch {
	case p.Record == 0:
		return ""
	case len(p.Witnesses) == 0:
		return fmt.Sprintf("the trustees who signed it as the head of epoch %d's record", p.Record)
	}
	return fmt.Sprintf("%d witnesses in office (%s), who cosigned it before their answers in epoch %d's record", len(p.Witnesses), strings.Join(p.Witnesses, ", "), p.Record)
}

// RewindPoints returns those that the records before e's, and the notes, give. A note may be nil, or of any epoch.
func (e *Epoch) RewindPoints(notes ...*checkpoint.Signed) (points []RewindPoint) {
	for closed := e.before; closed != nil; closed = closed.before {
		if r := closed.Record; e.stillHolds(r.Head, closed.Number) {
			points = append(points, RewindPoint{Tree: r.Head, Record: r.Epoch})
		}
		for _, note := range notes {
			if note == nil {
				continue
			}
			tally, err := closed.Tally(note)
			if err != nil {
				continue
			}
			var signers []Cosigner
			for _, name := range tally.Witnesses {
				signers = append(signers, closed.members[name].Cosigner)
			}
			if p, ok := e.RewindPointOf(note.Tree, closed.Number, signers); ok {
				p.Note = tally.Note
				points = append(points, p)
			}
		}
	}
	return points
}

// RewindPointOf reports whether a tree is a point, given the witnesses who are shown to have cosigned it, or an
// extension of it, under the record of a closed epoch.
//
// Their signatures alone show nothing. Retired keys can sign any history and date it back, and an honest witness
// that missed the fence will sign it too. But one that answered the fence signed nothing afterwards, and its answer extends
// all that it signed before. So the tree lies in the closing record's head if one honest signer's answer does.
func (e *Epoch) RewindPointOf(t checkpoint.Tree, epoch uint64, signers []Cosigner) (_ RewindPoint, ok bool) {
	next := e
	for next.before != nil && next.before.Number != epoch {
		next = next.before
	}
	closed, closing := next.before, next.Record
	if closed == nil || closing.Rewinds() || t.Size <= closed.Record.Head.Size || !e.stillHolds(t, epoch) {
		return RewindPoint{}, false
	}
	var atHead, shorter []string
	for _, a := range closing.Answers {
		w := closed.members[a.Cosigner]
		inOffice, role := e.CosignerByKey(w.Key)
		switch signed := slices.ContainsFunc(signers, func(s Cosigner) bool { return s.Key == w.Key }); {
		case !signed || w.role != Witness || role != Witness || a.Tree.Size < t.Size || a.Tree.Size == t.Size && a.Tree != t:
		case a.Tree == closing.Head:
			atHead = append(atHead, inOffice.Name)
		case a.Tree.Size < closing.Head.Size && !closing.names(a.Tree):
			shorter = append(shorter, inOffice.Name)
		}
	}
	p := RewindPoint{Tree: t, Record: closing.Epoch, Witnesses: atHead}
	need := max(e.Config.Witnesses.Credible(), closed.Config.Witnesses.Credible())
	// Trustees of the releases that wrote version 1 may have signed with no proof of what the head contains.
	if len(atHead) < need && closing.V2 {
		p.Witnesses, need = slices.Concat(atHead, shorter), need+closed.mayLieOutside(closing)
	}
	return p, len(p.Witnesses) >= need
}

// names reports whether r leaves a branch out by name.
func (r *Record) names(t checkpoint.Tree) bool {
	return slices.Contains(r.Abandoned, t) || slices.Contains(r.Unsaved, t)
}

// mayLieOutside bounds how many of the witnesses' shorter answers in r, the record after e, are outside
// its head without being named. Its trustees saw proof that a quorum's answers are within the head, or named.
func (e *Epoch) mayLieOutside(r *Record) int {
	possible := e.answersIn(r, func(t checkpoint.Tree) bool { return t.Size < r.Head.Size || t == r.Head || r.names(t) })
	return max(0, len(possible.Witnesses)-e.Config.Witnesses.Quorum)
}

// stillHolds reports whether a tree of an earlier epoch is shorter than e's head, and no record since shows that it went on without its end.
func (e *Epoch) stillHolds(t checkpoint.Tree, epoch uint64) bool {
	if t.Size == 0 || t.Size >= e.Record.Head.Size {
		return false
	}
	for at := e; at != nil; at = at.before {
		r := at.Record
		if slices.ContainsFunc(r.Lost, func(h Hole) bool { return h.has(t.Size-1) && (at.Number > epoch || h.IsBlank()) }) {
			return false
		}
		if at.Number > epoch && (t.Size > r.Head.Size || t.Size == r.Head.Size && t != r.Head || r.names(t)) {
			return false
		}
	}
	return true
}

// KeptSize returns how many entries r, a record after e that rewinds, keeps: those before the blanks with which its head ends.
// A record does not repeat the blanks of an earlier one.
func (e *Epoch) KeptSize(r *Record) uint64 {
	size, blanks := r.Head.Size, e.blanksUpTo(r)
	for {
		i := slices.IndexFunc(blanks, func(h Hole) bool { return h.has(size - 1) })
		if i < 0 {
			return size
		}
		size = blanks[i].First
	}
}

func (e *Epoch) blanksUpTo(r *Record) []Hole {
	lost := slices.Clone(r.Lost)
	for at := e; at != nil; at = at.before {
		lost = append(lost, at.Record.Lost...)
	}
	return slices.DeleteFunc(lost, func(h Hole) bool { return !h.IsBlank() })
}

// checkRewind checks the form of the head of r, a record after e that rewinds. It returns the kept tree, with such evidence as r has.
func (e *Epoch) checkRewind(r *Record, prefixes []Prefix) (*RewindPoint, error) {
	floor, size := e.Record.Head.Size, e.KeptSize(r)
	if r.Head.Size != floor+1 || size == 0 || size >= floor || len(r.Abandoned) == 0 || len(r.Unsaved) > 0 || r.Escrow != nil {
		return nil, fmt.Errorf("a rewind is a cut that keeps some of the first %d entries, and has blanks from there to entry %d", floor, floor)
	}
	blanks, listed := merkle.Blanks(size, r.Head.Size), e.blanksUpTo(r)
	var want []Hole
	for _, b := range blanks {
		want = append(want, Hole{First: b.First(), End: b.End(), Hash: b.Hash})
	}
	isStray := func(h Hole) bool { return (h.IsBlank() || h.End > size) && !slices.Contains(want, h) }
	if slices.ContainsFunc(r.Lost, isStray) || slices.ContainsFunc(want, func(h Hole) bool { return !slices.Contains(listed, h) }) {
		return nil, fmt.Errorf("the ranges that it gives up from entry %d on are not the blanks of a rewind", size)
	}
	i := slices.IndexFunc(prefixes, func(p Prefix) bool { return p.Size == size })
	if i < 0 {
		return nil, fmt.Errorf("the head rewinds the log, and no proof shows its first %d entries", size)
	}
	kept := prefixes[i]
	edge, ok := merkle.EdgeInProof(kept.Proof, size, kept.Root, r.Head.Size)
	if !ok || edge.Padded(r.Head.Size) != r.Head.Root {
		return nil, errors.New("the head rewinds the log, and is not the kept tree followed by blanks")
	}
	for _, p := range e.RewindPoints(r.Cosigned) {
		if p.Tree == kept.Tree {
			return &p, nil
		}
	}
	return &RewindPoint{Tree: kept.Tree}, nil
}
