package reader

import (
	"fmt"
	"io"
	"strings"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/explain"
)

func printHistory(w io.Writer, h *history.History) { printHistoryPart(w, h, true, true) }

func printHistoryPart(w io.Writer, h *history.History, first, last bool) {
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
	output.PrintList(w, "Not proven:", h.NotProven)
}

func printItem(w io.Writer, item history.Item) {
	fmt.Fprintf(w, "entry %d%s\n", item.Index, historyMarks(item))
	for line := range strings.SplitSeq(item.Says, "\n") {
		fmt.Fprintf(w, "  %s\n", output.Printable(line))
	}
	if when := explain.During(item.Logged); when != "" {
		fmt.Fprintf(w, "  logged %s, by the witnesses' clocks\n", when)
	}
	for _, key := range item.Signers {
		fmt.Fprintf(w, "  signed by %s\n", key)
	}
	for _, key := range item.Stolen {
		fmt.Fprintf(w, "  the trustees ruled %s STOLEN, and it can sign no more\n", key)
	}
	for _, cause := range item.Causes {
		fmt.Fprintf(w, "  %s\n", output.Printable(cause.AsCause()))
	}
}

func historyMarks(item history.Item) (marks string) {
	switch {
	case item.Imported:
		marks = "  [imported, not signed by its holder]"
	case item.Order:
		marks = "  [ORDER of the trustees]"
	case item.Trustees:
		marks = "  [signed by a quorum of the trustees]"
	case len(item.Signers) == 0:
		marks = "  [NO GOOD SIGNATURE]"
	}
	v := item.Verdict
	switch item.Standing {
	case history.SetAside:
		marks += fmt.Sprintf("  [SET ASIDE by a recovery: %s]", v.Grounds())
	case history.Partly:
		marks += fmt.Sprintf("  [SET ASIDE by a recovery at %v: %s]", v.Skipped, v.Grounds())
	case history.Kept:
		marks += "  [kept by a recovery]"
	case history.Unknown:
		marks += "  [MAY have been set aside: a later recovery's verdict on it is not shown]"
	case history.LeftOut:
		marks += "  [LEFT OUT: it was on a branch that a recovery gave up]"
	case history.GivenUp:
		marks += "  [GIVEN UP: the trustees went on without it]"
	case history.Unaudited:
	}
	return marks
}
