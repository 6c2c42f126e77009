package notice

import (
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/trust"
)

// A transfer is dated by the clock in its stamp. A draft has its original's index there, and so has the original's date.

// IsDraft reports whether a stamp is one that Redraft gives after one of the chain's recoveries. Its Seq is then the original's index.
func IsDraft(chain *trust.Chain, stamp entry.Stamp) bool {
	return slices.ContainsFunc(chain.Records(1), func(r *trust.Record) bool {
		return r.Kind == trust.Recovery && stamp.Seq < r.Head.Size && r.Head.Size < stamp.Seen &&
			stamp.Seen == r.Head.Size+uint64(len(certificate.Entries(r)))
	})
}

// OriginalStamp returns the stamp that dates a transfer of some numbers to a holder. For a draft that
// is the original's, which may itself be a draft. originalOf returns the entry that a draft's stamp names, or else nil.
func OriginalStamp(stamp entry.Stamp, to entry.HolderID, numbers number.Range, originalOf func(entry.Stamp) []byte) entry.Stamp {
	for stamp.Seq < stamp.Seen {
		original, err := entry.ParseChange(originalOf(stamp))
		if err != nil {
			break
		}
		if op, ok := original.Op.(*entry.Transfer); !ok || op.To != to || !op.Range.Contains(numbers) || !original.Stamp.Less(stamp) {
			break
		}
		stamp = original.Stamp
	}
	return stamp
}
