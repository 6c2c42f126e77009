package recovery_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/leads"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

func (l *sharedLog) sale(from, to int) *entry.Transfer {
	return &entry.Transfer{From: l.holders[from], To: l.holders[to], Range: blockOf(0)}
}

func (l *sharedLog) stolen(name string, from uint64) ruling.Draft {
	return ruling.Draft{Stolen: []ruling.DraftTheft{{Key: l.Key(name).Public(), From: &from}}}
}

// Each returns a change that is irregular under the ruling, and that must not be voided unasked.
var doubtfulChanges = map[string]func(*sharedLog) (uint64, ruling.Draft){
	"a stripped copy of a saved sale": func(l *sharedLog) (uint64, ruling.Draft) {
		whole := l.signed(l.sale(0, 1), l.Key("owner0"), l.Key("owner1"), l.registrar)
		stripped := l.round(l.signed(l.sale(0, 1), l.Key("owner0"), l.Key("owner1")), false)
		l.round(whole, false)
		return stripped.Index, ruling.Draft{}
	},
	"an approval by a clerk whose removal was hidden": func(l *sharedLog) (uint64, ruling.Draft) {
		l.admitted(l.contact(entry.Pool, "clerk"), l.registrar)
		l.round(l.signed(&entry.RemoveContact{Holder: entry.Pool, Key: l.Key("clerk").Public()}, l.registrar), true)
		return l.admitted(l.sale(0, 1), l.Key("owner0"), l.Key("owner1"), l.Key("clerk")).Index, ruling.Draft{}
	},
	"a handle that a hidden enrolment took": func(l *sharedLog) (uint64, ruling.Draft) {
		l.round(l.signed(l.enrolment("NEWCOMER", "thief"), l.Key("thief"), l.registrar), true)
		return l.admitted(l.enrolment("NEWCOMER", "newcomer"), l.Key("newcomer"), l.registrar).Index, ruling.Draft{}
	},
	"a claim that a fallen clerk approved": func(l *sharedLog) (uint64, ruling.Draft) {
		custodian := l.Key("custodian")
		l.admitted(setting(entry.Pool, fields.CustodianKeys, custodian.Public().String()), l.ordered()...)
		enrol := l.enrolment("WARD", "custodian")
		enrol.Fields = append(entry.Fields{}.With(fields.Custody, fields.CustodyMark(custodian.Public())), enrol.Fields...)
		ward := l.admitted(enrol, custodian, l.registrar).ID
		hired := l.admitted(l.contact(entry.Pool, "clerk"), l.registrar)
		return l.admitted(l.contact(ward, "member"), custodian, l.Key("clerk")).Index, l.stolen("first registrar", hired.Index)
	},
	"a record that is written again after a voided sale": func(l *sharedLog) (uint64, ruling.Draft) {
		write := func(prefix string) uint64 {
			return l.admitted(creation(l.holders[0], entry.KindHolding, blockOf(0), bulkyFields(prefix).WithMergeFlag()), l.Key("owner0")).Index
		}
		write("note")
		robbery := l.admitted(l.sale(0, 1), l.Key("owner0"), l.Key("owner1"), l.registrar)
		l.admitted(l.sale(1, 0), l.ordered(l.Key("owner0"))...)
		return write("text"), voiding(robbery.Index)
	},
	"an edit of a record whose many parts a voided sale had dropped": func(l *sharedLog) (uint64, ruling.Draft) {
		owner, note := l.Key("owner0"), entry.Fields{}.With("remarks", "x")
		split := func(address int) uint64 {
			edit := creation(l.holders[0], entry.KindHolding, blockOf(0), note)
			edit.Action, edit.Addresses = entry.CodeEditRecord, must(number.Parse(fmt.Sprint("240.18.0.", address)))
			return l.admitted(edit, owner).Index
		}
		l.admitted(creation(l.holders[0], entry.KindHolding, blockOf(0), bulkyFields("note")), owner)
		for _, address := range []int{1, 3, 5} {
			split(address)
		}
		robbery := l.admitted(l.sale(0, 1), owner, l.Key("owner1"), l.registrar)
		l.admitted(l.sale(1, 0), l.ordered(owner)...)
		l.admitted(creation(l.holders[0], entry.KindHolding, blockOf(0), entry.Fields{}.With("descr", "x").WithMergeFlag()), owner)
		return split(7), voiding(robbery.Index)
	},
}

