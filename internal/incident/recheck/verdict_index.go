package recheck

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict/verdictindex"
)

// VerdictIndex returns what a recovery's record has as its VerdictIndex, given the ledger of the replay up to its
// head. chain has the epochs before it, and may have later ones. A long index is sorted in the directory scratch.
func VerdictIndex(ledger *replay.Ledger, chain *trust.Chain, record *trust.Record, scratch string) (entry.Hash, error) {
	if !record.V2 { // cosigners of 0.7.0 would refuse the line
		return entry.Hash{}, nil
	}
	earlier, builder := chain.UpTo(record.Epoch-1), verdictindex.NewBuilder(scratch)
	decoder, change := entry.Decoder{Reuse: true}, entry.Change{}
	for line := range ledger.Lines(0) {
		// Saved progress may still have an entry that has since been lost, which no mirror could index.
		covers := func(hole trust.Hole) bool { return hole.First <= line.Index && line.Index < hole.End }
		if hole, _ := earlier.HoleFrom(line.Index); !covers(hole) && !slices.ContainsFunc(record.Lost, covers) && line.Decode(&decoder, &change) {
			builder.Add(line.Index, &change)
		}
	}
	index, err := builder.Finish()
	if err != nil {
		return entry.Hash{}, fmt.Errorf("indexing the verdicts: %w", err)
	}
	defer index.Discard()
	return index.Root(), ledger.Err()
}

// CheckVerdictIndex says what is wrong with a record's index, or returns "". A record need not have one.
func CheckVerdictIndex(ledger *replay.Ledger, chain *trust.Chain, record *trust.Record, scratch string) (wrong string, err error) {
	if record.VerdictIndex.IsZero() {
		return "", nil
	}
	root, err := VerdictIndex(ledger, chain, record, scratch)
	if err != nil || root == record.VerdictIndex {
		return "", err
	}
	return fmt.Sprintf("the log gives the verdict index %s, and the record has %s, which could hide verdicts from members", root, record.VerdictIndex), nil
}
