package exporter

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/reconcile"
	"meridian.example/cadastre/internal/testenv"
)

// answering returns the answers of an operator who gives one word for all of each kind, in pairs such as "new-id same".
func answering(before *reconcile.Answers, open reconcile.Questions, pairs string) *reconcile.Answers {
	file := string(before.Marshal(open))
	for pair := range slices.Chunk(strings.Fields(pairs), 2) {
		file = strings.Replace(file, "? "+pair[0]+" all", pair[1]+" "+pair[0]+" all", 1)
	}
	return must(reconcile.ParseAnswers([]byte(file)))
}

// These are the answers for a database whose ids never pass to another holder, and for one in which only the ids change.
const (
	stableIDs   = "new-id sold kept-date sold reused-id same new-key same moved-key new"
	shiftingIDs = "new-id same kept-date sold reused-id new new-key sold moved-key same"
)

// planAnswering answers the questions that a first run leaves.
func (r *registry) planAnswering(pairs string, options importer.Options, texts ...string) *reconcile.Plan {
	r.t.Helper()
	plan, err := r.tryPlan(options, reconcile.Choices{}, texts...)
	if open, ok := errors.AsType[reconcile.Questions](err); ok {
		plan, err = r.tryPlan(options, reconcile.Choices{Answers: answering(nil, open, pairs)}, texts...)
	}
	r.check(err)
	return plan
}

func (r *registry) planShifted(texts ...string) *reconcile.Plan {
	r.t.Helper()
	return r.planAnswering(shiftingIDs, importer.Options{}, texts...)
}

// wantQuestions requires that the files stop a run, with so many questions of each kind.
func (r *registry) wantQuestions(counts string, answers *reconcile.Answers, texts ...string) []reconcile.Question {
	r.t.Helper()
	_, err := r.tryPlan(importer.Options{}, reconcile.Choices{Answers: answers}, texts...)
	open, ok := errors.AsType[reconcile.Questions](err)
	if !ok || !strings.Contains(err.Error(), "("+counts+")") {
		r.t.Fatalf("got %v, want %s", err, counts)
	}
	return open
}

func (r *registry) takeAnswered(answers *reconcile.Answers, texts ...string) {
	r.t.Helper()
	r.take(must(r.tryPlan(importer.Options{}, reconcile.Choices{Answers: answers}, texts...)).Steps)
	r.wantRows(texts[0])
	r.wantNoDifference(texts...)
}

// dumpOfIDs gives the nth AS number to the nth id, or to nobody for "-". With a mailbox, each has an organisation.
func dumpOfIDs(ids, mailbox string) []string {
	var rows []string
	var objects strings.Builder
	for i, id := range strings.Fields(ids) {
		if id == "-" {
			rows = append(rows, fmt.Sprintf("asn|%d|1||available|", 2*i+1))
			continue
		}
		rows = append(rows, fmt.Sprintf("asn|%d|1|202001%02d|allocated|%s", 2*i+1, i+1, id))
		fmt.Fprintf(&objects, "aut-num: AS%d\norg: ORG-%d\n\norganisation: ORG-%[2]d\nabuse-mailbox: %s@%[2]d.example\n\n", 2*i+1, i, mailbox)
	}
	if mailbox == "" {
		return []string{delegatedFile(rows...)}
	}
	return []string{delegatedFile(rows...), objects.String()}
}

func TestAHolderFollowsTheDumpWhoeverHadItsID(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for name, history := range map[string][]string{
		"of a holder that left":      {"F1 F2", "- F2", "- F1", "F3 F1", "F1 F2"},
		"of one that is leaving":     {"F1 F2", "- F1"},
		"exchanged":                  {"F1 F2", "F2 F1", "F1 F2"},
		"among enrolled holders":     {"- -", "F1 F2", "- F2", "- F1"},
		"of an enrolled holder":      {"- F2", "F1 F2", "- F1"},
		"for an enrolled holder":     {"F1 -", "F1 F2", "- F1"},
		"a number":                   {"1 2", "- 1", "- F2", "- 3"},
		"an imported key of another": {"F1 F2", "- F2", "- ORG-0"},
	} {
		t.Run(name, func(t *testing.T) {
			const others = " A B C D"
			files := dumpOfIDs(history[0]+others, "first")
			r := newCustodial(t, files...)
			for n, ids := range history[1:] {
				was, mailbox := r.holderOf("AS3"), fmt.Sprint("box", n)
				files = dumpOfIDs(ids+others, mailbox)
				r.take(r.planShifted(files...).Steps[:1]) // and is interrupted
				r.take(r.planShifted(files...).Steps)
				r.wantRows(files[0])
				r.wantNoDifference(files...)
				id := r.holderOf("AS3")
				if holder, _ := r.txn.Holder(id); was != entry.Pool && was != id || holder.Fields.Get("abuse-mailbox") != mailbox+"@1.example" {
					t.Errorf("%s: AS3 has the holder %v", ids, holder.Fields.Map())
				}
				for _, named := range r.txn.HoldersByHandle(strings.Fields(ids)[1]) {
					if named != id {
						t.Errorf("%s: the id is the handle of %s", ids, named)
					}
				}
			}
			r.claim(r.holderOf("AS3"))
			r.wantRows(files[0])
			r.wantNoDifference(files...)
		})
	}
}

