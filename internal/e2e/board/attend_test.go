package board

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

const (
	fenceQuestion  = `Sign the fence\? Type yes or no:\n`
	recordQuestion = `Sign the record\? Type yes or no:\n`
	whichQuestion  = `Type the words that the commander reads to you:\n`
)

func (p party) attend(more ...string) *program {
	return p.start(append([]string{"trustee", "attend", "--trust", "trust", "--key", "mine.key", "--dir", "mine"}, more...)...)
}

// asks reads on to a question, and returns all that came before it. It fails unless that shows these words.
func (r *program) asks(question, words string) string {
	r.t.Helper()
	screen := r.await(question)
	if shown := regexp.MustCompile(`\nWords:  (.*)\n`).FindStringSubmatch(screen); shown == nil || shown[1] != words {
		r.t.Fatalf("the commander reads %q, and the trustee is shown:\n%s", words, screen)
	}
	return screen
}

// signs is asks, and then says yes.
func (r *program) signs(question, words string) string {
	r.t.Helper()
	screen := r.asks(question, words)
	r.say("yes")
	r.await(`Signed the (?:fence|record)\.`)
	return screen
}

// names answers the question for the words.
func (r *program) names(words string) {
	r.t.Helper()
	r.say(words)
	r.await("Going on with that draft")
}

func (r *program) kill() {
	_ = r.cmd.Process.Kill()
	<-r.ended
}

// hand copies a file from one machine to another.
func (p party) hand(name string, to party, as string) {
	p.Check(os.WriteFile(to.path(as), site.Must(os.ReadFile(p.path(name))), 0o600))
}

func (p party) chain() *trust.Chain {
	return site.Must(trust.Parse(site.Must(os.ReadFile(p.path("trust")))))
}

// A theft is a registry in which ALICE's key has been stolen, and has sold a block to SHELL.
type theft struct {
	scene
	// sell has the thief sell another.
	sell   func(block string) (index uint64)
	ruling string
}

func (s scene) theft(before func()) theft {
	c := s.Client()
	site.Must(c.Do(s.Context(), &entry.AddNumbers{Range: site.Block("100.64.0.0/10")}, site.Keys{s.Registrar()}))
	alice, key := s.Enrol(c, "ALICE")
	shell, shellKey := s.Enrol(c, "SHELL")
	s.Allocate(c, alice, key, "100.64.0.0/16")
	before()
	sell := func(block string) uint64 {
		return site.Must(c.Do(s.Context(), &entry.Transfer{From: alice, To: shell, Range: site.Block(block)}, site.Keys{key, shellKey, s.Registrar()})).Index
	}
	sale := sell("100.64.1.0/24")
	s.Enrol(c, "LATER") // by which the mirrors have the whole note of the sale
	return theft{s, sell, s.Ruling(fmt.Sprintf(`{"stolen": [{"key": "%s", "from": %d}]}`, key.Public(), sale))}
}

func TestTrusteesAttendARecoveryThroughKillsAndComingLate(t *testing.T) {
	s := newScene(t)
	parties, commander := []party{s.trustee(0), s.trustee(1), s.trustee(2), s.trustee(3)}, s.operator()
	robbed := s.theft(func() {
		for _, p := range parties[:3] {
			p.run(0, "trustee", "vouch", "--trust", "trust", "--key", "mine.key", "--dir", "mine", "--yes")
		}
	})
	a, b := parties[0].attend(), parties[1].attend()
	a.await("The last sitting vouched for the log up to entry")
	recovering := commander.start(recoverArgs("--wait", "--ruling", robbed.ruling, "--reason", "a stolen key", "--member-key", "ALICE="+sig.GenerateKey().Public().String())...)
	words := recovering.words()
	s.Expect(a.await("Waiting for a quorum"), "!Sign the")
	c := parties[2].attend()
	screen := a.signs(fenceQuestion, words)
	s.Expect(screen, `Victims \(1\):\n  "ALICE": 1 change undone; gets back 256 IPv4`, `\+ Log key`, `Member's key: .* for "ALICE"`, "cannot be lifted", "![0-9a-f]{64}")

	a.kill()
	a = parties[0].attend()
	s.Expect(a.await("Waiting for the record"), "!Sign the")
	b.signs(fenceQuestion, words)
	c.asks(fenceQuestion, words)
	c.kill()
	c = parties[2].attend()
	c.signs(fenceQuestion, words)

	words = recovering.words()
	screen = a.signs(recordQuestion, words)
	s.Expect(screen, "Nothing has changed since you signed the fence", "RECOMPUTED on this machine from entry", "were read from .* and not again", "!Victims", "![0-9a-f]{64}")
	a.kill()
	ledger := site.Must(os.ReadFile(parties[0].path("mine.key.ledger")))
	a = parties[0].attend()
	a.await("You have signed the record")

	late := parties[3].attend()
	screen = late.signs(recordQuestion, words)
	s.Expect(screen, "all of this is new to you", `Victims \(1\)`, `\+ Log key`, `Member's key: .* for "ALICE"`, "!Sign the fence")
	for !commander.status().Trustees[3].Signed {
	}
	late.kill()
	b.signs(recordQuestion, words)
	s.Expect(recovering.exits(0), "change submit")
	late = parties[3].attend()
	for i, r := range []*program{a, b, c, late} {
		s.Expect(r.exits(0), "Epoch 2 is open", "!ANOTHER|passed over")
		if parties[i].chain().Current().Number != 2 {
			t.Errorf("trustee %d's trust file is not up to date", i)
		}
	}
	s.Expect(a.text(), "!Sign the")
	if !slices.Equal(ledger, site.Must(os.ReadFile(parties[0].path("mine.key.ledger")))) {
		t.Error("a restart changed the ledger")
	}
	if _, err := os.Stat(parties[2].path("mine.key.ledger")); err == nil {
		t.Error("a trustee who never answered has signed the record")
	}
	commander.run(0, "verify", "--trust", "trust", "audit/certificate")
	head := parties[0].chain().Current().Record.Head.Size
	s.Expect(parties[0].run(0, "bases", "--trust", "trust"), fmt.Sprintf("Base at entry %d, .*VOUCHED.*; at ", head))

	// The next incident finds nothing of this one in its way.
	s.Expect(parties[1].attend().await("Nothing is proposed yet"), "in epoch 2", "!passed over|signed the")
}

