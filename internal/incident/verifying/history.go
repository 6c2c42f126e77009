package verifying

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/printable"
	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/incident/explain"
)

func checkHistory(known certified.History, file []byte) (Report, error) {
	h, err := history.Verify(known.Chain, file)
	if err != nil {
		return Report{}, err
	}
	// Only what the certificate judges counts. What the history itself shows as set aside is no surprise.
	judged := []certified.Fate{{Outdated: known.IsOutdatedFor(h.Checkpoint.Epoch)}}
	known.Chain = h.Chain()
	for i := range h.Items {
		item := &h.Items[i]
		if known.HasLaterWord(h.Checkpoint.Epoch, item) {
			item.Standing, item.Verdict = known.Standing(h.Checkpoint.Epoch, item.Index, item.ID)
			judged = append(judged, certified.Fate{Standing: item.Standing})
		}
	}
	doubt := DoubtOf(known, judged...)
	if doubt == nil && slices.ContainsFunc(h.Items, func(item history.Item) bool { return item.Standing == history.Unknown }) {
		doubt = undecidedError{}
	}
	value := struct {
		Valid bool   `json:"valid"`
		Kind  string `json:"kind"`
		*history.History
	}{true, "history", h}
	return Report{"history", value, func(w io.Writer) { PrintHistory(w, h, true, true) }, doubt, Parts{History: h}}, nil
}

// PrintHistory prints a history, or a part of one, which may be its first and its last.
func PrintHistory(w io.Writer, h *history.History, first, last bool) {
	if first && h.Fenced {
		fmt.Fprintf(w, "WARNING: %s\n\n", h.Warning)
	}
	if first {
		fmt.Fprintf(w, "History of %s\n\n", h.Subject)
	}
	for _, item := range h.Items {
		printItem(w, item)
	}
	if !last {
		return
	}
	if h.Next > 0 {
		fmt.Fprintf(w, "There may be more: add --before %d, or --all.\n", h.Next)
	} else if first && len(h.Items) == 0 {
		fmt.Fprintln(w, "The replica found no entry.")
	}
	fmt.Fprintf(w, "\nProven: each entry shown is in the log, at checkpoint %s.\n", h.Checkpoint)
	printable.List(w, "Not proven:", h.NotProven)
}

func printItem(w io.Writer, item history.Item) {
	fmt.Fprintf(w, "entry %d", item.Index)
	for _, mark := range Marks(item) {
		fmt.Fprintf(w, "  [%s]", mark)
	}
	fmt.Fprintln(w)
	for line := range strings.SplitSeq(item.Says, "\n") {
		fmt.Fprintf(w, "  %s\n", printable.Text(line))
	}
	if when := explain.During(item.Logged); when != "" {
		fmt.Fprintf(w, "  logged %s, by the witnesses' clocks\n", when)
	}
	for _, key := range item.Signers {
		fmt.Fprintf(w, "  signed by %s\n", key)
	}
	for _, line := range Remarks(item) {
		fmt.Fprintf(w, "  %s\n", printable.Text(line))
	}
}

// Remarks name an item's stolen keys and root causes.
func Remarks(item history.Item) (lines []string) {
	for _, key := range item.Stolen {
		lines = append(lines, fmt.Sprintf("the trustees ruled %s STOLEN, and it can sign no more", key))
	}
	for _, cause := range item.Causes {
		lines = append(lines, cause.AsCause())
	}
	return lines
}

// Marks say who stands behind an item, if not just its signers, and what a recovery made of it.
func Marks(item history.Item) (marks []string) {
	switch {
	case item.Imported:
		marks = append(marks, "imported, not signed by its holder")
	case item.Order:
		marks = append(marks, "ORDER of the trustees")
	case item.Trustees:
		marks = append(marks, "signed by a quorum of the trustees")
	case len(item.Signers) == 0:
		marks = append(marks, "NO GOOD SIGNATURE")
	}
	v := item.Verdict
	switch item.Standing {
	case history.SetAside:
		marks = append(marks, fmt.Sprintf("SET ASIDE by a recovery: %s", v.Grounds()))
	case history.Partly:
		marks = append(marks, fmt.Sprintf("SET ASIDE by a recovery at %v: %s", v.Skipped, v.Grounds()))
	case history.Kept:
		marks = append(marks, "kept by a recovery")
	case history.Unknown:
		marks = append(marks, "MAY have been set aside: a later recovery's verdict on it is not shown")
	case history.LeftOut:
		marks = append(marks, "LEFT OUT: it was on a branch that a recovery gave up")
	case history.GivenUp:
		marks = append(marks, "GIVEN UP: the trustees went on without it")
	case history.Unaudited:
	}
	return marks
}
