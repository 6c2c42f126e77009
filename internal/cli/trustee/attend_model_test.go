package trustee

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/console"
	"meridian.example/cadastre/internal/incident/attendance"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A model runs a quorum of real sessions, with their desks and ledgers. It plays the mailbox, the replays and the people.
type model struct {
	*testing.T
	random *rand.Rand
	chain  *trust.Chain
	// over has ended, so that no replay starts.
	over context.Context
	// proposal and record are the commander's true drafts. drafts has those, its earlier ones and a thief's.
	proposal, record *draft
	drafts           []*draft
	people           []*person
}

// A draft has no Fault, but a false record's check finds it wrong.
type draft struct {
	board.Call
	body    []byte
	isFalse bool
}

type person struct {
	*session
	trustee trust.Trustee
	dir     string
	screen  strings.Builder
	// slots are the commanders' letters, as this trustee's mirrors show them.
	slots [2]*draft
	// reading has the words on the screen as the person last saw it, and agreed has all that they said yes to.
	reading string
	agreed  map[string]bool
	// isCareful says that the person signs only the true record, as one does who compares the words.
	isCareful bool
}

func newModel(t *testing.T, seed uint64) *model {
	over, cancel := context.WithCancel(t.Context())
	cancel()
	m := &model{T: t, random: rand.New(rand.NewPCG(seed, 1)), chain: trusttest.Found(t, trusttest.Founding(3, 2, 1)), over: over}
	e, log := m.chain.Current(), trusttest.NewLog(10, 10)
	add := func(drafter, reason string, fenced *draft, isFalse bool) (fence, record *draft) {
		r := trusttest.Recovery(e, log.Tree(10))
		r.Pool.Contacts = slices.Clone(r.Pool.Contacts)
		r.Pool.Contacts[0].Key = trusttest.Key(drafter + "'s registrar").Public()
		p := board.Propose(trust.Recovery, e, reason)
		p.Config, p.Pool, p.Drafter, p.FenceAnyway = r.Config, r.Pool, trusttest.Key(drafter).Public(), m.random.IntN(2) == 0
		fence = &draft{Call: board.Call{Proposal: p, Fence: p.Fence()}}
		if r.Fence = trusttest.Approve(p.Fence()); fenced != nil {
			r.Fence = fenced.Fence
		}
		r.StateRoot[1] = byte(len(m.drafts))
		for i := range r.Answers {
			r.Answers[i].Sign(r.Fence, trusttest.Key(r.Answers[i].Cosigner))
		}
		record = &draft{Call: board.Call{Proposal: p, Fence: r.Fence, Record: r}, isFalse: isFalse}
		for _, d := range []*draft{fence, record} {
			d.body, m.drafts = d.Marshal(trusttest.Key(drafter)), append(m.drafts, d)
		}
		return fence, record
	}
	m.proposal, m.record = add("commander", "the true one", nil, false)
	add("commander", "a false start", nil, false)
	add("commander", "amended", m.record, true)
	add("thief", "a rival", m.record, m.random.IntN(2) == 0)
	stolen := &draft{Call: board.Call{Proposal: m.drafts[len(m.drafts)-1].Proposal, Fence: m.record.Fence, Record: m.record.Record}}
	stolen.body, m.drafts = stolen.Marshal(trusttest.Key("thief")), append(m.drafts, stolen)
	for i, trustee := range e.Config.Trustees[:e.Config.TrusteeQuorum] {
		p := &person{trustee: trustee, dir: t.TempDir(), agreed: map[string]bool{}, isCareful: i > 0 || seed%2 == 0}
		m.people = append(m.people, p)
		m.restart(p)
	}
	return m
}

