package incident

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/notices"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/number"
)

// A writtenNotice is one line of what the notices command wrote.
type writtenNotice struct {
	File     string         `json:"file"`
	Holder   entry.HolderID `json:"holder"`
	Handle   string         `json:"handle,omitempty"`
	Undone   int            `json:"undone"`
	LostKeys int            `json:"lost_keys"`
	Keyless  bool           `json:"keyless"`
	Drafts   []string       `json:"drafts,omitempty"`
	GivenUp  bool           `json:"given_up,omitempty"`
	Moved    []number.Range `json:"moved,omitempty"`
	// Overwritten says that one of the holder's AS sets lacks an edit or a page.
	Overwritten bool `json:"overwritten,omitempty"`
}

// noticesAtOnce are being saved at one time, since each waits for the disk twice.
const noticesAtOnce = 8

func noticesCommand() *cobra.Command {
	var dir, out string
	var sources []string
	cmd := &cobra.Command{
		Use: "notices --dir DIR --out DIR", Short: "Write a verifiable notice for each holder that a recovery affects", Args: cobra.NoArgs,
		Long: `Write NAME.notice for each holder that is party to a change which a finished recovery set
aside, or that lost a key. Its holder reads it, offline, with "cadastre verify". If the recovery
gave entries up, every holder gets one. Past 10,000 changes, NAME.2.notice and so on hold the rest.

A holder repeats an undone change with "cadastre change again". Only a role that a contact lost, or
the completion of an AS set, comes as a draft to sign, in NAME.ID.change.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			found, err := finishedRecovery(dir)
			if err != nil {
				return err
			}
			c, err := input.ReadText(filepath.Join(found, recovery.CertificateFile), input.MaxEvidence, certificate.Parse)
			if err != nil {
				return err
			}
			r, err := notices.Open(cmd.Context(), found, c, sources)
			if err != nil {
				return err
			}
			if err := os.MkdirAll(out, 0o755); err != nil {
				return err
			}
			written := []writtenNotice{}
			saving, ctx := errgroup.WithContext(cmd.Context())
			saving.SetLimit(noticesAtOnce)
			err = r.Write(ctx, func(letter *notices.Letter) error {
				line, err := writeDrafts(out, letter)
				if written = append(written, line); err == nil {
					saving.Go(func() error { return outfile.Write(line.File, letter.File, 0o644) })
				}
				return err
			})
			if err = cmp.Or(saving.Wait(), err); err != nil {
				return err
			}
			return output.Print(cmd, map[string]any{
				"epoch":   r.Record.Epoch,
				"count":   len(written),
				"notices": written,
			}, func(w io.Writer) { printWrittenNotices(w, r.Record.Epoch, written) })
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the recovery's `directory`")
	cmd.Flags().StringVar(&out, "out", "", "write the notices into this `directory`")
	cmd.Flags().StringArrayVar(&sources, "source", nil, "another copy of the log, if the recovery's have moved (repeatable)")
	command.Require(cmd, "dir", "out")
	return cmd
}

// finishedRecovery returns dir, or if that has since been used again, the folder in it that keeps the last recovery.
func finishedRecovery(dir string) (found string, err error) {
	c, err := input.ReadText(filepath.Join(dir, recovery.CertificateFile), input.MaxEvidence, certificate.Parse)
	if err == nil {
		return recovery.IncidentDir(dir, c), nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	files, err := os.ReadDir(dir)
	var newest uint64
	for _, file := range files {
		var epoch uint64
		if _, err := fmt.Sscanf(file.Name(), "epoch-%d", &epoch); err == nil && epoch > newest {
			found = filepath.Join(dir, file.Name())
			newest = epoch
		}
	}
	if found == "" {
		return "", errors.Join(fmt.Errorf("%s holds no certificate, and notices prove only a finished recovery: run cadastre recover there first", dir), err)
	}
	return found, nil
}

// unsafeInName matches what a handle must not bring into a file's name. An intruder may have chosen it.
var unsafeInName = regexp.MustCompile(`^[^A-Za-z0-9]|[^A-Za-z0-9_-]`)

// writeDrafts writes a letter's drafts, and says where its notice goes.
func writeDrafts(dir string, letter *notices.Letter) (writtenNotice, error) {
	name := letter.Holder.String()
	if letter.Handle != "" {
		name = fmt.Sprintf("%.64s-%s", unsafeInName.ReplaceAllString(letter.Handle, "_"), name[:32])
	}
	base := filepath.Join(dir, name)
	written := writtenNotice{
		File:        base + ".notice",
		Holder:      letter.Holder,
		Handle:      letter.Handle,
		Undone:      len(letter.Undone),
		LostKeys:    len(letter.LostKeys),
		Keyless:     letter.Keyless,
		GivenUp:     len(letter.GivenUp) > 0,
		Overwritten: len(letter.Overwritten)+len(letter.Incomplete) > 0,
	}
	if letter.Part > 1 {
		written.File = fmt.Sprintf("%s.%d.notice", base, letter.Part)
	}
	for _, moved := range letter.Moved {
		written.Moved = append(written.Moved, moved.Range)
	}
	for _, draft := range letter.Drafts {
		path := fmt.Sprintf("%s.%s.change", base, draft.ID().Short())
		written.Drafts = append(written.Drafts, path)
		if _, err := os.Stat(path); err == nil { // it may have been signed since the last run
			continue
		}
		change := &client.Change{Change: draft.Change, Pages: draft.Pages}
		if err := outfile.Write(path, change.Marshal(), 0o644); err != nil {
			return written, err
		}
	}
	return written, nil
}

func printWrittenNotices(w io.Writer, epoch uint64, written []writtenNotice) {
	if len(written) == 0 {
		fmt.Fprintf(w, "The recovery that opened epoch %d undid no holder's change and removed no holder's key, so there is no notice to send.\n", epoch)
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FILE\tUNDONE\tDRAFTS\tKEYS LOST\tNOTE")
	for _, s := range written {
		var notes []string
		if s.Keyless {
			notes = append(notes, "has no key to manage it")
		}
		if s.Overwritten {
			notes = append(notes, "must sign an AS set again")
		}
		if len(s.Moved) > 0 {
			notes = append(notes, fmt.Sprintf("entries that were given up moved %d of its ranges, such as %s", len(s.Moved), s.Moved[0]))
		} else if s.GivenUp {
			notes = append(notes, "entries that were given up may have named it")
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\n", s.File, s.Undone, len(s.Drafts), s.LostKeys, strings.Join(notes, "; "))
	}
	_ = table.Flush()
	fmt.Fprintf(w, "\nWrote %d notices of the recovery that opened epoch %d. A thief's holder gets one too: the report tells them apart.\n", len(written), epoch)
	fmt.Fprintln(w, "Send each holder its notice, and any drafts. It reads the notice with: cadastre verify --trust TRUSTFILE FILE")
}
