// Package answers completes a lookup or a history with what a person needs beside it, and has the
// words for it that the commands and the page share.
package answers

import (
	"context"
	"fmt"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/draft"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A Full is an answer, with all that takes further requests.
type Full struct {
	*client.Answer
	// Extent is that of the holdings, for numbers that have one holder.
	Extent number.Range
	// Routing is what counts of the routing fields, for such numbers.
	Routing []routes.Data
	// Holds and Alarm are the server's word, and not proven.
	Holds []api.Hold
	Alarm *api.Alarm
	// Gaps say which of those two the server told of, and did not describe. The proven answer stands without them.
	Gaps []error
}

// Complete may replace the answer by a newer one.
func Complete(ctx context.Context, c *client.Client, answer *client.Answer) (*Full, error) {
	answer, sets, err := draft.ShownSets(ctx, c, answer)
	if err != nil {
		return nil, err
	}
	f := &Full{Answer: answer}
	if answer.Query.Kind == state.QueryNumbers {
		if answer.Holder, f.Extent, err = c.SoleHolder(ctx, answer); err != nil {
			return nil, err
		}
		if answer.Holder != nil {
			if f.Routing, err = draft.InForce(ctx, c, answer.Answer, answer.Holder.ID); err != nil {
				return nil, err
			}
			f.Routing = inforce.WithSets(f.Routing, sets)
		}
	}
	if f.Holds, err = c.HoldsOn(ctx, answer); err != nil {
		f.Gaps = append(f.Gaps, fmt.Errorf("the replica tells of holds, and did not list them: %w", err))
	}
	if f.Alarm, err = c.AlarmOn(ctx, answer); err != nil {
		f.Gaps = append(f.Gaps, UndescribedAlarm(err))
	}
	return f, nil
}

// UndescribedAlarm words the failure of client.AlarmOn or client.AnyAlarm.
func UndescribedAlarm(err error) error {
	return fmt.Errorf("the follower tells of an alarm, and did not describe it: %w", err)
}

// LacksHolder reports whether an answer proves that no holder has the name asked for. Any mistyped query reads as such a name.
func LacksHolder(a *state.Answer) bool {
	byHolder := a.Query.Kind == state.QueryHolder || a.Query.Kind == state.QueryHoldings || a.Query.Kind == state.QueryRemoved
	return byHolder && a.Holder == nil && len(a.Ambiguous) == 0
}

// Absence says what an answer's last page proves absent, if that is all that it shows.
func Absence(a *state.Answer) string {
	_, lacksHandle := a.ByOrganisation()
	switch {
	case a.Next != nil:
		return ""
	case a.Query.Kind == state.QueryInside && len(a.Records) == 0:
		return fmt.Sprintf("No record lies inside %s.", a.Query.Range) // which may well be registered
	case lacksHandle:
		return fmt.Sprintf("No holder has the handle %s. %s", a.Query.Handle, state.OnlyHandleDenied)
	case a.Holder == nil && a.Meta == nil && a.Set == nil && len(a.Sets)+len(a.Holdings)+len(a.Records)+len(a.Ambiguous) == 0:
		return fmt.Sprintf("Nothing is registered for %s.", a.Query)
	}
	return ""
}

// Origin says which entry wrote something, and how.
func Origin(o state.Origin) string {
	text := fmt.Sprintf("entry %d", o.Index)
	if o.Order {
		text += ", by the trustees' order"
	}
	if o.Edited {
		text += ", a signed edit of what was imported"
	} else if o.Imported {
		text += ", imported, not signed by its holder"
	}
	return text
}

// Title names a piece of a record.
func Title(r state.Record) string {
	if r.Range != r.Name.Range {
		return r.Name.String() + " at " + r.Range.String()
	}
	return r.Name.String()
}

// Spanned says what a client.Span means.
func Spanned(s *client.Span) string {
	return fmt.Sprintf("Each page is proven at its own checkpoint, from %s to %s. The registry changed meanwhile, so together they may be the state of none.", s.First, s.Last)
}
