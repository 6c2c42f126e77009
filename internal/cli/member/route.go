package member

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/registry/drafter"
	"meridian.example/cadastre/internal/registry/routes"
)

func routeGroup() *cobra.Command {
	return command.Group("route", "Sign route origins, providers, AS sets and reverse DNS",
		routeAddCommand(), routeRemoveCommand(), providersCommand(), reverseCommand(), asSetCommand(), routeCompareCommand())
}

// A routeDrafting drafts a change to the routing fields of one prefix or AS number.
type routeDrafting struct {
	*drafting
	holderName string
	routing    *drafter.Routing
}

// routingCommand makes cmd write the fields that edit returns, to the record that edit has opened, unless edit has drafted the change.
func routingCommand(cmd *cobra.Command, edit func(*routeDrafting) map[string]string) *cobra.Command {
	holder := cmd.Flags().String("holder", "", "act for this `holder` (default: whoever holds the numbers)")
	return changeCommand(cmd, func(plain *drafting) entry.Op {
		d := &routeDrafting{drafting: plain, holderName: *holder, routing: plain.Routing(*holder)}
		values := edit(d)
		if d.Err == nil && d.Drafted != nil {
			return d.Drafted.Op
		}
		return d.routing.Write(values)
	})
}

func routeAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "add PREFIX ASN", Short: "Let an AS originate a prefix", Args: cobra.ExactArgs(2),
		Long: `Let an AS originate a prefix, or give that route another maximum length.

Routers then call invalid every announcement within the prefix that no route allows.
So add the routes of its parts first. AS0 allows none.`,
	}
	maxLength := cmd.Flags().Int("max-length", 0, "also allow the prefix's parts up to this `length` (default: only the prefix itself)")
	return routingCommand(cmd, func(d *routeDrafting) map[string]string {
		return d.routing.Add(d.args[0], d.args[1], *maxLength)
	})
}

func routeRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove PREFIX ASN", Short: "End a route", Args: cobra.ExactArgs(2)}
	maxLength := cmd.Flags().Int("max-length", 0, "fail unless the route has this maximum `length`")
	return routingCommand(cmd, func(d *routeDrafting) map[string]string {
		return d.routing.Remove(d.args[0], d.args[1], *maxLength)
	})
}

// listOrNone reads the arguments after the first, where "none" alone is the empty list.
func (d *routeDrafting) listOrNone() []string {
	if len(d.args) == 2 && strings.EqualFold(d.args[1], "none") {
		return nil
	}
	list, err := input.ReadList(d.args[1:])
	if err == nil && len(list) == 0 {
		err = fmt.Errorf("the list for %s is empty; if that is meant, write none", d.args[0])
	}
	d.failToRead(err)
	return list
}

// asNumbersOrNone is listOrNone for AS numbers and sets. Bare digits are refused, since a
// spreadsheet's 1,234 or 1 234 cannot be told from a list of AS1 and AS234.
func (d *routeDrafting) asNumbersOrNone() string {
	list := d.listOrNone()
	if bare := slices.IndexFunc(list, func(word string) bool { return strings.Trim(word, "0123456789.") == "" }); bare >= 0 {
		d.failToRead(fmt.Errorf("%.40q may be only part of a number: write AS before each, with no thousands separator, as in AS64496", list[bare]))
	}
	return strings.Join(list, " ")
}

// givenValues notes routing fields that the command has read, perhaps from a file that has changed.
func (d *routeDrafting) givenValues(values map[string]string) map[string]string {
	if d.earlier == nil {
		return values
	}
	earlier, ok := d.earlier.Op.(*entry.RecordOp)
	for name, value := range values {
		d.differs = d.differs || !ok || earlier.Fields.Map()[name] != value
	}
	return values
}

// unlessNothing returns values, but fails if they would only remove fields of which the main one is not there.
func (d *routeDrafting) unlessNothing(main string, values map[string]string) map[string]string {
	if d.Err == nil && values[main] == "" && d.routing.Record.Fields()[main] == "" {
		d.routing.Lacks(fmt.Errorf("%s has nothing of the kind to remove", d.args[0]))
	}
	return values
}

func providersCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "providers ASN {PROVIDER... | none}", Short: "Name all the providers of an AS; AS0 says that it has none", Args: cobra.MinimumNArgs(2)}
	return routingCommand(cmd, func(d *routeDrafting) map[string]string {
		wanted := routes.Data{Numbers: d.ASN(d.args[0]).Range()}
		d.failToRead(wanted.Read(routes.FieldProviders, d.asNumbersOrNone()))
		d.routing.Open(wanted.Numbers)
		return d.unlessNothing(routes.FieldProviders, d.givenValues(map[string]string{routes.FieldProviders: routes.JoinASNs(wanted.Providers)}))
	})
}

func reverseCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "reverse PREFIX {NAME-SERVER... | none}", Short: "Delegate a prefix's reverse DNS", Args: cobra.MinimumNArgs(2)}
	ds := cmd.Flags().StringArray("ds", nil, "a DS `record`, as \"KEY-TAG ALGORITHM DIGEST-TYPE DIGEST\" (repeatable); those not given are removed")
	return routingCommand(cmd, func(d *routeDrafting) map[string]string {
		prefix, notZone := routes.ParseZone(d.args[0])
		if notZone != nil {
			prefix = d.Numbers(d.args[0])
		}
		hosts := d.listOrNone()
		if len(hosts) == 0 && len(*ds) > 0 {
			d.Fail(fmt.Errorf("--ds needs name servers for %s", prefix))
		}
		d.routing.Open(prefix)
		return d.unlessNothing(routes.FieldNameServers, d.givenValues(map[string]string{routes.FieldNameServers: strings.Join(hosts, "\n"), routes.FieldDS: strings.Join(*ds, "\n")}))
	})
}
