package watch

import (
	"fmt"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
)

func (s *scene) write(kind entry.Kind, numbers, field, value string) *entry.Change {
	name := entry.Name{Kind: kind, Range: block(numbers)}
	written := entry.Fields{}.With(field, value).WithMergeFlag()
	return s.Change(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: s.alice, Name: name, Addresses: name.Range, Fields: written}, "ALICE")
}

func TestHonestDraftsThatAreSavedInAnyOrderHaveNoMark(t *testing.T) {
	t.Parallel()
	s := newScene(t)
	var drafts []*entry.Change
	for i := range 40 {
		drafts = append(drafts, s.write(entry.KindHolding, fmt.Sprintf("10.1.%d.0/24", 100+i), "descr", "ours"))
	}
	for i, draft := range slices.Backward(drafts) {
		if s.save(draft); i%20 == 0 {
			s.want("flagged", Event.Flagged, nil)
		}
	}
}

func TestOnlyAnAssignmentThatWasLoggedBeforeIsToConfirm(t *testing.T) {
	t.Parallel()
	s := newScene(t)
	logged, waiting := s.write(entry.KindAssignment, "10.1.100.0/24", "netname", "A"), s.write(entry.KindAssignment, "10.1.101.0/24", "netname", "B")
	s.save(logged)
	s.startAfresh()
	s.save(waiting)
	s.want("flagged", Event.Flagged, []entry.ID{s.log(logged)})
}
