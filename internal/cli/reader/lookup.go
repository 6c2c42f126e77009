package reader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/answers"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

func lookupCommand() *cobra.Command {
	return queryCommand("", &cobra.Command{
		Use:   "lookup QUERY",
		Short: "Get a verified answer from the registry",
		Long: `Get a verified answer from the registry. QUERY is one of:

  192.0.2.1, 2001:db8::/32, 192.0.2.0-192.0.2.99, AS64496
                   who holds it, and the records that cover it
  inside:RANGE     the records within a range
  holder:HANDLE    a holder and its contacts ("holder:" may be left out)
  holdings:HANDLE  all that a holder holds
  sets:AS64496     the names of the AS sets of some AS numbers
  set:NAME         an AS set's members

That nobody holds the numbers is a proven answer, not a failure. A handle that no
holder has is proven too, and exits with status 1.`,
	})
}

func holdingsCommand() *cobra.Command {
	return queryCommand("holdings:", &cobra.Command{Use: "holdings HOLDER", Short: "List all that a holder holds, verified"})
}

// lookupResult leads with what scripts want most. First and Last are the ends
// of the holding; the most specific record is Record.
type lookupResult struct {
	Holder     *string           `json:"holder"`
	First      *string           `json:"first"`
	Last       *string           `json:"last"`
	Record     *state.Record     `json:"record,omitempty"`
	Checkpoint checkpoint.Number `json:"checkpoint"`
	Cosigned   time.Time         `json:"cosigned"`
	AgeSeconds float64           `json:"age_seconds"`
	Witnesses  int               `json:"witnesses"`
	Mirrors    int               `json:"mirrors"`
	Answer     *state.Answer     `json:"answer"`
	// Routing is what counts of the routing fields in Answer.
	Routing []routes.Data `json:"routing,omitempty"`
	// Span is set if the answer joins pages of different states.
	Span *client.Span `json:"span,omitempty"`
	// Fenced says that the trustees have closed the answer's epoch, and Warning what that means.
	Fenced  bool   `json:"fenced,omitempty"`
	Warning string `json:"warning,omitempty"`
	// Holds and Alarm are the server's word, and not proven.
	Holds []api.Hold `json:"unproven_holds,omitempty"`
	Alarm *api.Alarm `json:"unproven_alarm,omitempty"`
}

