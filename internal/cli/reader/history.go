package reader

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/verifying"
	"meridian.example/cadastre/internal/registry/answers"
)

func historyCommand() *cobra.Command {
	var flags flagset.Client
	var before uint64
	var limit int
	var all bool
	var save string
	cmd := &cobra.Command{
		Use:   "history NUMBERS|HOLDER",
		Short: "List what has happened to a resource or a holder, newest first",
		Long: `List the log entries that name any of these numbers, or this holder, newest first.

Each entry is proven to be in the log, and so is what a recovery made of it.
That none was left out is not proven. The dates are asked of the witnesses.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !cmd.Flags().Changed("before") {
				before = history.Newest
			}
			if all {
				limit = math.MaxInt
			}
			c, err := flags.Open(cmd)
			if err != nil {
				return err
			}
			defer warnOfAlarm(cmd, c)
			subject, err := c.Subject(cmd.Context(), strings.Join(args, " "))
			if err != nil {
				return err
			}
			if err := answers.CheckIsHolder(cmd.Context(), c, subject); err != nil {
				return err
			}
			if err := tellOtherReadings(cmd, c, strings.Join(args, " "), "", subject.Range); err != nil {
				return err
			}
			if save == "" {
				return listHistory(cmd, c, subject, before, limit)
			}
			h, err := c.History(cmd.Context(), subject, before, limit)
			if err != nil {
				return err
			}
			addCauses(cmd, c.NewTracer(), h)
			file, err := h.Marshal()
			if err == nil {
				err = outfile.Write(save, file, 0o644)
			}
			if err != nil {
				return err
			}
			dates := snapshots.NewReader()
			defer dates.Close()
			answers.AddDates(cmd.Context(), dates, c, h)
			return output.Print(cmd, h, func(w io.Writer) { verifying.PrintHistory(w, h, true, true) })
		},
	}
	flags.Add(cmd)
	cmd.Flags().IntVar(&limit, "limit", history.DefaultLimit, "list at most this many entries")
	cmd.Flags().BoolVar(&all, "all", false, "list every entry")
	cmd.Flags().Uint64Var(&before, "before", 0, "list only entries below this `index`")
	cmd.Flags().StringVar(&save, "save", "", "save the entries with their proofs in this `file`, for \"cadastre verify\"")
	cmd.MarkFlagsMutuallyExclusive("limit", "all")
	return cmd
}

// listHistory asks for a page at a time and drops its proofs, which are most
// of its size. Text is printed as it comes, so a history may be of any length.
func listHistory(cmd *cobra.Command, c *client.Client, subject history.Subject, before uint64, limit int) error {
	items := []history.Item{}
	tracer := c.NewTracer()
	var epoch uint64
	dates := snapshots.NewReader()
	defer dates.Close()
	for listed := 0; ; {
		h, err := c.History(cmd.Context(), subject, before, min(limit-listed, history.MaxLimit))
		if err != nil {
			return err
		}
		if listed > 0 && history.RecoveredBetween(c.Chain(), epoch, h.Checkpoint.Epoch) {
			return errors.New("the registry was recovered while this history was read, so its first entries may no longer stand: run the command again")
		}
		epoch = h.Checkpoint.Epoch
		addCauses(cmd, tracer, h)
		answers.AddDates(cmd.Context(), dates, c, h)
		first := listed == 0
		before, listed = h.Next, listed+len(h.Items)
		last := before == 0 || listed >= limit
		if command.WantsJSON(cmd) { // which is one object, so the pages are gathered
			for _, item := range h.Items {
				item.Change = nil // not shown
				items = append(items, item)
			}
			if !last {
				continue
			}
			h.Items = items
		}
		err = output.Print(cmd, h, func(w io.Writer) { verifying.PrintHistory(w, h, first, last) })
		if err != nil || last {
			return err
		}
	}
}

func addCauses(cmd *cobra.Command, tracer *client.Tracer, h *history.History) {
	if err := answers.AddCauses(cmd.Context(), tracer, h); err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", output.Printable(err.Error()))
	}
}

func warnOfAlarm(cmd *cobra.Command, c *client.Client) {
	if alarm, err := c.AnyAlarm(cmd.Context()); err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "WARNING:", answers.UndescribedAlarm(err))
	} else if alarm != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "ALARM:", api.AlarmWarning(alarm.Index))
	}
}
