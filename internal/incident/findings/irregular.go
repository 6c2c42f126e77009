package findings

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A Decision is what the trustees do with irregular changes. The empty one is none.
type Decision string

// The decisions. Void, for all at once, takes only those that no honest leader could have logged.
const (
	Keep Decision = "keep"
	Void Decision = "void"
)

// Check refuses any other word.
func (d Decision) Check() error {
	if d != "" && d != Keep && d != Void {
		return fmt.Errorf("%.40q is no decision on irregular changes: say keep or void", string(d))
	}
	return nil
}

// A Doubt is why Void leaves an irregular change to the trustees. The empty one is none.
type Doubt string

// The doubts.
const (
	DoubtCopy   Doubt = "later-copy"
	DoubtKind   Doubt = "kind"
	DoubtLoss   Doubt = "lost-entry"
	DoubtRuling Doubt = "ruling"
	DoubtSeal   Doubt = "seal"
)

// Meaning says it in plain words.
func (d Doubt) Meaning() string {
	switch d {
	case DoubtCopy:
		return "a later entry is the same change, perhaps with every signature that it needs, and voiding this one voids that too"
	case DoubtLoss:
		return "an honest leader may have logged it, since an entry before it is lost"
	case DoubtRuling:
		return "an honest leader may have logged it, since it is not shown to be irregular without the ruling"
	case DoubtSeal:
		return "an honest leader may have logged it on a false state, since a seal before it is false or unchecked"
	}
	return "an honest leader may have logged it"
}

// Irregulars counts the irregular changes since the latest recovery.
type Irregulars struct {
	Found int                        `json:"found"`
	Kinds map[rules.Irregularity]int `json:"kinds,omitempty"`
	// Each one found is voided, kept or undecided.
	Voided    int `json:"voided"`
	Kept      int `json:"kept"`
	Undecided int `json:"undecided"`
	// Doubtful counts the undecided ones that an honest leader may have logged.
	Doubtful int `json:"doubtful"`
	// Undated counts the transfers that may have lapsed, and that too few witnesses dated.
	Undated int `json:"undated,omitempty"`
	// Unlisted is set if a flood has kept some off the list. Releases up to 0.18.0 leave it out.
	Unlisted *UnlistedIrregular `json:"unlisted,omitempty"`
}

// UnlistedIrregular is what the leads need of the unlisted irregular changes that IsIntruders passes. The state bounds its size.
type UnlistedIrregular struct {
	// First is the index of the first, or 0.
	First uint64 `json:"first,omitempty"`
	// Gainers are the holders that those enrol or transfer numbers to.
	Gainers []entry.HolderID `json:"gainers,omitempty"`
}

// IsIntruders reports whether an irregular change with this doubt and decision is a lead. A lead undoes nothing.
// Nearly every seal after a forgery is false, and no honest leader logs a change twice on a true state.
func IsIntruders(doubt Doubt, decision Decision) bool {
	return (doubt == "" || doubt == DoubtSeal || doubt == DoubtCopy) && decision != Keep
}

// DescribeRemark lays out the change that a remark is about.
func DescribeRemark(remark *replay.Remark) Change {
	a := remark.Action()
	c := Describe(a.Index, a.Change, a.Signers)
	c.Unsigned = nil
	return c
}

// describeIrregular says in a line what an irregular change is.
func (c *Change) describeIrregular() string {
	return fmt.Sprintf("entry %d, %s: %s: %s", c.Index, c.Irregular, c.Says, c.Irregular.Meaning())
}

// WriteIrregular counts the irregular changes by kind and decision, and lists the first, if there are any.
func (f *Findings) WriteIrregular(w io.Writer) {
	n := f.Irregulars
	if n.Undated > 0 {
		fmt.Fprintf(w, "WARNING:     too few witnesses show whether %d transfers had lapsed\n", n.Undated)
	}
	if n.Found == 0 {
		return
	}
	fmt.Fprintf(w, "IRREGULAR:   %d valid changes that the leader should have refused", n.Found)
	for _, kind := range slices.Sorted(maps.Keys(n.Kinds)) {
		fmt.Fprintf(w, "; %d %s", n.Kinds[kind], kind)
	}
	fmt.Fprintf(w, "\n             %d voided, %d kept, %d undecided\n", n.Voided, n.Kept, n.Undecided)
	const shown = 5
	for i := range f.Irregular[:min(len(f.Irregular), shown)] {
		fmt.Fprintf(w, "             %s\n", f.Irregular[i].describeIrregular())
	}
	if n.Undecided > 0 {
		fmt.Fprintln(w, "             a recovery needs --irregular keep or --irregular void, or a ruling on each")
	}
}

type lastIrregular struct {
	Index uint64 `json:"index"`
	// Shown has the indexes, in order, in the latest list that a person was given.
	Shown []uint64 `json:"shown,omitempty"`
	// Head is the log that those indexes are in.
	Head checkpoint.Tree `json:"head,omitzero"`
	// Counted is the size of the log if that list was full. A count is then all that any audit shows of the rest.
	Counted uint64 `json:"counted,omitempty"`
}

func (f *Findings) noteIrregular(dir string) error {
	if len(f.Irregular) == 0 {
		return nil
	}
	return workdir.UpdateJSON(dir, workdir.IrregularFile, func(last *lastIrregular) { last.Index = f.Irregular[len(f.Irregular)-1].Index })
}

// NoteShown records that a person is being sent to read the irregular changes in these findings.
// In a recovery, Keep covers those and no others.
func (f *Findings) NoteShown(dir string) error {
	if !f.Replayed {
		return nil
	}
	return workdir.UpdateJSON(dir, workdir.IrregularFile, func(last *lastIrregular) {
		last.Shown, last.Counted, last.Head = nil, 0, f.Head
		for i := range f.Irregular {
			last.Shown = append(last.Shown, f.Irregular[i].Index)
		}
		if f.Irregulars.Found > len(f.Irregular) {
			last.Counted = f.Head.Size
		}
	})
}

// NoteIrregularFrom tells KnowsOfIrregular of a change, at entry first or later, that is in no findings and raised no alarm.
func NoteIrregularFrom(dir string, first uint64) error {
	return workdir.UpdateJSON(dir, workdir.IrregularFile, func(last *lastIrregular) { last.Index = max(last.Index, first) })
}

// WasShown returns a test of whether the latest findings that a person was given in dir had an irregular change.
// A list of another branch than head's covers nothing, since its indexes may be those of other changes.
func WasShown(dir string, head *stitch.Tree) func(index uint64) bool {
	var last lastIrregular
	if workdir.ReadJSON(dir, workdir.IrregularFile, &last) != nil || last.Head.Size == 0 || !head.Contains(last.Head.Size, last.Head.Root) {
		return func(uint64) bool { return false }
	}
	return func(index uint64) bool {
		_, isListed := slices.BinarySearch(last.Shown, index)
		return isListed || index < last.Counted
	}
}

// KnowsOfIrregular reports whether an audit or a monitor in dir has met an irregular
// change that no recovery has dealt with.
func KnowsOfIrregular(dir string, chain *trust.Chain) bool {
	var last lastIrregular
	alarms, err := ReadAlarms(dir, chain)
	if workdir.ReadJSON(dir, workdir.IrregularFile, &last) != nil || err != nil {
		return true // an audit finds out
	}
	since := max(LatestRecoverySize(chain), 1) // index 0 means that none was found
	return last.Index >= since || slices.ContainsFunc(alarms, func(alarm Alarm) bool {
		return alarm.Kind == AlarmIrregular && alarm.Index >= since && !alarm.DealtWith
	})
}
