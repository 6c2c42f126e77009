package trustee

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/publishing"
	"meridian.example/cadastre/internal/incident/sitting"
	"meridian.example/cadastre/internal/node/mirror/basekeep"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A listedBase is one row of `cadastre bases`.
type listedBase struct {
	trust.KnownBase
	publishing.Supply
}

func basesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "bases --trust FILE", Short: "List the points of the log that trustees have vouched for, or proposed", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			mirrors, err := newestMirrors(cmd)
			if err != nil {
				return err
			}
			rows, err := listBases(cmd, mirrors)
			if err != nil {
				return err
			}
			var known []trust.KnownBase
			for _, row := range rows {
				known = append(known, row.KnownBase)
			}
			e, age := mirrors.Chain.Current(), ageOfLastSitting(cmd.Context(), mirrors.Chain, known)
			return output.Print(cmd, map[string]any{"epoch": e.Number, "needed": e.Config.TrusteeQuorum, "bases": rows, "last_sitting": age}, func(w io.Writer) {
				if writeBases(w, mirrors.Chain, rows); age != nil {
					fmt.Fprintln(w, age)
				}
			})
		},
	}
	cmd.PersistentFlags().String("trust", "", "the registry's trust `file`")
	cmd.AddCommand(basesPublishCommand(), basesSignCommand())
	return cmd
}

func readTrustFlag(cmd *cobra.Command) (*trust.Chain, error) {
	path, _ := cmd.Flags().GetString("trust")
	return input.ReadTrust(path)
}

// newestMirrors returns those of the epoch that a quorum of witnesses shows to be the newest.
func newestMirrors(cmd *cobra.Command) (m publishing.Mirrors, err error) {
	if m.Chain, err = readTrustFlag(cmd); err == nil {
		m.Chain, err = input.NewestChain(cmd.Context(), m.Chain, nil)
	}
	return m, err
}

func listBases(cmd *cobra.Command, mirrors publishing.Mirrors) ([]listedBase, error) {
	vouches, err := mirrors.Vouches(cmd.Context())
	if err != nil {
		return nil, err
	}
	supplies, err := mirrors.Supplies(cmd.Context(), basekeep.Vouched(mirrors.Chain, vouches))
	rows := []listedBase{}
	for _, b := range sitting.Known(mirrors.Chain, vouches) {
		row := listedBase{b, publishing.Supply{Mirrors: []string{}}}
		if b.Vouched {
			row.Supply = supplies[b.BaseID]
		}
		rows = append(rows, row)
	}
	return rows, err
}

// ageOfLastSitting returns nil if no base is vouched.
func ageOfLastSitting(ctx context.Context, chain *trust.Chain, known []trust.KnownBase) *sitting.Age {
	witnesses := snapshots.NewReader()
	defer witnesses.Close()
	return sitting.AgeOfLast(known, func(indexes []uint64) []dating.Period { return witnesses.Periods(ctx, chain, indexes) })
}

func describeBase(b trust.KnownBase, quorum int) string {
	text := fmt.Sprintf("Base at entry %d, %.16s: ", b.Size, b.Digest)
	switch names := strings.Join(b.Signers, ", "); {
	case b.Vouched:
		return text + "VOUCHED by " + names
	case len(b.Signers) == 0:
		return text + "unsigned"
	default:
		return fmt.Sprintf("%ssigned by %s; needs %d more", text, names, quorum-len(b.Signers))
	}
}

func writeBases(w io.Writer, chain *trust.Chain, rows []listedBase) {
	for _, b := range rows {
		fmt.Fprint(w, describeBase(b.KnownBase, chain.Epoch(b.Epoch).Config.TrusteeQuorum))
		switch {
		case b.Wanted:
			fmt.Fprint(w, "; too few mirrors have its pieces")
		case len(b.Mirrors) > 0:
			fmt.Fprint(w, "; at ", strings.Join(b.Mirrors, ", "))
		case b.Vouched:
			fmt.Fprint(w, "; too old for mirrors to keep")
		}
		fmt.Fprintln(w)
	}
	if !slices.ContainsFunc(rows, func(b listedBase) bool { return b.Vouched }) {
		fmt.Fprintln(w, noBase)
	}
}

