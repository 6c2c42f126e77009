package findings

import (
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// An Overwritten is an edit or a page that an AS set lacks, because a later change of its holder's took the same place.
type Overwritten struct {
	Holder entry.HolderID `json:"holder"`
	Set    string         `json:"set"`
	Lacks  string         `json:"lacks"`
	// By is the index of that change, which stands.
	By uint64 `json:"by"`
}

func (o Overwritten) String() string {
	return fmt.Sprintf("what entry %d overwrote: %s", o.By, o.Lacks)
}

// Any holder can overwrite its own edits at will, so each has a share of the list. That is twice what one AS number can have.
const (
	mostOverwritten       = 100_000
	mostOverwrittenOfEach = 256
)

// firstUntold returns the first entry whose effect no earlier recovery's notices told of as it now is.
func (f *Findings) firstUntold(epochs []rules.Epoch) (first uint64) {
	for _, e := range epochs {
		if e.IsRecovery() {
			first = e.Index
		}
	}
	if f.UntoldFrom != nil {
		first = *f.UntoldFrom
	}
	return min(first, f.Ruling.Reach())
}

// addOverwritten lists what the changes from index first on have cost AS sets.
func (f *Findings) addOverwritten(r *replay.Result, first uint64) {
	f.Overwritten = nil
	listed := map[entry.HolderID]int{}
	for remark := range r.Remarks(first) {
		if remark.Displaced == "" {
			continue
		}
		op := remark.Action().Change.Op.(*entry.RecordOp)
		for field, value := range entry.Fields(remark.Displaced).All() {
			switch set, lacks := inforce.Missed(r.State, op.Name.Range, field, value); {
			case set == "":
			case listed[op.Holder] == mostOverwrittenOfEach || len(f.Overwritten) == mostOverwritten:
				f.MoreRouting = true
			default:
				listed[op.Holder]++
				f.Overwritten = append(f.Overwritten, Overwritten{op.Holder, set, lacks, remark.Index})
			}
		}
	}
}
