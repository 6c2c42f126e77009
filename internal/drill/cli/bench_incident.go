package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/link"
	"meridian.example/cadastre/internal/drill/rehearsal"
	"meridian.example/cadastre/internal/drill/timesheet"
)

// The trustees' links. Those who keep up with the log, or start from a base, can do with less.
var (
	coldLinks   = []string{"300@30ms", "100@150ms", "100@300ms"}
	narrowLinks = []string{"100@30ms", "50@150ms", "15@300ms"}
)

var boardFlags = []string{"sittings", "sitting-link", "updates", "spare-link", "ruling-from-start", "bare-quorum", "members"}

type incidentFlags struct {
	rehearsal.IncidentOptions
	operatorMachine, trusteeMachine, memberMachine string
	operatorLink, memberLink                       string
	trusteeLinks, homes                            []string
	isBoard                                        bool
	board                                          rehearsal.BoardOptions
	sittingLink, spareLink                         string
}

func benchIncidentCommand() *cobra.Command {
	var f incidentFlags
	cmd := &cobra.Command{
		Use:   "incident --dir D [--prepared | --board]",
		Short: "Time the whole runbook on a generated history, with each party on its own cores and link",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			f.Log, f.Prepared = progress.New(cmd.ErrOrStderr()), f.Prepared || cmd.Flags().Changed("prepared-ago")
			if f.isBoard {
				f.Board = &f.board
			} else if given := cmd.Flags().Changed; slices.ContainsFunc(boardFlags, given) {
				return fmt.Errorf("--%s belong to the board's incident: add --board", strings.Join(boardFlags, ", --"))
			}
			if c := f.Crowd; c.Members < 0 || c.Members > 50_000 || c.Updates < 1 || c.Updates > 10_000 {
				return errors.New("--members takes up to 50000, and --members-updates 1 to 10000")
			}
			if err := f.parseMeans(); err != nil {
				return err
			}
			result, err := rehearsal.RunIncident(cmd.Context(), f.IncidentOptions)
			if result == nil {
				return err
			}
			return errors.Join(err, output(cmd, result, func(w io.Writer) { describeIncident(w, result) }), differences(result.WrongVerdicts, f.Dir))
		},
	}
	flags := cmd.Flags()
	flags.StringVar((*string)(&f.Dir), "dir", "", "a directory that generate wrote")
	flags.BoolVar(&f.Prepared, "prepared", false, "every party has followed the log until shortly before its end")
	flags.Uint64Var(&f.PreparedAgo, "prepared-ago", 100_000, "like --prepared, but this many `changes` before the end, and at most half of them")
	flags.BoolVar(&f.isBoard, "board", false, "the board's incident: past sittings, a new trustee, a lying mirror, a killed check, and updates until the fence")
	flags.IntVar(&f.board.Sittings, "sittings", 3, "how many of the board's sittings, 90 days apart, are held before the clock")
	flags.StringVar(&f.sittingLink, "sitting-link", "15@300ms", "the `MBIT@ROUND-TRIP` of the trustee whose last sitting is timed")
	flags.IntVar(&f.board.Updates, "updates", 200, "how many updates members send each second until the fence")
	flags.StringVar(&f.spareLink, "spare-link", "", "have a trustee vanish after the fence, and an empty spare start on this `MBIT@ROUND-TRIP`")
	flags.BoolVar(&f.board.RulingFromStart, "ruling-from-start", false, "have the ruling reach the first entry, so that no base is of use")
	flags.BoolVar(&f.board.BareQuorum, "bare-quorum", false, "leave only a quorum of good witnesses: the others are killed, frozen or lying")
	flags.BoolVar(&f.ByFiles, "by-files", false, "people carry files in place of the mailbox, as releases up to 0.16.0 need")
	flags.IntVar(&f.Replicas, "replicas", 1, "how many new replicas start; each goes on to copy the log")
	flags.DurationVar(&f.WatchLimit, "watch-limit", 3*time.Minute, "stop the member's watch after this long; 0 for never")
	flags.StringVar(&f.Binary, "cadastre", "", "the cadastre program to run, such as an earlier release's, with --by-files")
	flags.IntVar(&f.Crowd.Members, "members", 0, "after the board's incident, have this many members list all that ever concerned them, all at once")
	flags.DurationVar(&f.Crowd.Limit, "members-limit", 8*time.Minute, "stop those members after this long; 0 for never")
	flags.IntVar(&f.Crowd.Updates, "members-updates", 200, "how many updates are sent each second meanwhile")
	flags.StringVar(&f.operatorMachine, "operator-machine", "8:32", "the operator's `CORES:GIB[:DISK]`, where DISK, such as 2GB, bounds its copy of the log")
	flags.StringVar(&f.trusteeMachine, "trustee-machine", "4:12", "each trustee's `CORES:GIB[:DISK]`")
	flags.StringVar(&f.memberMachine, "member-machine", "2:1", "the member's `CORES:GIB`")
	flags.StringVar(&f.operatorLink, "operator-link", "1000@80ms", "the operator's `MBIT@ROUND-TRIP`")
	flags.StringSliceVar(&f.trusteeLinks, "trustee-links", nil,
		fmt.Sprintf("one `MBIT@ROUND-TRIP` for all trustees, or three with commas (default %v, and %v with --prepared or --board)", coldLinks, narrowLinks))
	flags.StringVar(&f.memberLink, "member-link", "15@80ms", "the member's `MBIT@ROUND-TRIP`")
	flags.StringSliceVar(&f.homes, "homes", nil, "`directories` on other disks, with commas, for the operator, each trustee in turn, the sittings, spare and mirrors' caches, and the new replicas (default: D/run)")
	flags.BoolVar(&f.LinkCopies, "link-copies", false, "to spare the disk, replace each finished segment of a new replica's or an unbounded party's copy of the log by a link to the mirrors', who share their bases and dense caches likewise")
	command.Require(cmd, "dir")
	return cmd
}

