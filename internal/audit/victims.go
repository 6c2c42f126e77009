package audit

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// A Harm sums up what the changes that fall did to one holder.
type Harm struct {
	Holder entry.HolderID `json:"holder"`
	// Earlier says that an earlier recovery has set these changes aside already.
	Earlier bool `json:"earlier,omitempty"`
	// Robbed says that one took its numbers, and Forged that a root cause was made in its name. Last is the last such change.
	Robbed bool   `json:"robbed,omitempty"`
	Forged bool   `json:"forged,omitempty"`
	Last   uint64 `json:"last"`
	// Undone counts all those to which it is a party.
	Undone int `json:"undone"`
}

// harms gathers Harms, one verdict at a time. An intruder can forge any number of changes, ranges
// and parties, so it keeps no ranges, and only holders that exist. It is then no larger than the state.
type harms struct {
	state *state.State
	// all has two for each holder: that of the new verdicts, and that of the earlier ones.
	all   []Harm
	place map[entry.HolderID]int
	// received are the holders to which a transfer that falls has gone so far.
	received map[entry.HolderID]bool
}

// addHarms finds the victims in the whole ledger, since a flood can crowd any verdict out of Quarantine.
// certified is the earlier quarantine, or nil, and recovered is the size of its head.
func (f *Findings) addHarms(r *replay.Result, certified *verdict.Store, recovered uint64) {
	h := harms{state: r.State, place: map[entry.HolderID]int{}, received: map[entry.HolderID]bool{}}
	earlier := certified.Finder()
	var decoder entry.Decoder
	var change entry.Change
	for line := range r.Ledger.Lines(0) {
		if line.Class == verdict.Superseded || !line.Decode(&decoder, &change) {
			continue
		}
		var was *verdict.Verdict
		if line.Index < recovered {
			was = earlier.Find(line.Index)
		}
		h.add(&line.Verdict, &change, was != nil && slices.Equal(was.Skipped, line.Skipped))
	}
	f.Harms = slices.DeleteFunc(h.all, func(harm Harm) bool { return !harm.Robbed && !harm.Forged })
	for _, harm := range f.Harms {
		holder, _ := r.State.Holder(harm.Holder)
		f.Holders[harm.Holder] = f.keysLeft(r.State, harm.Holder, holder)
	}
}

// of returns a holder's Harm, or nil if the holder does not exist. It is good until the next call.
func (h *harms) of(id entry.HolderID, earlier bool) *Harm {
	place, known := h.place[id]
	if !known {
		if _, exists := h.state.Holder(id); !exists {
			return nil
		}
		place = len(h.all)
		h.place[id] = place
		h.all = append(h.all, Harm{Holder: id}, Harm{Holder: id, Earlier: true})
	}
	if earlier {
		place++
	}
	return &h.all[place]
}

func (h *harms) add(v *verdict.Verdict, change *entry.Change, earlier bool) {
	transfer, isTransfer := change.Op.(*entry.Transfer)
	isRootCause := v.Class == verdict.Unauthorized || v.Class == verdict.Voided
	for _, id := range change.Parties() {
		harm := h.of(id, earlier)
		if harm == nil {
			continue
		}
		harm.Undone++
		switch {
		case !isTransfer:
			if isRootCause && change.Op.Code() != entry.CodeEnrol {
				harm.Forged, harm.Last = true, v.Index
			}
		case id != transfer.From:
			h.received[id] = true
		case v.Fault == rules.NotHeld: // it had no such numbers to lose
		case harm.Robbed || !h.received[id] || h.mayHold(transfer):
			// A thief that passes numbers on is not robbed, but a forged gift must not make a victim look like one.
			harm.Robbed, harm.Last = true, v.Index
		case v.Class == verdict.Unauthorized:
			harm.Forged, harm.Last = true, v.Index
		}
	}
}

// mayHold reports whether the seller has any of the numbers at the head. A flood
// of wide transfers must not take long, so past some holdings it is taken to.
func (h *harms) mayHold(t *entry.Transfer) bool {
	const mostRead = 64
	read := 0
	for holding := range h.state.EachHolding(t.Range) {
		read++
		if holding.Holder == t.From || read > mostRead {
			return true
		}
	}
	return false
}
