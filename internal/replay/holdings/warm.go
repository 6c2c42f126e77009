package holdings

import (
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/number"
)

// These functions read what a group of tasks will need, in steps, so that the cache misses of
// each step overlap. Callers keep the results only so that the reads are not optimized away.

// warm reads the tasks' routines, which another core wrote.
func (w *Work) warm(group []task) uint32 {
	var sum byte
	rs := &w.chunk.Routines
	for i := range group {
		if t := &group[i]; t.ref >= 0 {
			r := &rs.List[t.ref]
			sum += byte(r.Stamp.Seen) + byte(r.Code)
			sum += rs.Names[t.names][0] + rs.Names[t.names+2][0] + rs.Names[t.lastName-1][0] + rs.Names[t.lastName][0]
		} else {
			a := w.items[^t.ref].Act
			sum += a.ID[0] + byte(a.Stamp.Seen) + byte(len(a.Barred))
		}
	}
	return uint32(sum)
}

// warmHoldings reads the holdings that a family's routines transfer, and the consents to that.
func (w *Work) warmHoldings(held *spans.Map[holding], group []task) (sum uint32) {
	var ranges [groupSize]number.Range
	count := 0
	for i := range group {
		t := &group[i]
		if r := w.routine(t.ref); r != nil {
			r.Shape.Restore(r.Numbers, &ranges[count])
			count++
			sum += w.consentFor(t, 0).number + w.consentFor(t, 1).number
		}
	}
	return sum + uint32(held.Warm(ranges[:count]))
}

// warm reads what the tasks will look up in the shard.
func (s *holderShard) warm(group []task) (sum uint32) {
	for i := range group {
		t := &group[i]
		sum += s.holders.Warm(t.holder) + s.contacts.Warm(t.contact) + s.removed.Warm(t.contact)
	}
	for i := range group {
		t := &group[i]
		if h := s.holders.Guess(t.holder); h != nil {
			sum += uint32(h.Key[0]+h.Value.Transfer.Need) + h.Value.number + h.Value.Last.Signer
			if t.ref < 0 && len(h.Value.Fields) > 0 {
				sum += uint32(h.Value.Fields[0] + h.Value.Fields[len(h.Value.Fields)-1])
			}
		}
		if t.party != 0 {
			continue
		}
		if c := s.contacts.Guess(t.contact); c != nil {
			sum += uint32(c.Key.holder[0]) + uint32(c.Value.Floor.Seen+c.Value.Details.Index) + c.Value.Last.Signer
		}
	}
	return sum
}