func (f *incidentFlags) parseMeans() (err error) {
	parse := func(machine, line string) rehearsal.Means {
		computer, err1 := rehearsal.ParseComputer(machine)
		shape, err2 := link.ParseShape(line)
		err = cmp.Or(err, err1, err2)
		return rehearsal.Means{Computer: computer, Link: shape}
	}
	links := f.trusteeLinks
	switch {
	case len(links) == 0 && (f.Prepared || f.isBoard):
		links = narrowLinks
	case len(links) == 0:
		links = coldLinks
	case len(links) != 1 && len(links) != len(f.Trustees):
		return errors.New("--trustee-links takes one link for all trustees, or one for each of the three")
	}
	f.Operator, f.Member = parse(f.operatorMachine, f.operatorLink), parse(f.memberMachine, f.memberLink)
	for i := range f.Trustees {
		f.Trustees[i] = parse(f.trusteeMachine, links[i%len(links)])
	}
	f.board.Sitter = parse(f.trusteeMachine, f.sittingLink)
	homes := []*string{&f.Operator.Under, &f.Trustees[0].Under, &f.Trustees[1].Under, &f.Trustees[2].Under, &f.board.Sitter.Under, &f.ReplicasUnder}
	if len(f.homes) > len(homes) {
		return errors.New("--homes takes at most six directories: the operator's, one for each trustee, one for the sittings and the spare, and one for the new replicas")
	}
	for i, dir := range f.homes {
		*homes[i] = dir
	}
	if f.spareLink != "" {
		f.board.Spare = new(parse(f.trusteeMachine, f.spareLink))
		f.board.Spare.Under = f.board.Sitter.Under
	}
	return err
}

// differences is the error for a recovery that differs from what was planted, if it does.
func differences(count int, dir history.Dir) error {
	if count == 0 {
		return nil
	}
	return fmt.Errorf("the recovery differs from what was planted in %d ways: its findings are under %s", count, dir.Scratch())
}