func TestVoidLeavesToTheTrusteesWhatAMemberMayHaveSaved(t *testing.T) {
	for name, plant := range doubtfulChanges {
		t.Run(name, func(t *testing.T) {
			l := newSharedLog(t)
			index, draft := plant(l)
			l.show(l.truth)
			l.save(l.in)
			draft.Irregular = findings.Void
			f := l.examine(draft, nil)
			if len(f.Irregular) != 1 || f.Irregular[0].Index != index || !f.Irregular[0].Doubtful || f.Skipped(index) != nil || f.Refusal == nil {
				t.Errorf("want entry %d left undecided, and got %+v, with the refusal %v", index, f.Irregulars, f.Refusal)
			}
		})
	}
}

func TestARulingHidesNoChangeThatWasIrregularWhenItWasLogged(t *testing.T) {
	l := newSharedLog(t)
	demand := l.admitted(setting(l.holders[0], routes.FieldThreshold, "2"), l.Key("owner0"), l.Key("second"))
	route := l.round(l.signed(creation(l.holders[0], entry.KindHolding, blockOf(0), entry.Fields{}.With("route-as1", "max-length 24")), l.Key("second")), false)
	l.save(l.in)
	draft := voiding(demand.Index)
	if f := l.examine(draft, nil); !lists(f.Irregular, route.Index) || f.Irregulars.Kinds[rules.TooFewKeys] != 1 || f.Refusal == nil {
		t.Errorf("the irregular changes are %+v, and the refusal is %v", f.Irregulars, f.Refusal)
	}
	draft.Irregular = findings.Void
	for _, draft.VoidIrregular = range []*rules.Stretch{nil, {First: demand.Index, End: route.Index + 1}} {
		if f := l.examine(draft, nil); f.Skipped(route.Index) == nil || f.Irregulars.Voided != 1 || f.Refusal != nil {
			t.Errorf("with the stretch %v, the irregular changes are %+v, and the refusal is %v", draft.VoidIrregular, f.Irregulars, f.Refusal)
		}
	}
}

func TestADecoyExcusesOnlyARecordWithNothingElseAgainstIt(t *testing.T) {
	l := newSharedLog(t)
	thief, key := l.holders[0], l.Key("owner0")
	l.round(l.signed(&entry.Transfer{From: entry.Pool, To: thief, Range: number.IPv4.All()}, key), false)
	start := func(kind entry.Kind, last string, written entry.Fields) {
		l.round(l.signed(creation(thief, kind, must(number.Parse("240.18.0.0-"+last)), written), key), false)
	}
	start(entry.KindAssignment, "240.18.1.1", entry.Fields{}.With("descr", "ordinary"))
	start(entry.KindAssignment, "240.18.1.2", slices.Concat(bulkyFields("note"), bulkyFields("text")))
	start(entry.KindAssignment, "240.18.1.3", entry.Fields{}.With("status", "LEGACY"))
	start(entry.KindHolding, "240.18.1.4", entry.Fields{}.With("country", "AQ"))
	l.save(l.in)
	var got []rules.Irregularity
	for _, c := range l.examine(ruling.Draft{}, nil).Irregular {
		got = append(got, c.Irregular)
	}
	if want := []rules.Irregularity{rules.TooLarge, rules.FalseClaim, rules.UnapprovedFact}; !slices.Equal(got, want) {
		t.Errorf("it lists %v, not %v", got, want)
	}
}

func TestARecordThatAStolenKeyApprovedIsListedForReview(t *testing.T) {
	l := newSharedLog(t)
	fact := l.admitted(creation(l.holders[0], entry.KindHolding, blockOf(0), entry.Fields{}.With("country", "US")), l.Key("owner0"), l.registrar)
	l.save(l.in)
	if c := l.examine(l.stolen("first registrar", fact.Index), nil).Reviewed(fact.Index); c == nil || !c.StolenApproval {
		t.Errorf("it is reviewed as %+v", c)
	}
}

