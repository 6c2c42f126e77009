package rulings

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

const salesOnTrial = 5

// decisions are what people have decided about the seller's sales, which are numbered from 0, and about one irregular sale.
type decisions struct {
	// start is the first sale that the thief signed, or salesOnTrial. postponed says that the trustees have moved it on.
	start           int
	postponed       bool
	genuine, voided [salesOnTrial]bool
	irregular       findings.Decision
}

func (d *decisions) hasTheft() bool { return d.start < salesOnTrial }

func (d *decisions) stands(sale int) bool {
	return !d.voided[sale] && (sale < d.start || d.genuine[sale])
}

func (d *decisions) outcome() (stands [salesOnTrial]bool) {
	for sale := range stands {
		stands[sale] = d.stands(sale)
	}
	return stands
}

func (d *decisions) setStart(sale int) {
	d.start, d.postponed = sale, d.postponed || d.hasTheft() && sale > d.start
}

// A trial is an inquest in which people take steps at random.
type trial struct {
	*inquest
	dice     *rand.Rand
	decided  decisions
	sold     []string
	logged   [][]byte
	disputes []string
	// disowning has a dispute of each sale alone, and confirming one for each start and later sale.
	disowning  []string
	confirming map[string]string
	irregular  uint64
	isFenced   bool
	// copies are the ruling's file as it was after each step.
	copies []staleCopy
	// certified is what an earlier recovery undid.
	certified [salesOnTrial]bool
}

type staleCopy struct {
	file    string
	decided decisions
}

func newTrial(t *testing.T, seed uint64) *trial {
	s := &trial{inquest: newInquest(t), dice: rand.New(rand.NewPCG(seed, 0)), decided: decisions{start: salesOnTrial}}
	c := s.Client()
	other, othersKey := s.Enrol(c, "OTHER")
	s.Allocate(c, other, othersKey, "100.65.0.0/24")
	// The buyer makes the seller's identity look like a key, if its digits can be one.
	_, _ = c.Do(s.Context(), &entry.AddContact{Holder: s.buyer, Contact: entry.Contact{Key: sig.PublicKey(s.seller), Roles: entry.RoleManage}}, site.Keys{s.buyersKey})
	for range salesOnTrial {
		index, logged := s.sellAndKeep()
		s.sold, s.logged = append(s.sold, index), append(s.logged, logged)
	}
	s.confirming = map[string]string{}
	for i, sale := range s.sold {
		theft := at(s.sellersKey, sale)
		s.disputes = append(s.disputes, s.accept("SELLER", s.sellersKey, "--stolen", theft))
		s.disowning = append(s.disowning, s.accept("SELLER", s.sellersKey, "--not-mine", sale))
		for _, later := range s.sold[i+1:] {
			s.confirming[theft+later] = s.accept("SELLER", s.sellersKey, "--stolen", theft, "--mine", later)
		}
	}
	s.StopReplicas()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		sale := &entry.Transfer{From: other, To: s.buyer, Range: site.Block("100.65.0.0/24"), Expires: uint64(time.Now().Add(time.Hour).Unix())}
		s.irregular = site.Must(in.Log(sale, site.Keys{othersKey, s.buyersKey})).Index
	})
	s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	return s
}

// sellAndKeep is sell by the seller's key, and returns the entry's bytes too.
func (s *inquest) sellAndKeep() (index string, logged []byte) {
	s.sales++
	sale := &entry.Transfer{From: s.seller, To: s.buyer, Range: site.Block(fmt.Sprintf("100.64.%d.0/24", s.sales))}
	r := site.Must(s.Client().Do(s.Context(), sale, site.Keys{s.sellersKey, s.buyersKey, s.Registrar()}))
	return fmt.Sprint(r.Index), r.Entry
}

func (s *inquest) logAgain(logged []byte) {
	s.Forge(s.Disk, true, func(in *intruder.Intruder) { s.Check(in.Raw(logged)) })
}

func indexOf(text string) uint64 { return site.Must(strconv.ParseUint(text, 10, 64)) }

