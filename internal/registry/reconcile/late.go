package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A request whose outcome is unknown can arrive after a later run has found nothing to do. So each is noted. It is never
// sent again: the later dump may have withdrawn a route, or a value that must not become public.

// Noting is a Submitter that keeps a note of each change while its outcome is unknown.
type Noting struct{ *client.Client }

// SubmitPatiently writes the note first, since the process may die.
func (n Noting) SubmitPatiently(ctx context.Context, changes []*client.Change) []client.Result {
	var noted, unknown []*entry.Change
	for _, change := range changes {
		noted = append(append(noted, change.Pages...), change.Change)
	}
	note, err := n.Pending().KeepBatchOf(client.OfReconcile, noted)
	if err != nil {
		return slices.Repeat([]client.Result{{Err: fmt.Errorf("it was not sent, since it could not be noted: %w", err)}}, len(changes))
	}
	results := n.Client.SubmitPatiently(ctx, changes)
	for i, result := range results {
		if client.OutcomeOf(result.Err) == api.Unknown {
			unknown = append(append(unknown, changes[i].Pages...), changes[i].Change)
		}
	}
	_ = note.Replace(unknown) // the next run finds out what became of those that stay
	return results
}

// Late are the custodian's noted changes that the rules would still admit.
type Late struct {
	open map[*client.Batch][]*entry.Change
	// unwanted are those that the present plan does not repeat, and paths their notes.
	unwanted []entry.Op
	paths    []string
}

// FindLate judges notes that were read before the state was. The rules refuse a change that is saved, or that a later one has overtaken.
func (p *Plan) FindLate(notes []*client.Batch, s *state.State, size uint64, custodian sig.PublicKey, now time.Time) Late {
	late := Late{open: map[*client.Batch][]*entry.Change{}}
	if len(notes) == 0 {
		return late
	}
	spell := func(op entry.Op) string { return string((&entry.Change{Op: op}).Bytes()) }
	planned := map[string]bool{}
	for _, step := range p.Steps {
		planned[spell(step.Op)] = true
	}
	for _, note := range notes {
		if !slices.ContainsFunc(note.Changes[0].Signatures, func(s entry.Signature) bool { return s.Key == custodian }) {
			continue
		}
		txn, before := s.Begin(), len(late.unwanted)
		late.open[note] = nil
		for i, change := range note.Changes {
			act := rules.NewAct(size+uint64(i), change.ID(), change, func(int) bool { return true })
			if rules.Admit(txn, act, now) != nil {
				continue
			}
			rules.Apply(txn, act)
			late.open[note] = append(late.open[note], change)
			// A page does nothing without the change that follows it.
			if set, _ := rules.SetChangeOf(s.Meta().Version, change.Op); set.Action != rules.SetPage && !planned[spell(change.Op)] {
				late.unwanted = append(late.unwanted, change.Op)
			}
		}
		if len(late.unwanted) > before {
			late.paths = append(late.paths, note.Path())
		}
	}
	return late
}

// ForgetSettled leaves only the late changes in their notes.
func (l Late) ForgetSettled() error {
	var failures []error
	for note, open := range l.open {
		if len(open) < len(note.Changes) {
			failures = append(failures, note.Replace(open))
		}
	}
	return errors.Join(failures...)
}

// Err says so if a change that this dump does not call for can still be saved.
func (l Late) Err() error {
	if len(l.unwanted) == 0 {
		return nil
	}
	return fmt.Errorf("an earlier run sent %d change(s) of unknown outcome that this dump does not call for, and that can still be saved, such as: %s. "+
		"Run the command again, and it undoes any that arrive. Once no proxy or replica can still hold that request, remove %s, and run it once more",
		len(l.unwanted), describe(l.unwanted[0]), strings.Join(l.paths, " "))
}
