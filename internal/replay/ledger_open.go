package replay

import (
	"iter"
	"os"

	"meridian.example/cadastre/internal/base/spill"
)

// Lines is the part of a Ledger that answers questions. It has no root.
type Lines interface {
	Lines(place int) iter.Seq[*Line]
	Between(place, end int) iter.Seq[*Line]
	LineFinder() func(index uint64) *Line
}

// OpenLines reads in place what Ledger.Save wrote at an offset in file. That spares
// LoadLedger's copy and its hashing.
func OpenLines(file *os.File, offset int64) (Lines, error) {
	lines, err := spill.Open(file, offset)
	if err != nil {
		return nil, err
	}
	return &Ledger{lines: lines}, nil
}
