package setup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

type initFlags struct {
	dir                          string
	imports, signed, trusteeKeys []string
	importOptions                importer.Options
}

func initCommand() *cobra.Command {
	var flags initFlags
	cmd := &cobra.Command{
		Use: "init ROSTER --dir DIR", Short: "Found a registry", Args: cobra.ExactArgs(1),
		Long: `Found a registry from a roster of public keys:

    registry  registry.example
    log-key   KEY
    registrar KEY
    trustee   NAME KEY
    witness   NAME KEY URL
    mirror    NAME KEY URL
    replica   URL

The first run writes DIR/founding, for the trustees to sign with "cadastre trustee
sign". Run the same command again, with --signed for each copy that comes back.
With enough signatures it writes DIR/trust, for everyone, and DIR/seed, from which
replicas and mirrors start.`,
		RunE: func(cmd *cobra.Command, args []string) error { return runInit(cmd, args[0], flags) },
	}
	f := cmd.Flags()
	f.StringVar(&flags.dir, "dir", "", "the `directory` to write")
	f.StringArrayVar(&flags.imports, "import", nil, "a delegated-extended, RPSL or manifest `file` to start from (repeatable)")
	f.StringArrayVar(&flags.signed, "signed", nil, "a copy of the founding `file` that trustees have signed (repeatable)")
	f.StringArrayVar(&flags.trusteeKeys, "trustee-key", nil, "sign here and now with this key `file` (repeatable)")
	flags.importOptions.AddFlags(f)
	command.Require(cmd, "dir")
	return cmd
}

func runInit(cmd *cobra.Command, rosterFile string, flags initFlags) error {
	if found.Founded(flags.dir) {
		return fmt.Errorf("%s already holds a trust file: found each registry in its own directory", flags.dir)
	}
	f, err := draftFounding(cmd, rosterFile, flags.imports, flags.importOptions)
	if err != nil {
		return err
	}
	draft := filepath.Join(flags.dir, found.DraftFile)
	if _, err := os.Stat(draft); err == nil {
		if err := input.MergeStatements(f.Record, []string{draft}); err != nil {
			return fmt.Errorf("%w. If you changed the roster or the import on purpose, delete that file to start again", err)
		}
	}
	if err := input.MergeStatements(f.Record, flags.signed); err != nil {
		return err
	}
	if err := f.SignWith(flags.trusteeKeys); err != nil {
		return err
	}
	if err := errors.Join(durable.MkdirAll(flags.dir, 0o755), outfile.Rewrite(draft, f.Record.Marshal(), 0o644)); err != nil {
		return err
	}
	signed := len(f.Record.Config.Signers(f.Record))
	needed := f.Record.Config.TrusteeQuorum
	result := map[string]any{"status": "waiting", "digest": f.Record.Digest(), "founding": draft, "signed": signed, "needed": needed}
	text := fmt.Sprintf("Wrote %s, with digest %s.\nIt has %d of the %d signatures that it needs. Each trustee runs:\n\n"+
		"    cadastre trustee sign %s --key FILE\n\nThen run this command again, with --signed for each copy.\n",
		draft, f.Record.Digest(), signed, needed, found.DraftFile)
	if _, err := f.Finish(flags.dir); err == nil {
		trustFile := filepath.Join(flags.dir, found.TrustFile)
		seed := filepath.Join(flags.dir, found.SeedDir)
		result["status"] = "founded"
		result["trust"], result["seed"] = trustFile, seed
		text = fmt.Sprintf("Founded %s, with identity %s.\nGive %s to everyone, and %s to the replicas and mirrors.\n",
			f.Record.Registry, f.Record.Digest(), trustFile, seed)
		if why := f.Record.CheckWritable(); why != nil { // a manifest of 0.11.0 or earlier can need version 6 of the rules
			fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %v.\n", why)
		}
	} else if !errors.Is(err, trust.ErrNotApproved) {
		return err
	}
	return output.Print(cmd, result, func(w io.Writer) { fmt.Fprint(w, text) })
}

func draftFounding(cmd *cobra.Command, rosterFile string, imports []string, options importer.Options) (*found.Founding, error) {
	roster, err := found.ReadRoster(rosterFile)
	if err != nil {
		return nil, err
	}
	if len(imports) == 0 {
		return found.Draft(roster, nil)
	}
	imported, err := options.Load(imports...)
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(cmd.ErrOrStderr(), imported.Report)
	if key := imported.Custodian(); key != (sig.PublicKey{}) {
		fmt.Fprintf(cmd.ErrOrStderr(), "Every holder is CUSTODIAL, under key %s. Once the replicas serve, the trustees give it its power with: cadastre custodian bind\n", key)
	}
	return found.Draft(roster, imported.Chunks)
}
