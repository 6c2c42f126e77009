package trustee

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"meridian.example/cadastre/internal/cli/console"
	"meridian.example/cadastre/internal/incident/attendance"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/trust"
)

// The questions. Scripts answer them, so they must not change.
const (
	askFence  = "Sign the fence? Type yes or no:"
	askRecord = "Sign the record? Type yes or no:"
	askWhich  = "Type the words that the commander reads to you:"
)

// scriptTries is how many useless answers in a row a script may give. A person may give any number.
const scriptTries = 3

// A question is what is on the screen. A yes signs its own copy of the offer, whatever has come since.
type question struct {
	*console.Question
	action attendance.Action
	line   string
	offer  *attendance.Offer
	// shown is what a fence's screen said.
	shown *attendance.Shown
	tries int
}

// isStill reports whether the next step asks the same.
func (q *question) isStill(action attendance.Action, o *attendance.Offer) bool {
	switch {
	case action != q.action:
		return false
	case action == attendance.AskFence:
		return o.Fence.Digest() == q.offer.Fence.Digest()
	}
	return action == attendance.AskWhich || o.ID == q.offer.ID
}

// answers is nil while nothing is asked.
func (s *session) answers() <-chan string {
	if s.question == nil {
		return nil
	}
	return s.question.Answer
}

// listen has the words of another draft taken at any time, or not.
func (s *session) listen(isWanted bool) {
	if !isWanted {
		s.listener.Close()
		s.listener = nil
	} else if s.listener == nil {
		s.listener = s.console.Listen()
	}
}

// takeWords is for a line that answers no question, and so can only name a draft.
func (s *session) takeWords(line string, isLine bool) {
	if !isLine { // The listener stays, and is silent, or each step would find the input ended again.
		s.listener.Close()
		return
	}
	s.listen(false)
	if s.choice.Typed = line; line != "" && !s.name(s.offers.All(s.choice.Drafter)) {
		s.say("No draft has those words yet.")
	}
	s.waiting = ""
}

// closeQuestion ends any listening too, since only one may read the keyboard.
func (s *session) closeQuestion() {
	s.listen(false)
	if s.question != nil {
		s.question.Close()
		s.question = nil
	}
}

func (s *session) withdrawQuestion() {
	q := s.question
	if s.closeQuestion(); q.action != attendance.AskWhich {
		s.choice.Withdrawn, s.choice.Typed = q.offer.Words(), "" // Words that were typed before it must not bring up another.
		s.say("WITHDRAWN: the mailbox has changed since that was asked. Nothing was signed.")
	}
}

func (s *session) ask(action attendance.Action, o *attendance.Offer, all []*attendance.Offer) (err error) {
	var screen string
	q := &question{action: action, offer: o}
	switch action {
	case attendance.AskFence:
		q.line = askFence
		screen, q.shown = s.fenceScreen(o)
	case attendance.AskRecord:
		review, err := ceremony.NewReview(o.Record, s.chain)
		if err == nil && s.key != nil {
			err = review.MaySign(s.me.Key, s.signing.ledgerPath())
		}
		if err != nil {
			s.refuse(o, board.Declined, err.Error())
			s.warn("the record with the words %q cannot be signed: %v", o.Words(), err)
			return nil
		}
		q.line, screen = askRecord, s.recordScreen(o, review, s.offers.Status(o, time.Now()))
	default:
		q.line, screen = askWhich, s.whichScreen(all)
	}
	s.waiting = ""
	return s.show(q, "\n"+strings.Repeat("=", 72)+"\n"+screen+"\n")
}

func (s *session) show(q *question, screen string) (err error) {
	s.listen(false)
	if q.Question, err = s.console.Ask(screen, q.line); err == nil {
		s.question = q
	}
	return err
}

func (s *session) takeAnswer(line string, isLine bool) error {
	q := s.question
	s.closeQuestion()
	again := func(why string) error {
		if q.tries++; q.tries >= scriptTries && !s.console.IsPerson() {
			return fmt.Errorf("nothing more was signed: %s", why)
		}
		return s.show(q, "Nothing was signed: "+why+".\n")
	}
	switch {
	case !isLine:
		return errors.New("nothing more was signed, since the input ended before the question was answered: run this at a terminal")
	case q.action == attendance.AskWhich:
		if s.choice.Typed = line; !s.name(s.offers.All(s.choice.Drafter)) {
			return again("no draft has those words yet. Check them, and if they are right, ask the commander for the file")
		}
	case strings.EqualFold(line, "no"):
		s.refuse(q.offer, board.Declined, "the trustee said no")
		s.choice.Withdrawn = ""
		s.noteShown(q, false)
		s.say("Nothing was signed. Waiting for another draft. To be asked about this one again, restart this command.")
	case !strings.EqualFold(line, "yes"):
		return again("the answer was neither yes nor no")
	default:
		if err := s.sign(q); err != nil {
			return again(oneLine(err)) // An agent may have declined, or the disk be full.
		}
	}
	return nil
}

// name follows the offer whose words were typed, once there is one.
func (s *session) name(all []*attendance.Offer) bool {
	if s.choice.Typed == "" || !s.choice.Name(all) {
		return false
	}
	if s.question != nil && s.question.action == attendance.AskWhich {
		s.closeQuestion()
	}
	s.say("A draft has those words. Going on with that draft.")
	return true
}

func (s *session) noteShown(q *question, agreed bool) {
	if q.shown != nil {
		q.shown.Agreed, s.notes.Shown = agreed, q.shown
	}
	s.saveNotes()
}

// sign signs what a question showed, and has it posted, or leaves it for the offline key.
func (s *session) sign(q *question) error {
	// The checker may be reading the offer's own copy.
	unsigned := trust.MarshalDraft(q.offer.Statement())
	statement, err := trust.ParseStatement(unsigned)
	if err != nil {
		return err
	}
	if q.shown != nil { // First, so that no kill leaves a signed fence whose screen is forgotten.
		s.noteShown(q, true)
	}
	name := attendance.NameOf(statement)
	if s.key == nil {
		if err := s.desk.Put(attendance.ToSign, name, unsigned); err != nil {
			return err
		}
		s.say("%s", s.carry(name, offlineFlagsFor(statement)...))
	} else {
		review, err := ceremony.NewReview(statement, s.chain)
		if err != nil {
			return err
		}
		s.signing.memberKeys = ceremony.Enclosed(statement) != nil // The screen has shown it, and the words cover it.
		if err := s.signing.signWith(s.console, s.key, review, func() error { return nil }); err != nil {
			return err
		}
		if err := s.desk.Put(attendance.Signed, name, trust.MarshalDraft(statement)); err != nil {
			return err
		}
		s.signatures.Note(statement, s.me.Key)
		s.signedRecord, _ = statement.(*trust.Record)
		send := "If the mailbox fails, send"
		if q.offer.ByHand {
			send = "Send"
		}
		s.say("Signed the %s. %s the commander %s.", name, send, s.desk.Path(attendance.Signed, name))
	}
	s.choice.Agree(q.offer)
	s.mail.Set(s.reply(q.offer)) // before the notes are synced
	s.saveNotes()
	return nil
}
