package trustee

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/console"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/attendance"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

const (
	// lookEvery is how often the directory is looked at, and stepEvery how often the step is chosen again though nothing has come.
	lookEvery, stepEvery = 100 * time.Millisecond, time.Second
	// firstLook is how long the first download waits to hear whether there is a ruling, which decides where it starts.
	firstLook = 2 * time.Second
	// mostOfLetters bounds what is said about letters. A thief can post new faults without end.
	mostOfLetters = 100
)

var errInterrupted = errors.New("interrupted: run the same command again to go on")

// A session is one run of attend. It gathers the facts, and does what attendance.Next makes of them. One goroutine owns it.
type session struct {
	console *console.Console
	desk    attendance.Desk
	chain   *trust.Chain
	// beganFenced says that some cosigner held a fence of its newest epoch when the session began, and writes what that had stopped.
	beganFenced bool
	writes      cosigners.Writes
	// isResumed says that the epoch had its successor already, and that the session only ends an earlier run's part.
	isResumed bool
	// isUnopened says that the witnesses have yet to show that the newest record has opened its epoch.
	isUnopened atomic.Bool
	client     *cosign.Client
	checker    *checker
	me         trust.Trustee
	// key is nil if it is offline.
	key     *sig.PrivateKey
	signing signingFlags

	mail   *attendance.Mail
	offers *attendance.Offers
	// papers were read when the desk had deskStamp.
	papers    attendance.Papers
	deskStamp string
	notes     attendance.Notes
	reading   atomic.Pointer[progress.Reading]
	readiness recheck.Readiness
	// right is the check of the last record that was found so.
	right *verdict

	choice   attendance.Choice
	question *question
	// listener takes a draft's words while nothing is asked, or is nil.
	listener *console.Listener
	// signatures has all of the trustee's, and refusal is the last no, of the person or the check.
	signatures, refusal board.Reply
	signedRecord        *trust.Record

	told          map[string]bool
	toldOfLetters int
	waiting       string
}

// begin takes up what an earlier run has noted. It needs the chain and the notes.
func (s *session) begin() {
	s.offers, s.mail, s.told = attendance.NewOffers(s.chain), attendance.NewMail(), map[string]bool{}
	s.choice = attendance.NewChoice(s.notes.Shown)
}

// run returns the chain that has the next epoch's record, once the trustee has nothing left to do.
func (s *session) run(ctx context.Context) (next *trust.Chain, err error) {
	defer s.checker.stop()
	defer func() { s.closeQuestion() }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ends := attendance.WatchForEnd(ctx, s.client, s.chain, s.beganFenced, s.checker.flags.auditor.SourceURLs())
	s.openMailbox(ctx)
	look, again, startBy := time.NewTicker(lookEvery), time.NewTicker(stepEvery), time.Now().Add(firstLook)
	defer look.Stop()
	defer again.Stop()
	for s.readDesk(ctx); err == nil; {
		select {
		case <-ctx.Done():
			return nil, errInterrupted
		case err = <-s.checker.failed:
			continue
		case next = <-ends.Next:
			return next, s.awaitVouch(ctx)
		case view := <-s.mail.Views:
			if s.readMail(view); s.isMoreThanSpare(view.Closed) {
				ends.Hurry()
			}
			if view.Fetching == 0 && view.Answered >= s.chain.Current().Config.Mirrors.Quorum {
				startBy = time.Time{}
			}
		case problem := <-s.mail.Failures:
			if !errors.Is(problem, mailbox.ErrNoMailbox) && !errors.Is(problem, mailbox.ErrClosed) {
				s.sayOnce("post", "WARNING: the commander may not see what you post, though it is tried again: %s", oneLine(problem))
			}
		case s.readiness = <-s.checker.readiness:
			if note := s.readiness.Checkpoint; note != nil {
				s.offers.Witnessed = s.chain.Current().ClaimedTime(note)
			}
		case v := <-s.checker.verdicts:
			s.takeVerdict(v)
		case line, isLine := <-s.answers():
			err = s.takeAnswer(line, isLine)
		case line, isLine := <-s.listener.Lines():
			s.takeWords(line, isLine)
		case <-again.C:
		case <-look.C:
			if !s.readDesk(ctx) {
				continue
			}
		}
		switch {
		case err != nil:
		case s.signedRecord != nil:
			ends.Hurry()
			err = s.step(ctx)
		case !s.mail.IsOpen() || time.Now().After(startBy):
			err = s.step(ctx)
		}
	}
	return nil, err
}