// edit changes the ruling's file by hand.
func (s *inquest) edit(change func(*ruling.Draft)) {
	var draft ruling.Draft
	if file, err := os.ReadFile(s.ruling); err == nil {
		draft = site.Must(ruling.ParseDraft(file))
	}
	change(&draft)
	s.Check(os.WriteFile(s.ruling, site.Must(json.Marshal(draft)), 0o644))
}

// try runs a step, which must exit with this status. It may first be killed before it writes the ruling.
func (s *trial) try(status int, args ...string) {
	s.Helper()
	args = append(args, "--dir", s.AuditDir, "--ruling", s.ruling)
	if s.dice.IntN(6) == 0 {
		before := map[string][]byte{s.ruling: nil, filepath.Join(s.AuditDir, workdir.TriedRulingFile): nil}
		for path := range before {
			before[path], _ = os.ReadFile(path)
		}
		s.Text(args...)
		for path, file := range before {
			if s.Check(os.RemoveAll(path)); file != nil {
				s.Check(os.WriteFile(path, file, 0o644))
			}
		}
	}
	out, got := s.Text(args...)
	if got != status {
		s.Fatalf("under %+v, %v exits %d, want %d:\n%s", s.decided, args, got, status, out)
	}
	if status == 0 || status == 6 {
		s.wantVerdicts(args)
	}
}

func (s *trial) wantVerdicts(after any) *findings.Findings {
	s.Helper()
	f := site.Must(findings.Read(s.AuditDir))
	for sale, index := range s.sold {
		if stands := f.Skipped(indexOf(index)) == nil; stands != (s.decided.stands(sale) && !s.certified[sale]) {
			s.Fatalf("after %v, entry %s stands: %t, but people decided %+v\n%s", after, index, stands, s.decided, site.Must(os.ReadFile(s.ruling)))
		}
	}
	return f
}

// say gives the trustees' decision on a sale to either of the commands that take one.
func (s *trial) say(status int, rule string, sale int) {
	s.Helper()
	switch index := s.sold[sale]; {
	case s.dice.IntN(2) == 0:
		s.try(status, "explain", fmt.Sprint("key:", s.sellersKey.Public()), "--from", index, "--to", index, "--rule", rule)
	case rule == "void":
		s.try(status, "rule", "--void", index)
	default:
		s.try(status, "rule", "--"+rule, at(s.sellersKey, index))
	}
}

func (s *trial) takeStep() {
	d, sale := &s.decided, s.dice.IntN(salesOnTrial)
	switch s.dice.IntN(10) {
	case 0:
		d.setStart(sale)
		s.say(0, "stolen", sale)
	case 1:
		if sale < d.start || d.voided[sale] {
			s.say(1, "except", sale)
			break
		}
		d.genuine[sale] = true
		s.say(0, "except", sale)
	case 2:
		if !s.isFenced {
			s.logAgain(s.logged[sale])
		}
		d.voided[sale], d.genuine[sale] = true, false
		s.say(0, "void", sale)
	case 3, 4:
		s.dispute(sale)
	case 5:
		s.try(2, "rule", "--stolen", fmt.Sprint(s.seller, "@", s.sold[sale]))
	case 6:
		s.postponeByHand(sale)
	case 7:
		s.edit(func(file *ruling.Draft) {
			file.Void = slices.DeleteFunc(file.Void, func(v ruling.DraftVoid) bool { return *v.Index == indexOf(s.sold[sale]) })
		})
		d.voided[sale] = false
		s.TakeBackFor(s.ruling)
	case 8:
		s.answerInAnotherFile()
	case 9:
		s.draftAndThinkAgain()
	}
}

func (s *trial) dispute(sale int) {
	d, status := &s.decided, 0
	if d.postponed && sale < d.start {
		status = 6
	} else if !d.postponed {
		d.start = min(d.start, sale)
	}
	s.try(status, "rule", s.disputes[sale])
}