func TestKeepCoversNoChangeThatWasLoggedAfterTheTrusteesReadTheList(t *testing.T) {
	l := newSharedLog(t)
	unapproved := func(handle string) uint64 {
		defer l.save(l.in)
		return l.round(l.signed(l.enrolment(handle, "thief"), l.Key("thief")), false).Index
	}
	unapproved("READ")
	l.purpose = audit.ForOperator
	l.examine(ruling.Draft{}, nil)
	unread := unapproved("UNREAD")
	l.options.Ruling, l.options.Irregular = nil, findings.Keep
	_, f := l.refused(findings.UndecidedIrregular)
	if len(f.Irregular) != 2 || f.Irregular[0].Decision != findings.Keep || f.Irregular[1].Index != unread || f.Irregular[1].Decision != "" {
		t.Fatalf("the irregular changes are %+v", f.Irregulars)
	}
	if l.fencedAgain() {
		t.Error("the refusal came after the fence")
	}
	if kept := l.recover().Record.KeptIrregular; kept != 2 {
		t.Errorf("once both have been listed, the record keeps %d", kept)
	}
}

func (l *sharedLog) unapprovedSale() *entry.Change {
	return l.signed(l.sale(0, 1), l.Key("owner0"), l.Key("owner1"))
}

func TestKeepCoversNoChangeThatTheLastListLeftOutOrNobodyRead(t *testing.T) {
	for name, look := range map[string]func(*sharedLog, uint64){
		"a ruling took it": func(l *sharedLog, theft uint64) { l.examine(l.stolen("owner0", theft), nil) },
		"a monitor listed it": func(l *sharedLog, _ uint64) {
			l.purpose = audit.ForMonitor
			l.examine(ruling.Draft{}, nil)
		},
		"a question about a ruling met it": func(l *sharedLog, _ uint64) {
			l.purpose = audit.ForQuestion
			l.examine(ruling.Draft{}, nil)
		},
		"a recovery met it, and was refused for a slip": func(l *sharedLog, _ uint64) {
			l.options.Ruling, l.options.Irregular = l.barring("typo", false), findings.Keep
			_, _ = l.refused(findings.UnmatchedRuling)
		},
		"the directory is new": func(l *sharedLog, _ uint64) { l.options.Dir = l.TempDir() },
	} {
		t.Run(name, func(t *testing.T) {
			l := newSharedLog(t)
			theft := l.round(l.unapprovedSale(), false)
			l.save(l.in)
			l.purpose = audit.ForOperator
			look(l, theft.Index)
			l.ruleInstead(new(ruling.Draft))
			l.options.Irregular = findings.Keep
			if _, f := l.refused(findings.UndecidedIrregular); !lists(f.Irregular, theft.Index) || l.fencedAgain() {
				t.Errorf("the refusal lists %+v; fenced: %t", f.Irregulars, l.fencedAgain())
			}
			if kept := l.recover().Record.KeptIrregular; kept != 1 {
				t.Errorf("once it has been listed, the record keeps %d", kept)
			}
		})
	}
}

func TestKeepPutsNoProvenChangeInDoubt(t *testing.T) {
	l := newSharedLog(t)
	l.round(l.unapprovedSale(), false)
	l.save(l.in)
	l.options.Ruling = &ruling.Draft{Irregular: findings.Keep}
	for _, purposes := range [][]audit.Purpose{{audit.ForOperator, audit.BeforeFence, audit.ForTrustee}, {audit.ForTrustee, audit.ForTrustee}, {audit.BeforeFence}} {
		l.options.Dir = t.TempDir()
		for _, l.purpose = range purposes {
			if c := must(l.audit(t.Context())).Findings.Irregular[0]; c.Doubtful {
				t.Errorf("for purpose %d of %d, its doubt is %s", l.purpose, purposes, c.Doubt)
			}
		}
	}
}

func TestASecondCopyHidesNoTheftFromTheLeads(t *testing.T) {
	l := newSharedLog(t)
	sale := l.unapprovedSale()
	theft := l.round(sale, false)
	l.round(sale, false)
	l.save(l.in)
	if start := leads.Start(explain.NewCase(l.examine(ruling.Draft{}, nil))); start != theft.Index {
		t.Errorf("the leads start at entry %d, and the theft is entry %d", start, theft.Index)
	}
}

func TestACopyOfAChangeThatMayBeHonestMakesNoLeadOfIt(t *testing.T) {
	l := newSharedLog(t)
	claim, draft := doubtfulChanges["a claim that a fallen clerk approved"](l)
	last := l.logged[len(l.logged)-1]
	again := &entry.Change{Context: last.Context, Stamp: last.Stamp, Op: last.Op}
	again.Sign(l.Key("custodian"))
	l.round(again, false)
	l.save(l.in)
	f := l.examine(draft, nil)
	if i := slices.IndexFunc(f.Irregular, func(c findings.Change) bool { return c.Index == claim }); i < 0 || f.Irregular[i].Doubt != findings.DoubtRuling {
		t.Errorf("the leads follow a later-copy, and the changes are %+v", f.Irregular)
	}
}

