package reconcile

import (
	"maps"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/routes"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// Replacing a record takes several changes, and a leader takes or refuses each by itself. So steps
// are tied together where they work on the same numbers in the same layer, and none goes without the rest.

type layer int

const (
	rowLayer     layer = iota // who holds the numbers, and which of the holding's own records lie there
	createdLayer              // the assignments that are created
	deletedLayer              // the whole assignments that are deleted or cut
	remnantLayer              // the same, for assignments that had lost a part already
	pageLayer                 // the pages of AS sets, and the sets that name them
	movedLayer                // the numbers of a transfer, whose records are all written for the new holder
	layers
)

type tie struct {
	layer
	number.Range
}

// tiesOf returns the ties of an operation that is about to be tried.
func (t *trial) tiesOf(op entry.Op) []tie {
	switch op := op.(type) {
	case *entry.Transfer:
		return []tie{{rowLayer, op.Range}, {movedLayer, op.Range}}
	case *entry.AddNumbers:
		return []tie{{rowLayer, op.Range}, {movedLayer, op.Range}}
	case *entry.RecordOp:
		if op.Name.Kind == entry.KindHolding {
			return t.tiesOfOwnRecord(op)
		}
		return t.tiesOfAssignment(op)
	}
	return nil
}

func (t *trial) tiesOfAssignment(op *entry.RecordOp) []tie {
	if op.Action == entry.CodeEditRecord {
		return nil
	}
	if op.Action == entry.CodeCreateRecord {
		return []tie{{createdLayer, op.Name.Range}}
	}
	ties := []tie{{remnantLayer, op.Name.Range}}
	if _, whole := t.wholeRecord(op.Name); whole {
		ties[0].layer = deletedLayer
	}
	if !t.hasMoved { // the deletion only makes way for a transfer
		ties = append(ties, tie{rowLayer, op.Addresses})
	}
	return ties
}

func (t *trial) tiesOfOwnRecord(op *entry.RecordOp) (ties []tie) {
	numbers := op.Name.Range
	cell, _ := t.wholeRecord(op.Name)
	before, after := cell.Fields.Map(), map[string]string{}
	if op.Action == entry.CodeEditRecord {
		maps.Copy(after, before)
	}
	maps.Insert(after, op.Fields.All())
	after = difference(nil, after)
	// A record with only routes may lie across any row, so it replaces none.
	wasRow := len(t.liveIn(op.Name, numbers)) > 0 && !t.Record(op.Name).OnlyRouting(op.Name)
	isRow := op.Action != entry.CodeDeleteRecord && !routes.IsRoutingRecord(op.Name.Kind, maps.Keys(after))
	if wasRow != isRow || isRow && op.Action == entry.CodeCreateRecord {
		ties = append(ties, tie{rowLayer, numbers})
	}
	for field, value := range difference(before, after) {
		if routes.IsPageField(field) {
			ties = append(ties, tie{pageLayer, numbers})
		} else if numbers.Family == number.ASN && routes.IsField(field) {
			ties = slices.Concat(ties, pagesIn(numbers, field, before[field]), pagesIn(numbers, field, value))
		}
	}
	return ties
}

func pagesIn(owner number.Range, field, value string) (ties []tie) {
	for _, set := range routingOf(owner, map[string]string{field: value}).Sets {
		for _, page := range set.AllPages() {
			ties = append(ties, tie{pageLayer, page.At})
		}
	}
	return ties
}

// stuckBehind returns a test of whether a tie must wait for those of changes that are not made.
func stuckBehind(refused []tie) func(tie) bool {
	var ranges [layers][]number.Range
	for _, t := range refused {
		ranges[t.layer] = append(ranges[t.layer], t.Range)
	}
	var stuck [layers][]holding
	for l := range stuck {
		stuck[l] = unionOf(slices.Clone(ranges[l]))
	}
	return func(t tie) bool {
		meets := func(l layer) bool { return len(spans.Overlapping(stuck[l], t.Range)) > 0 }
		switch t.layer {
		case createdLayer: // a new assignment takes nothing away, so it waits only for one that may not nest with it
			crosses := func(r number.Range) bool { return r.Overlaps(t.Range) && !r.Contains(t.Range) && !t.Contains(r) }
			return meets(remnantLayer) || meets(deletedLayer) && slices.ContainsFunc(ranges[deletedLayer], crosses)
		case deletedLayer, remnantLayer:
			return meets(createdLayer) || meets(deletedLayer) || meets(remnantLayer)
		default:
			return meets(t.layer)
		}
	}
}

// tiedTo reports for each step whether it is tied to changes that were refused, directly or through other steps.
func tiedTo(refused []tie, steps []Step) []bool {
	tied := make([]bool, len(steps))
	for len(refused) > 0 {
		isStuck := stuckBehind(refused)
		refused = nil
		for i, step := range steps {
			record, isRecord := step.Op.(*entry.RecordOp)
			if !tied[i] && (slices.ContainsFunc(step.ties, isStuck) || isRecord && isStuck(tie{movedLayer, record.Name.Range})) {
				tied[i], refused = true, append(refused, step.ties...)
			}
		}
	}
	return tied
}

// withhold takes out the steps that are refused, and all from the first on that are tied to those or to other refused changes.
func (p *Plan) withhold(first int, refused []tie, isRefused map[int]bool) {
	var steps []Step
	moves := 0
	for i, tied := range append(make([]bool, first), tiedTo(refused, p.Steps[first:])...) {
		switch {
		case isRefused[i]:
		case tied:
			p.Waiting++
		default:
			if steps = append(steps, p.Steps[i]); i < p.Moves {
				moves++
			}
		}
	}
	p.Steps, p.Moves = steps, moves
}

// Holds are the operators' pause and holds, of which the state knows nothing.
type Holds interface {
	Refusal(c *entry.Change, now time.Time) error
}

// Heed counts as refused the steps that the operators hold back, and has those wait that are tied to them.
func (p *Plan) Heed(holds Holds, keys []*sig.PrivateKey, now time.Time) {
	signatures := make([]entry.Signature, len(keys))
	for i, key := range keys {
		signatures[i].Key = key.Public()
	}
	var ties []tie
	isRefused := map[int]bool{}
	for i, step := range p.Steps {
		if err := holds.Refusal(&entry.Change{Op: step.Op, Signatures: signatures[:step.Signers]}, now); err != nil {
			p.Refused = append(p.Refused, describeRefusal(step.Op, err))
			ties, isRefused[i] = append(ties, step.ties...), true
		}
	}
	p.withhold(0, ties, isRefused)
}
