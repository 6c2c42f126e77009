package member

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/drafter"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// incidental are the flags that say how to send a change, and not which.
var incidental = []string{"afresh", "json", "key", "memory", "publish", "receipt", "replica", "timeout", "trust"}

// requestOf identifies what a command line asks for, and who signs it.
func requestOf(cmd *cobra.Command, args []string, keys []*sig.PrivateKey) entry.Hash {
	var parts []string
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if !slices.Contains(incidental, f.Name) {
			parts = append(parts, f.Name+"="+f.Value.String())
		}
	})
	for _, key := range keys {
		parts = append(parts, key.Public().String())
	}
	slices.Sort(parts)
	return entry.Sum("cadastre/command/v1\n", fmt.Appendf(nil, "%q %q %q", cmd.CommandPath(), args, parts))
}

// sendAgain settles the change that the same command sent before. Unless it is in the
// log, it must pass the checks of drafting and of submitting: they may fail for
// the very reason that it was saved, or because it would wipe something newer.
func (d *drafting) sendAgain(s *submission, op entry.Op) error {
	id := d.earlier.ID().Short()
	if d.differs {
		return fmt.Errorf("%w\nThe outcome of change %s, which this command sent with other files or keys, is still unknown. To settle it: %s",
			d.Err, id, output.CommandLine("change", "submit", d.Client.Pending().Path(s.request)))
	}
	fmt.Fprintf(d.stderr, "This command has already sent change %s, whose outcome is unknown. Settling that; --afresh would make a second change.\n", id)
	s.change, s.isRerun = d.earlier, true
	objection := d.Err
	if objection == nil {
		_, objection = d.Weigh(client.Bundle{new(*d.earlier)}) // a copy, since the notes must stay those of its own drafting
	}
	if objection == nil {
		objection = precheck.StillWanted(d.Ctx, d.stderr, d.Client, client.Bundle{d.earlier}, false)[0]
	}
	result, err := s.send(objection)
	if err != nil {
		return err
	}
	if unknown, ok := errors.AsType[*client.UnknownError](result.Err); ok && d.Err == nil && (unknown.Refused || objection != nil) {
		if result, err = d.redraft(s, op, result); err != nil {
			return err
		}
	}
	return s.report(result.Receipt, result.Err)
}

// redraft sends op in place of the earlier change, if only writes beside that one keep it out. If the
// new change is not taken either, nothing outranks the earlier one, so its note and its result stand.
func (d *drafting) redraft(s *submission, op entry.Op, stuck client.Result) (client.Result, error) {
	if may, _ := d.Client.MayRedraft(d.Ctx, d.earlier); !may {
		return stuck, nil
	}
	fresh := *s
	if fresh.change, d.Err = d.sign(op); d.Err != nil {
		return stuck, nil
	}
	fmt.Fprintln(d.stderr, "That change is not saved, and a later one keeps it out, so it is drafted afresh.")
	fresh.isRerun = false
	result, err := fresh.send(nil)
	if err != nil || client.OutcomeOf(result.Err) == api.Refused {
		return stuck, d.Client.Pending().Keep(s.request, d.earlier)
	}
	*s = fresh
	return result, nil
}

// givenDetails notes the erasure of the details that a contact has now. An earlier run's erasure of
// others does not answer for them. If that one is saved, the rerun says that it has been written over.
func (d *drafting) givenDetails(present *entry.Erase) {
	if d.earlier == nil || d.Err != nil {
		return
	}
	earlier, ok := d.earlier.Op.(*entry.Erase)
	if !ok || d.differs || earlier.Index == present.Index && earlier.Document == present.Document {
		return
	}
	if saved, _ := precheck.FindLogged(d.Ctx, d.Client, d.earlier); saved == nil {
		d.differs = true
		fmt.Fprintln(d.stderr, "Notice: the earlier details, which this command was to erase before, may still be on file. To erase them:",
			drafter.CommandToErase(earlier.Holder, rules.DocumentRef{Index: earlier.Index, Hash: earlier.Document}))
	}
}

// given notes a key or an ID that the command has read, perhaps from a file that has changed.
// A command reads them in the order that its operation has them, so a swap shows too.
func (d *drafting) given(value []byte) {
	if d.earlier == nil {
		return
	}
	if erase, ok := d.earlier.Op.(*entry.Erase); ok {
		d.givenToErase(erase, value)
		return
	}
	at := bytes.Index(d.earlier.AppendBody(nil)[d.matched:], value)
	if at < 0 {
		d.differs = true
		return
	}
	d.matched += at + len(value)
}

// givenToErase is given for an erasure, which names the document and not its contact.
// The entry that brought the document has the two side by side.
func (d *drafting) givenToErase(earlier *entry.Erase, key []byte) {
	logged, err := d.Client.Entry(d.Ctx, earlier.Index)
	if err != nil {
		d.Fail(err)
		return
	}
	brought, err := entry.ParseChange(logged.Entry)
	if err != nil {
		d.Fail(err)
		return
	}
	var contacts []entry.Contact
	switch op := brought.Op.(type) {
	case *entry.Enrol:
		contacts = op.Setup.Contacts
	case *entry.AddContact:
		contacts = []entry.Contact{op.Contact}
	case *entry.SetDetails:
		contacts = []entry.Contact{{Key: op.Key, Details: op.Details}}
	}
	if !slices.ContainsFunc(contacts, func(c entry.Contact) bool { return c.Details == earlier.Document && bytes.Equal(c.Key[:], key) }) {
		d.differs = true
	}
}

// failToRead is fail for an error in the command's own files.
func (d *drafting) failToRead(err error) {
	if err != nil && d.earlier != nil { // an error so far may only be the earlier change's effect
		d.Err, d.differs = err, true
	}
	d.Fail(err)
}
