package incident

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/commander"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func incidentGroup() *cobra.Command {
	return command.Group("incident", "Follow a recovery or an upkeep", statusCommand())
}

// statusPatience is how long silent witnesses, and then silent mirrors, are waited for.
const statusPatience = 10 * time.Second

func statusCommand() *cobra.Command {
	var trustFile, keyFile string
	cmd := &cobra.Command{
		Use: "status --trust FILE --key FILE", Args: cobra.NoArgs,
		Short: "Show the stage of a recovery or an upkeep, who is ready, who has signed, and the next step",
		Long: `Read the witnesses and the mirrors' mailbox, and write nothing. The stages are:

  none       nothing is proposed, and the first epoch is open
  proposed   the fence waits for signatures, and writes go on
  signed     it has them, and writes may go on until the commander's command has sent it to enough witnesses
  fenced     a fence has stopped writes, and the record is not yet drafted
  drafted    the record waits for signatures
  opening    it has them
  complete   nothing is proposed, and the last recovery or upkeep has opened its epoch
  contested  there are several proposals, each of which is shown

The mailbox does not show who holds a key. Only the words, heard from the commander, do.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			chain, err := input.ReadTrust(trustFile)
			if err != nil {
				return err
			}
			key, err := keyfile.Read(keyFile)
			if err != nil {
				return err
			}
			b, warnings, err := readBoard(cmd.Context(), chain, key)
			if err != nil {
				return err
			}
			result := statusResult{Warnings: slices.Concat(warnings, b.Problems)}
			result.Status, result.Proposals = b.Overview(time.Now())
			return output.Print(cmd, result, result.write)
		},
	}
	flagset.AddTrust(cmd, &trustFile)
	cmd.Flags().StringVar(&keyFile, "key", "", "a trustee's or an operator's key `file`")
	command.Require(cmd, "key")
	return cmd
}

// readBoard fails if the mailbox cannot be read, unless the witnesses have news. A recovery takes the
// mailbox from the operator's key that commanded it, and that operator must still learn that it is complete.
func readBoard(ctx context.Context, trusted *trust.Chain, key *sig.PrivateKey) (_ *board.Board, warnings []string, _ error) {
	witnesses := cosign.NewClient(nil)
	defer witnesses.Close()
	asking, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	heard := gate.Survey{}
	shown, err := witnesses.Survey(asking, trusted, heard)
	if err != nil {
		warnings = append(warnings, fmt.Sprintf("there may be a fence or a later epoch that this does not show: %v", err))
	}
	view, err := readMailbox(ctx, shown.Chain, key)
	if err != nil {
		err = fmt.Errorf("the mailbox cannot be read, so any proposal is unknown: %w", commander.ExplainUnread(err, "--key"))
		if shown.Fence == nil && shown.Chain.Current().Number == trusted.Current().Number {
			return nil, nil, err
		}
		warnings = append(warnings, err.Error())
	}
	b := board.Read(shown.Chain, view.Letters)
	b.Writes, b.Fence = cosigners.SurveyedWrites(shown, heard), shown.Fence
	return b, warnings, nil
}

func readMailbox(ctx context.Context, chain *trust.Chain, key *sig.PrivateKey) (mailbox.View, error) {
	box, err := mailbox.Open(chain, mailbox.Commander, key) // a trustee's key may take that role too
	if err != nil {
		return mailbox.View{}, err
	}
	defer box.Close()
	reading, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	view, err := box.Read(reading)
	if view.Answered == 0 {
		return view, err
	}
	return view, nil
}

type statusResult struct {
	*board.Status
	// Proposals has each one's own status, if they are several.
	Proposals []*board.Status `json:"proposals,omitempty"`
	Warnings  []string        `json:"warnings,omitempty"`
}

func (r statusResult) write(w io.Writer) {
	fmt.Fprintf(w, "Epoch %d. Stage: %s.\n", r.Epoch, r.Stage)
	each := r.Proposals
	if each == nil {
		each = []*board.Status{r.Status}
	}
	for _, s := range each {
		fmt.Fprintln(w)
		if s.Kind != "" {
			fmt.Fprintf(w, "Kind:      %s\n", s.Kind)
		}
		if s.Reason != "" {
			fmt.Fprintf(w, "Reason:    %.200q\n", s.Reason)
		}
		if s.Words != "" {
			fmt.Fprintf(w, "Posted by: %s\nWords:     %s\n", s.Commander, s.Words)
		}
		fmt.Fprintf(w, "Trustees, of whom %d must sign:\n%s", s.Quorum, s.Roll())
	}
	fmt.Fprintf(w, "\n%s\n", r.Next)
	for _, warning := range r.Warnings {
		fmt.Fprintf(w, "WARNING: %s\n", warning)
	}
}
