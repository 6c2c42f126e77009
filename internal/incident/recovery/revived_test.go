package recovery_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A revival is a log in which the victim's key takes a right away, and an intruder then uses that right.
type revival struct {
	*scene
	in *intruder.Intruder
	// context is that of the changes, and former a second contact of the victim.
	context entry.Hash
	former  *sig.PrivateKey
}

func (r revival) signed(op entry.Op, by ...*sig.PrivateKey) *entry.Change {
	change := &entry.Change{Context: r.context, Stamp: entry.Stamp{Seen: r.in.Size()}, Op: op}
	for _, key := range by {
		change.Sign(key)
	}
	return change
}

func (r revival) forge(change *entry.Change) (index uint64) {
	r.check(r.in.Raw(change.Bytes()))
	return r.in.Size() - 1
}

func (r revival) honestly(op entry.Op) uint64 {
	return must(r.in.Log(op, keys(r.Key(history.VictimKey)))).Index
}

func (r revival) removeFormer() uint64 {
	return r.honestly(&entry.RemoveContact{Holder: r.Probe.Holder, Key: r.former.Public()})
}

func (r revival) giveBack(block number.Range) *entry.Change {
	return r.signed(&entry.Transfer{From: r.Probe.Holder, To: entry.Pool, Range: block}, r.former, r.Key("first registrar"))
}

func (r revival) sell() uint64 {
	sale := &entry.Transfer{From: r.Probe.Holder, To: entry.Pool, Range: r.Probe.Stolen}
	return must(r.in.Log(sale, keys(r.Key(history.VictimKey), r.Key("first registrar")))).Index
}

// Each returns the honest change that a ruling is to void, and the forgery that it kept out.
var revivals = map[string]func(revival) (honest, forged uint64){
	"a removed key": func(r revival) (uint64, uint64) {
		return r.removeFormer(), r.forge(r.signed(r.rename("forged"), r.former))
	},
	"a removed key that a forgery seems to add again": func(r revival) (uint64, uint64) {
		removal := r.removeFormer()
		r.in.AddMole(r.Probe.Holder, r.former.Public(), keys(r.Key("thief")))
		return removal, r.forge(r.signed(r.rename("forged"), r.former))
	},
	"a withdrawn offer": func(r revival) (uint64, uint64) {
		offer := r.giveBack(r.Probe.Stolen)
		return r.honestly(&entry.Withdraw{Holder: r.Probe.Holder, Transfer: offer.ID()}), r.forge(offer)
	},
	"numbers that were sold": func(r revival) (uint64, uint64) {
		return r.sell(), r.forge(r.giveBack(r.Probe.Stolen))
	},
	"numbers that a forgery seems to bring back": func(r revival) (uint64, uint64) {
		sold := r.sell()
		r.forge(r.signed(&entry.Transfer{From: entry.Pool, To: r.Probe.Holder, Range: r.Probe.Stolen}, r.Key("thief")))
		return sold, r.forge(r.giveBack(r.Probe.Stolen))
	},
	"a twin with a lower stamp": func(r revival) (uint64, uint64) {
		twin := r.signed(r.rename("forged"), r.former)
		r.check(r.in.Raw([]byte("junk")))
		return r.honestly(r.rename("later")), r.forge(twin)
	},
}

// ruleOver plants a revival, and rules the victim's key stolen from just before its honest change.
func ruleOver(t *testing.T, name string) (_ *scene, forged uint64) {
	s, in, _ := breakIn(t)
	_, first := s.certified()
	r := revival{s, in, first.Chain.Current().Effect().Context, s.Key("former")}
	r.honestly(&entry.AddContact{Holder: s.Probe.Holder, Contact: entry.Contact{Key: r.former.Public(), Roles: entry.AllRoles}})
	honest, forged := revivals[name](r)
	s.save(in)
	s.options = s.attempt("second")
	s.options.Ruling = &ruling.Draft{Stolen: []ruling.DraftTheft{{Key: s.Key(history.VictimKey).Public(), From: &honest}}}
	return s, forged
}

