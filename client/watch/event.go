package watch

import (
	"fmt"
	"strings"

	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// An Event is a logged change that names the holder or touches its numbers, or
// else a recovery.
type Event struct {
	// Holder is the one whose watch it is.
	Holder   entry.HolderID `json:"holder"`
	Index    uint64         `json:"index"`
	Recovery bool           `json:"recovery,omitempty"`
	ID       entry.ID       `json:"id,omitzero"`
	Says     string         `json:"says"`
	// Headline is the gist of Says, in everyday words. A recovery has none.
	Headline string `json:"-"`
	// Op is the change's operation, and Numbers are those that it is about, if any.
	Op      string       `json:"op,omitempty"`
	Numbers number.Range `json:"numbers,omitzero"`
	// Parties are the holders that the change acts for. Says has the start of their ids.
	Parties []entry.HolderID `json:"parties,omitempty"`
	// Signers are the keys whose signatures are good.
	Signers []sig.PublicKey `json:"signers,omitempty"`
	// Foreign means that the change is not shown to be the holder's own, and Reason says why:
	//
	//	unknown-key        no key that counts signed it
	//	too-few-keys       too few did, of those with the role and range that it needs, or for the holder's routing-threshold
	//	stale-change       it was signed before a recovery, or is dated ahead of the log
	//	unknown-operation  the registry's rules do not have it, so it has no effect
	//	another-holder     it is another holder's change to the watched numbers
	//	sold-numbers       the same, at numbers that the holder's keys or the trustees signed away
	Foreign bool   `json:"foreign,omitempty"`
	Reason  string `json:"reason,omitempty"`
	// Confirm is set on every order, and on each of the holder's changes but the everyday ones that the package comment lists, whoever
	// signed it. Only the holder can tell one that it meant from one by a stolen key, or from an old one that is logged again.
	Confirm bool `json:"confirm,omitempty"`
	// Order means that a quorum of the trustees signed it, as the holder's last resort.
	Order bool `json:"order,omitempty"`
	// Relist means that from here on the watch may lack a true key, power or number, or count a
	// key on the word of a registry that has since been recovered. See Options.Relist.
	Relist bool `json:"relist,omitempty"`

	// LostKeys are the holder's keys that a recovery removed as stolen.
	LostKeys []sig.PublicKey `json:"lost_keys,omitempty"`
	// More means that the recovery set aside more changes by other holders than are reported.
	More bool `json:"more,omitempty"`
	// Revised means that the change came before the recovery last reported, which set it aside.
	// Standing and Verdict then say whether wholly or in part, and why.
	Revised  bool             `json:"revised,omitempty"`
	Standing history.Standing `json:"standing,omitempty"`
	Verdict  *verdict.Verdict `json:"verdict,omitempty"`
	// Causes are the root causes of a change that relied on others.
	Causes []history.Item `json:"causes,omitempty"`

	// Deprecated: Dead is never set. Every sale has Confirm.
	Dead string `json:"dead,omitempty"`
	// Deprecated: NotHeld is never set. See Reason.
	NotHeld bool `json:"not_held,omitempty"`
}

// Flagged reports whether a person should look at the event. A buyer's daily work on numbers
// that were sold is not flagged, for it would bury every alarm. The sale was, and so is any resale.
func (e Event) Flagged() bool {
	daily := filter.Doubt(e.Reason) == filter.SoldNumbers && e.Op != entry.CodeTransfer.String()
	return e.Foreign && !daily || e.Confirm || e.Recovery || e.Revised
}

func changeEvent(holder entry.HolderID, index uint64, c *entry.Change, signers []sig.PublicKey) Event {
	numbers, _ := entry.Addresses(c.Op)
	return Event{Holder: holder, Index: index, ID: c.ID(), Says: c.Op.String(), Headline: headline.Of(c.Op), Op: c.Op.Code().String(), Numbers: numbers, Parties: c.Parties(), Signers: signers}
}

func (e Event) String() string {
	text := fmt.Sprintf("entry %d: %s", e.Index, e.Says)
	if e.Revised {
		text = "REVISED " + text
	}
	for _, key := range e.Signers {
		text += "\n  signed by " + key.String()
	}
	for _, remark := range e.Remarks() {
		text += "\n  " + remark.Text + strings.TrimSuffix(": "+remark.Command, ": ")
	}
	return text
}

// A Remark says what an event means. Command, if any, is what to do about it at the command line.
type Remark struct{ Text, Command string }

// Remarks are all that String says but the change and its signers.
func (e Event) Remarks() (remarks []Remark) {
	line := func(format string, args ...any) {
		remarks = append(remarks, Remark{Text: fmt.Sprintf(format, args...)})
	}
	advise := func(text, command string) { remarks = append(remarks, Remark{text, command}) }
	for _, key := range e.LostKeys {
		line("LOST KEY: the trustees ruled %s stolen, and it is no longer a contact", key)
	}
	switch doubt := filter.Doubt(e.Reason); {
	case e.Order && e.Foreign:
		line("NOT signed by the holder, but an ORDER of the trustees, who are its last resort")
	case e.Order:
		line("an ORDER of the trustees, who are the holder's last resort")
	case doubt == filter.UnknownKey:
		line("NOT signed by any contact that the holder or the trustees had added")
	case doubt == filter.TooFewKeys:
		line("NOT signed by enough of the holder's contacts with the role that it needs, inside any range that they have, or by as many as the holder demands")
	case doubt == filter.StaleChange:
		line("NOT a change that the holder could still make: it was signed before a recovery, or is dated ahead of the log")
	case doubt == filter.UnknownOperation:
		line("NOT a change that the registry's rules know: it has no effect, and only an intruder can have logged it")
	case doubt == filter.AnotherHolder:
		line("NOT the holder's change, though the numbers are the holder's")
	case doubt == filter.SoldNumbers:
		advise("another holder's change to numbers that were sold", "if that sale was right, stop watching them with --drop "+e.Numbers.String())
	}
	if e.Confirm {
		line("CONFIRM that this was meant, and meant now")
	}
	if e.More {
		advise("MORE changes by other holders to these numbers were set aside than are listed below", "see cadastre history")
	}
	if e.Relist {
		advise("the watch's keys and numbers may now differ from the true ones", "to take the registry's lists again, run it once with --relist")
	}
	if v := e.Verdict; v != nil && v.Partly() {
		line("QUARANTINED IN PART: set aside by a recovery at %v (%s)", v.Skipped, v.Grounds())
	} else if v != nil {
		line("QUARANTINED: set aside by a recovery (%s), so it has no effect", v.Grounds())
	}
	for _, cause := range e.Causes {
		line("%s", cause.AsCause())
	}
	return remarks
}