func TestAStolenOperatorsKeyGetsNoSignatureAndAThiefsLastSaleIsShown(t *testing.T) {
	s := newScene(t).theft(func() {})
	commander, thief := s.trustee(4), s.operator()
	parties := []party{s.trustee(0), s.trustee(1), s.trustee(2)}
	first := thief.start(recoverArgs("--wait", "--fence-anyway", "--reason", "first")...)
	a := parties[0].attend()
	s.Expect(a.asks(fenceQuestion, first.words()), "asks for the fence at once")
	first.kill()
	thief.run(3, recoverArgs("--fence-anyway", "--reason", "second")...)
	s.Expect(a.await(whichQuestion), "WITHDRAWN", "ANOTHER DRAFT", "!Words:")
	a.say("yes") // which was meant for the first
	s.Expect(a.await(whichQuestion), "Nothing was signed")

	refuser := parties[1].attend()
	refuser.await(fenceQuestion)
	refuser.say("no")
	refuser.await("Waiting for another draft")
	for parties[1].status().Trustees[1].State != board.Declined {
	}

	recovering := commander.start(recoverArgs("--wait", "--ruling", s.ruling)...)
	words := recovering.words()
	c := parties[2].attend()
	s.Expect(c.await(whichQuestion), "MORE THAN ONE")
	c.names(words)
	a.names(words)
	all := []*program{a, refuser, c}
	for _, r := range all {
		s.Expect(r.asks(fenceQuestion, words), "gets back 256 IPv4")
	}
	s.sell("100.64.2.0/24")
	for _, r := range all {
		r.say("yes")
	}
	words = recovering.words()
	for _, r := range all {
		screen := r.asks(recordQuestion, words)
		s.Expect(screen, `CHANGED since .*\n  It undoes other changes`, `- .*"ALICE".*gets back 256 IPv4`, `\+ .*"ALICE".*gets back 512 IPv4`, "!RULING is another")
	}

	// The thief follows the true fence with a false record, which disturbs no question, and which a latecomer is talked into checking.
	forged := site.Must(trust.ParseRecord(site.Must(os.ReadFile(commander.path("audit/record")))))
	forged.StateRoot[0] ^= 1
	call := board.Call{Proposal: site.Must(board.ProposalIn(site.Must(trust.ParseFence(site.Must(os.ReadFile(thief.path("audit/fence"))))))), Fence: forged.Fence, Record: forged}
	drafter := sig.GenerateKey()
	call.Proposal.Drafter = drafter.Public()
	box := site.Must(mailbox.Open(s.Founding, mailbox.Commander, site.Must(sig.ReadKeyFile(s.Keys.Operator))))
	defer box.Close()
	s.Check(box.Post(s.Context(), call.Marshal(drafter)))
	late := s.trustee(3).attend()
	late.await(whichQuestion)
	late.names(call.Words())
	late.await("(?s)is WRONG.*the log gives the state root")
	for !slices.ContainsFunc(commander.status().Proposals, func(p board.Status) bool { return p.Trustees[3].State == board.Wrong }) {
	}
	for _, r := range all {
		r.say("yes")
	}
	recovering.exits(0)
	late.exits(0)
	for i, r := range all {
		r.exits(0)
		s.Expect(string(site.Must(os.ReadFile(parties[i].path("mine/signed/fence")))), "!first|second")
	}
}

