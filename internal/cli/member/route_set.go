package member

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/command"
	"meridian.example/cadastre/internal/routes"
	"meridian.example/cadastre/internal/routes/draft"
	"meridian.example/cadastre/sig"
)

func asSetCommand() *cobra.Command {
	return command.Group("as-set", "Keep AS sets, such as AS64496:AS-CUSTOMERS",
		setMembersCommand("add NAME MEMBER...", "Add members to a set, which may be new; @FILE stands for those in a file", draft.Add),
		setMembersCommand("remove NAME MEMBER...", "Remove members from a set", draft.Remove),
		setMembersCommand("replace NAME {MEMBER... | none}", "Give a set exactly these members, or end it", draft.Replace),
		showSetCommand())
}

func setMembersCommand(use, short string, verb draft.Verb) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.MinimumNArgs(2)}
	return routingCommand(cmd, func(d *routeDrafting) map[string]string {
		name, owner, err := routes.ParseSetName(d.args[0])
		d.fail(err)
		members, err := routes.ParseMembers(strings.Join(d.listOrNone(), " "))
		if d.failToRead(err); len(members) == 0 && verb != draft.Replace {
			d.fail(errors.New("name at least one member"))
		}
		given := routes.Set{Name: name, Members: members}
		d.differs = d.differs || d.earlier != nil && !draft.Repeats(d.earlier.Op, given)
		if _, found := d.open(owner.Range()).Set(name); !found && (verb == draft.Remove || len(members) == 0) {
			d.fail(fmt.Errorf("%s has no set %s", owner, name))
		}
		if d.err != nil || !d.ready() {
			return nil
		}
		given.Seen = d.head.Tree.Size
		change, err := d.record.ChangeSet(d.ctx, d.client, verb, given, cmd.Flags().Changed("out"))
		isSettling := d.earlier != nil && !d.differs
		if d.fail(err); err != nil || isSettling {
			return nil
		}
		d.fail(d.submitPages(change.NewPages))
		// An order outranks later writes, so a late one would remove a page that a newer list needs.
		if !hasTrustee(d.client, d.keys) {
			d.tidy = func() error { return d.submitPages(change.OldPages) }
		}
		return change.Values
	})
}

// submitPages notes nothing as pending, since a page that no set lists means nothing.
func (d *routeDrafting) submitPages(ops []entry.Op) error {
	changes := make([]*client.Change, len(ops))
	for i, op := range ops {
		changes[i] = d.client.DraftAt(d.head, op)
		if err := sig.UseEach(d.keys, changes[i].Sign); err != nil {
			return err
		}
	}
	for _, result := range d.client.SubmitMany(d.ctx, changes) {
		if result.Err != nil {
			return fmt.Errorf("writing a page of the set's members: %w", result.Err)
		}
	}
	return nil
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
		d := &routeDrafting{drafting: &drafting{ctx: cmd.Context(), client: c}}
		set, found := d.open(owner.Range()).Set(name)
		if !found {
			d.fail(fmt.Errorf("%s has no set %s", owner, name))
			return d.err
		}
		members, err := draft.Members(d.ctx, c, set)
		if err != nil {
			return err
		}
		return output.Print(cmd, map[string]any{"name": name, "members": members}, func(w io.Writer) { fmt.Fprintln(w, strings.Join(members, "\n")) })
	}
	return cmd
}