func TestAnIDThatIsAMembersHandleHoldsUpNoOtherField(t *testing.T) {
	r := newCustodial(t, dumpOfIDs("F1 F2 A B C", "old")...)
	member := r.holderOf("AS1")
	r.claim(member)
	r.do(&entry.SetFields{Holder: member, Fields: entry.Fields{}.With(entry.FieldHandle, "F3")}, "alice", "registrar")
	plan := r.planShifted(dumpOfIDs("F1 F3 A B C", "new")...)
	r.take(plan.Steps)
	if holder, _ := r.txn.Holder(r.holderOf("AS3")); len(plan.Refused) != 1 || holder.Fields.Get("abuse-mailbox") != "new@1.example" {
		t.Errorf("the holder has %v, and these are refused: %q", holder.Fields.Map(), plan.Refused)
	}
}

func TestIDsThatShiftAmongHoldersAreNoSales(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for name, history := range map[string][]string{
		"one leaves":            {"1 2 3 4 5 6", "1 - 2 3 4 5"},
		"one joins":             {"1 - 2 3 4 5", "1 2 3 4 5 6"},
		"one joins after":       {"1 2 3 4 5 6 -", "- 1 2 3 4 5 -", "- 1 2 3 4 5 6"},
		"all are sorted afresh": {"1 2 3 4 5 6", "6 5 4 3 2 1"},
	} {
		for _, mailbox := range []string{"", "abuse"} {
			t.Run(name+" "+mailbox, func(t *testing.T) {
				r := newCustodial(t, dumpOfIDs(history[0], mailbox)...)
				for _, ids := range history[1:] {
					files, had := dumpOfIDs(ids, mailbox), map[entry.HolderID]int{}
					for i := range strings.Fields(ids) {
						had[r.holderOf(fmt.Sprint("AS", 2*i+1))] = i
					}
					delete(had, entry.Pool)
					r.take(r.planShifted(files...).Steps)
					r.wantRows(files[0])
					r.wantNoDifference(files...)
					for i, id := range strings.Fields(ids) {
						holder := r.holderOf(fmt.Sprint("AS", 2*i+1))
						if at, isOld := had[holder]; isOld && at != i || (holder == entry.Pool) != (id == "-") {
							t.Errorf("%s: row %d has the holder of row %d", ids, i, at)
						}
						if id == "-" {
							continue
						}
						for old, at := range had {
							if at == i && old != holder {
								t.Errorf("%s: row %d is sold", ids, i)
							}
						}
					}
				}
			})
		}
	}
}

// countedDump gives the nth AS number to the nth name, and counts the holders in the order of their first rows.
func countedDump(names, buyersDate string, withOrganisations bool) []string {
	var rows []string
	var objects strings.Builder
	ids := map[string]int{}
	for i, name := range strings.Fields(names) {
		if ids[name] == 0 {
			ids[name] = len(ids) + 1
			fmt.Fprintf(&objects, "organisation: ORG-%s\n\n", name)
		}
		date := "20200101"
		if name == "BUYER" {
			date = buyersDate
		}
		rows = append(rows, fmt.Sprintf("asn|%d|1|%s|allocated|F%d", 2*i+1, date, ids[name]))
		fmt.Fprintf(&objects, "aut-num: AS%d\norg: ORG-%s\n\n", 2*i+1, name)
	}
	if !withOrganisations {
		return []string{delegatedFile(rows...)}
	}
	return []string{delegatedFile(rows...), objects.String()}
}

