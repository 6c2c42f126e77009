package audit

import (
	"fmt"
	"io"
	"slices"

	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// A ruling on a stolen key hides two things that people need to see. A change that
// the key only approved still stands, and a forgery that it signed is now merely
// voided.

// addStolen marks the proven forgeries, and adds to Review what stands although a stolen key signed it.
func (f *Findings) addStolen(r *replay.Result) {
	var added []Change
	for remark := range r.Remarks(0) {
		at := Change{Index: remark.Index}
		if remark.Forged != rules.None {
			f.Forged++
			if i, listed := slices.BinarySearchFunc(f.Quarantine, at, byIndex); listed {
				f.Quarantine[i].Forged = remark.Forged
			}
		}
		if !remark.Stolen {
			continue
		}
		f.StolenApprovals++
		if i, listed := slices.BinarySearchFunc(f.Review, at, byIndex); listed {
			f.Review[i].StolenApproval = true
			continue
		}
		f.Reviewable++
		if len(added) < replay.MaxReview {
			c := describeRemark(remark)
			c.StolenApproval = true
			added = append(added, c)
		}
	}
	if len(added) > 0 {
		f.Review = append(f.Review, added...)
		slices.SortFunc(f.Review, byIndex)
	}
}

func (f *Findings) writeStolen(w io.Writer) {
	if f.Forged > 0 {
		fmt.Fprintf(w, "Forged:      %d of the voided changes are proven forgeries, which would be unauthorized without any ruling\n", f.Forged)
	}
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
