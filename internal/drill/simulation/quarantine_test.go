package simulation

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/trust"
)

// quarantine is a model of the replay. One entry in four is a forgery, which shows
// only by the entry before it, as a change by a removed key does by the removal.
type quarantine struct {
	recoveries []*trust.Record
	// lists are each recovery's verdicts, as indexes.
	lists [][]uint64
	// lost are the entries that no source holds any more.
	lost []uint64
}

// verdicts replays a history, keeping an earlier list.
func (q *quarantine) verdicts(entries [][]byte, earlier []uint64) []uint64 {
	list := slices.Clone(earlier)
	for i := uint64(1); i < uint64(len(entries)); i++ {
		if binary.BigEndian.Uint32(entries[i])%4 == 0 && !slices.Contains(q.lost, i-1) {
			list = append(list, i)
		}
	}
	slices.Sort(list)
	return slices.Compact(list)
}

func rootOf(list []uint64) entry.Hash {
	var b []byte
	for _, index := range list {
		b = binary.BigEndian.AppendUint64(b, index)
	}
	return sha256.Sum256(b)
}

// replay gives a recovery its verdicts, after the sources have lost some more.
func (w *world) replay(record *trust.Record, head *history) {
	if floor := w.current().floor.tree.Size; floor > 0 && w.chance(50) {
		w.lost = append(w.lost, w.rng.Uint64N(floor))
		slices.Sort(w.lost)
		w.lost = slices.Compact(w.lost)
	}
	for _, index := range w.lost {
		record.Lost = append(record.Lost, trust.Hole{First: index, End: index + 1, Hash: merkle.Leaf(head.entries[index])})
	}
	list := w.verdicts(head.entries, nil)
	if n := len(w.recoveries); n > 0 {
		earlier, adopted := w.earlier(head)
		list = w.verdicts(head.entries, earlier)
		for _, index := range w.lists[n-1] {
			w.require(adopted || slices.Contains(list, index), shrunk, "entry %d is back, and no ruling says so", index)
		}
	}
	record.QuarantineRoot = rootOf(list)
	w.recoveries, w.lists = append(w.recoveries, record), append(w.lists, list)
}

// earlier returns the list that passes for the latest recovery's, and whether it took a ruling.
func (w *world) earlier(head *history) (list []uint64, adopted bool) {
	record := w.recoveries[len(w.recoveries)-1]
	recomputed := w.verdicts(head.entries[:record.Head.Size], nil)
	// A source may hold any recovery's list, or none.
	held := w.lists[w.rng.IntN(len(w.lists))]
	if w.chance(50) && checkQuarantine(w, record, entry.Hash{}, rootOf(held)) == nil {
		return held, false
	}
	if w.recomputed(w, record, entry.Hash{}, rootOf(recomputed)) == nil {
		return recomputed, false
	}
	w.reached["lost lists"]++
	if w.chance(70) { // The refusal sends the operator to the published certificate.
		return w.lists[len(w.lists)-1], false
	}
	w.require(w.recomputed(w, record, rootOf(recomputed), rootOf(recomputed)) == nil, stopped, "no ruling adopts the list")
	return recomputed, true
}