func (s *session) say(format string, args ...any) { fmt.Fprintf(s.console, format+"\n", args...) }

func (s *session) warn(format string, args ...any) { s.say("WARNING: "+format, args...) }

// sayOnce says nothing if something has been said about the topic.
func (s *session) sayOnce(topic, format string, args ...any) {
	if !s.told[topic] {
		s.told[topic] = true
		s.say(format, args...)
	}
}

// sayOfLetter is sayOnce for topics that a letter's sender chooses, so that a flood of them silences nothing else.
func (s *session) sayOfLetter(topic, format string, args ...any) {
	if s.told[topic] || s.toldOfLetters == mostOfLetters {
		return
	}
	s.sayOnce(topic, format, args...)
	if s.toldOfLetters++; s.toldOfLetters == mostOfLetters {
		s.warn("the mailbox is being flooded, so no more bad letters are reported. If a draft does not come, ask the commander for its file")
	}
}

// oneLine makes safe an error that may quote a mirror or a letter.
func oneLine(err error) string { return output.Printable(strings.ReplaceAll(err.Error(), "\n", "; ")) }

// showProgress is called by the checker's goroutines.
func (s *session) showProgress(r progress.Reading) {
	s.reading.Store(&r)
	s.console.Show(r)
}

func (s *session) saveNotes() {
	s.notes.Epoch = s.chain.Current().Number
	if err := s.desk.Note(s.notes); err != nil {
		s.sayOnce("notes", "WARNING: a restart will not know what you were shown, since %v", err)
	}
}

func (s *session) openMailbox(ctx context.Context) {
	var box *mailbox.Box
	var err error
	if s.key != nil {
		box, err = mailbox.Open(s.chain, mailbox.Trustee, s.key)
	} else {
		box, err = s.desk.Box(s.chain, s.me.Key)
	}
	switch {
	case err == nil:
		s.mail.Open(ctx, box)
	case errors.Is(err, attendance.ErrNoPass):
		s.sayOnce("pass", "The mailbox needs a pass from your key, once in each epoch. %s", s.carry(attendance.PassFile))
	default:
		s.sayOnce("mailbox", "The mailbox cannot be used, since %s. %s", oneLine(err), s.byHand())
	}
}

func (s *session) readMail(view mailbox.View) {
	for _, problem := range s.offers.SetLetters(view.Letters) {
		s.sayOfLetter(problem, "WARNING: %s", problem)
	}
	if s.isMoreThanSpare(len(view.Problems)) && !s.isMoreThanSpare(view.Closed) {
		s.sayOnce("mailbox", "WARNING: too few mirrors' mailboxes answer (%s). %s", oneLine(errors.Join(view.Problems...)), s.byHand())
	}
}

// isMoreThanSpare reports whether so many mirrors leave no quorum. Fewer may all be lying.
func (s *session) isMoreThanSpare(count int) bool {
	mirrors := s.chain.Current().Config.Mirrors
	return count > len(mirrors.Members)-mirrors.Quorum
}

// readDesk takes the files that have come by hand, and the signed copies of an offline key or an earlier run.
func (s *session) readDesk(ctx context.Context) (isNews bool) {
	stamp := s.desk.Stamp()
	if stamp == s.deskStamp {
		return false
	}
	s.deskStamp = stamp
	papers, err := s.desk.Read(s.chain.Current(), s.me.Key)
	if err = errors.Join(err, s.offers.SetFiles(papers.Fence, papers.Record)); err != nil {
		s.sayOnce(err.Error(), "WARNING: %s", oneLine(err))
	}
	s.papers = papers
	for _, signed := range papers.Mine {
		s.signatures.Note(signed, s.me.Key)
		s.choice.Agreed[signed.Digest()] = true
	}
	if s.signedRecord == nil {
		s.signedRecord = papers.MyRecord()
	}
	if s.key == nil && !s.mail.IsOpen() {
		s.openMailbox(ctx)
	}
	return true
}