// postponeByHand moves the start on in the file, or first dates the theft there by a time.
func (s *trial) postponeByHand(sale int) {
	d := &s.decided
	if !d.hasTheft() {
		s.edit(func(file *ruling.Draft) {
			file.Stolen = []ruling.DraftTheft{{Key: s.sellersKey.Public(), Since: new(time.Now().AddDate(-1, 0, 0))}}
		})
		d.start, d.postponed = sale, true
		s.say(0, "stolen", sale)
	} else if sale > d.start && !slices.Contains(d.genuine[d.start:sale], true) {
		s.edit(func(file *ruling.Draft) { file.Stolen[0].From = new(indexOf(s.sold[sale])) })
		d.setStart(sale)
		s.TakeBackFor(s.ruling)
	}
	s.dispute(s.dice.IntN(salesOnTrial))
}

// answerInAnotherFile keeps the irregular sale in a file that lacks the theft, and then withdraws that as the refusal says.
func (s *trial) answerInAnotherFile() {
	if !s.decided.hasTheft() {
		return
	}
	answer := s.Ruling(fmt.Sprintf(`{"keep": [%d]}`, s.irregular))
	if s.dice.IntN(2) == 0 {
		s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", answer)
	}
	s.wantRecovery(1, "the theft of "+s.sellersKey.Public().String(), "--ruling", answer)
	s.TakeBackFor(s.ruling)
}

// slip gives recover a file that people have not decided on, which must be refused, and then goes back to the right one.
// It uses dice of its own, so that the slips leave a seed's other steps as they are.
func (s *trial) slip(dice *rand.Rand) {
	file, err := os.ReadFile(s.ruling)
	if err != nil || !s.decided.hasTheft() {
		return
	}
	s.copies = append(s.copies, staleCopy{string(file), s.decided})
	const refusal = "a ruling was tried"
	buyer := at(s.buyersKey, s.sold[salesOnTrial-1])
	switch dice.IntN(6) {
	case 0: // a stale copy, beside the file or over it
		stale := s.copies[dice.IntN(len(s.copies))]
		if stale.decided.outcome() == s.decided.outcome() {
			return
		}
		s.Check(os.WriteFile(s.ruling, []byte(stale.file), 0o644))
		s.wantRecovery(1, refusal, "--ruling", []string{s.ruling, s.Ruling(stale.file)}[dice.IntN(2)])
	case 1: // the file is moved, and rule makes another
		s.Check(os.Remove(s.ruling))
		s.Text("rule", "--dir", s.AuditDir, "--ruling", s.ruling, "--stolen", buyer)
		s.wantRecovery(1, refusal, "--ruling", s.ruling)
	case 2: // another theft is written over it
		s.edit(func(d *ruling.Draft) {
			d.Stolen = []ruling.DraftTheft{{Key: s.buyersKey.Public(), From: d.Stolen[0].From}}
		})
		s.wantRecovery(1, refusal, "--ruling", s.ruling)
	case 3: // a file that decides nothing
		empty := s.Ruling([]string{`{}`, `{"keep": []}`}[dice.IntN(2)])
		s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", empty)
		s.wantRecovery(1, refusal, "--ruling", empty)
	case 4: // all is withdrawn, and then decided again
		s.Instead(`{}`)
	default:
		return
	}
	s.Check(os.WriteFile(s.ruling, file, 0o644))
	s.TakeBackFor(s.ruling)
	s.wantVerdicts("a slip")
}

// pester repeats disputes against what the trustees have decided, perhaps after a look at their theft in a side file.
// Like slip, it has dice of its own, and leaves the decisions as they were.
func (s *trial) pester(dice *rand.Rand) {
	d, sale := &s.decided, dice.IntN(salesOnTrial)
	if !d.hasTheft() {
		return
	}
	rule := func(status int, args ...string) {
		if out, got := s.Text(append([]string{"rule", "--dir", s.AuditDir, "--ruling", s.ruling}, args...)...); got != status {
			s.Fatalf("under %+v, rule %v exits %d, want %d:\n%s", *d, args, got, status, out)
		}
	}
	overruled := func(dispute string) {
		rule(6, dispute)
		s.wantVerdicts("a repeated dispute")
	}
	if dice.IntN(2) == 0 {
		s.Text("rule", "--dir", s.AuditDir, "--ruling", filepath.Join(s.TempDir(), "side.json"), "--stolen", at(s.sellersKey, s.sold[d.start]))
	}
	theft := at(s.sellersKey, s.sold[d.start])
	switch {
	case d.postponed && sale < d.start:
		overruled(s.disputes[sale])
	case sale < d.start && !d.voided[sale] && !d.genuine[sale]: // a void is given, and taken back
		rule(0, "--void", s.sold[sale])
		s.edit(func(file *ruling.Draft) {
			file.Void = slices.DeleteFunc(file.Void, func(v ruling.DraftVoid) bool { return *v.Index == indexOf(s.sold[sale]) })
		})
		s.TakeBackFor(s.ruling)
		overruled(s.disowning[sale])
	case sale > d.start && !d.voided[sale] && !d.genuine[sale]: // and so is an exception
		rule(0, "--except", at(s.sellersKey, s.sold[sale]))
		s.edit(func(file *ruling.Draft) {
			file.Stolen[0].Except = slices.DeleteFunc(file.Stolen[0].Except, func(index uint64) bool { return index == indexOf(s.sold[sale]) })
		})
		s.TakeBackFor(s.ruling)
		overruled(s.confirming[theft+s.sold[sale]])
	}
}

