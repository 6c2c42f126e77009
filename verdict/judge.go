package verdict

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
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

func (s *Skip) version() uint64 { return cmp.Or(s.Rules, rules.Version) }

// Judge turns skips, given in log order, into verdicts.
//
// Each skipped change leaves claims: the things that it would have provided.
// A later change is Dependent only if everything it lacked is claimed, and it
// relies on the latest claim on each. Merely touching what a forger touched
// fails no condition, so it is never a ground. The zero Judge is ready.
type Judge struct {
	// Scratch is the directory for its claims once they are many, or "" for the system's.
	Scratch string

	seats    *spill.Map[seat, [4]claim]
	holdings *spill.Map[entry.HolderID, stretches]
	records  *spill.Map[entry.Name, stretches]
	pages    *spill.Map[claimedPage, claim]
	trees    *claimTrees
	// replaced grows only by the trustees' orders.
	replaced map[entry.HolderID]replacement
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

// Proves returns the fault for which s would be unauthorized or inapplicable, or rules.None if it
// would be of another class. It leaves no claim.
func (j *Judge) Proves(s *Skip) rules.Fault {
	var v Verdict
	j.classify(s, &v)
	if !v.Class.IsUnexplained() {
		return rules.None
	}
	return v.Fault
}

func (j *Judge) classify(s *Skip, v *Verdict) {
	explained := false
	v.Fault = s.Outcome.Fault
	switch v.Fault {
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
	case rules.NoContact, rules.LimitedKey:
		explained = j.on(contactOf(s.Op), exists, s).link(v)
	case rules.None:
		explained = j.explainMisses(s, v)
		if v.Fault == rules.Superseded {
			v.Class = Superseded
			return
		}
	}
	if !explained {
		v.Class, v.ReliedOn = Unexplained(v.Fault, s.version()), nil
		return
	}
	v.Class = Dependent
	v.ReliedOn = lowest(v.ReliedOn)
}

// explainShortfall uses shadowed claims only where the others will not do. The
// replicas usually applied the change that shadows one, and then it was not used.
func (j *Judge) explainShortfall(short rules.Shortfall, s *Skip, v *Verdict) bool {
	if short.Absent {
		return j.on(seat{holder: short.Holder}, exists, s).link(v)
	}
	if short.Role == 0 { // only an order will do, and nothing claims that
		return false
	}
	before := len(v.ReliedOn)
	if s.version() > 1 && j.makeUp(short, s, v, false) {
		return true
	}
	v.ReliedOn = v.ReliedOn[:before]
	return j.makeUp(short, s, v, true)
}

// makeUp links v to the claims on a party's roles and threshold, and reports
// whether they make up for its shortfall.
func (j *Judge) makeUp(s rules.Shortfall, skip *Skip, v *Verdict, shadowed bool) bool {
	have := s.Have
	for _, key := range s.Others {
		if c := j.on(contact(s.Holder, key), s.Role, skip); (shadowed || c&isShadowed == 0) && c.link(v) {
			have++
		}
	}
	if have >= s.Need {
		return true
	}
	threshold := j.on(seat{holder: s.Holder}, s.Role, skip)
	return skip.Op.Code() != entry.CodeWithdraw && threshold.link(v) && have >= threshold.need()
}

// explainMisses sets v.Fault to that of the lowest address that was not merely
// superseded, and reports whether all such addresses are claimed.
func (j *Judge) explainMisses(s *Skip, v *Verdict) bool {
	if len(s.Outcome.LackedPages) > 0 {
		v.Fault = rules.NoRecord
		return j.explainPages(s, v)
	}
	v.Fault = rules.Superseded
	explained := true
	for _, m := range s.Outcome.Misses {
		var claims stretches
		switch m.Fault {
		case rules.NotHeld:
			claims = j.holdings.Get(s.Op.Parties()[0])
		case rules.NoRecord:
			claims = j.records.Get(s.Op.(*entry.RecordOp).Name)
		default:
			continue
		}
		if v.Fault == rules.Superseded {
			v.Fault = m.Fault
		}
		links, claimed := claims.on(j.trees, m.Range)
		v.ReliedOn = append(v.ReliedOn, links...)
		explained = explained && claimed
	}
	return explained
}

func contactOf(op entry.Op) seat {
	if op, ok := op.(*entry.SetRole); ok {
		return contact(op.Holder, op.Key)
	}
	details := op.(*entry.SetDetails)
	return contact(details.Holder, details.Key)
}
