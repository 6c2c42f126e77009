package member

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/draft"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

func asSetCommand() *cobra.Command {
	return command.Group("as-set", "Keep AS sets, such as AS64496:AS-CUSTOMERS",
		setMembersCommand("add NAME MEMBER...", "Add members to a set, which may be new; @FILE stands for those in a file", rules.SetAdd),
		setMembersCommand("remove NAME MEMBER...", "Remove members from a set", rules.SetRemove),
		setMembersCommand("replace NAME {MEMBER... | none}", "Give a set exactly these members, or end it", rules.SetReplace),
		showSetCommand())
}

func setMembersCommand(use, short string, verb rules.SetAction) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.MinimumNArgs(2)}
	return routingCommand(cmd, func(d *routeDrafting) map[string]string {
		name, owner, err := routes.ParseSetName(d.args[0])
		d.Fail(err)
		members, err := routes.ParseMembers(d.asNumbersOrNone())
		if d.failToRead(err); len(members) == 0 && verb != rules.SetReplace {
			d.Fail(errors.New("name at least one member"))
		}
		if d.earlier != nil {
			named, _ := d.earlier.SetMembers()
			d.differs = d.differs || !slices.Equal(named, members)
		}
		if !d.Ready() {
			return nil
		}
		// Whether the set exists is left to the leader, so that no key can stop an order by ending it for a while.
		if holder := d.HolderOf(owner.Range(), d.holderName); d.Err == nil {
			d.Drafted, d.Err = d.Client.DraftSetAt(d.Head, holder, verb, name, members)
		}
		return nil
	})
}

func showSetCommand() *cobra.Command {
	var flags flagset.Client
	cmd := &cobra.Command{Use: "show NAME", Short: "List a set's members, verified", Args: cobra.ExactArgs(1)}
	flags.Add(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		name, owner, err := routes.ParseSetName(args[0])
		if err != nil {
			return err
		}
		c, err := flags.Open(cmd)
		if err != nil {
			return err
		}
		members, err := draft.Members(cmd.Context(), c, name)
		if errors.Is(err, state.ErrNoSet) {
			return fmt.Errorf("%s has no set %s", owner, name)
		}
		if errors.Is(err, state.ErrIncompleteSet) {
			return fmt.Errorf("%w; to see the members that are left, run: cadastre lookup --all set:%s", err, name)
		}
		if err != nil {
			return err
		}
		return output.Print(cmd, map[string]any{"name": name, "members": append([]string{}, members...)}, func(w io.Writer) { fmt.Fprintln(w, strings.Join(members, "\n")) })
	}
	return cmd
}