func TestTrusteesGetReadyThoughEntriesAreLostOrOnlyInTheCommandersReceipt(t *testing.T) {
	s := newScene(t)
	member, commander := s.Client(), s.operator()
	acme, key := s.Enrol(member, "ACME")
	lost := s.Allocate(member, acme, key, "10.200.0.0/24")
	later := s.Allocate(member, acme, key, "10.201.0.0/24") // whose proof bridges the hole
	s.Check(os.WriteFile(commander.path("receipt"), later.Marshal(), 0o600))
	disks := s.LoseEntry(lost.Entry)
	all := []*program{s.trustee(0).attend(disks...), s.trustee(1).attend(disks...), s.trustee(2).attend(disks...)}

	givesUp := s.Ruling(fmt.Sprintf(`{"give_up": {"entries": [{"first": %d, "end": %d}]}, "revive_untried": true}`, 1, later.Index))
	recovering := commander.start(recoverArgs(append(disks, "--wait", "--receipt", "receipt", "--ruling", givesUp)...)...)
	words := recovering.words()
	for _, r := range all {
		s.Expect(r.asks(fenceQuestion, words), "entries that are given up")
	}
	for _, r := range all {
		r.say("no")
		r.await("Waiting for another draft")
	}
	recovering.kill()

	commander = s.operator()
	s.Check(os.WriteFile(commander.path("receipt"), lost.Marshal(), 0o600))
	recovering = commander.start(recoverArgs(append(disks, "--wait", "--receipt", "receipt")...)...)
	for _, question := range []string{fenceQuestion, recordQuestion} {
		words = recovering.words()
		for _, r := range all {
			s.Expect(r.signs(question, words), "!given up|CHANGED")
		}
	}
	recovering.exits(0)
}

func TestARecordThatGivesUpTheEntriesThatWereShownHasNotChanged(t *testing.T) {
	s := newScene(t)
	member, commander := s.Client(), s.operator()
	acme, key := s.Enrol(member, "ACME")
	lost, later := s.Allocate(member, acme, key, "10.200.0.0/24"), s.Allocate(member, acme, key, "10.201.0.0/24")
	s.Check(os.WriteFile(commander.path("receipt"), later.Marshal(), 0o600))
	disks := s.LoseEntry(lost.Entry)
	var all []*program
	for i := range 3 {
		all = append(all, s.trustee(i).attend(append(disks, "--revive-untried")...))
	}
	givesUp := s.Ruling(fmt.Sprintf(`{"give_up": {"entries": [{"first": 1, "end": %d}]}, "revive_untried": true}`, later.Index))
	recovering := commander.start(recoverArgs(append(disks, "--wait", "--receipt", "receipt", "--ruling", givesUp)...)...)
	words := recovering.words()
	for _, r := range all {
		r.signs(fenceQuestion, words)
	}
	s.Expect(all[0].asks(recordQuestion, recovering.words()), "Nothing has changed", "GIVES UP entries")
	checked := s.trustee(3).run(0, append([]string{"trustee", "check", commander.path("audit/record"), "--trust", "trust", "--receipt", commander.path("receipt"), "--revive-untried", "--json"}, disks...)...)
	s.Expect(checked, `"gives_up": ?true`)
}

func TestTheFirstScreenShowsAForgeryInARoundWhoseNoteNoMirrorWasSent(t *testing.T) {
	s := newScene(t)
	s.Enrol(s.Client(), "ACME")
	s.StopReplicas()
	s.Forge(s.Replicas[0].Dir, true, func(in *intruder.Intruder) {
		site.Must(in.Log(&entry.AddNumbers{Range: site.Block("198.51.100.0/24")}, site.Keys{sig.GenerateKey()}))
	})
	commander, trustee := s.party(s.Keys.Registrars[0]), s.trustee(0) // who is not let into the mailbox
	commander.run(3, recoverArgs()...)
	s.Check(os.Mkdir(trustee.path("mine"), 0o700))
	commander.hand("audit/fence", trustee, "mine/fence")
	s.Expect(trustee.attend().await(fenceQuestion), "Undone: 1 proven forgery")
}

