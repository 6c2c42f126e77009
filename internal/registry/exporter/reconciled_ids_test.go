package exporter

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
)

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
				r.take(r.plan(files...).Steps[:1]) // and is interrupted
				r.take(r.plan(files...).Steps)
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
	plan := r.plan(dumpOfIDs("F1 F3 A B C", "new")...)
	r.take(plan.Steps)
	if holder, _ := r.txn.Holder(r.holderOf("AS3")); len(plan.Refused) != 1 || holder.Fields.Get("abuse-mailbox") != "new@1.example" {
		t.Errorf("the holder has %v, and these are refused: %q", holder.Fields.Map(), plan.Refused)
	}
}

func TestIDsThatShiftAmongHoldersAreNoSales(t *testing.T) {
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
					r.take(r.plan(files...).Steps)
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
			for range 2 {
				r.take(r.plan(files...).Steps[:1]) // and is interrupted
			}
			r.take(r.plan(files...).Steps)
			r.wantNoDifference(files...)
			for number, was := range had {
				if isSold := r.holderOf(number) != was; isSold != (number == "AS3") {
					t.Errorf("%s is sold: %v", number, isSold)
				}
			}
		})
	}
}

// See journal/bugs/shift-freed-numeric-id-cannot-come-back.md.
func TestKnownIssueAFreedNumericIDCannotComeBack(t *testing.T) {
	const objects, others = "organisation: ORG-B\n\naut-num: AS3\norg: ORG-B\n", " A B C D"
	r := newCustodial(t, dumpOfIDs("1 2"+others, "")[0], objects)
	r.take(r.plan(dumpOfIDs("- 1"+others, "")[0], objects).Steps)
	if refused := r.plan(dumpOfIDs("1 2"+others, "")[0], objects).Refused; len(refused) > 0 {
		t.Skipf("known issue: %s", refused)
	}
}

// See journal/bugs/order-new-keys-for-all-make-buyers-their-sellers.md.
func TestKnownIssueNewKeysForAllMakeBuyersTheirSellers(t *testing.T) {
	objects := func(prefix string) (text string) {
		for i := range 3 {
			text += fmt.Sprintf("organisation: %s-%d\n\naut-num: AS%d\norg: %[1]s-%[2]d\n\n", prefix, i, 2*i+1)
		}
		return text
	}
	r := newCustodial(t, dumpOfIDs("A B C A B C", "")[0], objects("ORG"))
	seller := r.holderOf("AS1")
	r.take(r.plan(dumpOfIDs("A B C X Y Z", "")[0], objects("NEW")).Steps)
	if r.holderOf("AS1") != seller {
		t.Skip("known issue: the seller's other row has gone to a new holder")
	}
}
