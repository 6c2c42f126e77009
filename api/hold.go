package api

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// MaxHolds is how many holds can be in force at once.
const MaxHolds = 500

// HeaderHolds is on the reply to a lookup while any hold is in force. PathStatus lists them.
const HeaderHolds = "Cadastre-Holds"

// A Hold is the operators' word that the leader refuse the changes to a range, for a holder, or by a key.
// It is not in the log, so no proof covers it, and it does not bind whoever has the log key.
type Hold struct {
	// One of Range, Holder and Key is set.
	Range  *number.Range   `json:"range,omitempty"`
	Holder *entry.HolderID `json:"holder,omitempty"`
	Key    *sig.PublicKey  `json:"key,omitempty"`
	// Handle is the one that Holder had when it was held.
	Handle string `json:"handle,omitempty"`

	Reason string    `json:"reason"`
	Since  time.Time `json:"since"`
	Until  time.Time `json:"until"`
}

// What names the thing held, as "cadastre operator release" takes it.
func (h Hold) What() string {
	switch {
	case h.Range != nil:
		return h.Range.String()
	case h.Holder != nil:
		return "holder:" + h.Holder.String()
	case h.Key != nil:
		return "key:" + h.Key.String()
	}
	return "nothing"
}

// These begin the words for a Hold and for a Pause.
const saysHold, saysPause = "the operators hold ", "the operators paused transfers at "

// SaysHeld reports whether the reason of a refusal is a hold or a pause.
func SaysHeld(reason string) bool {
	return strings.HasPrefix(reason, saysHold) || strings.HasPrefix(reason, saysPause)
}

func (h Hold) String() string {
	what := h.What()
	if h.Handle != "" {
		what = fmt.Sprintf("%.64q, %s,", h.Handle, what)
	}
	return saysHold + fmt.Sprintf("%s from %s until %s (%.200q)", what, h.Since.UTC().Format(time.RFC3339), h.Until.UTC().Format(time.RFC3339), h.Reason)
}

// HoldsOn returns the holds on what an answer was asked for or shows: its numbers, their holders, and a holder's keys.
func HoldsOn(a *state.Answer, holds []Hold) []Hold {
	return slices.DeleteFunc(slices.Clone(holds), func(h Hold) bool { return !h.isOn(a) })
}

func (h Hold) isOn(a *state.Answer) bool {
	holdings := a.Holdings
	if a.Holding != nil {
		holdings = []state.Holding{*a.Holding}
	}
	switch {
	case h.Range != nil && (a.Query.Kind == state.QueryNumbers || a.Query.Kind == state.QueryInside):
		return h.Range.Overlaps(a.Query.Range)
	case h.Range != nil:
		return slices.ContainsFunc(holdings, func(held state.Holding) bool { return h.Range.Overlaps(held.Range) })
	case h.Holder != nil:
		return a.Holder != nil && a.Holder.ID == *h.Holder || slices.ContainsFunc(holdings, func(held state.Holding) bool { return held.Holder == *h.Holder })
	}
	return h.Key != nil && a.Holder != nil && slices.ContainsFunc(a.Holder.Contacts, func(c state.Contact) bool { return c.Key == *h.Key })
}
