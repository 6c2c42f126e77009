package leads

import (
	"cmp"
	"context"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// Options adjust a search for leads.
type Options struct {
	// From, unless 0, is the entry from which transfers are followed, in place of Start.
	From uint64
	// Holders are followed as if they had gained.
	Holders []entry.HolderID
	// Confirmed are the changes that holders have called their own.
	Confirmed map[Confirmation]bool
}

// A Confirmation is a holder's word that it made the change at an index.
type Confirmation struct {
	Holder entry.HolderID
	Index  uint64
}

// Leads are what a search found. Each list has the strongest lead first.
type Leads struct {
	// From is the entry from which all transfers were followed. It is the log's size if nothing points at an intrusion.
	From uint64 `json:"from"`
	// Open counts the unconfirmed transfers that stand to suspects, and Standing is what they moved.
	Open     int            `json:"open"`
	Standing explain.Amount `json:"standing"`
	Holders  []*Holder      `json:"holders"`
	Keys     []*Key         `json:"keys"`
	Ask      []*Question    `json:"ask"`
	// StoppedAt, unless 0, is the entry at which there had been too many transfers to follow any more.
	StoppedAt uint64 `json:"stopped_at,omitempty"`
	// Unlisted counts the irregular changes that an earlier release's findings leave out after a flood, so that they were not followed.
	Unlisted int `json:"unlisted,omitempty"`
}

// A Holder is one that is linked to the intrusion.
type Holder struct {
	ID   entry.HolderID `json:"holder"`
	Name string         `json:"name"`
	Link Link           `json:"link"`
	// Standing is what it still holds of its unconfirmed Gains.
	Standing explain.Amount `json:"standing"`
	Gains    []*Gain        `json:"gains"`
}

// A Gain is a transfer that stands, wholly or in part.
type Gain struct {
	Index  uint64         `json:"index"`
	From   entry.HolderID `json:"from"`
	Seller string         `json:"seller"`
	Range  number.Range   `json:"range"`
	// Keys are those that signed for the seller.
	Keys []sig.PublicKey `json:"keys"`
	// Confirmed says that the seller has called it its own, or that the ruling excepts it.
	Confirmed bool `json:"confirmed,omitempty"`
}

// A Key signed a forgery, a voided change or an unconfirmed transfer to a suspect, and is not ruled stolen.
type Key struct {
	Key  sig.PublicKey `json:"key"`
	Role string        `json:"role"`
	// Owner is nil for a key that is nobody's contact.
	Owner     *entry.HolderID `json:"owner,omitempty"`
	Forgeries int             `json:"forgeries"`
	Gains     int             `json:"gains"`
	// Voided counts the changes that it signed for a victim, and that the ruling voids by name.
	Voided int `json:"voided"`
	// Stand counts all that it signed from the entry From on and that stands, and Ops does so by operation.
	From  uint64         `json:"from"`
	Stand int            `json:"stand"`
	Ops   map[string]int `json:"ops"`
	// Added are the first of those that add a contact, which may be a thief's way back in.
	Added []uint64 `json:"added,omitempty"`
}

// A Question is what to ask one holder: whether it made the changes at Entries, and whether Keys are in its hands alone.
type Question struct {
	Holder  entry.HolderID  `json:"holder"`
	Name    string          `json:"name"`
	Entries []uint64        `json:"entries"`
	Keys    []sig.PublicKey `json:"keys"`
	// Direct says that its key signed a forgery or a transfer to a suspect.
	Direct bool `json:"direct"`
	// Suspect says that to ask may warn the thief. It is listed all the same, or a forged gift would silence a robbed holder.
	Suspect bool `json:"suspect,omitempty"`
	// ByCustodian says that a custodian's key is among the keys. The holder cannot dispute what that signed.
	ByCustodian bool `json:"by_custodian,omitempty"`
	// Held are the disputes in the holder's name that wait for its word.
	Held []HeldFile `json:"held,omitempty"`
	// OnlyHeld says that no lead points at the holder. Entries and Keys are then what the first of Held speaks of.
	OnlyHeld bool `json:"only_held,omitempty"`
}

// A HeldFile is a dispute that is held back.
type HeldFile struct {
	File string `json:"file"`
	// Faulted says that more speaks against the file than that nobody has confirmed it.
	Faulted bool     `json:"faulted,omitempty"`
	Remarks []string `json:"remarks"`
}

// Follow finds the leads of a case whose findings are unfolded. s is its legitimate state.
func Follow(ctx context.Context, c explain.Case, s *state.State, log explain.Log, o Options) (*Leads, error) {
	l := &Leads{From: cmp.Or(o.From, Start(c)), Holders: []*Holder{}, Keys: []*Key{}, Ask: []*Question{}}
	known := newSuspects(c, s, o)
	m := &market{c: c, s: s, log: log, known: known}
	if o.From == 0 {
		if err := m.readGainsBefore(ctx, l.From); err != nil {
			return nil, err
		}
	}
	if err := m.readFrom(ctx, l.From); err != nil {
		return nil, err
	}
	if l.StoppedAt = m.stoppedAt; c.Irregulars.Unlisted == nil {
		l.Unlisted = max(0, c.Irregulars.Found-len(c.Irregular))
	}
	sum := newSummary(c, s, known, l)
	for _, t := range m.trace() {
		sum.addGain(t)
	}
	sum.rank()
	return l, countActs(ctx, c, log, l.Keys)
}
