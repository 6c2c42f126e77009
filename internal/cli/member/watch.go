package member

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/client/watch"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

type watchFlags struct {
	flagset.Client
	options    watch.Options
	from, drop []string
	hook       watchHook
	stateDir   string
}

func watchCommand() *cobra.Command {
	var f watchFlags
	cmd := &cobra.Command{
		Use:   "watch HOLDER...",
		Short: "Report every logged change to a holder or its numbers, through a mirror",
		Long: `Report every logged change that names a holder or touches its numbers.

The log is read from the mirrors and checked against cosigned checkpoints, so the
replicas cannot hide a change. With --json, each event is one line, and the last
line for each holder says where to resume.`,
		Args: cobra.MinimumNArgs(1),
		RunE: f.run,
	}
	f.Add(cmd)
	cmd.Flags().StringArrayVar(&f.options.Mirrors, "mirror", nil, "read from this `URL`, not the mirrors in the trust file (repeatable)")
	cmd.Flags().StringArrayVar(&f.from, "from", nil, "start at the `position` that the last watch printed, or at an entry, such as 0 for the whole history; one for all holders, or one for each (default: now)")
	cmd.Flags().BoolVar(&f.options.Once, "once", false, "stop on reaching the present, and fail if no checkpoint of the last 30 s shows that it has")
	cmd.Flags().StringVar(&f.hook.command, "exec", "", "run this `program`, with no shell, for each flagged event, which is JSON on its standard input")
	cmd.Flags().StringArrayVar(&f.hook.args, "exec-arg", nil, "give the program this `argument` (repeatable)")
	cmd.Flags().StringVar(&f.stateDir, "state", "", "keep the positions in this `directory`, and go on from them (default with --exec: in the client's memory)")
	cmd.Flags().BoolVar(&f.options.Relist, "relist", false, "believe the registry's present contacts and thresholds in place of the position's, and add the numbers that it lists")
	cmd.Flags().Bool("believe-history", false, "")
	_ = cmd.Flags().MarkHidden("believe-history") // It exists. To mark it deprecated would put a line among the events.
	cmd.Flags().BoolVar(&f.options.WholeLog, "whole-log", false, "read the holder's past from the whole log, and take nothing from a base that the trustees vouched for")
	cmd.Flags().StringArrayVar(&f.drop, "drop", nil, "stop watching these `numbers`, except any that the registry lists as the holder's (repeatable)")
	return cmd
}

func (f *watchFlags) run(cmd *cobra.Command, names []string) error {
	warn := func(err error) {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", output.Printable(strings.ReplaceAll(err.Error(), "\n", "; ")))
	}
	if cmd.Flags().Changed("believe-history") {
		warn(errors.New("--believe-history has no effect: leave it out"))
	}
	targets, err := f.targets(names)
	if err = errors.Join(err, f.parseDrop(), f.hook.check()); err != nil {
		return err
	}
	c, err := f.Open(cmd)
	if err != nil {
		return err
	}
	var stored *watchState
	if dir := f.positionsDir(c); dir != "" {
		if stored, err = openWatchState(dir, names); err != nil {
			return err
		}
		defer stored.Close()
		if f.options.Save = stored.save; !f.options.Once || f.hook.command != "" {
			f.options.Save = stored.saveOrWarn(warn)
		}
		if len(f.from) == 0 {
			if err := stored.resume(targets, func(name string) (*state.Holder, error) { return c.Holder(cmd.Context(), name) }); err != nil {
				return err
			}
		}
	}
	f.options.Trouble = warn
	f.options.Believes = func(holder *state.Holder) { printBelieved(cmd, holder) }
	f.options.InForce = func(holder entry.HolderID, lines []string) { printInForce(cmd, holder, lines) }
	f.options.Rests = func(basis watch.Basis) { printBasis(cmd, basis) }
	f.hook.output, f.hook.warn, f.hook.retries = cmd.ErrOrStderr(), warn, !f.options.Once
	if f.hook.command != "" {
		output.SurviveClosedOutput()
	}
	positions, err := watch.FollowAll(cmd.Context(), c, targets, f.options, func(e watch.Event) error { return f.report(cmd, e, len(names) > 1) })
	if err == nil && stored != nil {
		err = stored.unsaved
	}
	if err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	for _, p := range positions {
		err := output.Print(cmd, map[string]any{"holder": p.Holder, "next": p.Next, "from": p.String()}, func(w io.Writer) {
			fmt.Fprintf(w, "To go on from here, use --from %s\n", p)
		})
		if err != nil {
			return err
		}
	}
	if err != nil && f.options.Once {
		return errors.New("the watch was stopped before it had reached the present: run it again")
	}
	return nil
}

