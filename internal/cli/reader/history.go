package reader

import (
	"context"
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
	"meridian.example/cadastre/state"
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
			if err := checkIsHolder(cmd.Context(), c, subject); err != nil {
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
			addDates(cmd.Context(), dates, c, h)
			return output.Print(cmd, h, func(w io.Writer) { printHistory(w, h) })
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

// checkIsHolder keeps a key, which reads like a holder's id, from being answered
// with an empty history. A holder that a recovery undid still has one.
func checkIsHolder(ctx context.Context, c *client.Client, subject history.Subject) error {
	if subject.Range.Valid() {
		return nil
	}
	answer, err := c.Lookup(ctx, state.Query{Kind: state.QueryHolder, Holder: subject.Holder})
	if err != nil || answer.Holder != nil {
		return err
	}
	past, err := c.History(ctx, subject, history.Newest, 1)
	if err != nil || len(past.Items) > 0 {
		return err
	}
	return fmt.Errorf("no holder has the id %s. If that is a key, its changes are listed by: cadastre explain --dir AUDIT key:%[1]s", subject.Holder)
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
		addDates(cmd.Context(), dates, c, h)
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
		err = output.Print(cmd, h, func(w io.Writer) { printHistoryPart(w, h, first, last) })
		if err != nil || last {
			return err
		}
	}
}

func addDates(ctx context.Context, dates *snapshots.Reader, c *client.Client, h *history.History) {
	indexes := make([]uint64, len(h.Items))
	for i, item := range h.Items {
		indexes[i] = item.Index
	}
	for i, period := range dates.Periods(ctx, c.Chain(), indexes) {
		h.Items[i].Logged = period
	}
}

// addCauses follows each change that relied on others back to its root causes.
func addCauses(cmd *cobra.Command, tracer *client.Tracer, h *history.History) {
	for i := range h.Items {
		item := &h.Items[i]
		var err error
		if item.Causes, err = tracer.Causes(cmd.Context(), item.Verdict); err != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "Warning: the root causes of entry %d and older ones are not shown: %s\n",
				item.Index, output.Printable(err.Error()))
			return
		}
	}
}

func warnOfAlarm(cmd *cobra.Command, c *client.Client) {
	if alarm, err := c.AnyAlarm(cmd.Context()); err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), undescribedAlarm, err)
	} else if alarm != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "ALARM:", api.AlarmWarning(alarm.Index))
	}
}
