package reconcile

import (
	"maps"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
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
	gainedLayer               // the routes and domains that a record gains
	lostLayer                 // those that it loses
	layers
)

type tie struct {
	layer
	number.Range
	// field is that of a route or domain. One of another origin is no successor.
	field string
}

// tiesOf returns the ties of an operation that is about to be tried.
func (t *trial) tiesOf(op entry.Op) []tie {
	switch op := op.(type) {
	case *entry.Transfer:
		return append(t.routesEndedBy(op), tie{layer: rowLayer, Range: op.Range}, tie{layer: movedLayer, Range: op.Range})
	case *entry.AddNumbers:
		return []tie{{layer: rowLayer, Range: op.Range}, {layer: movedLayer, Range: op.Range}}
	case *entry.RecordOp:
		if rules.IsSetChange(t.Meta(), op) { // it takes effect whole, and replaces nothing else
			return nil
		}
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
		return []tie{{layer: createdLayer, Range: op.Name.Range}}
	}
	ties := []tie{{layer: remnantLayer, Range: op.Name.Range}}
	if _, whole := t.wholeRecord(op.Name); whole {
		ties[0].layer = deletedLayer
	}
	if !t.hasMoved { // the deletion only makes way for a transfer
		ties = append(ties, tie{layer: rowLayer, Range: op.Addresses})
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
		ties = append(ties, tie{layer: rowLayer, Range: numbers})
	}
	for field, value := range difference(before, after) {
		switch {
		case field == routes.FieldAliases:
			ties = append(ties, shortNameTies(gainedLayer, value, before[field])...)
		case !routes.IsField(field):
		case routes.IsPageField(field):
			ties = append(ties, tie{layer: pageLayer, Range: numbers})
		case numbers.Family == number.ASN:
			ties = slices.Concat(ties, pagesIn(numbers, field, before[field]), pagesIn(numbers, field, value))
		case value == "":
			ties = append(ties, tie{lostLayer, numbers, field})
		default:
			ties = append(ties, tie{gainedLayer, numbers, field})
		}
	}
	return ties
}

func pagesIn(owner number.Range, field, value string) (ties []tie) {
	for _, set := range routingOf(owner, map[string]string{field: value}).Sets {
		for _, page := range set.AllPages() {
			ties = append(ties, tie{layer: pageLayer, Range: page.At})
		}
	}
	return ties
}

// stuckBehind returns a test of whether a tie must wait for those of changes that are not made.
func stuckBehind(refused []tie) func(tie) bool {
	var ranges [layers][]number.Range
	gained := map[string][]number.Range{}
	for _, t := range refused {
		if t.layer == gainedLayer {
			gained[t.field] = append(gained[t.field], t.Range)
		} else if t.layer != lostLayer { // a route that stays is in nobody's way
			ranges[t.layer] = append(ranges[t.layer], t.Range)
		}
	}
	successors := map[string][]holding{}
	for field, numbers := range gained {
		successors[field] = unionOf(numbers)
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
		case lostLayer:
			return len(spans.Overlapping(successors[t.field], t.Range)) > 0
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
			if !tied[i] && (slices.ContainsFunc(step.ties, isStuck) || isRecord && isStuck(tie{layer: movedLayer, Range: record.Name.Range})) {
				tied[i], refused = true, append(refused, step.ties...)
			}
		}
	}
	return tied
}

// tiedOnceMoved is tiedTo for a plan whose transfers are all made. What a sale has left
// of a record then lies only at the numbers where it is deleted.
func (p *Plan) tiedOnceMoved(refused []tie) []bool {
	var steps []Step
	for _, step := range p.Steps[p.Moves:] {
		if op, ok := step.Op.(*entry.RecordOp); ok && op.Action == entry.CodeDeleteRecord {
			step.ties = slices.Clone(step.ties)
			for i := range step.ties {
				step.ties[i].Range = op.Addresses
			}
		}
		steps = append(steps, step)
	}
	return append(make([]bool, p.Moves), tiedTo(refused, steps)...)
}

// stuckWith is stuckBehind for the refused changes together with the steps that wait for them.
func stuckWith(refused []tie, steps []Step, waits []bool) func(tie) bool {
	all := slices.Clone(refused)
	for i, step := range steps {
		if waits[i] {
			all = append(all, step.ties...)
		}
	}
	return stuckBehind(all)
}

// withhold takes out the steps that are refused or must wait.
func (p *Plan) withhold(refused []tie, waits []bool, isRefused map[int]bool) {
	isStuck := stuckWith(refused, p.Steps, waits)
	var steps []Step
	preparations, moves := 0, 0
	for i, tied := range waits {
		switch {
		case isRefused[i]:
		case tied:
			p.Waiting++
			if part, ok := p.withdrawal(p.Steps[i], isStuck); ok {
				steps = append(steps, part)
			}
		default:
			steps = append(steps, p.Steps[i])
		}
		if i < p.preparations {
			preparations = len(steps)
		}
		if i < p.Moves {
			moves = len(steps)
		}
	}
	p.Steps, p.preparations, p.Moves = steps, preparations, moves
}

// Holds are the operators' pause and holds, of which the state knows nothing.
type Holds interface {
	Refusal(c *entry.Change, now time.Time, unrouted ...number.Range) error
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
		if err := holds.Refusal(&entry.Change{Op: step.Op, Signatures: signatures[:step.Signers]}, now, step.unrouted...); err != nil {
			p.Refused = append(p.Refused, describeRefusal(step.Op, err))
			ties, isRefused[i] = append(ties, step.ties...), true
		}
	}
	p.withhold(ties, tiedTo(ties, p.Steps), isRefused)
}
