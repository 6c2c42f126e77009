package timesheet

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Print writes rows as a table for people.
func Print(w io.Writer, rows []Row) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "phase\tparty\tdone at\tcomputing\ton link\ton disk\tCPU s (of cores)\tMB in, out (of link)\tdisk MB, I/O wait\twaiting for")
	for i, r := range rows {
		phase, finished := fmt.Sprintf("%s, %.1f s", r.Phase, r.Seconds), "-"
		if i > 0 && rows[i-1].Phase == r.Phase {
			phase = ""
		}
		if r.Finished > 0 {
			finished = fmt.Sprintf("%.1f", r.Finished)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%.1f\t%.1f\t%.1f\t%.1f (%.0f%%)\t%.1f, %.1f (%.0f%%)\t%.0f, %.1f\t%s\n", phase, r.Machine, finished, r.Computing, r.Transferring, r.OnDisk,
			r.CPU, 100*r.CPUShare, float64(r.Pulled)/1e6, float64(r.Sent)/1e6, 100*r.LinkShare, float64(r.Disk)/1e6, r.IOWait, r.waits())
	}
	_ = table.Flush()
}

// waits lists the longest first, and leaves out those that would print as 0.0.
func (r Row) waits() string {
	var parts []string
	for _, whom := range slices.SortedFunc(maps.Keys(r.Waiting), func(a, b string) int { return cmp.Or(cmp.Compare(r.Waiting[b], r.Waiting[a]), cmp.Compare(a, b)) }) {
		if r.Waiting[whom] >= 0.05 {
			parts = append(parts, fmt.Sprintf("%s %.1f", whom, r.Waiting[whom]))
		}
	}
	return strings.Join(parts, ", ")
}
