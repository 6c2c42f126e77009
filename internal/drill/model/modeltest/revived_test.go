package modeltest

import (
	"errors"
	"slices"

	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/recovery"
)

// unruled returns the model's quarantine if the coming recovery had no ruling.
func (s *site) unruled() model.Quarantine {
	job := s.Job(s.Size, len(s.Epochs))
	job.Earlier = s.certified
	_, q := expect(model.Read(s.Entries), job)
	return q
}

// runReviving runs a recovery. If that is refused for the changes that its ruling
// revives, it lets them stand as an operator would, runs it again, and returns them.
func (s *site) runReviving(o recovery.Options) (listed []uint64) {
	_, err := recovery.Run(s.Context(), o)
	if refusal, ok := errors.AsType[*audit.Refusal](err); ok && refusal.Cause == audit.RevivedForgeries {
		for _, c := range must(audit.ReadFindings(o.Dir)).Revived {
			listed = append(listed, c.Index)
		}
		if len(listed) == 0 {
			s.Fatalf("the findings list nothing as revived, after: %v", err)
		}
		ruling := *o.Ruling
		ruling.Revive, o.Ruling = listed, &ruling
		_, err = recovery.Run(s.Context(), o)
	}
	s.check(err)
	return listed
}

// checkRevived holds what a refusal listed against the model's quarantines without
// and with the ruling. It may list any revived change, and must list the unauthorized.
func (s *site) checkRevived(listed []uint64, atoms model.Atoms, without, with model.Quarantine) {
	for _, index := range listed {
		if before, after := without.Find(index), with.Find(index); !revived(atoms, before, after) {
			s.Fatalf("the recovery was refused for %d, which the model does not revive:\n   without the ruling: %v\n   with it: %v", index, before, after)
		}
	}
	for _, before := range without {
		after := with.Find(before.Index)
		if before.Class == model.ClassUnauthorized && revived(atoms, &before, after) && !slices.Contains(listed, before.Index) {
			s.Fatalf("the recovery certified %d, and no refusal listed it:\n   without the ruling: %v\n   with it: %v", before.Index, before, after)
		}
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