func TestABuyerThatGetsItsSellersIDIsAnotherHolder(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		after, buyersDate string
		withOrganisations bool
	}{
		"the others shift":       {"A BUYER B C D E F G", "20230101", true},
		"the date is kept":       {"A BUYER B C D E F G", "20200101", true},
		"with no organisations":  {"A BUYER B C D E F G", "20230101", false},
		"only the seller shifts": {"A BUYER C D E F G B", "20230101", true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCustodial(t, countedDump(strings.Replace(c.after, "BUYER", "B", 1), "", c.withOrganisations)...)
			had := map[string]entry.HolderID{}
			for i := range strings.Fields(c.after) {
				number := fmt.Sprint("AS", 2*i+1)
				had[number] = r.holderOf(number)
			}
			files := countedDump(c.after, c.buyersDate, c.withOrganisations)
			// The same answers serve each run that goes on from one that was cut short.
			_, err := r.tryPlan(importer.Options{}, reconcile.Choices{}, files...)
			open, _ := errors.AsType[reconcile.Questions](err)
			answers := answering(nil, open, shiftingIDs)
			r.take(must(r.tryPlan(importer.Options{}, reconcile.Choices{Answers: answers}, files...)).Steps[:1])
			r.takeAnswered(answers, files...)
			for number, was := range had {
				if isSold := r.holderOf(number) != was; isSold != (number == "AS3") {
					t.Errorf("%s is sold: %v", number, isSold)
				}
			}
		})
	}
}

func TestAFreedNumericIDComesBack(t *testing.T) {
	const objects, others = "organisation: ORG-B\n\naut-num: AS3\norg: ORG-B\n", " A B C D"
	first := dumpOfIDs("1 2"+others, "")[0]
	r := newCustodial(t, first, objects)
	was := r.holderOf("AS1")
	r.take(r.planShifted(dumpOfIDs("- 1"+others, "")[0], objects).Steps)
	open := r.wantQuestions("2 reused-id", nil, first, objects)
	open = slices.DeleteFunc(open, func(q reconcile.Question) bool { return !strings.Contains(q.About, "no numbers") })
	answers := answering(nil, open, "reused-id same")
	r.takeAnswered(answering(answers, r.wantQuestions("1 reused-id", answers, first, objects), "reused-id new"), first, objects)
	if r.holderOf("AS1") != was {
		t.Error("the holder that came back is another")
	}
}

func TestNewKeysForAllDoNotMakeBuyersTheirSellers(t *testing.T) {
	objects := func(prefix string) (text string) {
		for i := range 3 {
			text += fmt.Sprintf("organisation: %s-%d\n\naut-num: AS%d\norg: %[1]s-%[2]d\n\n", prefix, i, 2*i+1)
		}
		return text
	}
	r := newCustodial(t, dumpOfIDs("A B C A B C", "")[0], objects("ORG"))
	seller, later := r.holderOf("AS1"), []string{dumpOfIDs("A B C X Y Z", "")[0], objects("NEW")}
	r.takeAnswered(answering(nil, r.wantQuestions("3 kept-date, 3 new-key", nil, later...), "kept-date sold new-key same"), later...)
	if r.holderOf("AS1") != seller || r.holderOf("AS7") == seller {
		t.Error("the buyer is taken for the seller")
	}
}

func TestOnlyTheOperatorTellsAFreshIDFromASale(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"freshB", "12345"} {
		for word, isSold := range map[string]bool{"same": false, "sold": true} {
			r, later := newCustodial(t, transitRows), strings.ReplaceAll(transitRows, "|B\n", "|"+id+"\n")
			r.takeAnswered(answering(nil, r.wantQuestions("1 new-id", nil, later), "new-id "+word), later)
			if sold := r.holderOf("AS2") != entry.ImportedHolder("B"); sold != isSold {
				t.Errorf("after the answer %s for %s, the row is sold: %t", word, id, sold)
			}
		}
	}
}

