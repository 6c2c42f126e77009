package setup

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/importer"
)

func importCommand() *cobra.Command {
	var dryRun bool
	var out, custodian string
	var options importer.Options
	cmd := &cobra.Command{
		Use:   "import FILE...",
		Short: "Check a registry's published files, and make the manifest to found from",
		Long: `Read delegated-extended files and RPSL dumps, plain or gzipped, check them against
each other, and write one manifest for "cadastre init --import". Data is imported
only at the founding. If anything conflicts, nothing is written. The same goes for
data that would be lost, and for fields that are not known to be public, until a flag names them.

What each --accept-loss agrees to:

  CLASS               leave out a class that is not kept, such as mntner; or route, route6, domain
                      or as-set
  other-classes       all the classes that are not kept, and routing
  routing             leave out routes, domains and AS sets that are malformed, or in no one
                      holder's numbers
  routing-attributes  keep those without descr, mnt-by and the like, and without glue addresses
  invalid-routes      leave out routes marked "rpki-ov-state: invalid", which the feeds would make
                      valid
  other-source        leave out routes, domains and sets of a source such as RIPE-NONAUTH, which
                      their holders may never have seen; --own-source imports them
  deleted-objects     leave out the objects that IRRd marks as deleted, with *xx
  bad-values          take values such as "country: UK", which RDAP and WHOIS then show only as
                      remarks
  bad-characters      put a blank for a control character, and U+FFFD for a byte that --charset
                      lacks
  doubtful-text       read lines in --charset although they look like UTF-8, which that garbles
  personal-lines      leave out the rare lines of a public field that have an e-mail address, a
                      phone number or a name; --publish keeps them
  abuse-contacts      import objects whose abuse-c or mnt-irt leads to no mailbox
  long-fields         cut a field over 8 KiB, or an object over 48 KiB, at a line's end
  orphans             leave out objects that lie outside every holding, or across two holders
  other-holder        believe the delegated file where the dump names another holder
  incomplete-dump     import a dump that has an error message, or lacks objects for held rows
  unmarked-end        import a dump with no last line such as "# EOF"; first compare its checksum
                      with the producer's`,
		Example: "  cadastre import --dry-run delegated-extended.gz registry.db.gz\n  cadastre import --out import.manifest delegated-extended.gz registry.db.gz",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) (err error) {
			if cmd.Flags().Changed("custodian") {
				options.Custodian, err = input.ReadPublicKey(custodian)
				if err = cmp.Or(err, options.Custodian.CheckUsable()); err != nil {
					return fmt.Errorf("--custodian: %w", err)
				}
			}
			return runImport(cmd, files, options, out, dryRun)
		},
	}
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "list every conflict, orphan and duplicate, and write nothing")
	cmd.Flags().StringVar(&out, "out", "import.manifest", "the manifest `file` to write")
	// --custodian is off because that one key can write for every holder. Turn it on to run beside the old database (journal/moving-in.md).
	cmd.Flags().StringVar(&custodian, "custodian", "", "let this public `key` sign for each holder until its member claims it")
	options.AddFlags(cmd.Flags())
	return cmd
}

func runImport(cmd *cobra.Command, files []string, options importer.Options, out string, dryRun bool) error {
	show := func(report *importer.Report, written string, err error) error {
		value := struct {
			*importer.Report
			Written string `json:"written,omitempty"`
			Error   string `json:"error,omitempty"`
		}{Report: report, Written: written}
		if err != nil {
			value.Error = err.Error()
		}
		return errors.Join(err, output.Print(cmd, value, func(w io.Writer) {
			if dryRun {
				report.Print(w, len(report.Findings))
			} else {
				fmt.Fprint(w, report)
			}
			if written != "" {
				fmt.Fprintf(w, "Wrote %s. Found the registry with: cadastre init ROSTER --dir out --import %s\n", written, written)
			}
		}))
	}
	result, err := options.Load(files...)
	if refusal, ok := errors.AsType[*importer.Refusal](err); ok {
		return show(refusal.Report, "", err)
	}
	if err != nil {
		return err
	}
	if dryRun {
		return show(result.Report, "", nil)
	}
	if err := result.Save(out); err != nil {
		return err
	}
	return show(result.Report, out, nil)
}