func (m *model) check(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

// restart is a kill, which leaves only the files, and the same command again.
func (m *model) restart(p *person) {
	if p.session != nil {
		p.closeQuestion()
		p.checker.stop()
	}
	flags := new(checkFlags)
	flags.auditor.Chain = m.chain
	s := &session{
		console: console.New(strings.NewReader(""), &p.screen), desk: attendance.Desk(p.dir), chain: m.chain, checker: newChecker(new(cobra.Command), flags),
		me: p.trustee, key: trusttest.Key(p.trustee.Name), signing: signingFlags{ledger: p.dir + "/ledger"},
	}
	var err error
	s.notes, err = s.desk.Notes()
	m.check(err)
	s.begin()
	p.session, p.reading = s, ""
	m.look(p)
}

// look gives a session the mailbox and its desk.
func (m *model) look(p *person) {
	letters := m.replies()
	for i, d := range p.slots {
		if d != nil {
			letters = append(letters, mailbox.Letter{Role: mailbox.Commander, From: sig.PublicKey{byte(i + 1)}, Body: d.body})
		}
	}
	p.readMail(mailbox.View{Letters: letters})
	p.readDesk(m.over)
	m.check(p.step(m.over))
}

func (m *model) replies() (letters []mailbox.Letter) {
	for _, p := range m.people {
		if p.session != nil && p.mail.Body() != nil {
			letters = append(letters, mailbox.Letter{Role: mailbox.Trustee, From: p.trustee.Key, Sent: time.Now(), Body: p.mail.Body()})
		}
	}
	return letters
}

// replay ends the job that the checker was last given.
func (m *model) replay(p *person) {
	o := p.checker.offer.Load()
	if o == nil || p.checker.job != o.ID.String() {
		p.readiness = recheck.Readiness{Findings: new(findings.Findings)}
	} else if v := (&verdict{offer: o, recomputed: attendance.Recomputed{Effect: new(attendance.Effect)}}); !p.choice.Refused[o.ID] {
		if m.draftWith(o.Words()).isFalse {
			v.wrong = []string{"its root is false"}
		}
		p.takeVerdict(v)
	}
	m.check(p.step(m.over))
}

func (m *model) draftWith(words string) *draft {
	return m.drafts[slices.IndexFunc(m.drafts, func(d *draft) bool { return d.Words() == words })]
}

var shownWords = regexp.MustCompile(`\nWords:  (.*)\n`)

// read has a person look at the screen. They may answer much later, without looking again.
func (m *model) read(p *person) {
	screen := p.screen.String()
	screen = screen[max(0, strings.LastIndex(screen, "=====")):]
	if p.reading = ""; p.question != nil && shownWords.MatchString(screen) {
		p.reading = shownWords.FindStringSubmatch(screen)[1]
	}
}

// answer types a line. A terminal drops it if nothing is asked.
func (m *model) answer(p *person, line string) {
	meant := p.reading
	if p.reading = ""; p.question == nil {
		return
	}
	if line == "yes" {
		p.agreed[meant] = true
	}
	p.question.tries = 0
	m.check(p.takeAnswer(line, true))
	m.check(p.step(m.over))
}

// mischief makes one random move, with one of some drafts.
func (m *model) mischief(drafts []*draft) {
	p, d := m.people[m.random.IntN(len(m.people))], drafts[m.random.IntN(len(drafts))]
	switch move := m.random.IntN(20); {
	case move < 3:
		p.slots[move/2] = d
		m.look(p)
	case move < 5:
		p.slots[move%2] = nil
		m.look(p)
	case move < 6 && m.random.IntN(3) == 0:
		m.check(p.desk.Put("", attendance.NameOf(d.Statement()), trust.MarshalDraft(d.Statement())))
		m.look(p)
	case move < 7:
		m.look(p)
	case move < 8:
		m.restart(p)
	case move < 11:
		m.replay(p)
	case move < 14:
		if m.read(p); move == 13 { // The draft is swapped as the person reaches for the keys.
			p.slots = [2]*draft{d}
			m.look(p)
			m.replay(p)
			m.sayYes(p)
		}
	case move < 15:
		m.answer(p, []string{"no", "", d.Words()}[m.random.IntN(3)])
	case move < 17 && p.slots[0] != nil:
		m.answer(p, p.slots[0].Words())
	default:
		m.sayYes(p)
	}
}

func (m *model) sayYes(p *person) {
	if p.reading != "" && (!p.isCareful || m.draftWith(p.reading).Record == nil || p.reading == m.record.Words()) {
		m.answer(p, "yes")
	}
}

// signed returns the drafts whose signature the trustee has saved or posted.
func (m *model) signed(p *person) (all []*draft) {
	saved, _ := p.desk.Read(m.chain.Current(), p.trustee.Key)
	posted, err := board.ParseReply(p.mail.Body())
	m.check(err)
	for _, d := range m.drafts[:len(m.drafts)-1] {
		digest := d.Statement().Digest()
		isSaved := slices.ContainsFunc(saved.Mine, func(s trust.Statement) bool { return s.Digest() == digest })
		if _, isPosted := posted.Signatures[digest]; isPosted || isSaved {
			all = append(all, d)
		}
	}
	return all
}

func (m *model) checkSafety() {
	for _, p := range m.people {
		records := 0
		for _, d := range m.signed(p) {
			if d.Record != nil {
				records++
			}
			if !p.agreed[d.Words()] || d.isFalse || records > 1 {
				m.Fatalf("%s has signed %q, as record %d, after:\n%s", p.trustee.Name, d.Words(), records, &p.screen)
			}
		}
	}
}

// finish has the people follow the manual, until all have posted their signatures on the commander's draft.
func (m *model) finish(d *draft) {
	for range 7 {
		for _, p := range m.people {
			isHidden := strings.HasSuffix(p.waiting, passedOver) && p.choice.Facts().Heard != d.Words()
			if isHidden || p.choice.Refused[ceremony.Digest(d.Statement())] { // as its screen has said
				m.restart(p)
			}
			p.slots[0] = d
			m.look(p)
			m.replay(p)
			switch m.read(p); p.reading {
			case "":
				m.answer(p, d.Words())
			case d.Words():
				m.answer(p, "yes")
			default:
				m.answer(p, "no")
			}
		}
	}
	m.checkSafety()
	signers := m.chain.Current().Config.Signers(board.Read(m.chain, m.replies()).Signed(d.Statement()))
	for _, p := range m.people {
		if p.isCareful && !slices.Contains(signers, p.trustee) {
			m.Fatalf("%s never signs %q:\n%s", p.trustee.Name, d.Words(), &p.screen)
		}
	}
}

func TestUnderAnyLettersKillsAndAnswersOnlyWhatWasReadIsSignedAndHonestPeopleFinish(t *testing.T) {
	testenv.Slow(t)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			fences := slices.DeleteFunc(slices.Clone(m.drafts), func(d *draft) bool { return d.Record != nil })
			for range m.random.IntN(150) {
				m.mischief(fences)
			}
			if m.random.IntN(3) > 0 { // Otherwise the fence is signed by files.
				m.finish(m.proposal)
			}
			for range m.random.IntN(150) {
				m.mischief(m.drafts)
			}
			m.finish(m.record)
		})
	}
}
