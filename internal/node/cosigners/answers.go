package cosigners

import (
	"cmp"
	"maps"
	"slices"

	"meridian.example/cadastre/trust"
)

// Answers are those to one fence, by cosigner. They only ever grow.
type Answers map[string]trust.Answer

// AnswersTo returns those of a list that are good answers to an order.
func AnswersTo(e *trust.Epoch, order *trust.Fence, list []trust.Answer) Answers {
	all := Answers{}
	for _, answer := range list {
		if e.CheckAnswer(order, answer) == nil {
			answer.Escrow = e.EscrowOf(answer.Tree, answer.Escrow)
			all.Add(answer)
		}
	}
	return all
}

// Add takes answers that have been checked. A cosigner's first one stands, and gains the escrowed note of any later copy.
func (all Answers) Add(more ...trust.Answer) {
	for _, answer := range more {
		if first, had := all[answer.Cosigner]; !had || first.Tree == answer.Tree && first.Escrow == nil {
			all[answer.Cosigner] = answer
		}
	}
}

// Sorted lists them in order of name.
func (all Answers) Sorted() []trust.Answer {
	return slices.SortedFunc(maps.Values(all), func(x, y trust.Answer) int { return cmp.Compare(x.Cosigner, y.Cosigner) })
}
