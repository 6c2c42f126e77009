package member

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/exporter"
	"meridian.example/cadastre/internal/registry/feeds"
	"meridian.example/cadastre/internal/registry/routes"
)

// maxValidatorBytes is several times the JSON of all that RPKI publishes.
const maxValidatorBytes = 1 << 30

func routeCompareCommand() *cobra.Command {
	var flags flagset.Replay
	cmd := &cobra.Command{
		Use: "compare FILE", Short: "List the routes and providers in a validator's JSON that no holder signed", Args: cobra.ExactArgs(1),
		Long: `List the routes and providers in a validator's JSON that no holder signed, and exit with status 1 if there are any.
Those outside the registry's numbers are passed over. The state is rebuilt from the log, as for an export.`,
	}
	flags.Add(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		published, err := input.ReadText(args[0], maxValidatorBytes, feeds.ParseVRP)
		if err != nil {
			return err
		}
		var unsigned []feeds.Unsigned
		var lists []feeds.UnsignedProviders
		var compared, listsCompared int
		_, view, err := flags.Run(cmd, checkpoint.Number{}, func(_ exporter.Past, view exporter.View) error {
			unsigned, compared = feeds.Compare(view.State, published.Routes)
			lists, listsCompared = feeds.CompareProviders(view.State, published.Providers)
			return nil
		})
		if err != nil {
			return err
		}
		result := map[string]any{
			"checkpoint": view.Checkpoint, "published": len(published.Routes), "compared": compared, "unsigned": unsigned,
			"providers": map[string]any{"published": len(published.Providers), "compared": listsCompared, "unsigned": lists},
		}
		if len(unsigned)+len(lists) > 0 {
			err = fmt.Errorf("no holder signed %d of the published routes, and %d of the lists of providers", len(unsigned), len(lists))
			result["error"] = err.Error()
		}
		return errors.Join(err, output.Print(cmd, result, func(w io.Writer) {
			for _, u := range unsigned {
				fmt.Fprintf(w, "%s, in the numbers of %s\n", u.Route, output.Printable(u.Holder))
			}
			for _, u := range lists {
				fmt.Fprintf(w, "providers of %s: %s, where %s signed %s\n",
					u.Customer, routes.JoinASNs(u.Providers), output.Printable(u.Holder), cmp.Or(routes.JoinASNs(u.Signed), "no list"))
			}
			fmt.Fprintf(w, "Compared %d of %d published routes with checkpoint %s: %d unsigned.\n", compared, len(published.Routes), view.Checkpoint, len(unsigned))
			if len(published.Providers) > 0 {
				fmt.Fprintf(w, "Compared %d of %d published lists of providers: %d unsigned.\n", listsCompared, len(published.Providers), len(lists))
			}
		}))
	}
	return cmd
}
