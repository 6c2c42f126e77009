package board

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestACommanderIsToldOfAThiefInItsSlotAndHasAWayOut(t *testing.T) {
	s := newScene(t)
	commander, thief, trustee := s.operator(), s.operator(), s.trustee(0)
	if got := trustee.status(); got.Stage != board.None || len(got.Trustees) != 5 {
		t.Errorf("with no incident: %+v", got)
	}
	s.Expect(s.party(s.Keys.Registrars[0]).run(1, "incident", "status", "--trust", "trust", "--key", "mine.key"), "do not take this key")

	s.Expect(commander.run(3, recoverArgs()...), "It is in the mailbox",
		`cannot use the mailbox: send audit/fence`, "cadastre trustee sign fence", "!1. You", // the way by hand is no step to take
		"Making the next epoch's keys", `!log.key" has no passphrase`)
	waiting := commander.start(recoverArgs("--wait")...)
	words := waiting.words()
	if got := commander.status(); got.Stage != board.Proposed || got.Words != words {
		t.Errorf("the commander reads %q, and the status is %+v", words, got)
	}
	s.Expect(waiting.text(), "!SOMEONE ELSE") // neither its own earlier run nor the status is a thief

	s.Expect(thief.run(3, recoverArgs()...), "SOMEONE ELSE")
	waiting.await(`SOMEONE ELSE is writing .* a trustee's key`)
	for trustee.status().Words != words { // the commander posts again
		s.pause()
	}
	waiting.interrupt()
	waiting.await("taking the proposal out")
	<-waiting.ended

	thief.run(3, recoverArgs()...)
	s.Expect(commander.run(3, recoverArgs("--document-key", s.Keys.Trustees[4])...), "has another proposal", "!SOMEONE ELSE", words)
	if got := trustee.status(); got.Stage != board.Contested || len(got.Proposals) != 2 || got.Words != "" {
		t.Errorf("with two proposals: %+v", got)
	}
}

func TestWithoutTheMailboxAFenceThatIsOnItsWayOutlastsAChangeOfProposal(t *testing.T) {
	s := newScene(t)
	commander := s.party(s.Keys.Registrars[0]) // whose key the mirrors do not take
	first := commander.run(3, recoverArgs()...)
	s.Expect(first, `mailbox is not in use.* audit/fence .* audit/signed.*--operator`, "Read its words aloud")
	if n := strings.Count(first, "mailbox"); n != 1 {
		t.Errorf("it speaks of the mailbox %d times", n)
	}
	fence := site.Must(os.ReadFile(commander.path("audit/fence")))
	amended := recoverArgs("--operator", sig.GenerateKey().Public().String())
	s.Expect(commander.run(3, amended...), "the proposal has changed")
	for i, name := range []string{"a", "b", "c"} {
		copied := commander.path("audit/signed/" + name)
		s.Check(os.WriteFile(copied, fence, 0o600))
		s.trustee(i).run(0, "trustee", "sign", copied, "--trust", "trust", "--key", "mine.key", "--yes")
	}
	s.Expect(commander.run(3, amended...), "Epoch 1 is fenced")
	if got := s.trustee(0).status(); got.Stage != board.Fenced || len(got.Signed()) != 3 {
		t.Errorf("fenced by files: %+v", got)
	}

	// To this trustee the fenced epoch could be one from long ago, so it goes on in the next.
	late := s.trustee(3).attend()
	s.Expect(late.await("Nothing is proposed yet"), "in epoch 1")
	for i := range 3 {
		s.trustee(i).run(0, "trustee", "sign", commander.path("audit/record"), "--trust", "trust", "--key", "mine.key", "--yes")
	}
	commander.run(0, amended...)
	s.Expect(late.await("The last recovery is OVER"), "Brought trust up to epoch 2", "Attending as trustee-4, in epoch 2")
}

func TestAScriptCollectsSignaturesFromTheMailboxAndFromFiles(t *testing.T) {
	s := newScene(t)
	commander, onlooker, byFile := s.operator(), s.trustee(4), s.trustee(2)
	attending := []*program{s.trustee(0).attend(), s.trustee(1).attend(), s.trustee(3).attend()}
	post := func() string {
		r := commander.start(recoverArgs()...)
		defer r.exits(3)
		return r.words()
	}
	awaitSigned := func(n int) {
		for len(onlooker.status().Signed()) < n {
			s.pause()
		}
	}
	signByFile := func(name, words string) {
		commander.hand("audit/"+name, byFile, name)
		s.Expect(byFile.run(0, "trustee", "sign", name, "--trust", "trust", "--key", "mine.key", "--yes"), words)
		byFile.hand(name, commander, "audit/signed/"+name)
	}

	words := post()
	attending[0].signs(fenceQuestion, words)
	attending[1].signs(fenceQuestion, words)
	awaitSigned(2)
	signByFile("fence", words)

	words = post()
	attending[0].signs(recordQuestion, words)
	awaitSigned(1)
	// That trustee can sign no other record, and so far only the mailbox knows it.
	s.Expect(commander.run(1, recoverArgs("--replica", "https://elsewhere.example")...), "record of epoch 2 has been signed")
	attending[1].signs(recordQuestion, words)
	awaitSigned(2)
	signByFile("record", words)
	s.Expect(commander.run(0, recoverArgs()...), "Epoch 2 is open")
	commander.run(0, "verify", "--trust", "trust", "audit/certificate")
	if got := commander.status(); got.Stage != board.Complete || len(got.Signed()) != 3 { // whose key the recovery has retired
		t.Errorf("afterwards: %+v", got)
	}
}