// meetSecondIncident has the seller dispute its sales again, once a recovery has dealt with them.
func (s *trial) meetSecondIncident() {
	first := s.decided
	for sale := range s.certified {
		s.certified[sale] = !first.stands(sale)
	}
	s.Serve()
	s.NewAttempt("second")
	s.decided, s.ruling = decisions{start: salesOnTrial}, filepath.Join(s.TempDir(), "second.json")
	s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	if !first.hasTheft() {
		return
	}
	s.try(0, "rule", s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, s.sold[first.start])))
	s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", s.Ruling(fmt.Sprintf(`{"stolen": [{"key": "%s", "since": "2020-01-01T00:00:00Z"}]}`, s.sellersKey.Public())))
	s.wantRecovery(1, "a ruling was tried")
}

func (s *inquest) wantRecovery(status int, words string, flags ...string) {
	s.Helper()
	out, got := s.Text(s.RecoverArgs(flags...)...)
	if got != status {
		s.Fatalf("recover %v exits %d, want %d:\n%s", flags, got, status, out)
	}
	s.Expect(out, words)
}

// draftAndThinkAgain has a record drafted under some decision on the irregular sale, and takes that out of the file again.
func (s *trial) draftAndThinkAgain() {
	s.decideIrregular()
	draft := slices.DeleteFunc(s.RecoverArgs("--ruling", s.ruling), func(arg string) bool { return arg == "--trustee-key" || slices.Contains(s.Keys.Trustees, arg) })
	if !s.isFenced {
		s.JSON(3, draft...)
		for _, key := range s.Keys.Trustees[:3] {
			s.must("trustee", "sign", filepath.Join(s.AuditDir, "fence"), "--trust", s.Trust, "--key", key, "--yes")
		}
	}
	s.JSON(3, draft...)
	s.isFenced = true
	s.edit(func(file *ruling.Draft) { file.Irregular = "" })
	s.wantRecovery(2, "nobody has decided", "--ruling", s.ruling)
	s.wantRecovery(1, "--ruling")
}

func (s *trial) decideIrregular() {
	s.decided.irregular = []findings.Decision{findings.Keep, findings.Void}[s.dice.IntN(2)]
	s.edit(func(file *ruling.Draft) { file.Irregular = "" })
	s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", s.ruling) // "keep" covers only what was listed
	s.edit(func(file *ruling.Draft) { file.Irregular = s.decided.irregular })
	s.TakeBackFor(s.ruling)
}

func TestARecoveryCertifiesJustWhatPeopleDecided(t *testing.T) {
	testenv.Slow(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, slips, repeats := newTrial(t, seed), rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
			for range 14 {
				s.takeStep()
				s.slip(slips)
				s.pester(repeats)
			}
			s.decideIrregular()
			s.Recover(0, "--ruling", s.ruling)
			if stands := s.wantVerdicts("the recovery").Skipped(s.irregular) == nil; stands != (s.decided.irregular == findings.Keep) {
				t.Errorf("the irregular sale stands: %t, but people decided to %s it", stands, s.decided.irregular)
			}
			s.meetSecondIncident()
		})
	}
}

