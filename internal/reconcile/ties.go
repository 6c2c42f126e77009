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
	rowLayer        layer = iota // who holds the numbers, and which of the holding's own records lie there
	assignmentLayer              // which assignments lie there
	pageLayer                    // the pages of AS sets, and the sets that name them
	movedLayer                   // the numbers of a transfer, whose records are all written for the new holder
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
		switch {
		case op.Name.Kind == entry.KindHolding:
			return t.tiesOfOwnRecord(op)
		case !t.hasMoved: // it only makes way for a transfer
			return []tie{{assignmentLayer, op.Name.Range}, {rowLayer, op.Addresses}}
		case op.Action != entry.CodeEditRecord:
			return []tie{{assignmentLayer, op.Name.Range}}
		}
	}
	return nil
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
	if op.Action != entry.CodeEditRecord || routes.IsRoutingRecord(op.Name.Kind, maps.Keys(before)) != routes.IsRoutingRecord(op.Name.Kind, maps.Keys(after)) {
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

// tiedTo reports for each step whether it is tied to changes that were refused, directly or through other steps.
func tiedTo(refused []tie, steps []Step) []bool {
	tied := make([]bool, len(steps))
	for len(refused) > 0 {
		var ranges [layers][]number.Range
		for _, t := range refused {
			ranges[t.layer] = append(ranges[t.layer], t.Range)
		}
		var stuck [layers][]holding
		for l := range stuck {
			stuck[l] = unionOf(ranges[l])
		}
		isStuck := func(t tie) bool { return len(spans.Overlapping(stuck[t.layer], t.Range)) > 0 }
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

// withhold takes out the steps that are refused, and all that are tied to those or to other refused changes.
func (p *Plan) withhold(refused []tie, isRefused map[int]bool) {
	var steps []Step
	moves := 0
	for i, tied := range tiedTo(refused, p.Steps) {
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
	p.withhold(ties, isRefused)
}
