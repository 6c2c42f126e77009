package watch

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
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
	// Foreign means that no signer was a contact of the holder at that entry. A key
	// counts only if the holder's own manager or the trustees added it.
	// It is also set with Dead, and on a transfer of the holder's whose signers fall short of its transfer threshold.
	Foreign bool `json:"foreign,omitempty"`
	// Dead says why a sale that a contact signed could no longer apply when it was logged.
	Dead string `json:"dead,omitempty"`
	// NotHeld means that the change does not name the holder, and came before the holder
	// got the numbers or after it signed them away. Such a change is not Foreign.
	NotHeld bool `json:"not_held,omitempty"`
	// Revised means that the change came before the recovery last reported, and is
	// reported again since it does not stand.
	Revised bool `json:"revised,omitempty"`
	// LostKeys are the holder's keys that a recovery removed as stolen.
	LostKeys []sig.PublicKey `json:"lost_keys,omitempty"`
	// Standing is what a later recovery made of the change, and empty if none came
	// after it. Verdict is set if that set it aside, wholly or in part.
	Standing history.Standing `json:"standing,omitempty"`
	Verdict  *verdict.Verdict `json:"verdict,omitempty"`
	// Causes are the root causes of a change that relied on others.
	Causes []history.Item `json:"causes,omitempty"`

	// about is a subject in whose history the change is.
	about history.Subject
	// An event has a change, or else a recovery's record. order says that a quorum of the
	// trustees signed the change, until take finds that the holder refused them.
	change *entry.Change
	order  bool
	record *trust.Record
	// judgedBy is the epoch of the recovery whose word Standing is, or 0.
	judgedBy uint64
	// unsure says that Foreign was set for want of the holder's past.
	unsure bool
	// doubted says that the change bears on contacts, and that for want of that past nobody can tell if it applied.
	doubted bool
	// unrivalled says that the change bears on contacts, and that nothing between its signing and the watch's start outranks it.
	unrivalled bool
	// tooFew says that a contact signed the transfer, and that Foreign was set for want of others with the transfer role.
	tooFew bool
	// unchecked says that the change is a sale which, for want of that past, may yet turn out to be dead.
	unchecked bool
}

func (e Event) String() string {
	text := fmt.Sprintf("entry %d: %s", e.Index, e.Says)
	if e.Revised {
		text = "REVISED " + text
	}
	for _, key := range e.LostKeys {
		text += "\n  LOST KEY: the trustees ruled " + key.String() + " stolen, and it is no longer a contact"
	}
	for _, key := range e.Signers {
		text += "\n  signed by " + key.String()
	}
	switch {
	case e.Dead != "":
		text += "\n  NOT a sale that the holder still agreed to: " + e.Dead
	case e.tooFew:
		text += "\n  NOT signed by enough of the holder's contacts with the transfer role"
	case e.Foreign:
		text += "\n  NOT signed by any contact that the holder or the trustees had added"
	}
	if e.NotHeld {
		text += "\n  the numbers were not the holder's at the time"
	}
	text += e.standingLine()
	for _, cause := range e.Causes {
		text += "\n  " + cause.AsCause()
	}
	return text
}

// A subject is the holder being watched.
type subject struct {
	id entry.HolderID
	// numbers only ever grow, so that stolen ones are followed as they are resold.
	// The slice is replaced, never changed, so a subject can be copied.
	numbers []number.Range
	// only, if set, picks among the changes that name the holder, and no numbers are followed.
	only func(entry.Op) bool
}

// see returns the event for a log entry, if it concerns the subject.
func (s *subject) see(chain *trust.Chain, index uint64, logged []byte) (Event, bool) {
	if entry.TypeOf(logged) != entry.TypeChange {
		return Event{}, false
	}
	change, err := entry.ParseChange(logged)
	if err != nil {
		return Event{}, false
	}
	if s.only != nil && !s.only(change.Op) {
		return Event{}, false
	}
	r, hasNumbers := entry.Addresses(change.Op)
	named := slices.Contains(change.Parties(), s.id)
	if !named && (!hasNumbers || len(spans.Overlapping(s.numbers, r)) == 0) {
		return Event{}, false
	}
	if named && s.only == nil && (change.Op.Code() == entry.CodeTransfer || addsNumbers(change)) {
		s.numbers = number.Union(append(slices.Clone(s.numbers), r)...)
	}
	change, _ = entry.ParseChange(slices.Clone(logged)) // the event outlives the read's buffer
	event := Event{Index: index, ID: change.ID(), Says: change.Op.String(), Signers: signers.Of(change)}
	event.about = history.Subject{Holder: s.id}
	if !named {
		event.about = history.Subject{Range: r}
	}
	event.change = change
	event.order = signers.Quorum(signers.EpochAt(chain, index), event.Signers)
	return event, true
}
