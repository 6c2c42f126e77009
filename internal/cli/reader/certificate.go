package reader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func certificateGroup() *cobra.Command {
	return command.Group("certificate", "Fetch or publish a recovery's certificate", certificateGetCommand(), certificatePublishCommand())
}

func certificateGetCommand() *cobra.Command {
	var trustFile, out string
	var epoch uint64
	var from []string
	cmd := &cobra.Command{
		Use:   "get --trust FILE --out FILE",
		Short: "Fetch the latest recovery's certificate from the replicas and mirrors, and check it",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			chain, err := input.ReadTrust(trustFile)
			if err != nil {
				return err
			}
			if err := outfile.Check(out); err != nil {
				return err
			}
			chain, unsure := input.NewestChain(cmd.Context(), chain, from)
			if unsure != nil && epoch == 0 {
				return fmt.Errorf("the latest recovery is not known: %w. Try again later, or name one with --epoch", unsure)
			}
			recovery, err := recoveryOf(chain, epoch)
			if err != nil {
				return err
			}
			v, files, err := getCertificate(cmd.Context(), chain, recovery, append(from, archive.Nodes(chain)...), out)
			if err != nil {
				return err
			}
			result := map[string]any{
				"epoch":       recovery.Epoch,
				"files":       files,
				"quarantined": v.Quarantined,
				"proven":      v.Proven(),
				"not_proven":  v.NotProven(),
			}
			return output.Print(cmd, result, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %s: the valid certificate of the recovery that opened epoch %d of %s, with its %d verdicts.\n",
					strings.Join(files, " and "), recovery.Epoch, chain.Name(), v.Quarantined)
				fmt.Fprintf(w, "To see what it proves: cadastre verify --trust %s %s\n", trustFile, out)
			})
		},
	}
	flagset.AddTrust(cmd, &trustFile)
	cmd.Flags().StringVar(&out, "out", "", "write the certificate to this `file`")
	cmd.Flags().Uint64Var(&epoch, "epoch", 0, "fetch that of the recovery which opened this epoch (default: the latest)")
	cmd.Flags().StringArrayVar(&from, "from", nil, "also ask the replica or mirror at this `URL` (repeatable)")
	command.Require(cmd, "out")
	return cmd
}

func recoveryOf(chain *trust.Chain, epoch uint64) (*trust.Record, error) {
	newest := chain.Current().Number
	if epoch == 0 {
		if latest := history.LatestRecovery(chain, newest); latest != nil {
			return latest, nil
		}
		return nil, fmt.Errorf("%s is at epoch %d, and no node that answered knows of a recovery, so there is no certificate", chain.Name(), newest)
	}
	if e := chain.Epoch(epoch); e != nil && e.Record.Kind == trust.Recovery {
		return e.Record, nil
	}
	return nil, fmt.Errorf("no recovery opened epoch %d of %s, which is at epoch %d: leave out --epoch for the latest", epoch, chain.Name(), newest)
}

// getCertificate writes the files as the recovery did, and returns their names.
func getCertificate(ctx context.Context, chain *trust.Chain, recovery *trust.Record, nodes []string, out string) (*certificate.Verified, []string, error) {
	c, v, err := certificates.Fetch(ctx, chain, recovery.Epoch, nodes)
	if err != nil {
		return nil, nil, fmt.Errorf("%w\nThe recovery may be unfinished. If not, its operators can %s", err, certificates.HowToPublish(chain))
	}
	list, err := certificates.Verdicts(ctx, recovery, nodes, os.TempDir())
	if err != nil {
		return nil, nil, err
	}
	files := []string{out}
	v.Quarantined, v.Listed = list.Len(), true
	if list.Len() > verdict.MaxListed {
		c.Unlisted = list.Len()
		files = append(files, out+certificate.VerdictsSuffix)
		if err := archive.WriteQuarantine(files[1], list); err != nil {
			return nil, nil, err
		}
	} else {
		c.Unlisted, c.Quarantine = 0, list.List()
	}
	file, err := c.Marshal()
	if err != nil {
		return nil, nil, err
	}
	return v, files, outfile.Write(out, file, 0o644)
}

func certificatePublishCommand() *cobra.Command {
	var trustFile, keyFile string
	cmd := &cobra.Command{
		Use: "publish FILE --trust FILE --log-key FILE", Short: "Give the mirrors a certificate that they lack", Args: cobra.ExactArgs(1),
		Long: `Give the mirrors a certificate, which the replicas then fetch from them. A recovery does so
itself. Use this if no mirror took it then, or for a recovery made by release 0.3.0.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			chain, err := input.ReadTrust(trustFile)
			if err != nil {
				return err
			}
			key, err := keyfile.Read(keyFile)
			if err != nil {
				return err
			}
			c, err := input.ReadText(args[0], input.MaxEvidence, certificate.Parse)
			if err != nil {
				return err
			}
			v, err := certified.Verify(chain, args[0], c)
			if err != nil {
				return err
			}
			chain, _ = input.NewestChain(cmd.Context(), chain, nil) // an older chain only has fewer nodes to send to
			if newest, err := chain.Extend(c.Records...); err == nil && len(newest.Current().Config.Mirrors.Members) == 0 {
				return errors.New("this registry has no mirrors to take the certificate: " + certificates.HowToPublish(newest))
			}
			took, err := certificates.Publish(cmd.Context(), chain, c, key)
			if len(took) == 0 {
				return errors.Join(errors.New("no mirror took the certificate: check that they are upgraded, and that --log-key is the present epoch's"), err)
			}
			return output.Print(cmd, map[string]any{"epoch": v.Record.Epoch, "mirrors": took}, func(w io.Writer) {
				fmt.Fprintf(w, "The certificate of epoch %d is at %s. The other nodes fetch it within a minute.\n",
					v.Record.Epoch, strings.Join(took, ", "))
			})
		},
	}
	flagset.AddTrust(cmd, &trustFile)
	cmd.Flags().StringVar(&keyFile, "log-key", "", "the present epoch's log key `file`")
	command.Require(cmd, "log-key")
	return cmd
}
