package verdict

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// Skip is an entry that did not apply cleanly. An entry that is not a change
// has a nil Op and the fault rules.Malformed.
type Skip struct {
	Index   uint64
	ID      entry.ID
	Op      entry.Op
	Outcome rules.Outcome
	// Rules is the version of the rules to judge it by, or 0 for the newest.
	Rules uint64
}

// Judge turns skips, given in log order, into verdicts.
//
// Each skipped change leaves claims: the things that it would have provided.
// A later change is Dependent only if everything it lacked is claimed, and it
// relies on the latest claim on each. Merely touching what a forger touched
// fails no condition, so it is never a ground. The zero Judge is ready.
type Judge struct {
	facts    map[fact]claim
	holdings map[entry.HolderID]*spans.Map[uint64]
	records  map[entry.Name]*spans.Map[uint64]
}

// fact is something about a holder that a change may need.
type fact struct {
	kind   factKind
	holder entry.HolderID
	key    sig.PublicKey
	role   entry.Roles
}

type factKind uint8

const (
	holderExists factKind = iota
	contactExists
	contactHasRole
	thresholdIs
)

type claim struct {
	index uint64
	need  uint8 // of a threshold
	// shadowed is set once a skipped change would have overridden the claim.
	shadowed bool
}

// Next judges s. earlier is the verdict of an earlier recovery on the same
// entry, or nil. What that one skipped stays skipped.
func (j *Judge) Next(s *Skip, earlier *Verdict) Verdict {
	v := Verdict{Index: s.Index, ID: s.ID}
	if earlier != nil && (!earlier.Partly() || s.Outcome.Clean()) {
		v = *earlier
	} else {
		j.classify(s, &v)
		if s.Outcome.Effect {
			for _, m := range s.Outcome.Misses {
				v.Skipped = number.Extend(v.Skipped, m.Range)
			}
			if earlier != nil {
				v.Skipped = number.Union(slices.Concat(v.Skipped, earlier.Skipped)...)
			}
		}
	}
	j.Claim(s.Op, &v)
	return v
}

func (j *Judge) classify(s *Skip, v *Verdict) {
	explained := false
	switch v.Fault = s.Outcome.Fault; v.Fault {
	case rules.Voided:
		v.Class = Voided
		return
	case rules.WrongContext, rules.Expired, rules.Superseded:
		v.Class = Superseded
		return
	case rules.NoAuthority:
		explained = len(s.Outcome.Shortfalls) > 0
		for _, short := range s.Outcome.Shortfalls {
			explained = j.explainShortfall(short, s, v) && explained
		}
	case rules.NoContact:
		explained = j.rely(contactOf(s.Op), v)
	case rules.None:
		if explained = j.explainMisses(s, v); v.Fault == rules.Superseded {
			v.Class = Superseded
			return
		}
	}
	if !explained {
		v.Class, v.ReliedOn = Unauthorized, nil
		return
	}
	v.Class, v.ReliedOn = Dependent, lowest(v.ReliedOn)
}

// rely links v to the claim on f, if there is one.
func (j *Judge) rely(f fact, v *Verdict) bool {
	c, ok := j.facts[f]
	if ok {
		v.ReliedOn = append(v.ReliedOn, c.index)
	}
	return ok
}

// explainShortfall uses shadowed claims only where the others will not do. The
// replicas usually applied the change that shadows one, and then it was not used.
func (j *Judge) explainShortfall(short rules.Shortfall, s *Skip, v *Verdict) bool {
	if short.Absent {
		return j.rely(fact{kind: holderExists, holder: short.Holder}, v)
	}
	before := len(v.ReliedOn)
	if cmp.Or(s.Rules, rules.Version) > 1 && j.makeUp(short, s.Op, v, false) {
		return true
	}
	v.ReliedOn = v.ReliedOn[:before]
	return j.makeUp(short, s.Op, v, true)
}

// makeUp links v to the claims on a party's roles and threshold, and reports
// whether they make up for its shortfall.
func (j *Judge) makeUp(s rules.Shortfall, op entry.Op, v *Verdict, shadowed bool) bool {
	have := s.Have
	for _, key := range s.Others {
		if role := (fact{contactHasRole, s.Holder, key, s.Role}); (shadowed || !j.facts[role].shadowed) && j.rely(role, v) {
			have++
		}
	}
	if have >= s.Need {
		return true
	}
	threshold := fact{kind: thresholdIs, holder: s.Holder, role: s.Role}
	return op.Code() != entry.CodeWithdraw && j.rely(threshold, v) && have >= int(j.facts[threshold].need)
}