func TestOnlyTheWitnessesSayThatWritesAreStopped(t *testing.T) {
	s := newScene(t)
	commander := s.operator()
	attending := []*program{s.trustee(0).attend(), s.trustee(1).attend(), s.trustee(2).attend()}
	first := commander.start(recoverArgs()...)
	words := first.words()
	s.Expect(first.exits(3), "Nothing is stopped yet")
	for _, trustee := range attending {
		trustee.signs(fenceQuestion, words)
	}
	for len(commander.status().Signed()) < 3 {
		s.pause()
	}
	if got := commander.status(); got.Stage != board.Signed || !strings.Contains(got.Next, "WRITES GO ON") {
		t.Errorf("with a fence that nobody has sent: %+v", got)
	}
	s.Enrol(s.Client(), "STILL-SAVED")
	s.Expect(commander.run(3, recoverArgs()...), "Epoch 1 is fenced")

	// The commander's machine is lost, and another begins anew.
	s.Expect(s.operator().run(3, recoverArgs("--fence-anyway")...), "WRITES ARE STOPPED already", "!Nothing is (stopped|fenced)", "!Writes then stop")
	if got := commander.status(); got.Stage != board.Fenced || !strings.Contains(got.Next, "3 more of the trustees sign the fence") || got.Warnings != nil {
		t.Errorf("with a second proposal in a fenced epoch: %+v", got)
	}
	s.Expect(s.trustee(3).attend().await(fenceQuestion), "WRITES ARE STOPPED already")
}

func TestHundredsOfMembersGetTheirKeysThroughTheMailbox(t *testing.T) {
	s := newScene(t)
	c, commander := s.Client(), s.operator()
	args := recoverArgs("--wait", "--ruling", s.Ruling(`{"give_up": {"entries": []}}`))
	head := site.Must(c.Refresh(s.Context()))
	var enrolments client.Bundle
	for i := range 400 {
		handle, key := fmt.Sprint("ORG-", i), sig.GenerateKey()
		enrolments = append(enrolments, c.DraftAt(head, site.Enrolment(handle, key, entry.Hash{}, true)))
		enrolments[i].Sign(key)
		args = append(args, "--member-key", handle+"="+sig.GenerateKey().Public().String())
	}
	enrolments.Sign(s.Registrar())
	for _, result := range c.SubmitPatiently(s.Context(), enrolments) {
		s.Check(result.Err)
	}
	s.Expect(commander.run(1, recoverArgs("--reason", "M\xe4rz")...), "is not UTF-8")

	attending := []*program{s.trustee(0).attend(), s.trustee(1).attend(), s.trustee(2).attend()}
	recovering := commander.start(args...)
	for _, question := range []string{fenceQuestion, recordQuestion} {
		words := recovering.words()
		for _, trustee := range attending {
			trustee.signs(question, words)
		}
	}
	s.Expect(recovering.exits(0), "change submit", "!sign the order on members")
}

func TestASignatureThatCrossesARedraftIsNotLost(t *testing.T) {
	s := newScene(t)
	commander, onlooker, crossing := s.operator(), s.trustee(4), s.trustee(0)
	first, second := recoverArgs("--replica", "https://first.example"), recoverArgs("--replica", "https://second.example")
	commander.run(3, first...)
	for i := range 3 {
		s.trustee(i).run(0, "trustee", "sign", commander.path("audit/fence"), "--trust", "trust", "--key", "mine.key", "--yes")
	}
	commander.run(3, first...)
	s.Check(os.MkdirAll(crossing.path("mine/signed"), 0o755))
	commander.hand("audit/record", crossing, "mine/signed/record")
	crossing.run(0, "trustee", "sign", "mine/signed/record", "--trust", "trust", "--key", "mine.key", "--yes")

	// The signature reaches the mailbox only once the commander has looked there, and drafted another record.
	s.Expect(commander.run(3, second...), "drafting the record again")
	crossing.attend().await("ANOTHER RECORD is offered")
	for onlooker.status().Trustees[0].State == board.Absent {
		s.pause()
	}
	s.Expect(commander.run(3, second...), "trustee-1 signed the EARLIER DRAFT", "earlier draft's options")
	s.Expect(commander.run(3, first...), "has 1 of the 3 signatures", "!drafting the record again")
}

func TestAFenceStopsWritesOnlyOnceTheOtherWitnessesAreNoQuorum(t *testing.T) {
	s := newScene(t)
	e, client := s.Founding.Current(), cosign.NewClient(nil)
	defer client.Close()
	order := e.Fence("its commander was cut off")
	for _, key := range s.Trustees() {
		order.Sign(key)
	}
	fence := func(whom ...trust.Cosigner) {
		for _, c := range whom {
			site.Must(client.Fence(s.Context(), c, s.Founding, order))
		}
	}
	fence(e.Config.Mirrors.Members...)
	fence(e.Config.Witnesses.Members[0])
	s.Check(s.Stop(s.Witnesses[3])) // so that every reader hears the fenced one
	commander, mayWrite := s.operator(), []string{"MAY STILL WRITE", "!(?i)writes are stopped"}
	if got := commander.status(); got.Stage != board.Signed || !strings.Contains(got.Next, "MAY STILL WRITE") {
		t.Errorf("with a fence at one witness of four: %+v", got)
	}
	s.Expect(commander.run(3, recoverArgs("--fence-anyway")...), mayWrite...)
	s.Expect(s.trustee(0).attend().await(fenceQuestion), mayWrite...)

	fence(e.Config.Witnesses.Members[1])
	if got := commander.status(); got.Stage != board.Fenced {
		t.Errorf("with a fence at two witnesses of four: %+v", got)
	}
	s.Expect(commander.run(3, recoverArgs("--fence-anyway")...), "WRITES ARE STOPPED already", "!MAY STILL WRITE")
}