func TestANewcomerNeverBecomesTheHolderThatHadItsID(t *testing.T) {
	t.Parallel()
	for name, history := range map[string][]string{"after it left": {"X9 - A", "- - A", "- X9 A"}, "as it leaves": {"X9 - A", "- X9 A"}} {
		for _, mailbox := range []string{"", "abuse"} {
			t.Run(name+" "+mailbox, func(t *testing.T) {
				r := newCustodial(t, dumpOfIDs(history[0], mailbox)...)
				departed, last := r.holderOf("AS1"), len(history)-1
				for _, ids := range history[1:last] {
					r.takeAnswered(nil, dumpOfIDs(ids, mailbox)...)
				}
				files := dumpOfIDs(history[last], mailbox)
				r.takeAnswered(answering(nil, r.wantQuestions("1 reused-id", nil, files...), "reused-id new"), files...)
				if r.holderOf("AS3") == departed || slices.Contains(r.txn.HoldersByHandle("X9"), departed) {
					t.Error("a claim of the newcomer would take the holder that has left")
				}
			})
		}
	}
}

// A producer that counts its holders renumbers those after one that leaves.
func TestAFewIDsThatShiftGiveNoRowToANeighbour(t *testing.T) {
	dump := func(leaver int) string {
		var rows []string
		for i := range 200 {
			if id := i; i != leaver {
				if i > leaver {
					id--
				}
				rows = append(rows, fmt.Sprintf("asn|%d|1|20200101|allocated|F%d", 2*i+1, id))
			}
		}
		return delegatedFile(rows...)
	}
	r := newCustodial(t, dump(200))
	last := r.holderOf("AS399")
	r.takeAnswered(answering(nil, r.wantQuestions("8 new-id, 8 reused-id", nil, dump(191)), shiftingIDs), dump(191))
	if r.holderOf("AS399") != last {
		t.Error("the last row has gone to a neighbour")
	}
}

func TestAnAnswerServesNoOtherQuestion(t *testing.T) {
	r := newCustodial(t, dumpOfIDs("X9 - - A", "")...)
	r.takeAnswered(nil, dumpOfIDs("- - - A", "")...)
	back := dumpOfIDs("- X9 - A", "")
	answers := answering(nil, r.wantQuestions("1 reused-id", nil, back...), "reused-id same")
	r.wantQuestions("1 reused-id", answers, strings.Replace(back[0], "20200102", "20250102", 1))
	r.wantQuestions("1 reused-id", answers, back[0], "organisation: ORG-NEW\n\naut-num: AS3\norg: ORG-NEW\n")
	r.takeAnswered(answers, back...)
	r.takeAnswered(answers, dumpOfIDs("- - - A", "")...)
	r.wantQuestions("1 reused-id", answers, dumpOfIDs("- - X9 A", "")...)
}

func TestAnAnswerTakesNoHolderFromAnotherUnasked(t *testing.T) {
	r, merged := newCustodial(t, transitRows), strings.ReplaceAll(transitRows, "|B\n", "|A\n")
	answers := answering(nil, r.wantQuestions("1 kept-date", nil, merged), "kept-date same")
	answers = answering(answers, r.wantQuestions("1 new-key", answers, merged), "new-key same")
	if _, err := r.tryPlan(importer.Options{}, reconcile.Choices{Answers: answers}, merged); err == nil || !strings.Contains(err.Error(), "make two holders the same as one") {
		t.Errorf("got %v", err)
	}
}

func TestANewcomerIsEnrolledOnlyWithItsNumbers(t *testing.T) {
	later := strings.Replace(transitRows, "20200101|allocated|B", "20250101|allocated|NEW", 1)
	held, claimed := newCustodial(t, transitRows), newCustodial(t, transitRows)
	held.reconcileUnder(holdOn("AS2"), false, later)
	held.takeAnswered(nil, later)
	claimed.claim(entry.ImportedHolder("B"))
	if plan := claimed.plan(later); len(plan.Steps) > 0 || len(plan.Alarms) == 0 {
		t.Errorf("a member's row calls for %d changes, and raises %q", len(plan.Steps), plan.Alarms)
	}
}

func TestAHoldOnOneRowOfANewcomerHoldsBackNoOther(t *testing.T) {
	r, later := newCustodial(t, dumpOfIDs("- - A", "")...), dumpOfIDs("NEW NEW A", "")
	if r.reconcileUnder(holdOn("AS1"), false, later...); r.holderOf("AS1") != entry.Pool || r.holderOf("AS3") == entry.Pool {
		t.Error("it is not just the held row that waits")
	}
	r.takeAnswered(nil, later...)
}

