package gate

import (
	"net/http"
	"slices"

	"meridian.example/cadastre/trust"
)

// One trustee's key is enough for two records of an epoch to be approved, and they can split
// the cosigners so that neither opens. The trustees then fence one of them, and go on from it.
// A gate that took the other, its rival, answers that fence and takes the record after it.
//
// It never cosigns under the rival, so at most one of the two opens. And it goes along only if
// it has cosigned no change under its own record. A saved update and the next epoch's opening
// each take a quorum, and those share an honest witness, so they cannot both happen.

// rivalLine returns the chain that the records lead to, if they hold another record for the
// gate's newest epoch. It returns nil if they do not.
func (g *Gate) rivalLine(b trust.Bundle) (*trust.Chain, error) {
	own := g.Chain.Current()
	if own.Number == 1 {
		return nil, nil
	}
	for _, r := range b.Records {
		if r.Epoch == own.Number && r.Digest() == own.Digest {
			return nil, nil
		}
		if r.Epoch == own.Number {
			return g.takeRival(b)
		}
		if r.Epoch == own.Number+1 && r.Previous != own.Digest {
			return nil, conflict(own.Number - 1) // the sender starts again with the rival
		}
	}
	if f := b.Fence; f != nil && f.Epoch == own.Number && f.Record != own.Digest {
		return nil, conflict(own.Number - 1)
	}
	return nil, nil
}

func (g *Gate) takeRival(b trust.Bundle) (*trust.Chain, error) {
	own := g.Chain.Current()
	line, err := g.Chain.UpTo(own.Number - 1).Extend(b.Records...)
	if err != nil {
		return nil, Refuse(http.StatusForbidden, "%v", err)
	}
	// The trustees of the epoch before may be retired, and their keys loose. So those of the
	// gate's own record must agree.
	var decision trust.Statement
	if next := line.Epoch(own.Number + 1); next != nil {
		decision = next.Record
	} else if b.Fence != nil && line.Current().CheckFence(b.Fence) == nil {
		decision = b.Fence
	}
	if decision == nil || own.Config.Approved(decision) != nil {
		return nil, Refuse(http.StatusForbidden, "record of epoch %d: %v", own.Number, trust.ErrOtherRecord)
	}
	if g.Last.Size > openingSize(own.Record) {
		return nil, Refuse(http.StatusForbidden, "record of epoch %d: %v, and changes were cosigned under it", own.Number, trust.ErrOtherRecord)
	}
	// The opening is the first checkpoint to save an open round at the end of the record's head.
	kept := line.Epoch(own.Number).Record.Head
	if g.Last.Size <= own.Record.Head.Size || kept == own.Record.Head || kept.Size > own.Record.Head.Size || quorumLeft(own, line) {
		return line, nil
	}
	if kept.Size < own.Record.Head.Size {
		return nil, Refuse(http.StatusForbidden, "record of epoch %d: %v, and its opening was cosigned, which may have saved more than the other's head holds: go on from the record with the longer head", own.Number, trust.ErrOtherRecord)
	}
	// Neither head is the longer. An answer to the fence binds the gate to nothing, but it
	// takes the next record only if the trustees say there that its own head is lost.
	if next, isRecord := decision.(*trust.Record); isRecord && !slices.Contains(next.Abandoned, own.Record.Head) {
		return nil, Refuse(http.StatusForbidden, "record of epoch %d: %v, and its opening was cosigned, which may have saved a head that the next record does not give up", own.Number, trust.ErrOtherRecord)
	}
	return line, nil
}

// quorumLeft reports whether a record of line proves that a quorum of own's witnesses has cosigned
// on that line, past the point where it parts from own. That quorum shares an honest witness with any
// that cosigned own's opening. So the opening saved nothing, or that witness left it by the rules above.
func quorumLeft(own *trust.Epoch, line *trust.Chain) bool {
	for _, r := range line.Records(own.Number) {
		fenced, left := line.Epoch(r.Epoch-1), 0
		for _, a := range r.Answers {
			cosigner, _ := fenced.Cosigner(a.Cosigner)
			if _, role := own.CosignerByKey(cosigner.Key); role == trust.Witness && a.Tree != fenced.Record.Head {
				left++
			}
		}
		if left >= own.Config.Witnesses.Quorum {
			return true
		}
	}
	return false
}

// AnswerRival returns the unsigned answer to a bundle's order, if that closes a rival of the
// gate's newest record. The answer says that the gate signed nothing under it, which stays true.
func (g *Gate) AnswerRival(b trust.Bundle) (_ trust.Answer, isRival bool, _ error) {
	line, err := g.rivalLine(b)
	if line == nil || line.Current().Number != g.Chain.Current().Number {
		return trust.Answer{}, false, err
	}
	rival := New(g.Key, line)
	rival.Fence = b.Fence
	answer, err := rival.Answer(b.Fence)
	return answer, true, err
}