const noBase = "No base is vouched, so a trustee's check reads the whole log. A quorum of trustees can change that with `cadastre trustee vouch`."

func writeVouches(w io.Writer, vouches []*trust.Vouch) {
	for _, v := range vouches {
		fmt.Fprintf(w, "VOUCH in epoch %d for the base at entry %d, %.16s\n", v.Epoch, v.Base.Size, v.Base.Digest)
	}
	fmt.Fprintln(w, "Signing says that your own replay gave these. Once a quorum has signed one, checks may start from it.")
}

func signVouches(key *sig.PrivateKey, vouches []*trust.Vouch) error {
	for _, v := range vouches {
		if err := key.Use(v.Sign); err != nil {
			return fmt.Errorf("no vouch was kept: %w", err)
		}
	}
	return nil
}

// vouchesIn reads some folders, of which an empty path is none. A damaged file hides no other.
func vouchesIn(log *progress.Log, folders ...basestore.Folder) (vouches []*trust.Vouch) {
	for _, folder := range folders {
		if folder == "" {
			continue
		}
		some, err := folder.Vouches()
		if vouches = append(vouches, some...); err != nil {
			log.Printf("WARNING: some vouches are left out: %v", err)
		}
	}
	return vouches
}

// A delivery is what became of the vouched bases that the mirrors wanted.
type delivery struct {
	Uploaded []trust.BaseID `json:"uploaded,omitempty"`
	Wanted   []trust.BaseID `json:"wanted,omitempty"`
}

// deliver uploads those from some folders. It returns the mirrors' vouches too.
func deliver(cmd *cobra.Command, log *progress.Log, mirrors publishing.Mirrors, dir string, folders ...basestore.Folder) (d delivery, _ []*trust.Vouch, _ error) {
	needs, err := mirrors.Needs(cmd.Context())
	if err == nil {
		d.Uploaded, d.Wanted, err = mirrors.Meet(cmd.Context(), needs, log, folders...)
	}
	if err != nil {
		return d, needs.Vouches, command.Unfinished(fmt.Sprintf("the vouches are published, but not all pieces: %v. Finish with %s", err, publishCommand(cmd, dir)))
	}
	if len(d.Wanted) > 0 {
		log.Printf("WARNING: no check can start from a vouched base (at %s) until the mirrors have its pieces. "+
			"A monitor sends them, and so does `cadastre bases publish --dir DIR` with the directory of a trustee who signed it", sizesInWords(d.Wanted))
	}
	return d, needs.Vouches, nil
}

func (d delivery) writeUploaded(w io.Writer) {
	if len(d.Uploaded) > 0 {
		fmt.Fprintf(w, "The mirrors now have the pieces of each base at: %s.\n", sizesInWords(d.Uploaded))
	}
}

func sizesInWords(ids []trust.BaseID) string {
	var sizes []string
	for _, id := range ids {
		sizes = append(sizes, fmt.Sprint(id.Size))
	}
	return strings.Join(sizes, ", ")
}

func publishCommand(cmd *cobra.Command, dir string, folder ...string) string {
	trustFile, _ := cmd.Flags().GetString("trust")
	return output.CommandLine(slices.Concat([]string{"bases", "publish"}, folder, []string{"--trust", trustFile, "--dir", cmp.Or(dir, "DIR")})...)
}

func basesPublishCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "publish [FOLDER] --trust FILE [--dir DIR]",
		Short: "Send the mirrors a folder's vouches, and the pieces of vouched bases that a directory has",
		Args:  cobra.MaximumNArgs(1),
		RunE:  func(cmd *cobra.Command, args []string) error { return publishBases(cmd, args, dir) },
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the `directory` of a sitting or a check")
	return cmd
}

