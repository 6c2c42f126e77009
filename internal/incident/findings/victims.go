package findings

import (
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// A Harm sums up what the changes that fall did to one holder.
type Harm struct {
	Holder entry.HolderID `json:"holder"`
	// Earlier says that an earlier recovery has set these changes aside already.
	Earlier bool `json:"earlier,omitempty"`
	// Robbed says that one took its numbers, and Forged that a root cause was made in its name.
	Robbed bool `json:"robbed,omitempty"`
	Forged bool `json:"forged,omitempty"`
	// Received says that one is a transfer to it, and Gained that such a one may have robbed its seller.
	Received bool `json:"received,omitempty"`
	Gained   bool `json:"gained,omitempty"`
	// Undone counts all those to which it is a party, and Last is the last of them.
	Last   uint64 `json:"last"`
	Undone int    `json:"undone"`
}

// harms gathers Harms, one verdict at a time. An intruder can forge any number of changes, ranges
// and parties, so it keeps few ranges, and only holders that exist. It is then no larger than the state.
type harms struct {
	state *state.State
	// all has two for each holder: that of the new verdicts, and that of the earlier ones.
	all   []Harm
	place map[entry.HolderID]int
	// received has the first few ranges that transfers which fall have sent to each holder so far.
	received map[entry.HolderID][]number.Range
	// moved has those holders' voided sales of numbers that have changed hands since, perhaps theirs.
	moved map[entry.HolderID][]sale
}

// A sale is a transfer that fell. Its numbers last moved at the index until.
type sale struct {
	index, until uint64
	numbers      number.Range
	buyer        entry.HolderID
}

// mostRead bounds the holdings that are read for one sale, and the sales kept for one seller. A flood must
// not take long, so past that the seller is taken to have held the numbers.
const mostRead = 64

// AddHarms finds the victims and those who gained in the whole ledger, since a flood can crowd any verdict out of Quarantine.
// certified is the earlier quarantine, or nil, and recovered is the size of its head. read gives the log's entries.
func (f *Findings) AddHarms(r *replay.Result, certified *verdict.Store, recovered uint64, read func(uint64) []byte) {
	h := harms{state: r.State, place: map[entry.HolderID]int{}, received: map[entry.HolderID][]number.Range{}, moved: map[entry.HolderID][]sale{}}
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
	h.addLaterSellers(r.Ledger, read)
	f.Harms = slices.DeleteFunc(h.all, func(harm Harm) bool { return harm.Undone == 0 })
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
	robs := false // the seller comes first among the parties
	for _, id := range change.Parties() {
		harm := h.of(id, earlier)
		if harm == nil {
			continue
		}
		harm.Undone, harm.Last = harm.Undone+1, v.Index
		switch {
		case !isTransfer:
			harm.Forged = harm.Forged || v.Class.IsRootCause() && change.Op.Code() != entry.CodeEnrol
		case id != transfer.From:
			h.receive(id, fallenPart(transfer, v))
			harm.Received = true
			harm.Gained = harm.Gained || robs && id != entry.Pool
		case v.Fault == rules.NotHeld: // it had no such numbers to lose
		case harm.Robbed || h.received[id] == nil || h.mayHold(transfer, v, earlier):
			// A thief that passes numbers on is not robbed, but a forged gift must not make a victim look like one.
			harm.Robbed, robs = true, true
		case v.Class.IsUnexplained():
			harm.Forged, robs = true, true
		default:
			robs = slices.ContainsFunc(fallenPart(transfer, v), func(r number.Range) bool { return len(r.Without(h.received[id])) > 0 })
		}
	}
}

func fallenPart(t *entry.Transfer, v *verdict.Verdict) []number.Range {
	if v.Partly() {
		return v.Skipped
	}
	return []number.Range{t.Range}
}

func (h *harms) receive(id entry.HolderID, numbers []number.Range) {
	if room := mostRead - len(h.received[id]); room > 0 {
		h.received[id] = number.Union(append(h.received[id], numbers[:min(room, len(numbers))]...)...)
	}
}

// mayHold reports whether the seller has any of the numbers at the head. If not, it notes a
// new voided sale whose numbers have moved since: the seller may be the one who sold them.
func (h *harms) mayHold(t *entry.Transfer, v *verdict.Verdict, earlier bool) bool {
	read, until := 0, v.Index
	for holding := range h.state.EachHolding(t.Range) {
		read++
		if holding.Holder == t.From || read > mostRead {
			return true
		}
		until = max(until, holding.Since.Index)
	}
	if until == v.Index || v.Class != verdict.Voided || earlier {
		return false
	}
	if len(h.moved[t.From]) == mostRead {
		return true
	}
	h.moved[t.From] = append(h.moved[t.From], sale{v.Index, until, t.Range, t.To})
	return false
}

// addLaterSellers marks as robbed each holder in moved whose own later sale of those numbers stands.
func (h *harms) addLaterSellers(ledger *replay.Ledger, read func(uint64) []byte) {
	first, last := uint64(math.MaxUint64), uint64(0)
	for _, sales := range h.moved {
		for _, s := range sales {
			first, last = min(first, s.index), max(last, s.until)
		}
	}
	verdicts := ledger.Finder()
	var decoder entry.Decoder
	var change entry.Change
	for index := first; index <= last; index++ {
		if _, err := decoder.Decode(read(index), &change); err != nil {
			continue // a seal, junk, or an entry that is lost
		}
		transfer, isTransfer := change.Op.(*entry.Transfer)
		if !isTransfer || len(h.moved[transfer.From]) == 0 {
			continue
		}
		fell := verdicts.Find(index)
		for _, s := range h.moved[transfer.From] {
			both, overlap := s.numbers.Intersect(transfer.Range)
			if s.index < index && overlap && (fell == nil || fell.Partly() && len(both.Without(fell.Skipped)) > 0) {
				h.of(transfer.From, false).Robbed = true
				if buyer := h.of(s.buyer, false); buyer != nil && s.buyer != entry.Pool {
					buyer.Gained = true
				}
			}
		}
	}
}