func TestVoidingAStrippedCopyTakesTheSignedOneOnlyIfThatIsNamedToo(t *testing.T) {
	l := newSharedLog(t)
	stripped, _ := doubtfulChanges["a stripped copy of a saved sale"](l)
	l.save(l.in)
	draft, signed := voiding(stripped), l.logged[len(l.logged)-1].Index
	if f := l.examine(draft, nil); f.Refusal == nil || !strings.Contains(f.Refusal.Reason, fmt.Sprint(signed)) {
		t.Errorf("entry %d falls too, with the refusal %v", signed, f.Refusal)
	}
	draft.AddVoids(rules.Void{Index: signed})
	if f := l.examine(draft, nil); f.Refusal != nil {
		t.Errorf("both are named: %v", f.Refusal)
	}
	if f := l.examine(ruling.Draft{VoidIrregular: &rules.Stretch{First: stripped, End: stripped + 1}, Revive: []uint64{signed}}, nil); f.Refusal != nil || f.Skipped(signed) != nil {
		t.Errorf("a stretch does not spare the signed sale: %v", f.Refusal)
	}
}

func TestAnOrderThatGivesTheCustodianAMembersHolderIsListed(t *testing.T) {
	l := newSharedLog(t)
	trustees, custodian := l.ordered(), l.Key("custodian").Public()
	l.admitted(setting(entry.Pool, fields.CustodianKeys, custodian.String()), trustees...)
	bind := &entry.BindKeys{Bindings: []entry.Binding{{Holder: l.holders[0]}, {Holder: l.holders[0], Key: custodian}}}
	want := []uint64{l.round(l.signed(bind, trustees...), false).Index, l.round(l.signed(l.contact(l.holders[1], "custodian"), trustees...), false).Index}
	l.admitted(l.contact(l.holders[2], "heir"), trustees...)
	l.save(l.in)
	var got []uint64
	for _, c := range l.examine(ruling.Draft{}, nil).Irregular {
		if got = append(got, c.Index); !c.Doubtful {
			t.Errorf("entry %d would be voided unasked", c.Index)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("it lists entries %v, not %v", got, want)
	}
}

func TestKeepInANewDirectoryIsRefusedBeforeAnyTrusteeSigns(t *testing.T) {
	l := newSharedLog(t)
	l.round(l.unapprovedSale(), false)
	l.save(l.in)
	l.options.Dir, l.options.Irregular, l.options.Signatures.AtHand = t.TempDir(), findings.Keep, nil
	_, _ = l.refused(findings.UndecidedIrregular)
}

func TestKeepCoversNoChangeAtAnIndexThatWasShownOfAnotherBranch(t *testing.T) {
	l := newSharedLog(t)
	l.round(l.unapprovedSale(), false)
	l.save(l.in)
	other := l.examine(ruling.Draft{}, nil)
	other.Head.Root[0]++
	other.Irregular[0].ID[0]++
	l.check(other.NoteShown(l.options.Dir))
	l.options.Ruling, l.options.Irregular = nil, findings.Keep
	_, _ = l.refused(findings.UndecidedIrregular)
}

func TestATrusteesCheckRefusesARulingThatVoidsOnlyAStrippedCopy(t *testing.T) {
	l := newSharedLog(t)
	stripped, _ := doubtfulChanges["a stripped copy of a saved sale"](l)
	l.save(l.in)
	signed := l.logged[len(l.logged)-1].Index
	l.options.Ruling = new(voiding(stripped))
	l.options.Ruling.AddVoids(rules.Void{Index: signed})
	l.draft()
	wrong := func(record trust.Record) string {
		a := l.auditor()
		a.Dir = t.TempDir()
		a.Learn(t.Context())
		return strings.Join(must(recheck.Decide(t.Context(), &a, &record)).Wrong(), "; ")
	}
	record := *must(trust.ParseRecord(must(os.ReadFile(l.file(recovery.RecordFile)))))
	if said := wrong(record); said != "" {
		t.Fatalf("both are named: %s", said)
	}
	record.Ruling.Void = record.Ruling.Void[:1]
	if said := wrong(record); !strings.Contains(said, fmt.Sprint("entry ", signed)) {
		t.Errorf("entry %d falls unnamed, and the check says %q", signed, said)
	}
}
