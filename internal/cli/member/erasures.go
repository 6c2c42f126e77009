package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/documents"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func erasuresGroup() *cobra.Command {
	return command.Group("erasures", "Pass members' erasures on to the mirrors", erasuresDraftCommand(), erasuresSignCommand(), erasuresSendCommand())
}

// erasuresPatience allows for a mirror that rewrites many packs of documents.
const erasuresPatience = 5 * time.Minute

// copiesRemain says where a document still is once its erasure is saved in the chain's newest epoch.
func copiesRemain(chain *trust.Chain, erasure *entry.Change) string {
	const backups = "Backups that were made before keep their copies."
	e := chain.Current()
	var names []string
	for _, m := range e.Config.Mirrors.Members {
		names = append(names, m.Name)
	}
	switch {
	case len(names) == 0:
		return backups
	case signers.Quorum(e, signers.Of(erasure)):
		return "The mirrors erase it too, if the trustees are the holder's last resort. Otherwise they wait for cadastre erasures. " + backups
	}
	return fmt.Sprintf("Copies remain at the mirrors (%s) until the trustees pass the erasure on, with cadastre erasures. %s", strings.Join(names, ", "), backups)
}

// mirrorsErasures is what one mirror has yet to erase.
type mirrorsErasures struct {
	Mirror  string `json:"mirror"`
	Waiting int    `json:"waiting"`
	Error   string `json:"error,omitempty"`
	list    []trust.Erasure
}

// askMirrors calls mirror.AskErasures on each mirror of the newest epoch, once that has all that is saved now.
func askMirrors(ctx context.Context, chain *trust.Chain, signed *trust.Erasures) []mirrorsErasures {
	ctx, cancel := context.WithTimeout(ctx, erasuresPatience)
	defer cancel()
	mirrors, saved := chain.Current().Config.Mirrors.Members, documents.SavedSize(ctx, chain)
	answers := make([]mirrorsErasures, len(mirrors))
	var wg sync.WaitGroup
	for i, m := range mirrors {
		answers[i].Mirror = m.Name
		wg.Go(func() {
			behind := mirror.AwaitSaved(ctx, m.URL, saved)
			s, err := mirror.AskErasures(ctx, m.URL, signed)
			if err == nil {
				answers[i].list, answers[i].Waiting = s.List, len(s.List)
			}
			if err = cmp.Or(err, behind); err != nil {
				answers[i].Error = err.Error()
			}
		})
	}
	wg.Wait()
	return answers
}

// draftErasures joins the mirrors' lists, as far as the saved log bears them out. It marks the answers that go further.
func draftErasures(ctx context.Context, chain *trust.Chain, answers []mirrorsErasures) *trust.Erasures {
	draft, listed := chain.Current().Erasures(nil), map[trust.Erasure]bool{}
	log := documents.OpenSavedLog(ctx, chain) // after the answers, so that it holds all that an honest one lists
	for i, a := range answers {
		// Each mirror has its share, so that one cannot crowd out the others'.
		share := slices.DeleteFunc(a.list[:min(len(a.list), trust.MaxErasures/len(answers))], func(e trust.Erasure) bool { return listed[e] })
		proven := log.Erasures(share)
		switch {
		case len(proven) == len(share):
		case log.Size() == 0: // That is no fault of this mirror's list.
			answers[i].Error = "no mirror gave a saved log with which to check its list, and the draft leaves that out"
		default:
			answers[i].Error = fmt.Sprintf("it lists %d erasures that the saved log is not shown to hold, and the draft leaves them out", len(share)-len(proven))
		}
		for _, e := range proven {
			if !listed[e] {
				draft.List, listed[e] = append(draft.List, e), true
			}
		}
	}
	return draft
}

// failedMirrors names the mirrors that failed.
func failedMirrors(answers []mirrorsErasures) error {
	var failed []string
	for _, a := range answers {
		if a.Error != "" {
			failed = append(failed, a.Mirror)
		}
	}
	if len(failed) > 0 {
		return command.Unfinished(fmt.Sprintf("erased data may remain at %s: mend that, and run this again", strings.Join(failed, ", ")))
	}
	return nil
}

func printWaiting(w io.Writer, answers []mirrorsErasures) {
	for _, a := range answers {
		if a.Error != "" {
			fmt.Fprintf(w, "%s: %s\n", a.Mirror, a.Error)
		} else {
			fmt.Fprintf(w, "Erasures that wait at %s: %d.\n", a.Mirror, a.Waiting)
		}
	}
}

// learntChain reads a trust file, and adds the epochs that the cosigners show.
func learntChain(ctx context.Context, trustFile string) (*trust.Chain, error) {
	chain, err := input.ReadTrust(trustFile)
	if err == nil {
		chain, _ = input.NewestChain(ctx, chain, nil) // If it misses an epoch, the mirrors refuse the statement and say so.
	}
	return chain, err
}

