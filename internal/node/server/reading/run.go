package reading

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A record can lie over any number of holdings, and an order or the import can leave it over those of
// several holders. An answer may name one holder for it only as far as it proves that holder's run.

// mostRunBytes is the size of proof past which the search for the ends of a run is given up.
const mostRunBytes = 4 << 20

// hasOneHolder reports whether the rules alone show that all of o is one holder's. Only a holder
// writes a record at its numbers, and every transfer drops a holding's own record.
func (o Object) hasOneHolder() bool {
	return o.Name.Kind == entry.KindHolding && (!o.Imported || o.Edited)
}

// runAround extends held, which is all id's, over id's adjoining numbers until it has reached both
// ends of each object or of the run. If that takes too long a proof, it returns what it has, and false.
func (r *Reading) runAround(held number.Range, id entry.HolderID, objects []Object) (run number.Range, ended bool) {
	// All of these ranges share a number, so each union is one range.
	run, within := held, held
	for _, o := range objects {
		if o.hasOneHolder() {
			run = number.Union(run, o.Range)[0]
		}
		within = number.Union(within, o.Range)[0]
	}
	run, lowEnded := r.extend(run, id, within.Below)
	run, highEnded := r.extend(run, id, within.Above)
	return run, lowEnded && highEnded
}

// extend is runAround for one side. beyond gives the numbers of interest on that side of a run.
// Pages only ascend, so it reads ever larger blocks next to the run, and stops at the first that
// does not lengthen it to the block's end. So a lookup reads little of other holders' holdings.
func (r *Reading) extend(run number.Range, id entry.HolderID, beyond func(number.Range) (number.Range, bool)) (_ number.Range, ended bool) {
	const growth = 4 // bits
	for bits := run.Family.Bits(); ; bits = max(0, bits-growth) {
		rest, more := beyond(run)
		if !more {
			return run, true
		}
		next := rest.First
		if rest.Last.Less(run.First) {
			next = rest.Last
		}
		block, _ := number.Prefix(run.Family, next, bits).Intersect(rest)
		own, ok := r.heldBy(id, block)
		if !ok {
			return run, false
		}
		runs := number.Union(append(own, run)...)
		run = runs[slices.IndexFunc(runs, run.Overlaps)]
		if !run.Contains(block) {
			return run, true
		}
		bits = min(bits, own[0].CommonBits())
	}
}

// heldBy returns id's holdings that overlap block, or false if the proof grows too long first.
func (r *Reading) heldBy(id entry.HolderID, block number.Range) (own []number.Range, ok bool) {
	for q := (&state.Query{Kind: state.QueryNumbers, Range: block}); q != nil; {
		if len(r.proof) > mostRunBytes {
			return nil, false
		}
		a := r.Ask(*q)
		for _, h := range holdingsIn(a) {
			if h.Holder == id {
				own = append(own, h.Range)
			}
		}
		q = a.Next
		if q != nil {
			q = &state.Query{Kind: q.Kind, Range: q.Range, After: q.After, Limit: state.MaxLimit}
		}
	}
	return own, true
}

// holdingsIn returns the holdings in an answer about numbers, be it one that contains them or a page.
func holdingsIn(a *state.Answer) []state.Holding {
	if a.Holding != nil {
		return []state.Holding{*a.Holding}
	}
	return a.Holdings
}
