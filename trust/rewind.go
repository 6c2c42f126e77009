package trust

import (
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
)

// A backup from before the latest record cannot be proven under that record's head once the entries between them are lost:
// the proof takes their hashes. A recovery may then rewind the log. Its head is the backup's tree, and then blanks up to one
// entry past the latest record's head. So heads still grow, and every index that a record names keeps its meaning.

// Rewinds reports whether r gives up the head of the record before it.
func (r *Record) Rewinds() bool {
	return slices.ContainsFunc(r.Lost, func(h Hole) bool { return h.Hash == merkle.Blank })
}

// RewoundSize is the size of any head that rewinds e's log.
func (e *Epoch) RewoundSize() uint64 { return e.Record.Head.Size + 1 }

// A RewindPoint is a history from before an epoch's head, to which the next record may rewind the log.
type RewindPoint struct {
	checkpoint.Tree
	// Note shows that it was witnessed. It is nil for the head of a record.
	Note *checkpoint.Signed
}

// RewindPoints returns the heads of the records before e's, and those of the notes that were witnessed before e.
// It leaves out any whose end a record has given up.
func (e *Epoch) RewindPoints(notes ...*checkpoint.Signed) (points []RewindPoint) {
	var later []*Record
	add := func(p RewindPoint) {
		if p.Size > 0 && p.Size < e.Record.Head.Size && !slices.ContainsFunc(later, func(r *Record) bool { return r.leavesOut(p.Tree) }) {
			points = append(points, p)
		}
	}
	for next := e; next.before != nil; next = next.before {
		earlier := next.before
		later = append(later, next.Record)
		if !earlier.Record.Rewinds() {
			add(RewindPoint{Tree: earlier.Record.Head})
		}
		for _, note := range notes {
			if note == nil {
				continue
			}
			if tally, err := earlier.Tally(note); err == nil && tally.Witnessed && e.stillBelieves(earlier, tally.Witnesses) {
				add(RewindPoint{note.Tree, tally.Note})
			}
		}
	}
	return points
}

// leavesOut reports whether r shows that it went on without the last entry of an earlier tree.
func (r *Record) leavesOut(t checkpoint.Tree) bool {
	return t.Size > r.Head.Size || t.Size == r.Head.Size && t != r.Head || slices.Contains(r.Abandoned, t) ||
		slices.ContainsFunc(r.Lost, func(h Hole) bool { return h.First < t.Size && t.Size <= h.End })
}

// stillBelieves reports whether so many of an earlier epoch's witnesses are e's too that one of them is honest.
// Retired keys could otherwise sign any history, and date it back.
func (e *Epoch) stillBelieves(earlier *Epoch, witnesses []string) bool {
	return count(witnesses, func(name string) bool {
		_, role := e.CosignerByKey(earlier.members[name].Key)
		return role == Witness
	}) >= e.Config.Witnesses.Credible()
}

// pointsOf returns the points after which r, the record after e, has nothing but blanks.
func (e *Epoch) pointsOf(r *Record) (trees []checkpoint.Tree) {
	if !r.Rewinds() || r.Head.Size != e.RewoundSize() || len(r.Abandoned) == 0 {
		return nil
	}
	lost := slices.Clone(r.Lost)
	for earlier := e; earlier != nil; earlier = earlier.before { // A record does not repeat the blanks of an earlier one.
		lost = append(lost, earlier.Record.Lost...)
	}
	isKept := func(blank merkle.Subtree) bool {
		return !slices.Contains(lost, Hole{First: blank.First(), End: blank.End(), Hash: blank.Hash})
	}
	for _, p := range e.RewindPoints(r.Cosigned) {
		if !slices.ContainsFunc(merkle.Blanks(p.Size, r.Head.Size), isKept) {
			trees = append(trees, p.Tree)
		}
	}
	return trees
}