// report prints an event, and gives a flagged one to the hook first. With a hook, an output that is full or closed
// is only worth a warning: a watch that ended there would end there after every restart, and page nobody again.
func (f *watchFlags) report(cmd *cobra.Command, e watch.Event, nameHolder bool) error {
	printEvent := func() error {
		return output.Print(cmd, e, func(w io.Writer) {
			if nameHolder {
				fmt.Fprintf(w, "holder %s, ", e.Holder.Short())
			}
			fmt.Fprintln(w, e)
		})
	}
	if f.hook.command == "" {
		return printEvent()
	}
	printOnce := sync.OnceFunc(func() {
		if err := printEvent(); err != nil {
			f.hook.warn(fmt.Errorf("entry %d could not be printed, and the watch goes on: %w", e.Index, err))
		}
	})
	if !e.Flagged() {
		printOnce()
		return nil
	}
	return f.hook.deliver(cmd.Context(), e, printOnce)
}

func (f *watchFlags) targets(names []string) ([]watch.Target, error) {
	if len(f.from) > 1 && len(f.from) != len(names) {
		return nil, fmt.Errorf("--from is given %d times for %d holders: give it once, or once for each", len(f.from), len(names))
	}
	targets := make([]watch.Target, len(names))
	for i, name := range names {
		if targets[i].Holder = name; len(f.from) == 0 {
			continue
		}
		position, err := watch.ParsePosition(f.from[i%len(f.from)])
		if err != nil {
			return nil, fmt.Errorf("--from: %w", err)
		}
		position.Next = max(position.Next, 1) // Entry 0 is the founding record, and 0 means now.
		targets[i].From = position
	}
	return targets, nil
}

func (f *watchFlags) parseDrop() error {
	for _, text := range f.drop {
		r, err := number.Parse(text)
		if err != nil {
			return fmt.Errorf("--drop: %w", err)
		}
		f.options.Drop = append(f.options.Drop, r)
	}
	return nil
}

func (f *watchFlags) positionsDir(c *client.Client) string {
	if f.stateDir == "" && f.hook.command != "" {
		return filepath.Join(c.Dir(), "watch", "state")
	}
	return f.stateDir
}

// printBasis goes to standard error, as printBelieved does.
func printBasis(cmd *cobra.Command, basis watch.Basis) {
	if command.WantsJSON(cmd) {
		_ = json.NewEncoder(cmd.ErrOrStderr()).Encode(map[string]any{"base": basis}) // as for a warning
		return
	}
	fmt.Fprintln(cmd.ErrOrStderr(), basis)
}

// printInForce shows what a stolen key may have signed before the watch began. It goes to standard error, as printBelieved does.
func printInForce(cmd *cobra.Command, holder entry.HolderID, lines []string) {
	w := cmd.ErrOrStderr()
	if command.WantsJSON(cmd) {
		if len(lines) > 0 {
			_ = json.NewEncoder(w).Encode(map[string]any{"in_force": lines, "holder": holder}) // as for a warning
		}
		return
	}
	if len(lines) > 0 {
		fmt.Fprintf(w, "The registry says that holder %s has these routes, sets and delegations in force. Check that each is yours:\n", holder.Short())
	}
	for _, line := range lines {
		fmt.Fprintln(w, "  -", output.Printable(line))
	}
	fmt.Fprintf(w, "For every earlier change, run: cadastre watch %s --from 0 --once\n", holder)
}

// printBelieved shows what an intruder may have written before the watch began. It is no event, so it goes to standard error.
func printBelieved(cmd *cobra.Command, holder *state.Holder) {
	w := cmd.ErrOrStderr()
	if command.WantsJSON(cmd) {
		_ = json.NewEncoder(w).Encode(map[string]any{"believes": holder}) // as for a warning
		return
	}
	fmt.Fprintf(w, "The watch of %s takes the registry's word for these contacts. Check that each is yours:\n", output.Printable(cmp.Or(holder.Handle, holder.ID.Short())))
	for _, c := range holder.Contacts {
		by := ""
		if c.Order {
			by = ", an order of the trustees"
		}
		fmt.Fprintf(w, "  - %s (%s), added or last changed by entry %d%s\n", c.Key, c.Roles.Within(c.Range), c.Index, by)
	}
	fmt.Fprintf(w, "  Of %d, a transfer needs %d, and a change of contacts %d.\n", len(holder.Contacts), holder.TransferThreshold, holder.ManageThreshold)
}
