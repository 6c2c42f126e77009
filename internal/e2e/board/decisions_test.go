package board

import (
	"fmt"
	"os"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/sig"
)

func TestARulingThatChangesIsShownAgainAndARevivedForgeryNeedsEachTrusteesWord(t *testing.T) {
	s := newScene(t)
	holder, key := s.Enrol(s.Client(), "ALICE")
	buyer, buyerKey := s.Enrol(s.Client(), "BUYER")
	s.Allocate(s.Client(), holder, key, "10.200.0.0/22")
	s.StopReplicas()
	former, disk := sig.GenerateKey(), s.Replicas[0].Dir
	var removal, forged, irregular uint64
	lapsed := func(in *intruder.Intruder, block string) uint64 {
		return site.Must(in.Log(&entry.Transfer{From: holder, To: buyer, Range: site.Block(block), Expires: 1}, site.Keys{key, buyerKey, s.Registrar()})).Index
	}
	s.Forge(disk, true, func(in *intruder.Intruder) {
		site.Must(in.Log(&entry.AddContact{Holder: holder, Contact: entry.Contact{Key: former.Public(), Roles: entry.AllRoles}}, site.Keys{key}))
		removal = site.Must(in.Log(&entry.RemoveContact{Holder: holder, Key: former.Public()}, site.Keys{key})).Index
		forged, irregular = in.AddMole(holder, sig.GenerateKey().Public(), site.Keys{former}).Index, lapsed(in, "10.200.0.0/24")
	})
	commander, parties := s.operator(), []party{s.trustee(1), s.trustee(2), s.trustee(3)}
	vanishes, all := s.trustee(0).attend(), []*program{parties[0].attend(), parties[1].attend(), parties[2].attend()}
	vanishes.await("replayed") // short of the last round, whose note no mirror was sent

	rule := func(text string) {
		s.Check(os.WriteFile(commander.path("new.json"), []byte(text), 0o600))
		s.Check(os.Rename(commander.path("new.json"), commander.path("ruling.json")))
	}
	rule("{}")
	args := recoverArgs("--wait", "--ruling", "ruling.json")
	recovering := commander.start(args...)
	words := recovering.words()
	s.Expect(vanishes.signs(fenceQuestion, words), "Undone: 1 proven forgery", "1 undecided", "would refuse this draft", "!of 0 witnesses|unwitnessed entries")
	for _, r := range all {
		r.asks(fenceQuestion, words)
	}

	rule(fmt.Sprintf(`{"keep": [%d], "void": [{"index": %d}], "revive": [%d]}`, irregular, removal, forged))
	words = recovering.words()
	for _, r := range all {
		r.await(whichQuestion)
		r.names(words)
	}
	for _, r := range all {
		s.Expect(r.asks(fenceQuestion, words), "REVIVED", "1 kept")
	}
	s.Expect(vanishes.signs(fenceQuestion, words), "NEW DRAFT")
	for !commander.status().Trustees[0].Signed {
		s.pause()
	}
	vanishes.kill()
	s.Forge(disk, true, func(in *intruder.Intruder) { lapsed(in, "10.200.1.0/24") })
	for _, r := range all {
		r.say("yes")
		r.await("Signed the fence")
	}
	s.Expect(recovering.exits(2), "valid but irregular")

	recovering = commander.start(append(args, "--irregular", "keep")...)
	words = recovering.words()
	for i, r := range all {
		s.Expect(r.await("Waiting for another draft"), "is WRONG", "--revive INDEX", "!Sign the record")
		r.kill()
		r = parties[i].attend("--revive", fmt.Sprint(forged))
		s.Expect(r.signs(recordQuestion, words), `CHANGED since .*\n  It keeps 2 irregular changes, where you were shown 1\b.*\n\n`, "REVIVED")
	}
	recovering.exits(0)
}

func TestACutIsShownBeforeTheFenceAndEachTrusteeMustTypeIt(t *testing.T) {
	s := newScene(t)
	acme, key := s.Enrol(s.Client(), "ACME")
	s.Allocate(s.Client(), acme, key, "10.200.0.0/24")
	disks := s.LoseEntry(s.Allocate(s.Client(), acme, key, "10.201.0.0/24").Entry)
	commander, parties := s.operator(), []party{s.trustee(0), s.trustee(1), s.trustee(2)}
	var all []*program
	for _, p := range parties {
		all = append(all, p.attend(disks...))
	}
	commander.run(2, append([]string{"audit", "--trust", "trust", "--dir", "audit"}, disks...)...)
	withCut := append(disks, "--cut-at="+settle.CutName(site.Must(findings.Read(commander.path("audit"))).Refusal.Cuts[0].Tree))
	recovering := commander.start(recoverArgs(append(withCut, "--wait")...)...)
	words := recovering.words()
	for _, r := range all {
		s.Expect(r.signs(fenceQuestion, words), "CUTS the log", "entries that are given up")
	}
	words = recovering.words()
	for i, r := range all {
		s.Expect(r.await("Waiting for another draft"), "--cut-at", "!Sign the record")
		r.kill()
		s.Expect(parties[i].attend(withCut...).signs(recordQuestion, words), "Nothing has changed", "GIVES UP the branch")
	}
	recovering.exits(0)
}

func TestAnotherOrderIsToldAndLatecomersWaitForNoFrozenWitnessAndHearWhenItIsOver(t *testing.T) {
	s := newScene(t).theft(func() {})
	commander, all := s.operator(), []*program{s.trustee(0).attend(), s.trustee(1).attend(), s.trustee(2).attend()}
	withNewKey := func(more ...string) *program {
		return commander.start(recoverArgs(append(more, "--wait", "--ruling", s.ruling, "--member-key", "ALICE="+sig.GenerateKey().Public().String())...)...)
	}
	recovering := withNewKey("--fence-anyway")
	words := recovering.words()
	for _, r := range all {
		r.signs(fenceQuestion, words)
	}
	words = recovering.words()
	for _, r := range all[:2] {
		r.asks(recordQuestion, words)
	}
	recovering.kill()
	recovering = withNewKey()
	words = recovering.words()
	for _, r := range all[:2] {
		r.await(whichQuestion)
		r.names(words)
		s.Expect(r.signs(recordQuestion, words), "CHANGED .*\n  The members' new keys are not", `\+ Member's key`, "gets a new key", "!WITHOUT A KEY")
	}

	s.Check(s.Pause(s.Witnesses[3]))
	s.Expect(s.trustee(3).attend().signs(recordQuestion, words), "!cosigners did not reply")
	s.Check(s.Resume(s.Witnesses[3]))
	recovering.exits(0)
	s.trustee(4).attend().await("The last recovery is OVER: trustee-1, trustee-2, trustee-4 signed")
}

func TestAnEditThatEndsAWaitingRecoveryWithdrawsItsRecord(t *testing.T) {
	s := newScene(t).theft(func() {})
	commander := s.operator()
	all := []*program{s.trustee(0).attend(), s.trustee(1).attend(), s.trustee(2).attend()}
	args := recoverArgs("--wait", "--ruling", s.ruling)
	recovering := commander.start(args...)
	words := recovering.words()
	for _, r := range all {
		r.asks(fenceQuestion, words)
	}
	for _, r := range all {
		r.say("yes")
	}
	words = recovering.words()
	for _, r := range all {
		r.asks(recordQuestion, words)
	}
	s.Check(os.Rename(s.Ruling("{}"), s.ruling))
	s.Expect(recovering.exits(1), "--take-back", "must not sign")
	for _, r := range all {
		r.await("WITHDRAWN")
	}
}