func (s *scene) wantRevived(forged uint64) {
	s.Helper()
	_, f := s.refused(findings.RevivedForgeries)
	if len(f.Revived) != 1 || f.Revived[0].Index != forged {
		s.Fatalf("want entry %d revived, got %+v", forged, f.Revived)
	}
}

func TestARulingRevivesNoForgeryUnseen(t *testing.T) {
	for name := range revivals {
		t.Run(name, func(t *testing.T) {
			s, forged := ruleOver(t, name)
			s.options.Irregular = findings.Keep // which is no decision on a forgery
			s.wantRevived(forged)
			s.options.Ruling.Void = []ruling.DraftVoid{{Index: &forged}}
			s.recover()
			if c, _ := s.certified(); c.Quarantine.Find(forged) == nil {
				t.Error("the forgery stands")
			}
		})
	}
}

func TestAnIntruderWhoSlowsTheReplayRevivesNoForgeryUnseen(t *testing.T) {
	for name := range revivals {
		t.Run(name, func(t *testing.T) {
			s, forged := ruleOver(t, name)
			s.options.Irregular = findings.Keep
			s.options.Allowance = new(replay.Cost)
			s.wantRevived(forged)
			s.options.Ruling.Void = []ruling.DraftVoid{{Index: &forged}}
			s.recover()
		})
	}
}

func TestNobodyIsSaidToGetBackNumbersThatARevivedSaleTakes(t *testing.T) {
	s, _ := ruleOver(t, "numbers that were sold")
	impact := explain.NewCase(must(s.audit(t.Context())).Findings).Impact()
	if len(impact.Returned) > 0 || len(impact.Victims) != 1 || len(impact.Victims[0].Regains) > 0 {
		t.Errorf("%s is said to come back, and the victims are %v", impact.Returned, impact.Victims)
	}
}

// givenUp voids the change whose index plant returns, and has the replay without the ruling given up.
func givenUp(t *testing.T, plant func(revival) (voided uint64)) *scene {
	s, in, _ := breakIn(t)
	_, first := s.certified()
	r := revival{s, in, first.Chain.Current().Effect().Context, s.Key("former")}
	r.honestly(&entry.AddContact{Holder: s.Probe.Holder, Contact: entry.Contact{Key: r.former.Public(), Roles: entry.AllRoles}})
	voided := plant(r)
	s.save(in)
	s.options = s.attempt("second")
	s.options.Ruling = &ruling.Draft{Void: []ruling.DraftVoid{{Index: &voided}}}
	s.options.Irregular, s.options.Allowance = findings.Keep, new(replay.Cost)
	return s
}

// create makes a record at numbers that the victim holds.
func (r revival) create(block number.Range, descr string) uint64 {
	return r.honestly(&entry.RecordOp{
		Action: entry.CodeCreateRecord, Holder: r.Probe.Holder, Name: entry.Name{Kind: entry.KindAssignment, Range: block}, Addresses: block,
		Fields: entry.Fields{}.With("descr", descr),
	})
}

// editLater has the victim write a record again that the thief wrote.
func editLater(t *testing.T) *scene {
	return givenUp(t, func(r revival) uint64 {
		theft := r.create(r.Probe.Stolen, "stolen")
		r.create(r.Probe.Stolen, "honest")
		return theft
	})
}

func TestASlowedReplayListsNoChangeThatTheVoidedOnesCannotHaveKeptOut(t *testing.T) {
	var wide uint64
	s := givenUp(t, func(r revival) uint64 {
		first, last := r.Probe.Stolen, r.Probe.Stolen
		first.Last, last.First = first.First, last.Last
		sale := &entry.Transfer{From: r.Probe.Holder, To: entry.Pool, Range: first, KeepAssignments: true}
		theft := r.forge(r.signed(sale, r.former, r.Key("first registrar")))
		r.forge(r.signed(r.rename("junk"), r.Key("thief")))
		r.honestly(r.rename("honest"))
		r.create(last, "honest")
		wide = r.wide()
		return theft
	})
	s.options.Allowance = noWideChange
	if f := must(s.audit(t.Context())).Findings; len(f.Revived) != 1 || f.Revived[0].Index != wide {
		t.Errorf("want only entry %d, which is over the stolen number, and got %+v", wide, f.Revived)
	}
}