func describeIncident(w io.Writer, r *rehearsal.IncidentResult) {
	const mb = 1e6
	fmt.Fprintf(w, "Served again after %.1f s, with writes stopped for %.1f s.\n", r.Seconds, r.WritesStopped)
	fmt.Fprintf(w, "That is %.2f times the floor of %.1f s, in which %s.\n", r.Seconds/r.Floor, r.Floor, r.FloorIs)
	fmt.Fprintf(w, "The log has %d changes (%s) in %.1f MB, of which %.1f MB were new.\n", r.Changes, r.Attack, float64(r.LogBytes)/mb, float64(r.NewBytes)/mb)
	if r.BoardResult != nil {
		describeBoard(w, r.BoardResult)
	}
	if r.Crowd != nil {
		describeCrowd(w, r.Crowd)
	}
	fmt.Fprintln(w, "\nWhere the time went, in seconds:")
	timesheet.Print(w, r.Timesheet)
	fmt.Fprintln(w)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "step\tseconds")
	for _, p := range r.Parties {
		fmt.Fprintf(table, "\t%s MB", p.Name)
	}
	for i, s := range slices.Concat(r.Steps, r.Afterwards) {
		if i >= len(r.Steps) {
			s.Name = "afterwards: " + s.Name
		}
		fmt.Fprintf(table, "\n%s\t%.1f", s.Name, s.Seconds)
		for _, p := range r.Parties {
			fmt.Fprintf(table, "\t%.1f", float64(s.Pulled[p.Name])/mb)
		}
	}
	fmt.Fprintln(table, "\n\nparty\tlink\tMB pulled\tlogs\tMB after the fence\tpeak MiB\tof\tpeak MB on disk\tCPU s")
	for _, p := range r.Parties {
		fmt.Fprintf(table, "%s\t%s\t%.1f\t%.2f\t%.1f\t%d\t%d\t%d\t%.1f\n", p.Name, p.Link, float64(p.Pulled)/mb, float64(p.Pulled)/float64(r.LogBytes),
			float64(p.PulledAfterFence)/mb, p.PeakMemory>>20, p.MemoryLimit>>20, p.PeakDisk/mb, p.CPUSeconds)
	}
	_ = table.Flush()
	fmt.Fprintf(w, "\nOf %d verdicts, %d are wrong. People carried %d files.\n", r.Quarantined, r.WrongVerdicts, r.FilesCarried)
	if r.WatchGivenUp {
		fmt.Fprintln(w, "The member's watch was stopped unfinished, so it needs more than it pulled.")
	}
	if r.SharedCores {
		fmt.Fprintln(w, "This machine has too few cores, so parties shared some.")
	}
	for _, line := range r.Wrong {
		fmt.Fprintf(w, "  %s\n", line)
	}
}

func describeBoard(w io.Writer, r *rehearsal.BoardResult) {
	if s := r.Sitter; s != nil {
		fmt.Fprintf(w, "The last sitting took %.1f s on the link %s: %.1f MB in and %.1f out, %.1f s of CPU, %d MiB of memory and %d MB of disk.\n",
			r.Sitting, s.Link, float64(s.Pulled)/1e6, float64(s.Sent)/1e6, s.CPUSeconds, s.PeakMemory>>20, s.PeakDisk/1e6)
	}
	fmt.Fprintf(w, "Before the clock, the mirrors made their dense caches: %s. Those of the last sitting: %s.\n", r.Cache, r.SittersCache)
	fmt.Fprintf(w, "The trustees' checks started at the entries %v, and could at %d.\n", r.StartedAt, r.Base)
	u := r.Updates
	fmt.Fprintf(w, "Until the fence, %d updates were saved and %d failed: typically in %.0f ms, the slowest 1%% in over %.0f, and the slowest in %.0f.\n", u.Saved, u.Failed, u.P50, u.P99, u.Max)
	if u.Failed > 0 {
		fmt.Fprintf(w, "  The first failure: %.300s\n", u.FirstFailure)
	}
	fmt.Fprintf(w, "A mirror falsified %d replies, and died after %.1f s. The slowest trustee's check was killed after %.1f s.\n", r.FalseReplies, r.MirrorDied, r.CheckKilled)
}

func describeCrowd(w io.Writer, r *rehearsal.CrowdResult) {
	fmt.Fprintf(w, "%d members listed %d changes from %.0f MB in %.1f s, half of them in %.1f s and 99%% in %.1f. %d did not finish.\n",
		r.Members, r.Changes, float64(r.Pulled)/1e6, r.Seconds, r.Median, r.P99, r.Unfinished)
	describe := func(which string, l rehearsal.Lister) {
		fmt.Fprintf(w, "  The %s: %d changes, %.1f MB, %.1f s\n", which, l.Changes, float64(l.Pulled)/1e6, l.Seconds)
	}
	describe("typical one", r.Typical)
	describe("busiest", r.Busiest)
	describe("dearest for its changes", r.Dearest)
	for _, l := range r.Slowest {
		describe("slowest", l)
	}
	fmt.Fprintf(w, "  CPU: %.0f s of theirs, %.0f of the replicas' and %.0f of the mirrors'. One took at most %d MiB.\n",
		r.CPUSeconds["members"], r.CPUSeconds["replicas"], r.CPUSeconds["mirrors"], r.PeakMemory>>20)
	u := r.Updates
	fmt.Fprintf(w, "  Meanwhile %d updates were saved and %d failed: typically in %.0f ms, and the slowest 1%% in over %.0f.\n", u.Saved, u.Failed, u.P50, u.P99)
	if u.Failed > 0 {
		fmt.Fprintf(w, "  The first failure: %.300s\n", u.FirstFailure)
	}
}