func erasuresDraftCommand() *cobra.Command {
	var trustFile, out string
	cmd := &cobra.Command{
		Use: "draft --out FILE", Short: "List the erased personal data that mirrors still hold, for the trustees to sign", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			chain, err := learntChain(cmd.Context(), trustFile)
			if err != nil {
				return err
			}
			answers := askMirrors(cmd.Context(), chain, nil)
			draft := draftErasures(cmd.Context(), chain, answers)
			if len(draft.List) > 0 {
				if err := writeErasuresDraft(out, draft); err != nil {
					return err
				}
			}
			return errors.Join(output.Print(cmd, map[string]any{"erasures": len(draft.List), "mirrors": answers}, func(w io.Writer) {
				if printWaiting(w, answers); len(draft.List) > 0 {
					fmt.Fprintf(w, "Wrote %s, with %d erasures. %d trustees must each run:\n  %s\n", out, len(draft.List),
						chain.Current().Config.TrusteeQuorum, output.CommandLine("erasures", "sign", out, "--trust", "trust", "--key", "mine.key"))
				}
			}), failedMirrors(answers))
		},
	}
	flagset.AddTrust(cmd, &trustFile)
	cmd.Flags().StringVar(&out, "out", "", "write the draft to this `file`, unless there is nothing to pass on")
	command.Require(cmd, "out")
	return cmd
}

// writeErasuresDraft replaces an earlier draft only if no trustee has signed that.
func writeErasuresDraft(path string, draft *trust.Erasures) error {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		if old, err := input.ReadText(path, trust.MaxFileBytes, trust.ParseErasures); err == nil && len(old.Signatures) == 0 {
			return outfile.Rewrite(path, draft.Marshal(), 0o644)
		}
	}
	return outfile.Write(path, draft.Marshal(), 0o644)
}

// readErasures reads a statement, adds the signatures on further copies, and finds its epoch.
func readErasures(chain *trust.Chain, paths []string) (*trust.Erasures, *trust.Epoch, error) {
	copies, err := input.Each(paths, func(path string) (*trust.Erasures, error) {
		return input.ReadText(path, trust.MaxFileBytes, trust.ParseErasures)
	})
	if err != nil {
		return nil, nil, err
	}
	for i, other := range copies {
		if err := trust.Merge(copies[0], other); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", paths[i], err)
		}
	}
	e, err := chain.EpochOfErasures(copies[0])
	return copies[0], e, err
}

func erasuresSignCommand() *cobra.Command {
	var trustFile string
	var keyFiles []string
	var yes flagset.Yes
	cmd := &cobra.Command{
		Use: "sign FILE [COPY]... --key FILE", Short: "Sign all the erasures in a draft at once, as a trustee, offline", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			chain, err := input.ReadTrust(trustFile)
			if err != nil {
				return err
			}
			s, e, err := readErasures(chain, args)
			if err != nil {
				return err
			}
			keys, err := input.ReadSigningKeys(keyFiles)
			if err != nil {
				return err
			}
			for i, key := range keys {
				if signers.Trustees(&e.Config, key.Public()) == 0 {
					return fmt.Errorf("%s is not the key of a trustee of epoch %d", keyFiles[i], e.Number)
				}
			}
			fmt.Fprint(cmd.ErrOrStderr(), s.Describe())
			if err := yes.Confirm(cmd, true); err != nil {
				return err
			}
			if err := sig.UseEach(keys, s.Sign); err != nil {
				return err
			}
			if err := outfile.Rewrite(args[0], s.Marshal(), 0o644); err != nil {
				return err
			}
			have, need := len(e.Config.Signers(s)), e.Config.TrusteeQuorum
			return output.Print(cmd, map[string]any{"file": args[0], "signatures": have, "needed": need}, func(w io.Writer) {
				fmt.Fprintf(w, "%s has %d of the %d signatures that it needs. With those, anyone can run:\n  %s\n", args[0], have, need, output.CommandLine("erasures", "send", args[0]))
			})
		},
	}
	flagset.AddTrust(cmd, &trustFile)
	flagset.AddKey(cmd, &keyFiles)
	yes.Add(cmd)
	command.Require(cmd, "key")
	return cmd
}

func erasuresSendCommand() *cobra.Command {
	var trustFile string
	cmd := &cobra.Command{
		Use: "send FILE [COPY]...", Short: "Have the mirrors carry out signed erasures; doing so again is safe", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			chain, err := learntChain(cmd.Context(), trustFile)
			if err != nil {
				return err
			}
			s, e, err := readErasures(chain, args)
			if err != nil {
				return err
			}
			if e != chain.Current() {
				return fmt.Errorf("%s is for epoch %d, which has ended: draft the erasures again", args[0], e.Number)
			}
			if err := e.Config.Approved(s); err != nil {
				return fmt.Errorf("%s is %w", args[0], err)
			}
			answers := askMirrors(cmd.Context(), chain, s)
			return errors.Join(output.Print(cmd, map[string]any{"erasures": len(s.List), "mirrors": answers}, func(w io.Writer) { printWaiting(w, answers) }), failedMirrors(answers))
		},
	}
	flagset.AddTrust(cmd, &trustFile)
	return cmd
}
