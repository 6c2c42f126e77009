package disputes

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A Step is what the trustees add to a ruling at one time, beside disputes.
type Step struct {
	// Stolen gives no key two starts.
	Stolen []rules.Theft
	// Except has, for each item, the entries at which its key's signature is genuine.
	Except []rules.Theft
	Void   []rules.Void
	// TakenBack is what they took back earlier, which no dispute brings back.
	TakenBack ruling.TakenBack
}

// Amend adds the trustees' step and the accepted statements to a draft, and returns the voids of both.
// c is the case under the draft as it was. The order is that of authority: the trustees, earlier
// recoveries, what holders disown, and what they confirm. Each decides only what those before it have left open.
func (all Statements) Amend(draft *ruling.Draft, step Step, c explain.Case) ([]rules.Void, error) {
	var disowned []ruling.Disowned
	for _, st := range all.accepted() {
		disowned = append(disowned, st.disowned...)
		for _, theft := range st.Ruling.Stolen {
			if !step.TakenBack.BarsTheft(theft.Key, theft.From) {
				draft.DateBack(theft.Key, theft.From, c.Ruling)
			}
		}
	}
	for _, theft := range step.Stolen {
		draft.SetStolen(theft.Key, theft.From, c.Dates...)
	}
	draft.AddVoids(step.Void...)
	for _, item := range step.Except {
		switch theft := draft.TheftOf(item.Key); {
		case theft == nil:
			return nil, fmt.Errorf("--except: the ruling does not have %s as stolen", item.Key)
		case theft.From != nil && slices.Min(item.Except) < *theft.From:
			return nil, fmt.Errorf("--except: the theft of %s only begins at entry %d, after entry %d: check both", item.Key, *theft.From, slices.Min(item.Except))
		}
		if leftOut := draft.Except(item.Key, item.Except...); len(leftOut) > 0 {
			return nil, fmt.Errorf(`--except: the ruling undoes %s whoever signed: to reverse that, first take it out of "void" and "disowned" in the file`, explain.Entries(leftOut))
		}
	}
	draft.KeepCertified(c.Chain().Effects(), c.Ruling)
	confirm := func(key sig.PublicKey, indexes []uint64) {
		draft.Confirm(key, slices.DeleteFunc(slices.Clone(indexes), step.TakenBack.BarsException))
	}
	voids := slices.Concat(step.Void, draft.Disown(disowned, step.TakenBack))
	for _, st := range all.accepted() {
		for _, theft := range st.Ruling.Stolen {
			confirm(theft.Key, theft.Except)
		}
		for key, indexes := range st.genuine {
			confirm(key, indexes)
		}
	}
	return voids, nil
}

// Beyond returns the step without each start that a draft already has, unless the trustees moved it there.
// Such a flag may only be left on the command line, and is then no decision against a dispute that is new.
func (s Step) Beyond(draft *ruling.Draft) Step {
	s.Stolen = slices.DeleteFunc(slices.Clone(s.Stolen), func(given rules.Theft) bool {
		old := draft.TheftOf(given.Key)
		return old != nil && !old.Postponed && old.From != nil && *old.From == given.From
	})
	return s
}

func (all Statements) accepted() Statements {
	return slices.DeleteFunc(slices.Clone(all), func(st *Statement) bool { return !st.isAccepted })
}

// CautionIfOverruled tells where the amended draft says the opposite of an accepted statement by a decision of an
// earlier step, and counts those statements. Only a person knows whether the trustees or the statement came later.
// Where the step itself decides against one, that is only a caution.
func (all Statements) CautionIfOverruled(draft *ruling.Draft, step Step) (overruled int) {
	excepted, opposed := map[uint64]bool{}, map[uint64]bool{}
	for _, item := range step.Except {
		for _, index := range item.Except {
			excepted[index] = true
		}
	}
	for _, void := range step.Void {
		opposed[void.Index] = true
	}
	for _, st := range all.accepted() {
		for _, change := range st.disowned {
			opposed[change.Index] = true
		}
	}
	decisions := draft.Decisions()
	for _, st := range all.accepted() {
		var found, decided []string
		for _, theft := range st.dispute.Stolen {
			ruled := draft.TheftOf(theft.Key)
			isBarred := step.TakenBack.BarsTheft(theft.Key, theft.From)
			isGiven := slices.ContainsFunc(step.Stolen, func(t rules.Theft) bool { return t.Key == theft.Key })
			switch {
			case ruled == nil && isBarred:
				found = append(found, fmt.Sprintf("the trustees took this theft back: give --stolen %s@%d if this file is right, or else leave the file out", theft.Key, theft.From))
			case ruled == nil || !ruled.Postponed && !isBarred || ruled.From != nil && *ruled.From <= theft.From:
			case isGiven:
				decided = append(decided, fmt.Sprintf("--stolen overrules it: it calls %s stolen from entry %d", explain.ShortKey(theft.Key), theft.From))
			default:
				found = append(found, fmt.Sprintf("the trustees chose a later start for a theft: give --stolen %s@%d if this file is right, or else their --stolen again", theft.Key, theft.From))
			}
		}
		for _, change := range st.disowned {
			if excepted[change.Index] {
				decided = append(decided, fmt.Sprintf("--except overrules it: it disowns entry %d", change.Index))
			} else if decisions[change.Index] == findings.Keep {
				found = append(found, fmt.Sprintf("the ruling keeps entry %d: give --void %[1]d if this file is right, or else --except for it", change.Index))
			} else if decisions[change.Index] == "" && step.TakenBack.BarsVoid(change.Index) {
				found = append(found, fmt.Sprintf("the trustees took back the undoing of entry %d: give --void %[1]d if this file is right, "+
					"or else leave the file out, and give --except for it if a theft now takes it", change.Index))
			}
		}
		for _, index := range st.Confirmed {
			if decisions[index] == findings.Void && !opposed[index] {
				found = append(found, fmt.Sprintf("the ruling undoes entry %d: give --except for it if this file is right, or else --void %[1]d", index))
			} else if decisions[index] == "" && step.TakenBack.BarsException(index) {
				found = append(found, fmt.Sprintf("the trustees took back the exception of entry %d: give --except for it if this file is right, or else leave the file out", index))
			}
		}
		for i := range found {
			found[i] = "OVERRULED: " + found[i]
		}
		// These come first, since the list may be shortened.
		st.Cautions = slices.Concat(found, decided, st.Cautions)
		overruled += min(1, len(found))
	}
	return overruled
}
