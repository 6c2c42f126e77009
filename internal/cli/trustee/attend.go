package trustee

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/console"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/attendance"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/publishing"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/sitting"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

const (
	// openingWaits is how long an epoch may take to open once its record is at the witnesses.
	openingWaits = 10 * time.Minute
	// usualOpening passes before a rival is looked for, since that waits for every cosigner.
	usualOpening = 3 * time.Second
	// resumesWithin tells a run that was killed from one that comes for the next incident, if the epoch has opened meanwhile.
	resumesWithin = time.Hour
)

// attendFlags are those of a trustee's whole part in a recovery or an upkeep.
type attendFlags struct {
	checkFlags
	offline string
}

func trusteeAttendCommand() *cobra.Command {
	var f attendFlags
	cmd := &cobra.Command{
		Use:   "attend --trust FILE --key FILE --dir DIR",
		Short: "Do a trustee's whole part in a recovery or an upkeep",
		Args:  cobra.NoArgs,
		Long: `Start this as soon as you are called, and leave it running. It fetches the log, takes the commander's
proposal from the mirrors' mailbox, and works out on this machine what it would do. It asks twice: before the
fence, which stops all writes, and before the record. Each time, first compare the words that it shows with
those that the commander reads aloud. It exits once the next epoch is open, and adds that to the trust file.

After a kill, run the same command again. Without the mailbox, put the commander's "fence" and then "record"
in DIR, and send back what appears in DIR/signed.

With --offline it leaves in DIR/to-sign what to carry to "cadastre trustee sign". Put the signed copies in DIR/signed.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cmd.SetContext(cosigners.RememberSilent(cmd.Context()))
			return f.run(cmd)
		},
	}
	cmd.Flags().StringVar(&f.signing.key, "key", "", "the trustee's key `file`")
	cmd.Flags().StringVar(&f.offline, "offline", "", "in place of --key: your `name` in the trust file, if your key is on another machine")
	cmd.Flags().StringVar(&f.auditor.Dir, "dir", "", "a `directory` of your own, which may be empty, or that of your sittings")
	cmd.Flags().StringVar(&f.signing.ledger, "ledger", "", ledgerHelp)
	f.addEvidence(cmd)
	command.Require(cmd, "dir")
	return cmd
}

func (f *attendFlags) run(cmd *cobra.Command) (err error) {
	var key *sig.PrivateKey
	switch {
	case f.auditor.Dir == "":
		return errors.New("--dir needs a directory of your own")
	case (f.signing.key == "") == (f.offline == ""):
		return errors.New("give either --key, or --offline with your name if the key is on another machine")
	case f.signing.key != "":
		if key, err = keyfile.Read(f.signing.key); err != nil {
			return err
		}
	}
	screen := console.New(cmd.InOrStdin(), cmd.ErrOrStderr())
	var next *trust.Chain
	for {
		s := &session{console: screen, desk: attendance.Desk(f.auditor.Dir), key: key, signing: f.signing}
		if next, err = new(*f).attend(cmd, s, next); err != nil {
			return err
		}
		// An epoch that was closed from the start, and in which nothing was proposed, may be from before the incident.
		if isPast := s.beganFenced && s.notes.Epoch == 0; !isPast {
			if err := s.finish(cmd, next); !errors.Is(err, errCalledOn) {
				return err
			}
		}
	}
}

// attend runs a session in the newest epoch, and returns a chain that has its successor. later, unless nil, is longer than the trust file.
func (f *attendFlags) attend(cmd *cobra.Command, s *session, later *trust.Chain) (_ *trust.Chain, err error) {
	if err := f.readEvidence(cmd, progress.Watched(s.console, s.showProgress)); err != nil {
		return nil, err
	}
	a := &f.auditor
	a.Chain, f.isPosted = cmp.Or(later, a.Chain), true
	ctx, cancel := context.WithCancel(cmd.Context())
	defer cancel()
	if err := f.learn(ctx); err != nil {
		return nil, err
	}
	lock, err := recovery.ClaimDir(a)
	if err != nil {
		return nil, err
	}
	defer func() { _ = lock.Close() }()
	defer s.followOpening(ctx, cmd, a.Client, a.Chain)()
	if s.notes, err = s.desk.Notes(); err != nil {
		s.warn("what you were shown before is forgotten, since %v", err)
	}
	if s.isResumed = !a.Closed && f.hasPartLeft(s, a.Chain) && !isCalled(ctx, a.Chain, s.key); s.isResumed {
		a.Chain = a.Chain.UpTo(s.notes.Epoch)
	} else if s.notes.Epoch != a.Chain.Current().Number {
		s.notes = attendance.Notes{}
	}
	s.chain, s.beganFenced, s.writes, s.client = a.Chain, a.Closed, a.Writes, a.Client
	if s.me, err = f.whoAmI(s.chain.Current(), s.key); err != nil {
		return nil, err
	}
	s.say("Attending as %s, in epoch %d of %s. Leave this running: it asks before it signs anything.", s.me.Name, s.chain.Current().Number, s.chain.Name())
	go tellOfLastSitting(ctx, s.console, publishing.Mirrors{Chain: s.chain, Skip: a.Sources.SkipMirrors})
	s.checker = newChecker(cmd, &f.checkFlags)
	s.begin()
	return s.run(ctx)
}

// hasPartLeft reports whether a run was lately killed after it had signed a record for the chain's newest epoch. It may have yet to vouch.
func (f *attendFlags) hasPartLeft(s *session, chain *trust.Chain) bool {
	n := s.notes
	if n.Epoch == 0 || n.Epoch+1 != chain.Current().Number || n.Finished || time.Since(n.Time) > resumesWithin {
		return false
	}
	me, err := f.whoAmI(chain.Epoch(n.Epoch), s.key)
	papers, _ := s.desk.Read(chain.Epoch(n.Epoch), me.Key) // the session reports what is passed over
	return err == nil && papers.MyRecord() != nil
}

// isCalled reports whether the newest epoch's mailbox is seen to have a proposal. An offline key, which is nil, has no pass for it yet.
func isCalled(ctx context.Context, chain *trust.Chain, key *sig.PrivateKey) bool {
	if key == nil {
		return false
	}
	box, err := mailbox.Open(chain, mailbox.Trustee, key)
	if err != nil {
		return false
	}
	defer box.Close()
	view, _ := box.Read(ctx) // which has the letters that could be read
	return len(board.Read(chain, view.Letters).Calls) > 0
}

func (f *attendFlags) whoAmI(e *trust.Epoch, key *sig.PrivateKey) (trust.Trustee, error) {
	var names []string
	for _, t := range e.Config.Trustees {
		if key == nil && t.Name == f.offline || key != nil && t.Key == key.Public() {
			return t, nil
		}
		names = append(names, t.Name)
	}
	who := fmt.Sprintf("%q", f.offline)
	if key != nil {
		who = "the key in " + f.signing.key
	}
	return trust.Trustee{}, fmt.Errorf("%s is none of the trustees of epoch %d, who are %s", who, e.Number, strings.Join(names, ", "))
}

// followOpening brings the trust file up to the chain's newest epoch, once that is seen to be open. A file that had the
// wrong one of two records could never follow the other. The function that it returns ends the following.
func (s *session) followOpening(ctx context.Context, cmd *cobra.Command, client *cosign.Client, chain *trust.Chain) (stop func()) {
	if chain.Current().Number == 1 || attendance.IsOpen(ctx, client, chain) {
		updateTrustFile(cmd, s.console, chain)
		return func() {}
	}
	s.isUnopened.Store(true)
	ctx, cancel := context.WithCancel(ctx)
	var following sync.WaitGroup
	following.Go(func() {
		hasRival := s.rivalWarner(ctx, client, chain)
		if attendance.AwaitOpening(ctx, client, chain, func() { hasRival() }) {
			updateTrustFile(cmd, s.console, chain)
			s.isUnopened.Store(false)
		}
	})
	return func() { cancel(); following.Wait() }
}

// rivalWarner returns a function that looks for a rival of the chain's newest record, until it has told of one. It reports whether it has.
func (s *session) rivalWarner(ctx context.Context, client *cosign.Client, chain *trust.Chain) func() bool {
	isTold, began := false, time.Now()
	return func() bool {
		if !isTold && time.Since(began) > usualOpening && attendance.HasRival(ctx, client, chain) {
			isTold = true
			s.warn("some cosigners hold ANOTHER RECORD for epoch %d than this one, %.16s, and you see proposals only for this one. "+
				"Ask the commander, by voice, which record the next recovery follows. If it is the other, put the commander's trust file in place of yours, and restart this command",
				chain.Current().Number, chain.Current().Digest)
		}
		return isTold
	}
}

// updateTrustFile adds the epochs that the file lacks. A failure costs nothing now, since they are learnt again.
func updateTrustFile(cmd *cobra.Command, w io.Writer, chain *trust.Chain) {
	path, _ := cmd.Flags().GetString("trust")
	had, err := readTrustFlag(cmd)
	if err == nil && had.Current().Number >= chain.Current().Number {
		return
	}
	if err == nil {
		had, err = had.Extend(chain.Records(had.Current().Number)...)
	}
	if err == nil {
		err = outfile.Rewrite(path, had.Marshal(), 0o644)
	}
	if err != nil {
		fmt.Fprintf(w, "WARNING: the trust file could not be brought up to epoch %d: %v\n", chain.Current().Number, err)
		return
	}
	fmt.Fprintf(w, "Brought %s up to epoch %d.\n", path, chain.Current().Number)
}

func tellOfLastSitting(ctx context.Context, w io.Writer, mirrors publishing.Mirrors) {
	vouches, err := mirrors.Vouches(ctx)
	switch age := ageOfLastSitting(ctx, mirrors.Chain, sitting.Known(mirrors.Chain, vouches)); {
	case ctx.Err() != nil:
	case age != nil:
		fmt.Fprintln(w, age)
	case err == nil: // Otherwise the check says that the mirrors do not answer.
		fmt.Fprintln(w, noBase)
	}
}

func signersOf(chain *trust.Chain, record *trust.Record) (names []string) {
	for _, t := range chain.Epoch(record.Epoch - 1).Config.Signers(record) {
		names = append(names, t.Name)
	}
	return names
}

// errCalledOn says that the next epoch needs a session before it has opened: its record has a rival, which only another recovery settles.
var errCalledOn = errors.New("the trustee is needed in the next epoch")

// finish ends a session, given a chain that has the record which closed its epoch.
func (s *session) finish(cmd *cobra.Command, next *trust.Chain) error {
	record := next.Epoch(s.chain.Current().Number + 1).Record
	signers := signersOf(next, record)
	isMine := s.signedRecord != nil && s.signedRecord.Digest() == record.Digest() || slices.Contains(signers, s.me.Name)
	if s.signedRecord != nil && !isMine {
		s.warn("epoch %d has ANOTHER RECORD than the one that you signed: tell the commander and the other trustees", record.Epoch)
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), openingWaits)
	defer cancel()
	hasRival, isCalledOn := s.rivalWarner(ctx, s.client, next), false
	isOpen := attendance.AwaitOpening(ctx, s.client, next, func() {
		// The epoch may open in spite of a rival, so this waits for a proposal. Only a session can get an offline key the pass to see one.
		if hasRival() && (s.key == nil || isCalled(ctx, next, s.key)) {
			isCalledOn = true
			cancel()
		}
	})
	if cmd.Context().Err() != nil {
		return errInterrupted
	}
	s.notes.Finished = true
	if s.saveNotes(); isCalledOn {
		return errCalledOn
	}
	if !isOpen {
		return command.Unfinished(fmt.Sprintf("the record has its quorum, but epoch %d has not opened: ask the commander, and attend again if another recovery is needed", record.Epoch))
	}
	updateTrustFile(cmd, s.console, next)
	result := map[string]any{"epoch": record.Epoch, "kind": record.Kind, "signers": signers, "signed": isMine}
	return output.Print(cmd, result, func(w io.Writer) {
		fmt.Fprintf(w, "Epoch %d is open. Its %s record was signed by %s. Your part is done.\n", record.Epoch, record.Kind, strings.Join(signers, ", "))
		if s.isResumed {
			fmt.Fprintln(w, "If you were called for a later incident, run this again.")
		}
	})
}