// step chooses what to do now, and does it.
func (s *session) step(ctx context.Context) error {
	if s.signedRecord != nil {
		s.afterSigning(ctx)
		return nil
	}
	offers := s.offers.All(s.choice.Drafter)
	s.name(offers)
	facts := s.choice.Facts()
	if q := s.question; q != nil && q.action == attendance.AskFence {
		facts.FenceAsked = q.offer.Words()
	}
	for _, o := range offers {
		facts.Drafts = append(facts.Drafts, s.standingOf(o))
	}
	step := attendance.Next(facts)
	var o *attendance.Offer
	if step.Draft >= 0 {
		o = offers[step.Draft]
	}
	if s.question != nil && !s.question.isStill(step.Action, o) {
		s.withdrawQuestion()
		return s.step(ctx)
	}
	s.work(ctx, o)
	s.mail.Set(s.reply(o))
	if !step.Action.Asks() {
		hasOther := slices.ContainsFunc(facts.Drafts, func(d attendance.Draft) bool { return d.PassedOver && !d.Refused && d.Words != o.Words() })
		s.listen(hasOther)
		s.sayWaiting(step.Action, o, hasOther)
	} else if s.question == nil {
		return s.ask(step.Action, o, offers)
	}
	return nil
}

func (s *session) standingOf(o *attendance.Offer) attendance.Draft {
	status := s.offers.Status(o, time.Now())
	willing := slices.DeleteFunc(slices.Clone(status.Trustees), func(t board.Trustee) bool { return !t.Ready && !t.Signed && t.Name != s.me.Name })
	for _, t := range willing {
		if t.Name != s.me.Name {
			s.choice.NoteFollower(o, t.Name)
		}
	}
	d := s.choice.Draft(o)
	if o.Fault != nil && !d.Refused {
		// It is not remembered, since a whole copy of the same record may follow.
		d.Refused = true
		s.refusal = refusalOf(o, board.Wrong, o.Fault.Error())
		say := s.sayOfLetter
		if o.ByHand {
			say = s.sayOnce
		}
		say(o.Fault.Error(), "WRONG: a record cannot be signed, since %.1000s. Waiting for another draft.", oneLine(o.Fault))
	}
	d.Ready, d.Right = s.isReady(o), s.isRight(o)
	if !d.HasRecord && !d.Refused {
		d.Fenced, d.QuorumReady = !status.AwaitsFence(), len(willing) >= status.Quorum
	}
	return d
}

// rulingOf returns the draft ruling that goes with an offer.
func (s *session) rulingOf(o *attendance.Offer) ruling.Draft {
	switch {
	case o.Proposal != nil:
		return o.Proposal.Ruling
	case s.papers.Ruling != nil:
		return *s.papers.Ruling
	}
	return ruling.Draft{}
}

func (s *session) isReady(o *attendance.Offer) bool {
	r := s.readiness
	return o.Kind() == trust.Upkeep || r.Findings != nil && !r.IsProvisional && r.Ruling == new(s.rulingOf(o)).Digest()
}

// isRight is for an offer with a record. An upkeep's has no roots, and is right unless it has a Fault.
func (s *session) isRight(o *attendance.Offer) bool {
	return o.Kind() == trust.Upkeep || s.right != nil && s.right.offer.ID == o.ID
}

// work has the checker do what an offer needs. With none it fetches, and keeps up under the last ruling.
func (s *session) work(ctx context.Context, o *attendance.Offer) {
	if o != nil && s.notes.Epoch == 0 {
		s.saveNotes()
	}
	var evidence []*receipt.Receipt
	switch {
	case o != nil && o.Kind() == trust.Upkeep:
		s.checker.rest()
		s.readiness = recheck.Readiness{}
		return
	case o != nil && o.Record != nil:
		shown := s.notes.Shown
		if s.question != nil && s.question.shown != nil { // Colleagues have fenced while this trustee reads.
			shown = s.question.shown
		}
		if !s.isRight(o) {
			s.checker.check(ctx, o, shown)
		}
		return
	case o != nil:
		evidence = o.Evidence()
		if draft := s.rulingOf(o); s.notes.Ruling == nil || s.notes.Ruling.Digest() != draft.Digest() {
			s.notes.Ruling = &draft
			s.saveNotes()
		}
	case s.papers.Ruling != nil:
		s.notes.Ruling = s.papers.Ruling
	}
	s.checker.ruling.Store(s.notes.Ruling)
	s.checker.follow(ctx, evidence)
}