func TestTrusteesWhoLeftOneIncidentEarlyAreAskedInTheNext(t *testing.T) {
	s := newScene(t)
	commander, signer, spare := s.operator(), s.trustee(0), s.trustee(3)
	attending, leaving := []*program{signer.attend(), s.trustee(1).attend(), s.trustee(2).attend()}, spare.attend()
	recovering := commander.start(recoverArgs("--wait")...)
	words := recovering.words()
	leaving.asks(fenceQuestion, words)
	leaving.kill()
	for _, r := range attending {
		r.signs(fenceQuestion, words)
	}
	words = recovering.words()
	for i, r := range attending {
		if r.signs(recordQuestion, words); i == 0 {
			for len(commander.status().Signed()) == 0 {
				s.pause()
			}
			r.kill()
		}
	}
	recovering.exits(0)

	early := spare.attend()
	s.Expect(early.await("is OVER"), "in epoch 2")
	next := s.trustee(4).start(recoverArgs("--wait", "--fence-anyway")...)
	words = next.words()
	early.asks(fenceQuestion, words)
	signer.attend().asks(fenceQuestion, words)
}

// rivalRecords has two commanders each get a record signed. teach gives one of the two to half of the cosigners.
func (s scene) rivalRecords() (chains []*trust.Chain, teach func(side int)) {
	for range 2 {
		commander := s.operator()
		for _, paper := range []string{"audit/fence", "audit/record"} {
			commander.run(3, recoverArgs()...)
			for i := range 3 { // Each party is a machine with a ledger of its own.
				s.trustee(i).run(0, "trustee", "sign", commander.path(paper), "--trust", "trust", "--key", "mine.key", "--yes")
			}
		}
		record := site.Must(trust.ParseRecord(site.Must(os.ReadFile(commander.path("audit/record")))))
		chains = append(chains, site.Must(s.Founding.Extend(record)))
	}
	client, cosigners := cosign.NewClient(nil), s.Founding.Current().Config.Cosigners()
	s.Cleanup(client.Close)
	return chains, func(side int) {
		for i := side; i < len(cosigners); i += 2 {
			s.Check(client.OpenEpoch(s.Context(), cosigners[i], chains[side]))
		}
	}
}

func TestARunningAttendIsAskedAboutTheRecoveryThatSettlesARivalRecord(t *testing.T) {
	s := newScene(t)
	attending := s.trustee(3).attend()
	attending.await("Nothing is proposed yet")
	chains, teach := s.rivalRecords()
	teach(0)
	teach(1)
	shown, followed := attending.await(`than this one, ([0-9a-f]+),`), chains[0]
	if !strings.HasPrefix(followed.Current().Digest.String(), shown) {
		followed = chains[1]
	}
	commander := s.trustee(4)
	s.Check(os.WriteFile(commander.path("trust"), followed.Marshal(), 0o600))
	recovering := commander.start(recoverArgs("--wait", "--fence-anyway")...)
	attending.asks(fenceQuestion, recovering.words())
}

func TestARecordThatHasNotOpenedStaysOutOfTheTrustFileAndItsRivalIsNamed(t *testing.T) {
	s := newScene(t)
	_, teach := s.rivalRecords()
	teach(0)
	trustee := s.trustee(0)
	attending := trustee.attend()
	attending.await("no quorum of witnesses shows that epoch 2 has opened")
	teach(1)
	attending.await("ANOTHER RECORD for epoch 2")
	s.Expect(attending.text(), "!is OVER", "!Brought trust")
	if trustee.chain().Current().Number != 1 {
		t.Error("the trust file has a record that may never open")
	}
}

func TestTrusteesWhoHoldTheLostEntriesSaySoBeforeTheFence(t *testing.T) {
	s := newScene(t)
	member, commander := s.Client(), s.operator()
	acme, key := s.Enrol(member, "ACME")
	lost, later := s.Allocate(member, acme, key, "10.200.0.0/24"), s.Allocate(member, acme, key, "10.201.0.0/24")
	holder := s.trustee(0)
	s.Check(os.WriteFile(holder.path("receipt"), lost.Marshal(), 0o600))
	s.Check(os.WriteFile(commander.path("receipt"), later.Marshal(), 0o600))
	disks := s.LoseEntry(lost.Entry)
	holding, lacking := holder.attend(append(disks, "--receipt", "receipt")...), s.trustee(1).attend(disks...)
	s.trustee(2).attend(disks...)
	givesUp := s.Ruling(fmt.Sprintf(`{"give_up": {"entries": [{"first": 1, "end": %d}]}, "revive_untried": true}`, later.Index))
	recovering := commander.start(recoverArgs(append(disks, "--wait", "--receipt", "receipt", "--ruling", givesUp)...)...)
	words, all := recovering.words(), stitch.Span{First: 1, End: later.Index}.String()
	s.Expect(holding.asks(fenceQuestion, words), "could read "+all, "BEFORE you sign the fence", "mine/copy")
	s.Expect(lacking.asks(fenceQuestion, words), "!could read "+all)
	for !strings.Contains(recovering.text(), "can read "+all) { // which may come before the words
		s.pause()
	}
}