func publishBases(cmd *cobra.Command, paths []string, dir string) error {
	var folders []basestore.Folder
	for _, path := range paths {
		folders = append(folders, basestore.Folder(path))
	}
	if dir != "" {
		paths, folders = append(paths, dir), append(folders, sitting.FolderIn(dir))
	}
	if len(paths) == 0 {
		return errors.New("give a folder of vouches, or the --dir of a sitting, or both")
	}
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.IsDir() {
			return cmp.Or(err, fmt.Errorf("%s is a file: give the folder that was a command's --out, or the --dir of a sitting", path))
		}
	}
	mirrors, err := newestMirrors(cmd)
	if err != nil {
		return err
	}
	log := progress.New(cmd.ErrOrStderr())
	var vouches []*trust.Vouch
	for _, folder := range folders {
		good := basekeep.Keepable(mirrors.Chain, vouchesIn(log, folder))
		if len(good) == 0 && folder != sitting.FolderIn(dir) {
			return fmt.Errorf("%s has no vouch that this registry's trustees signed in epoch %d, which is the newest: give the folder that was a sitting's --out, or sit again",
				folder, mirrors.Chain.Current().Number)
		}
		vouches = append(vouches, good...)
	}
	if err := mirrors.Send(cmd.Context(), vouches); err != nil {
		return err
	}
	sent, _, unfinished := deliver(cmd, log, mirrors, dir, folders...)
	rows, unlisted := listBases(cmd, mirrors)
	result := struct {
		Bases []listedBase `json:"bases"`
		delivery
	}{rows, sent}
	return errors.Join(cmp.Or(unfinished, unlisted), output.Print(cmd, result, func(w io.Writer) { writeBases(w, mirrors.Chain, rows) }))
}

func basesSignCommand() *cobra.Command {
	var keyFile, out string
	var yes bool
	cmd := &cobra.Command{
		Use:   "sign FILE --trust FILE --key FILE --out FOLDER",
		Short: "Sign offline the vouches that your own sitting or check left unsigned",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			chain, err := readTrustFlag(cmd)
			if err != nil {
				return err
			}
			key, err := keyfile.Read(keyFile)
			if err != nil {
				return err
			}
			vouches, err := input.ReadText(args[0], basestore.MaxVouchBytes, trust.ParseVouches)
			if err != nil {
				return err
			}
			if err := vetUnsigned(chain, vouches, key.Public()); err != nil {
				return fmt.Errorf("nothing was signed, since %s %w", args[0], err)
			}
			writeVouches(cmd.ErrOrStderr(), vouches)
			fmt.Fprintln(cmd.ErrOrStderr(), "WARNING: this machine has checked nothing. Sign only a file that you carried from your own machine, which printed the same digests, and never one that anybody sent you.")
			if !yes {
				if err := input.AskToSign(cmd, "mine"); err != nil {
					return err
				}
			}
			if err := signVouches(key, vouches); err != nil {
				return err
			}
			if err := basestore.Folder(out).AddVouches(vouches...); err != nil {
				return err
			}
			return output.Print(cmd, map[string]any{"folder": out, "bases": standingOf(chain, vouches, nil)}, func(w io.Writer) {
				fmt.Fprintf(w, "Added the vouches to %s. Carry that back, and run %s\n", out, publishCommand(cmd, "", out))
			})
		},
	}
	cmd.Flags().StringVar(&keyFile, "key", "", "the trustee's key `file`")
	cmd.Flags().StringVar(&out, "out", "", "the `folder` to add the signed vouches to")
	cmd.Flags().BoolVar(&yes, "yes", false, "sign without asking")
	command.Require(cmd, "key", "out")
	return cmd
}

// vetUnsigned refuses what no sitting of this key's holder can have left. The trust file may lack the vouches' epoch.
func vetUnsigned(chain *trust.Chain, vouches []*trust.Vouch, key sig.PublicKey) error {
	if len(vouches) == 0 {
		return errors.New("has no vouch")
	}
	for _, v := range vouches {
		switch e := chain.Epoch(v.Epoch); {
		case len(v.Signatures) > 0:
			return errors.New("is signed already, so another machine computed it: sit yourself, with `cadastre trustee vouch`")
		case v.Registry != chain.ID() || e != nil && v.Record != e.Digest:
			return errors.New("is of another registry or record than the trust file's")
		case e != nil && signers.Trustees(&e.Config, key) == 0:
			return fmt.Errorf("is for epoch %d, in which key %s is not a trustee's", v.Epoch, key)
		}
	}
	return nil
}