// reply is what the board is to show of this trustee, who is working on o.
func (s *session) reply(o *attendance.Offer) board.Reply {
	r := board.Reply{State: board.Waiting}
	reading := s.reading.Load()
	isReading := reading != nil && reading.Step != ""
	switch {
	case o == nil && s.refusal.State != "":
		r = s.refusal
	case o == nil && (isReading || s.readiness.Findings == nil):
		r.State = board.Fetching
	case o == nil:
	case o.Record == nil && s.isReady(o), o.Record != nil && s.isRight(o):
		r.SetReady(s.chain.Current(), s.readiness.Checkpoint)
		if spans := s.readiness.Readable; spans != nil && o.Record == nil {
			r.Why = fmt.Sprintf("can read %s: if the commander cannot, this trustee's copy is a --source", findings.FirstFewSpans(spans))
		}
	default:
		r.State = board.Checking
	}
	if o != nil && o.Proposal != nil {
		r.Proposal = o.Proposal.Digest()
	}
	if isReading && (r.State == board.Fetching || r.State == board.Checking) {
		r.Done, r.Total, r.SecondsLeft = reading.Entries, reading.OfEntries, uint32(reading.Left.Seconds())
	}
	r.Signatures = s.signatures.Signatures
	return r
}

func refusalOf(o *attendance.Offer, state board.State, why string) board.Reply {
	r := board.Reply{State: state, Why: fmt.Sprintf("%.1000s", why)}
	if o.Proposal != nil {
		r.Proposal = o.Proposal.Digest()
	}
	if o.Record != nil {
		r.Record = o.Record.Digest()
	}
	return r
}

func (s *session) refuse(o *attendance.Offer, state board.State, why string) {
	s.choice.Refused[o.ID], s.refusal = true, refusalOf(o, state, why)
}

func (s *session) takeVerdict(v *verdict) {
	if len(v.wrong) == 0 {
		s.right = v
		return
	}
	s.refuse(v.offer, board.Wrong, strings.Join(v.wrong, "; "))
	s.say("\n%s", wrongScreen(v))
}

// afterSigning keeps the signatures on the board, and vouches. No other record can be signed now.
func (s *session) afterSigning(ctx context.Context) {
	s.closeQuestion()
	id, reply := ceremony.Digest(s.signedRecord), board.Reply{Signatures: s.signatures.Signatures}
	reply.SetReady(s.chain.Current(), s.readiness.Checkpoint)
	for _, o := range s.offers.All(s.choice.Drafter) {
		switch {
		case o.ID == id && o.Proposal != nil:
			reply.Proposal = o.Proposal.Digest()
		case o.ID != id && o.Record != nil:
			s.sayOnce("another record", "WARNING: ANOTHER RECORD is offered than the one that you signed, and you cannot sign two. Tell the commander and the other trustees.")
		}
	}
	short, digest := reply, s.signedRecord.Digest()
	short.Signatures = map[trust.Hash]sig.Signature{digest: reply.Signatures[digest]}
	s.mail.SetShort(short)
	s.mail.Set(reply)
	if len(s.mail.Body()) > mailbox.ShortNote {
		s.sayOnce("long", "Your signatures make a letter that a commander on release 0.18.0 or earlier cannot read. If the commander does not see them, send %s.",
			s.desk.Path(attendance.Signed, attendance.RecordFile))
	}
	s.sayOnce("signed", "You have signed the record. Waiting for epoch %d to open.", s.signedRecord.Epoch)
	if s.right != nil && s.right.offer.Record.Digest() != s.signedRecord.Digest() {
		s.right = nil
	}
	if s.signedRecord.Kind == trust.Recovery {
		s.checker.vouch(ctx, s.signedRecord, s.right)
	}
}

// awaitVouch lets a trustee who has signed finish vouching, though the epoch has its record.
func (s *session) awaitVouch(ctx context.Context) error {
	s.closeQuestion()
	if s.readDesk(ctx); s.signedRecord == nil {
		return nil
	}
	s.afterSigning(ctx)
	if s.signedRecord.Kind == trust.Recovery {
		<-s.checker.done
	}
	return nil
}
