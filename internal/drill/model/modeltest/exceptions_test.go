package modeltest

import (
	"errors"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/rules"
)

// voidDroppedExceptions wants a refusal if, by the model, a random theft undoes what an earlier recovery excepted.
// It then voids those changes by name, so that they still fall. A refusal that was not due fails the run that follows.
func (s *site) voidDroppedExceptions(o recovery.Options) {
	dropped := s.droppedExceptions(o.Ruling)
	if len(dropped) == 0 {
		return
	}
	_, err := recovery.Run(s.Context(), o)
	if refusal, ok := errors.AsType[*findings.Refusal](err); !ok || !strings.Contains(refusal.Reason, "certified as genuine") {
		s.Fatalf("the ruling undoes the certified exceptions %v, so want a refusal for them, got: %v", dropped, err)
	}
	o.Ruling.AddVoids(s.withLaterCopies(dropped)...)
}

// droppedExceptions returns the earlier recoveries' exceptions that stand in the model until a draft's theft of the same key takes them.
func (s *site) droppedExceptions(draft *ruling.Draft) (dropped []rules.Void) {
	job := s.Job(s.Size, len(s.Epochs))
	job.Earlier, job.Pending.VoidIrregular = s.certified, draft.VoidIrregular
	for _, t := range draft.Stolen {
		job.Pending.Stolen = append(job.Pending.Stolen, rules.Theft{Key: t.Key, From: *t.From, Except: t.Except})
	}
	for _, v := range draft.Void {
		job.Pending.Void = append(job.Pending.Void, rules.Void{Index: *v.Index, ID: v.ID})
	}
	before := s.unruled()
	if s.certified != nil { // the log may have a hole by now
		before = quarantineOf(s.certified)
	}
	_, under := expect(model.Read(s.Entries), job)
	for _, theft := range job.Pending.Stolen {
		for _, index := range s.exceptionsFor(theft) {
			named := slices.Contains(theft.Except, index) || slices.ContainsFunc(job.Pending.Void, func(v rules.Void) bool { return v.Index == index })
			was, now := before.Find(index), under.Find(index)
			if index >= theft.From && !named && now != nil && (was == nil || !slices.Equal(was.Skipped, now.Skipped)) {
				dropped = append(dropped, rules.Void{Index: index, ID: entry.ID(model.ParseChange(s.Entries[index]).ID)})
			}
		}
	}
	return dropped
}

// exceptionsFor returns what earlier recoveries excepted from thefts of the same key.
func (s *site) exceptionsFor(theft rules.Theft) (indexes []uint64) {
	for _, e := range s.Epochs {
		for _, earlier := range e.Ruling.Stolen {
			if earlier.Key == theft.Key {
				indexes = append(indexes, earlier.Except...)
			}
		}
	}
	return indexes
}