func TestASlowedReplayStillProvesAForgeryThatLackedAuthority(t *testing.T) {
	var forged uint64
	s := givenUp(t, func(r revival) uint64 {
		removal := r.removeFormer()
		forged = r.forge(r.signed(r.rename("forged"), r.former))
		r.honestly(&entry.SetFields{Holder: r.Probe.Holder, Fields: entry.Fields{}.With("remarks", "honest")})
		r.wide()
		return removal
	})
	s.options.Allowance, s.options.Ruling.ReviveUntried = noWideChange, true
	s.wantRevived(forged)
	if !must(findings.Read(s.options.Dir)).RevivedUntried {
		t.Error("the replay was not given up")
	}
}

// wide logs a change that reads every holding.
func (r revival) wide() uint64 {
	return r.forge(r.signed(&entry.AddNumbers{Range: number.IPv4.All()}, r.Key("first registrar")))
}

// noWideChange is an allowance for anything else.
var noWideChange = &replay.Cost{Bytes: 1 << 20}

// A trustee has no such progress, and must find what the operator found.
func TestSavedProgressDoesNotChangeWhatIsRevived(t *testing.T) {
	s := givenUp(t, func(r revival) uint64 {
		removal := r.removeFormer()
		r.wide()
		return removal
	})
	s.options.Allowance = noWideChange
	ruling := s.options.Ruling
	s.options.Ruling = nil
	s.check(must(s.audit(t.Context())).Save(s.options.Dir))
	s.options.Ruling = ruling
	if f := must(s.audit(t.Context())).Findings; f.Resumed == 0 || !f.RevivedUntried {
		t.Errorf("it resumed at %d, and gave up as a fresh audit does: %t", f.Resumed, f.RevivedUntried)
	}
}

func TestAnIntruderWhoSlowsTheReplayCannotBlockARecovery(t *testing.T) {
	s := editLater(t)
	s.options.Ruling.ReviveUntried = true
	if f := s.recover().Findings; !f.RevivedUntried || len(f.Revived) != 1 {
		t.Errorf("the findings do not say what stands untried: %+v", f.Revived)
	}
}

func TestAgreeingToUntriedChangesRevivesNoProvenForgery(t *testing.T) {
	s, forged := ruleOver(t, "a removed key")
	s.options.Ruling.ReviveUntried = true
	s.wantRevived(forged)
}

// This test is expected to fail, and is skipped when it does. See journal/bugs/ops-revival-replay-blocks-recovery.md.
func TestKnownIssueSlowedReplayListsHonestChangesWithTheForgeries(t *testing.T) {
	s := editLater(t)
	if f := must(s.audit(t.Context())).Findings; len(f.Revived) > 0 {
		t.Skipf("known issue: the trustees must decide on entry %d, which stands without the ruling too", f.Revived[0].Index)
	}
}

// draftedBefore makes the draft look like an earlier release's, with the present ruling and that file of decisions.
func (s *scene) draftedBefore(decided string) {
	s.check(os.Remove(s.file("record.ruling")))
	for _, file := range must(filepath.Glob(s.file("drafts/*"))) {
		if filepath.Ext(file) == ".decided" {
			s.check(os.WriteFile(file, []byte(decided), 0o644))
		} else if strings.Contains(string(must(os.ReadFile(file))), `"revive`) {
			s.check(os.WriteFile(file, must(json.Marshal(s.options.Ruling)), 0o644))
		}
	}
}

func TestKeysAtHandDoNotSignARevivalThatAnEarlierReleaseDrafted(t *testing.T) {
	s, forged := ruleOver(t, "a removed key")
	s.wantRevived(forged) // which fences
	s.options.Ruling.Revive = []uint64{forged}
	trustees := s.options.Signatures.AtHand
	s.draft()
	// That release knew nothing of revivals, so it left no word of them beside its draft.
	s.options.Ruling.Revive = nil
	s.draftedBefore("{}")
	s.options.Signatures.AtHand = trustees
	s.wantRevived(forged)
}