func TestAHoldersIdentityIsNoStolenKey(t *testing.T) {
	s := newInquest(t)
	sale := s.sell(s.sellersKey)
	s.rule("--void", sale) // so that a verdict has the identity's digits, and the change's context
	s.wantStep(2, "identity of the holder \"SELLER\"", "--stolen", fmt.Sprint(s.seller, "@", sale))
	for _, digits := range []fmt.Stringer{s.seller, s.Founding.Current().Context} {
		s.edit(func(file *ruling.Draft) {
			file.Stolen = []ruling.DraftTheft{{Key: site.Must(sig.ParsePublicKey(digits.String())), From: new(indexOf(sale))}}
		})
		s.Refused(findings.UnmatchedRuling, []string{digits.String(), "Nothing has been fenced"}, "--ruling", s.TakeBackFor(s.ruling))
	}
}

func TestAnAnswerThatIsWrittenBesideTheRulingOrOverItDropsNoTheft(t *testing.T) {
	s := newInquest(t)
	coerced, theft := s.sell(s.sellersKey), s.sell(s.sellersKey)
	s.rule("--stolen", at(s.sellersKey, theft))
	lacks := "the theft of " + s.sellersKey.Public().String()
	for _, answer := range []string{
		`{"keep": [1]}`, `{"void": [{"index": ` + coerced + `}]}`, `{"void_irregular": {"first": 1, "end": 2}}`,
		fmt.Sprintf(`{"stolen": [{"key": "%s", "from": %s}]}`, s.buyersKey.Public(), theft),
	} {
		s.wantRecovery(1, lacks, "--ruling", s.Ruling(answer))
	}
	s.edit(func(file *ruling.Draft) {
		*file = ruling.Draft{Void: []ruling.DraftVoid{{Index: new(indexOf(coerced))}}}
	})
	s.wantRecovery(1, lacks, "--ruling", s.ruling)
	if s.Recover(0, "--ruling", s.TakeBackFor(s.ruling)).Quarantined != 1 {
		t.Error("the withdrawn theft counts, or the void does not")
	}
}

func TestACopyThatIsLoggedAfterTheAuditDropsNoVoid(t *testing.T) {
	s := newInquest(t)
	coerced, logged := s.sellAndKeep()
	theft := s.sell(s.sellersKey)
	s.StopReplicas()
	s.rule("--stolen", at(s.sellersKey, coerced))
	s.logAgain(logged)
	s.wantStep(0, "1 change voided by name", "--stolen", at(s.sellersKey, theft), "--void", coerced)
	s.wantStanding(coerced, false)
}

func TestADisputeMovesBackNoStartThatWasPostponedFromATimeOrByHand(t *testing.T) {
	for seed, hasTheft := range []bool{false, true} {
		s := newTrial(t, uint64(seed))
		if hasTheft {
			s.dispute(0)
		}
		s.postponeByHand(3)
		s.dispute(1)
	}
}

func TestTheLastIncidentsRulingIsRefused(t *testing.T) {
	s := newInquest(t)
	missed, theft := s.sell(s.sellersKey), s.sell(s.sellersKey)
	s.rule("--stolen", at(s.sellersKey, theft))
	s.Recover(0, "--ruling", s.ruling)
	s.Recover(0, "--ruling", s.ruling) // That is the same recovery.
	s.Serve()
	s.NewAttempt("second")
	out, _ := s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", s.ruling)
	s.Expect(out, "earlier recovery certified")
	s.wantStep(1, "earlier recovery certified", "--void", missed)
	s.wantRecovery(1, "earlier recovery certified", "--ruling", s.ruling)
	s.ruling = filepath.Join(t.TempDir(), "second.json")
	s.rule("--void", missed)
	s.Recover(0, "--ruling", s.ruling)
}