// explainMisses sets v.Fault to that of the lowest address that was not merely
// superseded, and reports whether all such addresses are claimed.
func (j *Judge) explainMisses(s *Skip, v *Verdict) bool {
	v.Fault = rules.Superseded
	explained := true
	for _, m := range s.Outcome.Misses {
		var claims *spans.Map[uint64]
		switch m.Fault {
		case rules.NotHeld:
			claims = j.holdings[s.Op.Parties()[0]]
		case rules.NoRecord:
			claims = j.records[s.Op.(*entry.RecordOp).Name]
		default:
			continue
		}
		if v.Fault == rules.Superseded {
			v.Fault = m.Fault
		}
		var claimed []number.Range
		if claims != nil {
			for span := range claims.Overlapping(m.Range) {
				claimed = append(claimed, span.Range)
				v.ReliedOn = append(v.ReliedOn, span.Value)
			}
		}
		explained = explained && len(m.Range.Without(claimed)) == 0
	}
	return explained
}

func contactOf(op entry.Op) fact {
	if op, ok := op.(*entry.SetRole); ok {
		return fact{kind: contactExists, holder: op.Holder, key: op.Key}
	}
	details := op.(*entry.SetDetails)
	return fact{kind: contactExists, holder: details.Holder, key: details.Key}
}

// Claim records what op, which got the verdict v, would have provided. Next
// calls it. Call it yourself only to restore a Judge from saved verdicts.
func (j *Judge) Claim(op entry.Op, v *Verdict) {
	if j.facts == nil {
		*j = Judge{map[fact]claim{}, map[entry.HolderID]*spans.Map[uint64]{}, map[entry.Name]*spans.Map[uint64]{}}
	}
	overrides(op, func(f fact) {
		if c, ok := j.facts[f]; ok {
			c.shadowed = true
			j.facts[f] = c
		}
	})
	c := claim{index: v.Index}
	contact := func(holder entry.HolderID, key sig.PublicKey, roles entry.Roles) {
		j.facts[fact{kind: contactExists, holder: holder, key: key}] = c
		for role := entry.RoleEdit; role <= entry.RoleManage; role <<= 1 {
			if roles&role != 0 {
				j.facts[fact{contactHasRole, holder, key, role}] = c
			}
		}
	}
	switch op := op.(type) {
	case *entry.Enrol:
		j.facts[fact{kind: holderExists, holder: v.ID}] = c
	case *entry.AddContact:
		contact(op.Holder, op.Contact.Key, op.Contact.Roles)
	case *entry.BindKeys:
		for _, b := range op.Bindings {
			contact(b.Holder, b.Key, entry.AllRoles)
		}
	case *entry.SetRole:
		if op.Grant {
			j.facts[fact{contactHasRole, op.Holder, op.Key, op.Role}] = c
		}
	case *entry.SetThreshold:
		j.facts[fact{kind: thresholdIs, holder: op.Holder, role: op.Role}] = claim{index: v.Index, need: op.Need}
	case *entry.AddNumbers:
		claimRanges(j.holdings, entry.Pool, op.Range, v)
	case *entry.Transfer:
		claimRanges(j.holdings, op.To, op.Range, v)
	case *entry.RecordOp:
		if op.Action == entry.CodeCreateRecord {
			claimRanges(j.records, op.Name, op.Addresses, v)
		}
	}
}

func claimRanges[K comparable](claims map[K]*spans.Map[uint64], key K, whole number.Range, v *Verdict) {
	if claims[key] == nil {
		claims[key] = new(spans.Map[uint64])
	}
	if !v.Partly() {
		claims[key].Set(whole, v.Index)
	}
	for _, r := range v.Skipped {
		claims[key].Set(r, v.Index)
	}
}

// Lapse removes the claims that op, which was applied, overrode on any replica:
// a contact that its holder has since removed explains nothing. It reports
// whether there were any.
func (j *Judge) Lapse(op entry.Op) bool {
	before := len(j.facts)
	if before == 0 {
		return false
	}
	overrides(op, func(f fact) { delete(j.facts, f) })
	return len(j.facts) < before
}

// overrides visits the facts that op settles anew, whatever they were before.
func overrides(op entry.Op, visit func(fact)) {
	contact := func(holder entry.HolderID, key sig.PublicKey) {
		visit(fact{kind: contactExists, holder: holder, key: key})
		for role := entry.RoleEdit; role <= entry.RoleManage; role <<= 1 {
			visit(fact{contactHasRole, holder, key, role})
		}
	}
	switch op := op.(type) {
	case *entry.AddContact:
		contact(op.Holder, op.Contact.Key)
	case *entry.RemoveContact:
		contact(op.Holder, op.Key)
	case *entry.BindKeys:
		for _, b := range op.Bindings {
			contact(b.Holder, b.Key)
		}
	case *entry.SetRole:
		visit(fact{contactHasRole, op.Holder, op.Key, op.Role})
	case *entry.SetThreshold:
		visit(fact{kind: thresholdIs, holder: op.Holder, role: op.Role})
	}
}
