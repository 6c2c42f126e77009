package modeltest

import (
	"errors"
	"slices"

	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/verdict"
)

// unruled returns the model's quarantine if the coming recovery had no ruling.
func (s *site) unruled() model.Quarantine {
	job := s.Job(s.Size, len(s.Epochs))
	job.Earlier = s.certified
	_, q := expect(model.Read(s.Entries), job)
	return q
}

// A revival is what a refusal listed as revived: with a verdict, and without.
type revival struct {
	proven  verdict.List
	untried []uint64
}

// runReviving runs a recovery. If that is refused for the changes that its ruling
// revives, it lets them stand as an operator would, runs it again, and returns them.
func (s *site) runReviving(o recovery.Options) (listed revival) {
	s.voidDroppedExceptions(o)
	_, err := recovery.Run(s.Context(), o)
	// To keep irregular changes covers only those that an audit has listed, as this refusal's has.
	if refusedAsUndecided(err) {
		_, err = recovery.Run(s.Context(), o)
	}
	// Nor does it cover a lapsed sale inside a stretch that is voided, which must be kept by name.
	if refusedAsUndecided(err) {
		for _, c := range must(findings.Read(o.Dir)).Irregular {
			if c.Decision == "" && o.Ruling.VoidIrregular.Contains(c.Index) && !c.Irregular.IsVoidedByStretch() {
				o.Ruling.Keep = append(o.Ruling.Keep, c.Index)
			}
		}
		_, err = recovery.Run(s.Context(), o)
	}
	if !refusedAsRevived(err) {
		s.check(err)
		return listed
	}
	findings := must(findings.Read(o.Dir))
	var proven []uint64
	for _, c := range findings.Revived {
		if c.Class == 0 {
			listed.untried = append(listed.untried, c.Index)
			continue
		}
		proven = append(proven, c.Index)
		listed.proven = append(listed.proven, verdict.Verdict{Index: c.Index, ID: c.ID, Class: c.Class, Fault: c.Fault, Skipped: c.Skipped, ReliedOn: c.ReliedOn})
	}
	untried := len(listed.untried) > 0
	if len(findings.Revived) == 0 || untried && !findings.RevivedUntried {
		s.Fatalf("the findings list %v as revived and %v as untried, and revived_untried is %v, after: %v", proven, listed.untried, findings.RevivedUntried, err)
	}

	run := func(revive []uint64, reviveUntried bool) error {
		ruling := *o.Ruling
		ruling.Revive, ruling.ReviveUntried, o.Ruling = revive, reviveUntried, &ruling
		_, err := recovery.Run(s.Context(), o)
		return err
	}
	if untried {
		if err := run(slices.Concat(proven, listed.untried[1:]), false); !refusedAsRevived(err) {
			s.Fatalf("with the untried change %d undecided, want a refusal for it, got: %v", listed.untried[0], err)
		}
	}
	if len(proven) > 0 {
		if err := run(proven[1:], true); !refusedAsRevived(err) {
			s.Fatalf("revive_untried does not cover the proven change %d, so want a refusal for it, got: %v", proven[0], err)
		}
	}
	s.check(run(proven, untried))
	return listed
}

func refusedAsUndecided(err error) bool {
	refusal, ok := errors.AsType[*findings.Refusal](err)
	return ok && refusal.Cause == findings.UndecidedIrregular
}

func refusedAsRevived(err error) bool {
	refusal, ok := errors.AsType[*findings.Refusal](err)
	return ok && refusal.Cause == findings.RevivedForgeries
}

// afterLoss returns the changes that follow both a lost entry and the latest recovery.
func (s *site) afterLoss() (changes []uint64) {
	since, lost := model.LatestRecovery(epochsOf(s.Job(s.Size, len(s.Epochs)))), false
	for _, p := range model.Read(s.Entries).Entries {
		lost = lost || s.Entries[p.Index] == nil
		if lost && p.Index >= since && p.Change != nil {
			changes = append(changes, p.Index)
		}
	}
	return changes
}

// checkRevived holds what a refusal listed against the model's quarantines without and
// with the ruling. It must list exactly the revived changes, each with its verdict, and
// as untried the others of afterLoss that stand. That is so for a directory that has no
// progress from before the loss.
func (s *site) checkRevived(listed revival, afterLoss []uint64, atoms model.Atoms, without, with model.Quarantine) {
	var proven model.Quarantine
	for _, before := range without {
		if revived(atoms, &before, with.Find(before.Index)) {
			proven = append(proven, before)
		}
	}
	s.same("the revived changes", modelVerdictFacts(proven), verdictFacts(listed.proven))

	untried := slices.DeleteFunc(slices.Clone(afterLoss), func(index uint64) bool {
		after := with.Find(index)
		return after != nil && after.Skipped == nil || proven.Find(index) != nil
	})
	if got := slices.Sorted(slices.Values(listed.untried)); !slices.Equal(got, untried) {
		s.Fatalf("the untried changes:\n   the model: %v\n   the refusal: %v", untried, got)
	}
}

// revived says whether a change is skipped somewhere under the verdict before, and
// applied there under the verdict after. A nil verdict skips nothing.
func revived(atoms model.Atoms, before, after *model.Verdict) bool {
	switch {
	case before == nil || after != nil && after.Skipped == nil:
		return false
	case after == nil || before.Skipped == nil:
		return true
	}
	still := atoms.In(after.Skipped...)
	return slices.ContainsFunc(atoms.In(before.Skipped...), func(atom model.Range) bool { return !slices.Contains(still, atom) })
}