func TestAWithdrawalLetsNoDisputeMoveAStartBack(t *testing.T) {
	s := newInquest(t)
	honest, theft := s.sell(s.sellersKey), s.sell(s.sellersKey)
	dispute := s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, honest))
	s.rule(dispute)
	s.edit(func(file *ruling.Draft) { file.Stolen[0].From = new(indexOf(theft)) })
	s.TakeBackFor(s.ruling)
	s.Instead(`{"void": [{"index": ` + honest + `}]}`)
	nothing := s.Instead(`{}`)
	if out, _ := s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", s.ruling); !strings.Contains(out, "the taking back of the theft") {
		t.Fatalf("%s has withdrawn nothing:\n%s", nothing, out)
	}
	s.TakeBackFor(s.ruling)
	s.wantStep(6, "OVERRULED", dispute)
	s.Recover(0, "--ruling", s.ruling)
	s.wantStanding(honest, true)
	s.wantStanding(theft, false)
}

func TestASideFileLetsNoDisputeMoveAStartBack(t *testing.T) {
	s := newInquest(t)
	honest, theft := s.sell(s.sellersKey), s.sell(s.sellersKey)
	dispute := s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, honest), "--not-mine", honest)
	s.rule(dispute)
	s.edit(func(file *ruling.Draft) { file.Stolen[0].From, file.Stolen[0].Disowned = new(indexOf(theft)), nil })
	s.TakeBackFor(s.ruling)
	s.Text("rule", "--dir", s.AuditDir, "--ruling", filepath.Join(t.TempDir(), "side.json"), "--stolen", at(s.sellersKey, theft))
	s.wantStep(6, "OVERRULED", dispute)
	s.wantStanding(honest, true)

	s.edit(func(file *ruling.Draft) { file.Stolen = nil })
	s.TakeBackFor(s.ruling)
	s.wantStep(6, "took this theft back", dispute)
	s.wantStanding(honest, true)
	s.wantStanding(theft, true)
}

func TestAKeepOfWhatADecisionVoidedIsTakenBackByName(t *testing.T) {
	s := newTrial(t, 0)
	s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", s.Ruling(`{"irregular": "void"}`))
	for _, rest := range []string{"", `, "irregular": "void"`} {
		s.wantRecovery(1, fmt.Sprint("--take-back undone:irregular@", s.irregular), "--ruling", s.Ruling(fmt.Sprintf(`{"keep": [%d]%s}`, s.irregular, rest)))
	}
	s.Recover(0, "--ruling", s.Instead(fmt.Sprintf(`{"keep": [%d]}`, s.irregular)))
	s.wantStanding(fmt.Sprint(s.irregular), true)
}

func TestAnAuditWithoutARulingLeavesADamagedNote(t *testing.T) {
	s := newInquest(t)
	s.rule("--stolen", at(s.sellersKey, s.sell(s.sellersKey)))
	s.Check(os.WriteFile(filepath.Join(s.AuditDir, workdir.TriedRulingFile), []byte("{damaged"), 0o644))
	audit := []string{"audit", "--trust", s.Trust, "--dir", s.AuditDir, "--irregular", "keep"}
	out, _ := s.Text(audit...)
	s.Expect(out, "give --ruling again")
	s.wantRecovery(1, "give --ruling again", "--irregular", "keep")
	out, _ = s.Text(append(audit, "--ruling", s.ruling)...)
	s.Expect(out, "no longer known")
	s.Recover(0, "--ruling", s.ruling)
}

func TestADisputeOfACertifiedTheftVoidsWhatThatExcepted(t *testing.T) {
	s := newInquest(t)
	first, second := s.sell(s.sellersKey), s.sell(s.sellersKey)
	s.rule("--stolen", at(s.sellersKey, first), "--except", at(s.sellersKey, second))
	s.Recover(0, "--ruling", s.ruling)
	s.Serve()
	s.NewAttempt("second")
	s.ruling = filepath.Join(t.TempDir(), "second.json")
	s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	s.wantStep(0, "0 stolen keys and 1 change voided", s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, first), "--not-mine", first+","+second))
	s.wantStanding(second, false)
}

func TestAnIndexWithThousandsSeparatorsVoidsNothing(t *testing.T) {
	s := newInquest(t)
	s.StopReplicas()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) { s.Check(in.Raw(slices.Repeat([][]byte{[]byte("junk")}, 1200)...)) })
	s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	if out, _, file := s.step("--void", "1,123"); file != "" || !strings.Contains(out, "one number or several") {
		t.Errorf("the ruling is %q:\n%s", file, out)
	}
}