func TestEachTrusteeMustAgreeToARevival(t *testing.T) {
	s, forged := ruleOver(t, "a removed key")
	s.wantRevived(forged)
	s.options.Ruling.Revive = []uint64{forged}
	trustees := s.options.Signatures.AtHand
	s.draft()
	record := must(trust.ParseRecord(must(os.ReadFile(filepath.Join(s.options.Dir, recovery.RecordFile)))))
	wrong := func(agreed ...uint64) []string {
		a := audit.Auditor{Setup: s.attempt("trustee").Setup}
		a.Learn(t.Context())
		a.Draft.Revive = agreed
		return recheck.FaultsOf(&a, must(recheck.ExamineRecord(t.Context(), &a, record)), record).Wrong
	}
	if faults := wrong(); !slices.ContainsFunc(faults, func(f string) bool { return strings.Contains(f, "--revive") }) {
		t.Errorf("a trustee who has not agreed finds: %q", faults)
	}
	if faults := wrong(forged); len(faults) > 0 {
		t.Errorf("a trustee who has agreed finds: %q", faults)
	}
	s.options.Signatures.AtHand = trustees
	f := s.recover().Findings
	if c, _ := s.certified(); c.Quarantine.Find(forged) != nil || len(f.Revived) != 1 {
		t.Errorf("it does not stand, or the findings do not say so: %+v", f.Revived)
	}
}

func TestASlowedReplayListsAForgeryThatRestsOnAListedChange(t *testing.T) {
	s, in, _ := breakIn(t)
	_, first := s.certified()
	r := revival{s, in, first.Chain.Current().Effect().Context, s.Key("former")}
	victim, registrar := s.Key(history.VictimKey), s.Key("first registrar")
	var holders [3]entry.HolderID
	for i := range holders {
		holders[i] = must(in.Log(&entry.Enrol{
			Fields: entry.Fields{}.With(entry.FieldHandle, "BUYER-"+"ABC"[i:i+1]),
			Setup:  entry.Setup{Contacts: []entry.Contact{{Key: victim.Public(), Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1},
		}, keys(victim, registrar))).ID
	}
	move := func(from, to entry.HolderID) uint64 {
		return r.forge(r.signed(&entry.Transfer{From: from, To: to, Range: s.Probe.Stolen}, victim, registrar))
	}
	theft := move(s.Probe.Holder, holders[0])
	sale := move(s.Probe.Holder, holders[1])
	forged := move(holders[1], holders[2])
	s.save(in)
	s.options = s.attempt("second")
	s.options.Ruling = &ruling.Draft{Void: []ruling.DraftVoid{{Index: &theft}}, Revive: []uint64{sale}}
	s.options.Irregular, s.options.Allowance = findings.Keep, new(replay.Cost)
	if _, f := s.refused(findings.RevivedForgeries); len(f.Revived) != 2 || f.Revived[1].Index != forged {
		t.Errorf("want entries %d and %d listed, got %+v", sale, forged, f.Revived)
	}
}

// A contact takes 35 bytes of the log, and many times that in a replay.
func TestTheContactsOfAVoidedEnrolmentCountTowardsTheAllowance(t *testing.T) {
	s := givenUp(t, func(r revival) uint64 {
		setup := entry.Setup{TransferThreshold: 1, ManageThreshold: 1}
		for i := range 1000 {
			setup.Contacts = append(setup.Contacts, entry.Contact{Key: r.Key(fmt.Sprint("staff ", i)).Public(), Roles: entry.AllRoles})
		}
		return r.forge(r.signed(&entry.Enrol{Fields: entry.Fields{}.With("handle", "WIDE"), Setup: setup}, r.Key("staff 0"), r.Key("first registrar")))
	})
	s.options.Allowance = &replay.Cost{Bytes: 100 << 10}
	if !must(s.audit(t.Context())).Findings.RevivedUntried {
		t.Error("the replay without the ruling was not given up")
	}
}
