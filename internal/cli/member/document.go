package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/store/archive/erasure"
)

func documentGroup() *cobra.Command {
	return command.Group("document", "Add, fetch and erase evidence and personal data",
		documentAddCommand(), documentGetCommand(), documentEraseCommand())
}

func documentAddCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use: "add RANGE FILE", Short: "Attach evidence to numbers that you hold", Args: cobra.ExactArgs(2),
	}, func(d *drafting) entry.Op {
		r := d.Numbers(d.args[0])
		return &entry.AddEvidence{Range: r, Document: d.document(d.args[1]), Holder: d.HolderOf(r, "")}
	})
}

func documentEraseCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use:   "erase HOLDER ENTRY [HASH]",
		Short: "Erase a document that a log entry brought",
		Long: "Erase a document. A holder erases its own personal data. Evidence takes the trustees' signatures, and so do the mirrors' copies: see cadastre erasures.\n" +
			"If a recovery set the entry aside, the trustees can name the pool as the holder.",
		Args: cobra.RangeArgs(2, 3),
	}, func(d *drafting) entry.Op {
		holder := d.Holder(d.args[0])
		if d.Err != nil {
			return nil
		}
		index, err := strconv.ParseUint(d.args[1], 10, 62)
		if err == nil && erasure.GivenUp(d.Client.Chain(), index) {
			return d.eraseGivenUp(holder, index)
		}
		found, err := findDocument(d.Ctx, d.Client, d.args[1:])
		d.Fail(err)
		if d.Err != nil {
			return nil
		}
		// The log would accept either of these, and erase nothing. The leader knows which entries a recovery set aside.
		mayBeSetAside := found.change.Context != d.Client.Chain().Current().Context
		if poolStandsIn := holder == entry.Pool && mayBeSetAside; !poolStandsIn && !slices.Contains(found.change.Parties(), holder) {
			d.Fail(fmt.Errorf("%s is not a party to entry %d", d.args[0], found.index))
		}
		if !found.Personal && len(d.keys) > 0 && !d.HasTrustee() {
			d.Fail(errors.New("that document is evidence, which only the trustees can erase; draft their order with --out and no --key"))
		}
		return &entry.Erase{Holder: holder, Index: found.index, Document: found.Hash}
	})
}

// eraseGivenUp drafts the erasure of a document whose entry cannot say what it brought, or for whom.
func (d *drafting) eraseGivenUp(holder entry.HolderID, index uint64) entry.Op {
	hash, err := entry.ParseHash(d.args[len(d.args)-1])
	if err != nil || holder != entry.Pool {
		d.Fail(fmt.Errorf("entry %d was given up, so only the trustees can erase its documents: name the pool as the holder, and give the whole hash", index))
		return nil
	}
	return &entry.Erase{Holder: holder, Index: index, Document: hash}
}

func documentGetCommand() *cobra.Command {
	var flags flagset.Client
	var keyFile, out string
	cmd := &cobra.Command{
		Use:   "get ENTRY [HASH] --key FILE --out FILE",
		Short: "Fetch a document, as one of its parties, the registrar or a trustee",
		Args:  cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := keyfile.Read(keyFile)
			if err != nil {
				return err
			}
			c, err := flags.Open(cmd)
			if err != nil {
				return err
			}
			found, err := findDocument(cmd.Context(), c, args)
			if err != nil {
				return err
			}
			document, err := c.Document(cmd.Context(), found.index, found.Hash, key)
			if err != nil {
				return err
			}
			if err := outfile.Write(out, document.Content(), 0o600); err != nil {
				return err
			}
			return output.Print(cmd, map[string]any{"file": out, "hash": found.Hash, "bytes": len(document.Content())}, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %s: %d bytes, which match the hash in entry %d.\n", out, len(document.Content()), found.index)
			})
		},
	}
	flags.Add(cmd)
	cmd.Flags().StringVar(&keyFile, "key", "", "sign the request with this key `file`")
	cmd.Flags().StringVar(&out, "out", "", "write the document to this `file`")
	command.Require(cmd, "key", "out")
	return cmd
}

type foundDocument struct {
	entry.Attachment
	index  uint64
	change *entry.Change
}

// findDocument reads ENTRY [HASH]. The hash, or a start of it, is needed only
// when the entry brought several documents.
func findDocument(ctx context.Context, c *client.Client, args []string) (found foundDocument, err error) {
	if found.index, err = strconv.ParseUint(args[0], 10, 62); err != nil {
		return found, fmt.Errorf("%q is not the index of a log entry", args[0])
	}
	r, err := c.Entry(ctx, found.index)
	if err != nil {
		return found, err
	}
	if found.change, err = entry.ParseChange(r.Entry); err != nil || len(found.change.Documents()) == 0 {
		return found, fmt.Errorf("entry %d brought no document", found.index)
	}
	var all []string
	matches := 0
	for _, d := range found.change.Documents() {
		all = append(all, d.Hash.Short())
		if len(args) == 1 || strings.HasPrefix(d.Hash.String(), strings.ToLower(args[1])) {
			found.Attachment = d
			matches++
		}
	}
	if matches != 1 {
		return found, fmt.Errorf("name one of the documents of entry %d: %s", found.index, strings.Join(all, ", "))
	}
	return found, nil
}