func TestAKeyThatMovesToAnotherIDLeadsToNoFormerHolder(t *testing.T) {
	const organisation = "organisation: ORG-X\n\naut-num: %s\norg: ORG-X\n"
	for ids, questions := range map[string]string{"A B": "2 new-key, 1 moved-key", "- B": "1 new-key, 1 moved-key"} {
		r := newCustodial(t, dumpOfIDs("- B", "")...)
		r.takeAnswered(nil, dumpOfIDs("A B", "")[0], fmt.Sprintf(organisation, "AS1")) // which enrols A with the key as its handle
		former, later := r.holderOf("AS1"), []string{dumpOfIDs(ids, "")[0], fmt.Sprintf(organisation, "AS3")}
		r.takeAnswered(answering(nil, r.wantQuestions(questions, nil, later...), stableIDs), later...)
		if r.holderOf("AS3") != entry.ImportedHolder("B") || slices.Contains(r.txn.HoldersByHandle("ORG-X"), former) {
			t.Errorf("%s: the numbers have moved, or the key is still the former holder's handle", ids)
		}
	}
}

func TestASetStaysWithItsHolderAndNotWithItsID(t *testing.T) {
	const set = "as-set: AS-TRANSIT\nmembers: AS9\n"
	first := dumpOfIDs("A B", "")[0]
	for name, c := range map[string]struct {
		later, answers string
		sets           int
	}{
		"a new id":            {dumpOfIDs("C B", "")[0], "new-id same", 1},
		"a buyer with its id": {strings.Replace(first, "20200101", "20250101", 1), "reused-id new", 0},
	} {
		r := newCustodial(t, first, set+"owner-as: AS1\n")
		if r.take(r.planAnswering(c.answers, importer.Options{AcceptLoss: []string{"routing"}}, c.later, set).Steps); len(r.routing()) != c.sets {
			t.Errorf("%s: the sets are %q", name, r.routing())
		}
	}
}

func TestAnIDThatCannotBeAHandleIsGivenOutAnyNumberOfTimes(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"4", "x/y"} {
		dump := func(at int) []string {
			return dumpOfIDs("A "+strings.Repeat("- ", at)+id+strings.Repeat(" -", 3-at), "")
		}
		r := newCustodial(t, dump(0)...)
		for at := 1; at <= 3; at++ {
			r.take(r.planShifted(dump(at)...).Steps)
			r.wantRows(dump(at)[0])
			if named := r.txn.HoldersByHandle("ID-" + id); len(named) > 0 && named[0] != r.holderOf(fmt.Sprint("AS", 2*at+3)) {
				t.Errorf("a claim of ID-%s would take a holder that has left", id)
			}
		}
	}
}

func TestAnIDThatLooksMadeUpStaysItsHoldersHandle(t *testing.T) {
	r, later := newCustodial(t, dumpOfIDs("ID-4 -", "")...), dumpOfIDs("ID-4 4", "")
	r.takeAnswered(nil, later...)
	if !slices.Contains(r.txn.HoldersByHandle("ID-4"), r.holderOf("AS1")) {
		t.Error("the holder has lost its handle")
	}
}

func TestNoMemberCanStopARunWithAQuestion(t *testing.T) {
	files := dumpOfIDs("A B", "abuse")
	r := newCustodial(t, files...)
	member := r.holderOf("AS1")
	r.claim(member)
	r.do(&entry.SetFields{Holder: member, Fields: entry.Fields{}.With("organisation", "ORG-1")}, "alice")
	for _, later := range [][]string{files, {strings.Replace(files[0], "20200101", "20250101", 1)}} {
		if plan, err := r.tryPlan(importer.Options{}, reconcile.Choices{}, later...); err != nil || len(plan.Alarms) == 0 {
			t.Errorf("got %v, and want only an alarm", err)
		}
	}
}

// Taking it for the holder that has left would give that holder the key, by which the newcomer's rows later find it.
func TestAnOrganisationThatIsOnlyANameIsAskedAbout(t *testing.T) {
	r, later := newCustodial(t, dumpOfIDs("X9 A", "")...), dumpOfIDs("- A", "")[0]
	r.takeAnswered(nil, later)
	r.wantNoDifference(r.export("delegated", everything), r.export("rpsl", everything))
	r.wantQuestions("1 reused-id", nil, later, "organisation: X9\nsource: OTHER\n")
}
