package findings

import (
	"fmt"
	"io"
	"iter"

	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// A ruling on a stolen key hides two things that people need to see. A change that
// the key only approved still stands, and a forgery that it signed is now merely
// voided.

// addForged marks the proven forgeries.
func (f *Findings) addForged(r *replay.Result) {
	next, stop := iter.Pull(r.Remarks(0))
	defer stop()
	remark, more := next()
	f.MarkForgeries(func(c *Change) rules.Fault {
		for more && remark.Index < c.Index {
			remark, more = next()
		}
		if more && remark.Index == c.Index {
			return remark.Forged
		}
		return rules.None
	})
}

func (f *Findings) writeStolen(w io.Writer) {
	if f.Forged > 0 {
		fmt.Fprintf(w, "Forged:      %d of the voided changes are proven forgeries, which would be unauthorized without any ruling\n", f.Forged)
	}
	f.WriteRevived(w)
	if f.StolenApprovals > 0 {
		fmt.Fprintf(w, "REVIEW:      %d changes STAND although a key ruled stolen approved them; a ruling can undo one, by cadastre explain INDEX --rule void\n", f.StolenApprovals)
	}
	const most = 5
	shown := 0
	for i := range f.Review {
		if c := &f.Review[i]; c.StolenApproval && shown < most {
			fmt.Fprintf(w, "             entry %d: %s\n", c.Index, c.Says)
			shown++
		}
	}
}