func queryCommand(prefix string, cmd *cobra.Command) *cobra.Command {
	var flags flagset.Client
	var save string
	var all bool
	flags.Add(cmd)
	cmd.Flags().StringVar(&save, "save", "", "save the answer with its proof in this `file`, for \"cadastre verify\" (one page)")
	cmd.Flags().BoolVar(&all, "all", prefix != "", "fetch every page of a long answer")
	cmd.Args = cobra.MinimumNArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		text := strings.Join(args, " ")
		if prefix != "" {
			text = prefix + state.HolderName(text)
		}
		query, err := state.ParseTyped(text)
		if err != nil {
			return err
		}
		if all && query.Limit == 0 {
			query.Limit = state.MaxLimit
		}
		c, err := flags.Open(cmd)
		if err != nil {
			return err
		}
		if err := tellOtherReadings(cmd, c, text, query.Handle, query.Range); err != nil {
			return err
		}
		lookup := c.Lookup
		if all && save == "" {
			lookup = c.LookupAll
		}
		answer, err := lookup(cmd.Context(), query)
		if err != nil {
			return err
		}
		full, err := answers.Complete(cmd.Context(), c, answer)
		if err != nil {
			return err
		}
		answer = full.Answer
		if !answer.Head.AgeIsKnown(time.Now()) {
			fmt.Fprintf(cmd.ErrOrStderr(), "WARNING: checkpoint %s is dated %s, later than this machine's clock, so its age is unknown: set the clock\n",
				answer.Head.Number, answer.Head.Time.UTC().Format(time.RFC3339))
		}
		if save != "" {
			if err := saveAnswer(cmd.Context(), answer, save); err != nil {
				return err
			}
		}
		for _, gap := range full.Gaps {
			fmt.Fprintln(cmd.ErrOrStderr(), "WARNING:", gap)
		}
		result := newLookupResult(answer, full.Extent)
		result.Routing, result.Holds, result.Alarm = full.Routing, full.Holds, full.Alarm
		err = output.Print(cmd, result, func(w io.Writer) {
			if result.Alarm != nil {
				fmt.Fprintf(w, "ALARM: %s\n\n", api.AlarmWarning(result.Alarm.Index))
			}
			for _, h := range result.Holds {
				fmt.Fprintf(w, "HELD, by the replica's word, which no proof covers: %s\n\n", h)
			}
			if answer.Fence != nil {
				fmt.Fprintf(w, "WARNING: %s\n\n", answer.Fence.Warning())
			}
			answers.PrintRouted(w, answer.Answer, result.Routing)
			if span := answer.Span; span != nil {
				fmt.Fprintf(w, "\n%s\n", answers.Spanned(span))
				fmt.Fprintf(w, "Checkpoint %s is %s old, cosigned by %d witnesses and %d mirrors.\n",
					answer.Head.Number, roundAge(answer.Head.Age(time.Now())), len(answer.Head.Witnesses), len(answer.Head.Mirrors))
				return
			}
			fmt.Fprintf(w, "\nProven at checkpoint %s, %s old, cosigned by %d witnesses and %d mirrors.\n",
				answer.Head.Number, roundAge(answer.Head.Age(time.Now())), len(answer.Head.Witnesses), len(answer.Head.Mirrors))
		})
		if answers.LacksHolder(answer.Answer) { // which must not pass for success
			return errors.Join(err, fmt.Errorf("%q is not an address, a range or an AS number, and no holder has it as its handle or id",
				strings.Join(args, " ")))
		}
		return err
	}
	return cmd
}

// saveAnswer returns when ctx ends, even if path is a pipe that nobody reads.
func saveAnswer(ctx context.Context, answer *client.Answer, path string) error {
	saved := make(chan error, 1)
	go func() { saved <- output.SaveReceipt(answer.Receipt(), path) }()
	select {
	case err := <-saved:
		return err
	case <-ctx.Done():
		return fmt.Errorf("saving the answer to %s: %w", path, context.Cause(ctx))
	}
}

func roundAge(age time.Duration) time.Duration { return max(0, age).Round(time.Second) }

// newLookupResult describes an answer. For numbers with one holder, extent is that of their holdings.
func newLookupResult(a *client.Answer, extent number.Range) lookupResult {
	result := lookupResult{
		Checkpoint: a.Head.Number, Cosigned: a.Head.Time.UTC(), AgeSeconds: roundAge(a.Head.Age(time.Now())).Seconds(),
		Witnesses: len(a.Head.Witnesses), Mirrors: len(a.Head.Mirrors), Answer: a.Answer, Span: a.Span,
	}
	if a.Fence != nil {
		result.Fenced = true
		result.Warning = a.Fence.Warning()
	}
	if a.Holder != nil {
		result.Holder = &a.Holder.Handle
	}
	if a.Query.Kind != state.QueryNumbers {
		return result
	}
	if records := inforce.Describing(a.Records); len(records) > 0 {
		result.Record = &records[0]
	}
	if a.Holder != nil {
		result.First = new(extent.Family.Format(extent.First))
		result.Last = new(extent.Family.Format(extent.Last))
	}
	return result
}

func tellOtherReadings(cmd *cobra.Command, c *client.Client, text, handle string, numbers number.Range) error {
	others, err := answers.OtherReadings(cmd.Context(), c, text, handle, numbers)
	for _, other := range others {
		fmt.Fprintln(cmd.ErrOrStderr(), "NOTE:", answers.AlsoMeans(text, numbers, other))
	}
	return err
}
