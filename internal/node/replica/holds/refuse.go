// Package holds is the operators' pause and holds: what they refuse (refuse.go), how an operator
// changes them (edit.go), and how they outlast the replicas' disks (keeper.go).
//
// They are only admission. The intruder may have the operators' key too, so the log, the state and
// the verdicts know nothing of them, and they never stop an order of the trustees.
package holds

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A List is all that the operators hold back. Lists share their parts, so an edit returns a new one.
type List struct {
	Pause *api.Pause `json:"paused,omitempty"`
	Holds []api.Hold `json:"holds,omitempty"`
	// Replaced are the replacements of replicas, which must outlast their disks too. Package consensus has sealed them.
	Replaced [][]byte `json:"replaced,omitempty"`
}

// IsEmpty reports whether the list has neither a pause nor a hold.
func (l List) IsEmpty() bool { return l.Pause == nil && len(l.Holds) == 0 }

// At returns the list without the holds that have ended by now.
func (l List) At(now time.Time) List {
	ended := func(h api.Hold) bool { return !now.Before(h.Until) }
	if slices.ContainsFunc(l.Holds, ended) {
		l.Holds = slices.DeleteFunc(slices.Clone(l.Holds), ended)
	}
	return l
}

// Refusal returns why the leader may not admit a change now, or nil. The caller exempts the trustees' orders.
// unrouted is the change's rules.RoutingEnded, which a hold on a range covers as it does the change's own numbers.
func (l List) Refusal(c *entry.Change, now time.Time, unrouted ...number.Range) error {
	const again = "%s: submit this change again when cadastre status no longer says so"
	if l.Pause != nil && c.Op.Code() == entry.CodeTransfer {
		return &rules.Refusal{Code: "paused", Reason: fmt.Sprintf(again, l.Pause)}
	}
	if len(l.Holds) == 0 {
		return nil
	}
	numbers, hasNumbers := entry.Addresses(c.Op)
	parties := c.Op.Parties()
	if c.Op.Code() == entry.CodeWithdraw { // or a sale that the holder regrets would go through when the hold ends
		parties = nil
	}
	for i := range l.Holds {
		switch h := &l.Holds[i]; {
		case !now.Before(h.Until):
		case h.Range != nil && hasNumbers && (h.Range.Overlaps(numbers) || slices.ContainsFunc(unrouted, h.Range.Overlaps)),
			h.Holder != nil && slices.Contains(parties, *h.Holder):
			return &rules.Refusal{Code: "held", Reason: fmt.Sprintf(again, h)}
		// Even where the other signers would do: a ruling that discounts the key need then not be weighed against this change.
		case h.Key != nil && slices.ContainsFunc(c.Signatures, func(s entry.Signature) bool { return s.Key == *h.Key }):
			return &rules.Refusal{Code: "held", Reason: fmt.Sprintf("%s: sign this change without that key", h)}
		}
	}
	return nil
}
