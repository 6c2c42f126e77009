package history

import (
	"slices"

	"meridian.example/cadastre/entry"
)

// A Census is what a history turned out to hold, counted rather than assumed.
type Census struct {
	Seals uint64 `json:"seals"`
	Days  int    `json:"days"`

	// The everyday changes by kind, and the plot's.
	Edits           uint64 `json:"edits"`
	CreatesDeletes  uint64 `json:"creates_and_deletes"`
	HolderChanges   uint64 `json:"holder_changes"`
	Transfers       uint64 `json:"transfers"`
	Scripted        uint64 `json:"scripted"`
	BadSignatures   uint64 `json:"bad_signatures"`
	ForgedTransfers int    `json:"transfers_on_the_forged_contact"`

	// The everyday holders and records at the end.
	Holders         int     `json:"holders"`
	Keys            uint32  `json:"keys"`
	Holdings        int     `json:"holdings"`
	Records         int     `json:"records"`
	MedianRecords   int     `json:"median_holder_records"`
	TopPercentShare float64 `json:"top_percent_share"`
	LargestBlock    int     `json:"largest_block_children"`
}

func takeCensus(s *prepass) Census {
	n := &s.moves
	c := Census{
		Seals: s.batches, Days: int((endOfHistory.Sub(s.sealTime(0))).Hours() / 24),
		Edits: n[moveEdit], CreatesDeletes: n[moveCreate] + n[moveDelete], Transfers: n[moveAllocate] + n[moveTransfer],
		Scripted: n[movePlot], BadSignatures: n[moveSpoiled],
		Holders: len(s.members), Keys: s.keys - 1, Holdings: len(s.owners),
	}
	c.HolderChanges = s.changes - c.Edits - c.CreatesDeletes - c.Transfers - c.Scripted - c.BadSignatures
	for _, st := range s.plot.steps {
		if v := st.verdict; v != nil && slices.Contains(v.ReliedOn, s.plot.forgery.at.index()) && st.act.Op.Code() == entry.CodeTransfer {
			c.ForgedTransfers++
		}
	}
	byHolder, byBlock := make([]int, len(s.members)), make([]int, len(s.owners))
	for i := range s.slots {
		if slot := &s.slots[i]; slot.signer != 0 {
			c.Records++
			byHolder[s.owners[slot.block]]++
			byBlock[slot.block]++
		}
	}
	slices.Sort(byHolder)
	c.MedianRecords = byHolder[len(byHolder)/2]
	c.LargestBlock = slices.Max(byBlock) - 1
	for _, records := range byHolder[len(byHolder)-max(len(byHolder)/100, 1):] {
		c.TopPercentShare += float64(records) / float64(c.Records)
	}
	return c
}
