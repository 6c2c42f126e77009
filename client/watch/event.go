package watch

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// An Event is a logged change that names the holder or touches its numbers, or
// else a recovery.
type Event struct {
	Index    uint64   `json:"index"`
	Recovery bool     `json:"recovery,omitempty"`
	ID       entry.ID `json:"id,omitzero"`
	Says     string   `json:"says"`
	// Signers are the keys whose signatures are good.
	Signers []sig.PublicKey `json:"signers,omitempty"`
	// Foreign means that no signer was a contact of the holder when the watch began.
	Foreign bool `json:"foreign,omitempty"`
	// Standing is what a later recovery made of the change, and empty if none came
	// after it. Verdict is set if that set it aside, wholly or in part.
	Standing history.Standing `json:"standing,omitempty"`
	Verdict  *verdict.Verdict `json:"verdict,omitempty"`

	// about is a subject in whose history the change is.
	about history.Subject
}

func (e Event) String() string {
	text := fmt.Sprintf("entry %d: %s", e.Index, e.Says)
	for _, key := range e.Signers {
		text += "\n  signed by " + key.String()
	}
	if e.Foreign {
		text += "\n  NOT signed by any key that was a contact when this watch began"
	}
	return text + e.standingLine()
}

// A subject is the holder being watched.
type subject struct {
	id       entry.HolderID
	contacts map[sig.PublicKey]bool
	// numbers only ever grow, so that stolen ones are followed as they are resold.
	// The slice is replaced, never changed, so a subject can be copied.
	numbers []number.Range
}

func newSubject(ctx context.Context, c *client.Client, name string) (*subject, error) {
	holder, err := c.Holder(ctx, name)
	if err != nil {
		return nil, err
	}
	s := &subject{id: holder.ID, contacts: map[sig.PublicKey]bool{}}
	for _, contact := range holder.Contacts {
		s.contacts[contact.Key] = true
	}
	s.numbers, err = c.Held(ctx, holder.ID)
	return s, err
}

// see returns the event for a log entry, if it concerns the subject.
func (s *subject) see(index uint64, logged []byte) (Event, bool) {
	if entry.TypeOf(logged) != entry.TypeChange {
		return Event{}, false
	}
	change, err := entry.ParseChange(logged)
	if err != nil {
		return Event{}, false
	}
	r, hasNumbers := entry.Addresses(change.Op)
	if !slices.Contains(change.Parties(), s.id) && (!hasNumbers || len(spans.Overlapping(s.numbers, r)) == 0) {
		return Event{}, false
	}
	if change.Op.Code() == entry.CodeTransfer {
		s.numbers = number.Union(append(slices.Clone(s.numbers), r)...)
	}
	event := Event{Index: index, ID: change.ID(), Says: change.Op.String(), Signers: signers.Of(change)}
	event.about = history.Subject{Holder: s.id}
	if !slices.Contains(change.Parties(), s.id) {
		event.about = history.Subject{Range: r}
	}
	event.Foreign = !slices.ContainsFunc(event.Signers, func(key sig.PublicKey) bool { return s.contacts[key] })
	return event, true
}
