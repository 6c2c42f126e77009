package trustee

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/coldstart"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/publishing"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/sitting"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// vouchFlags are those of a sitting.
type vouchFlags struct {
	auditor        audit.Auditor
	keyFile, out   string
	yes, fromStart bool
	// key is nil if it stays offline.
	key *sig.PrivateKey
}

// A sittingResult is what a sitting prints.
type sittingResult struct {
	Epoch uint64 `json:"epoch"`
	Size  uint64 `json:"size"`
	// Base is the one that it started from, or nil for entry 0.
	Base *trust.SignedBase `json:"base"`
	// Bases are those that it computed.
	Bases []trust.KnownBase `json:"bases"`
	// Unsigned is the file to carry to an offline key.
	Unsigned string `json:"unsigned,omitempty"`
	delivery
	Alarm    *findings.Alarm   `json:"alarm"`
	Disputes []sitting.Dispute `json:"disputes,omitempty"`
}

func trusteeVouchCommand() *cobra.Command {
	var f vouchFlags
	cmd := &cobra.Command{
		Use:   "vouch --trust FILE --key FILE --dir DIR [--out DIR]",
		Short: "Sit: replay the log since the last vouched base, and sign the new bases",
		Args:  cobra.NoArgs,
		Long: `Replay the log on this machine from the newest vouched base, and sign each base on the way:
its own head, each colleague's, and every 8,388,608th entry. Once a quorum has sat, one after
another, a check in an incident can start from there. It stops no write.

It sends the vouches to the mirrors, and the pieces of any base that now has a quorum.
Without --key it leaves the vouches in DIR, unsigned, for "cadastre bases sign" on an offline machine.

The exit status is 4 if the log holds a forgery that no recovery has dealt with, or a colleague signed
another base for the same size. It still vouches then. It is 6 if the mirrors did not take the pieces.`,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	a := &f.auditor
	cmd.Flags().StringVar(&f.keyFile, "key", "", "the trustee's key `file` (default: it is offline)")
	cmd.Flags().StringVar(&a.Dir, "dir", "", "a `directory` of your own, which may be empty")
	cmd.Flags().StringVar(&f.out, "out", "", "only add the vouches to this `folder`, and read the colleagues' there too")
	cmd.Flags().StringArrayVar(&a.Sources.Locations, "source", nil, "a copy of the log, a `directory` or URL (repeatable; mirrors that answer are added)")
	cmd.Flags().BoolVar(&f.fromStart, "from-start", false, "replay from entry 0, and so check the vouched bases too")
	cmd.Flags().BoolVar(&f.yes, "yes", false, "sign without asking")
	flagset.AddSkipMirror(cmd, &a.Sources.SkipMirrors)
	command.Require(cmd, "dir")
	return cmd
}

// read refuses every slip that it can before a replay that may take hours.
func (f *vouchFlags) read(cmd *cobra.Command) (err error) {
	a := &f.auditor
	if a.Dir == "" {
		return errors.New("--dir needs a directory of your own")
	}
	if f.out != "" && f.keyFile == "" {
		return errors.New("--out takes signed vouches: give --key, or give --out to `cadastre bases sign` on the machine that has the key")
	}
	if f.keyFile != "" {
		if f.key, err = keyfile.Read(f.keyFile); err != nil {
			return err
		}
	}
	if a.Chain, err = readTrustFlag(cmd); err != nil {
		return err
	}
	if err := errors.Join(a.Sources.Check(), saved.CheckDir(a.Dir, a.Chain.ID()), refuseOperatorsDir(a.Dir)); err != nil {
		return err
	}
	a.Client, a.Log, a.Purpose = cosign.NewCommandClient(), progress.New(cmd.ErrOrStderr()), audit.ForSitting
	if !f.fromStart {
		a.Bases = new(coldstart.Finder)
	}
	if f.out != "" {
		if err := cmp.Or(durable.MkdirAll(f.out, 0o755), durable.CheckRoom(f.out, 1)); err != nil {
			return fmt.Errorf("--out: %w", err)
		}
		if a.Bases != nil {
			a.Bases.Folders = []basestore.Folder{basestore.Folder(f.out)}
		}
	}
	if !a.Learn(cmd.Context()) {
		return errors.New("nothing was signed, since too few witnesses show which epoch is the newest, and a vouch counts only in that one: sit again once they answer")
	}
	if e := a.Chain.Current(); f.key != nil && signers.Trustees(&e.Config, f.key.Public()) == 0 {
		return fmt.Errorf("key %s is not a trustee's in epoch %d, which is the newest", f.key.Public(), e.Number)
	}
	return flagset.CheckSkipped(a.Chain, a.Sources.SkipMirrors)
}

func (f *vouchFlags) mirrors() publishing.Mirrors {
	return publishing.Mirrors{Chain: f.auditor.Chain, Skip: f.auditor.Sources.SkipMirrors}
}

func (f *vouchFlags) publishes() bool { return f.key != nil && f.out == "" }

// known returns the vouches of the mirrors and the folders. The error is that too few mirrors answered.
func (f *vouchFlags) known(ctx context.Context) ([]*trust.Vouch, error) {
	a := &f.auditor
	vouches, err := f.mirrors().Vouches(ctx)
	vouches = append(vouches, vouchesIn(a.Log, sitting.FolderIn(a.Dir), basestore.Folder(f.out))...)
	return a.Chain.GoodVouches(vouches), err
}

func (f *vouchFlags) run(cmd *cobra.Command) error {
	if err := f.read(cmd); err != nil {
		return err
	}
	a, ctx := &f.auditor, cmd.Context()
	lock, err := recovery.ClaimDir(a)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	known, err := f.known(ctx)
	if f.publishes() {
		if err = cmp.Or(err, f.mirrors().Send(ctx, nil)); err != nil {
			return fmt.Errorf("nothing was signed: %w. Sit again once they do, or give --out", err)
		}
	} else if err != nil {
		a.Log.Printf("WARNING: it may miss a colleague's head: %v", err)
	}
	f.planToCountersign(known)
	s, err := sitting.Sit(ctx, a, known)
	if err != nil {
		return fmt.Errorf("nothing was signed: %w", err)
	}
	if err := s.Audit.SaveKeepingLost(a.Dir); err != nil {
		a.Log.Printf("WARNING: the sitting stands, but its progress could not be saved: %v", err)
	}
	found := s.Audit.Findings
	result := &sittingResult{Epoch: a.Chain.Current().Number, Size: found.Head.Size, Base: found.Base, Alarm: found.FirstAlarm(a.Chain)}
	if result.Alarm != nil {
		if err := result.Alarm.Record(a.Dir, a.Chain); err != nil {
			a.Log.Printf("WARNING: the alarm could not be noted: %v", err)
		}
	}
	since, _ := f.known(ctx) // Colleagues may have sat meanwhile.
	known = slices.Concat(known, since)
	result.Disputes = sitting.Disputes(a.Chain, s.Vouches, known)
	if err := f.sign(cmd, result, s.Vouches); err != nil {
		return errors.Join(result.found(), err)
	}
	var unfinished error
	if f.publishes() {
		if err := f.mirrors().Send(ctx, s.Vouches); err != nil {
			return errors.Join(result.found(), fmt.Errorf("the vouches are signed and not published: %w. Once they answer, run %s. If a new epoch has opened, sit again", err, publishCommand(cmd, a.Dir)))
		}
		var theirs []*trust.Vouch
		result.delivery, theirs, unfinished = deliver(cmd, a.Log, f.mirrors(), a.Dir, sitting.FolderIn(a.Dir))
		known = append(known, theirs...)
	}
	result.Bases = standingOf(a.Chain, s.Vouches, known)
	printed := output.Print(cmd, result, func(w io.Writer) { f.writeResult(cmd, w, result) })
	return errors.Join(result.found(), unfinished, printed)
}

func (f *vouchFlags) planToCountersign(known []*trust.Vouch) {
	var me sig.PublicKey
	if f.key != nil {
		me = f.key.Public()
	}
	a := &f.auditor
	if base, found := sitting.ToCountersign(a.Chain, known, me); found && a.Bases != nil {
		a.Bases.ToReplay = base
		a.Log.Printf("starting before the base at entry %d, to sign that too: it has a bare quorum, so one stolen key would undo it", base.Size)
	}
}

// sign asks, signs each vouch, and stores them.
func (f *vouchFlags) sign(cmd *cobra.Command, result *sittingResult, vouches []*trust.Vouch) error {
	dir := f.auditor.Dir
	if len(vouches) == 0 {
		return nil
	}
	if f.key == nil {
		result.Unsigned = filepath.Join(dir, sitting.ComputedFile)
		return nil
	}
	if !f.yes {
		w := cmd.ErrOrStderr()
		result.writeReplay(w)
		writeVouches(w, vouches)
		if err := result.found(); err != nil {
			fmt.Fprintf(w, "%v\nA vouch is still right: the base records each verdict, and hides none.\n", err)
		}
		if err := input.AskToSign(cmd, "yes"); err != nil {
			return err
		}
	}
	if err := signVouches(f.key, vouches); err != nil {
		return err
	}
	return cmp.Or(basestore.Folder(f.out), sitting.FolderIn(dir)).AddVouches(vouches...)
}

// standingOf says who has signed each of the bases that a sitting computed.
func standingOf(chain *trust.Chain, mine, known []*trust.Vouch) []trust.KnownBase {
	all, standing := sitting.Known(chain, slices.Concat(mine, known)), []trust.KnownBase{}
	for _, v := range mine {
		b := trust.KnownBase{SignedBase: trust.SignedBase{BaseID: v.Base, Epoch: v.Epoch, Signers: []string{}}}
		if i := slices.IndexFunc(all, func(k trust.KnownBase) bool { return k.BaseID == v.Base }); i >= 0 {
			b = all[i]
		}
		standing = append(standing, b)
	}
	return standing
}

func (r *sittingResult) writeReplay(w io.Writer) {
	if r.Base == nil {
		fmt.Fprintf(w, "Replayed all %d entries.\n", r.Size)
		return
	}
	fmt.Fprintf(w, "Replayed the entries from %d to %d. Those before are taken on the word of %s.\n", r.Base.Size, r.Size, strings.Join(r.Base.Signers, ", "))
}

func (f *vouchFlags) writeResult(cmd *cobra.Command, w io.Writer, r *sittingResult) {
	r.writeReplay(w)
	quorum := f.auditor.Chain.Current().Config.TrusteeQuorum
	for _, b := range r.Bases {
		fmt.Fprintln(w, describeBase(b, quorum))
	}
	switch {
	case len(r.Bases) == 0:
		fmt.Fprintln(w, "The log has not grown since that base, so there is nothing to sign.")
	case r.Unsigned != "":
		fmt.Fprintf(w, "Nothing is signed yet. Carry %s to your key, and run there:\n  cadastre bases sign %s --trust FILE --key FILE --out FOLDER\nThen bring FOLDER back, and run %s\n",
			r.Unsigned, sitting.ComputedFile, publishCommand(cmd, f.auditor.Dir, "FOLDER"))
	case f.out != "":
		fmt.Fprintf(w, "Added the vouches to %s. Once a base is vouched, publish it with %s\n", f.out, publishCommand(cmd, f.auditor.Dir, f.out))
	case !slices.ContainsFunc(r.Bases, func(b trust.KnownBase) bool { return b.Vouched }):
		fmt.Fprintln(w, "Published. Ask the next trustee to sit: each must start after the one before has finished.")
	}
	r.writeUploaded(w)
}

// found returns the sitting's alarms as an error, or nil.
func (r *sittingResult) found() error {
	var reasons []string
	if r.Alarm != nil {
		reasons = append(reasons, r.Alarm.Reason+". Tell the operator and the other trustees now, and see docs/recovery.md")
	}
	for _, d := range r.Disputes {
		reasons = append(reasons, d.String()+". Unless your releases differ, a key is stolen or a machine is wrong: ask them, and see docs/trustee.md")
	}
	if reasons == nil {
		return nil
	}
	return sittingAlarm(reasons)
}

// A sittingAlarm ends a sitting that found something wrong.
type sittingAlarm []string

func (a sittingAlarm) Error() string { return "ALARM: " + strings.Join(a, "\nALARM: ") }

func (sittingAlarm) ExitCode() int { return output.StatusFound }
