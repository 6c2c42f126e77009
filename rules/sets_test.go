package rules_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

var editedID, _ = rules.SetIDOf(editedSet)

func newSetLeader(t *testing.T) *leader {
	l := newLeader(t).under(rules.SetsVersion)
	l.allocateSetOwner()
	return l
}

func (l *leader) draftSet(c rules.SetChange, signers ...sig.PublicKey) *rules.Act {
	op, err := c.Op(l.a)
	if err != nil {
		l.t.Fatal(err)
	}
	return l.draft(op, signers...)
}

func (l *leader) edit(action rules.SetAction, text string, signers ...sig.PublicKey) *rules.Act {
	return l.draftSet(rules.SetChange{Action: action, Name: editedSet, Text: text}, signers...)
}

// paged drafts a list change with one page for each text.
func (l *leader) paged(action rules.SetAction, name string, texts []string, signers ...sig.PublicKey) (list *rules.Act, pages []*rules.Act) {
	c := rules.SetChange{Action: action, Name: name}
	for _, text := range texts {
		c.Pages = append(c.Pages, rules.PageHash(text))
	}
	list = l.draftSet(c, signers...)
	for _, text := range texts {
		pages = append(pages, l.draftSet(rules.SetChange{Action: rules.SetPage, Name: name, Text: text, For: list.ID}, signers...))
	}
	return list, pages
}

func (l *leader) wantAll(code string, acts ...*rules.Act) {
	l.t.Helper()
	for _, a := range acts {
		l.want(code, a)
	}
}

func signedBy(a *rules.Act, signers ...sig.PublicKey) *rules.Act {
	copied := *a
	copied.Signers = signers
	return &copied
}

// wantLists requires a set's lists, each as a sign for its verb and its text.
func (l *leader) wantLists(name, want string) {
	l.t.Helper()
	id, _ := rules.SetIDOf(name)
	got := ""
	for list := range l.txn.SetLists(id, entry.Stamp{}) {
		got += fmt.Sprintf("%c%s", " +-?"[list.Verb], list.Text)
	}
	if got != want {
		l.t.Fatalf("%s has the lists %.200q, want %.200q", name, got, want)
	}
}

func (l *leader) sellSetOwner(from, to entry.HolderID) *rules.Act {
	return l.draft(&entry.Transfer{From: from, To: to, Range: block(setOwner), KeepAssignments: true}, alice, bob, registrar)
}

func TestOnlyTheExactFormIsASetChange(t *testing.T) {
	l := newSetLeader(t)
	hash := strings.Repeat("ab", 32)
	for fields, is := range map[string]bool{
		"-set=replace": true, "-set=end": true, "-set=add members-0=AS1 members-1=AS2": true, "-set=remove pages=" + hash: true,
		"-set=page members-0=AS1 for=" + hash: true, "-set=page members-0=AS1": false, "-set=page for=" + hash: false,
		"-set=add": false, "-set=": false, "-set=END": false, "-set=end members-0=AS1": false, "-set=add members-1=AS1": false, "-set=replace members-0=": false,
		"-set=add members-0=AS1 pages=" + hash: false, "-set=add pages=" + hash + "\n" + hash: false, "-set=add pages=" + hash + "\n": false,
		"-set=add pages=" + strings.ToUpper(hash): false, "-set=end descr=x": false, "-set=end for=" + hash: false, "-set=end -set-name=AS64497:AS-EDITED": false,
	} {
		values := map[string]string{"-set-name": editedSet, routes.Set{Name: editedSet}.Field(): ""}
		for field := range strings.SplitSeq(fields, " ") {
			name, value, _ := strings.Cut(field, "=")
			values[name] = value
		}
		op := l.write(entry.CodeEditRecord, entry.KindHolding, setOwner, values)
		if _, got := rules.SetChangeOf(7, op); got != is || rules.IsSetChange(&rules.Meta{Version: 6}, op) {
			t.Errorf("%q: a set change is %v, want %v, and only from version 7", fields, got, is)
		}
		if !is {
			l.want(rules.RefusedVersion, l.draft(op, alice))
			if out := l.apply(l.draft(op, trustee)); out.Effect || out.Misses[0].Fault != rules.Superseded {
				t.Errorf("%q has the outcome %+v", fields, out)
			}
		}
	}
}

func TestSetChangesTakeTheOrderOfTheirStamps(t *testing.T) {
	l := newSetLeader(t)
	l.wantAll("no-record", l.edit(rules.SetRemove, "AS1", alice), l.edit(rules.SetEnd, "", alice))
	l.wantAll(rules.RefusedValue, l.edit(rules.SetAdd, "as1", alice), l.edit(rules.SetAdd, "AS1,AS2", trustee))
	var acts []*rules.Act
	for i, action := range []rules.SetAction{rules.SetAdd, rules.SetReplace, rules.SetAdd, rules.SetRemove} {
		acts = append(acts, l.edit(action, fmt.Sprint("AS", i), alice))
		acts[i].Stamp.Seq = uint64(i)
	}
	l.want("", acts[2])
	l.wantAll(rules.RefusedConflict, acts[0], acts[1], signedBy(acts[3], anna))
	l.want("", acts[3])
	l.apply(acts[1])
	l.want("superseded", acts[0])
	l.wantLists(editedSet, "+AS1+AS2-AS3")

	stale := l.edit(rules.SetEnd, "", anna)
	stale.Stamp.Seq = 1
	l.want("", l.edit(rules.SetAdd, "AS4", alice))
	if l.want(rules.RefusedConflict, stale); !rules.EndsUnseenList(l.txn, stale) {
		t.Error("an audit would not list an ending of what its signer had not seen")
	}
}

func TestNobodyCanLogAUsedPageAgain(t *testing.T) {
	for _, signer := range []sig.PublicKey{alice, trustee} {
		for _, action := range []rules.SetAction{rules.SetAdd, rules.SetReplace} {
			l := newSetLeader(t)
			list, pages := l.paged(action, editedSet, []string{"AS1", "AS2"}, signer)
			l.want("", pages[1])
			l.want("no-record", list)
			l.wantAll("", pages[0], list)
			l.wantAll("superseded", pages...)
			l.wantLists(editedSet, "+AS1+AS2")
		}
	}
}

func TestNoKeyStopsAnOrderByWayOfItsPages(t *testing.T) {
	l := newSetLeader(t)
	list, pages := l.paged(rules.SetReplace, editedSet, []string{"AS1"}, trustee)
	l.wantAll("", signedBy(pages[0], alice), pages[0], signedBy(list, alice))
	l.want("", l.edit(rules.SetReplace, "AS666", alice))
	l.want("", list)
	l.wantLists(editedSet, "+AS1")
}

func TestAHeldBackOrderSparesALaterOneOnASet(t *testing.T) {
	for _, deletes := range []bool{false, true} {
		l := newSetLeader(t)
		l.want("", l.draft(l.write(entry.CodeCreateRecord, entry.KindHolding, setOwner, map[string]string{"descr": "x"}), alice))
		held := l.edit(rules.SetEnd, "", trustee)
		if deletes {
			held = l.draft(l.write(entry.CodeDeleteRecord, entry.KindHolding, setOwner, nil), trustee)
		}
		l.want("", l.edit(rules.SetAdd, "AS666", alice))
		l.want("", l.edit(rules.SetAdd, "AS1", trustee))
		l.want("", held)
		l.wantLists(editedSet, "+AS1")
	}
}

func TestASaleEndsSetsAndBuyingBackRestoresNothing(t *testing.T) {
	l := newSetLeader(t)
	unaware := l.sellSetOwner(l.a, l.b)
	unaware.AsSeen = true
	added := l.edit(rules.SetAdd, "AS1", alice)
	_, pages := l.paged(rules.SetAdd, setOwner+":AS-OTHER", []string{"AS2"}, alice)
	l.wantAll("", added, pages[0])
	l.want(rules.RefusedConflict, unaware)
	l.want("", l.sellSetOwner(l.a, l.b))
	l.want("not-held", l.edit(rules.SetAdd, "AS3", alice))
	l.want("", l.sellSetOwner(l.b, l.a))
	l.wantAll("superseded", added, pages[0])
	if sizes := l.txn.SetSizes(editedID.AS); sizes != (rules.SetSizes{}) {
		t.Errorf("the sale left %+v", sizes)
	}
}

func TestAPageNeedsTheDemandedKeysButIsNeverIrregular(t *testing.T) {
	l := newSetLeader(t)
	l.want("", l.draft(l.set(map[string]string{routes.FieldThreshold: "2"}), alice, anna))
	list, pages := l.paged(rules.SetAdd, editedSet, []string{"AS1"}, alice)
	if pages[0].Index = l.size; rules.Admit(l.txn, pages[0], now) == nil || l.wouldList(pages[0]) {
		t.Error("a page with one key is admitted, or listed")
	}
	l.want("", signedBy(pages[0], alice, anna))
	l.want(rules.RefusedRoutingKeys, list)
	l.want("", signedBy(list, alice, anna))
}

// fullTexts are distinct, and nearly as long as a change allows.
func fullTexts(count int) (texts []string) {
	for i := range count {
		texts = append(texts, fmt.Sprint("AS", i, strings.Repeat("\n"+strings.Repeat(" ", 8000), 7)))
	}
	return texts
}

func TestAFullSetCanStillShrink(t *testing.T) {
	l := newSetLeader(t)
	list, pages := l.paged(rules.SetReplace, editedSet, fullTexts(74), alice)
	l.wantAll("", append(pages, list)...)
	more := l.edit(rules.SetAdd, fullTexts(1)[0], alice)
	if l.want(rules.RefusedLimit, more); rules.Irregular(l.txn, more) != rules.TooLarge {
		t.Error("an audit would not list an addition past the limit")
	}
	l.want("", l.edit(rules.SetRemove, fullTexts(1)[0], alice))
	l.want("", signedBy(more, trustee))
	l.want("", l.edit(rules.SetReplace, "AS1", alice))
}

func TestWaitingPagesBlockOnlyPagesAndTheirHolderCanFreeThem(t *testing.T) {
	const hidden = setOwner + ":AS-HIDDEN"
	l := newSetLeader(t)
	_, left := l.paged(rules.SetAdd, hidden, fullTexts(1), anna)
	l.want("", left[0])
	l.txn.PutSetSizes(editedID.AS, rules.SetSizes{Pages: rules.MaxSets}) // as if there were a thousand more
	l.want("", l.edit(rules.SetAdd, "AS1", alice))
	list, pages := l.paged(rules.SetAdd, editedSet, []string{"AS2"}, alice)
	if l.want(rules.RefusedLimit, pages[0]); !strings.Contains(rules.Admit(l.txn, pages[0], now).Error(), hidden) {
		t.Error("the refusal does not name the set whose pages wait")
	}
	l.want("", l.draftSet(rules.SetChange{Action: rules.SetEnd, Name: hidden}, alice))
	l.wantAll("", pages[0], list)
}

func TestAListDependsOnItsSkippedPages(t *testing.T) {
	l := newSetLeader(t)
	var judge verdict.Judge
	judged := func(a *rules.Act) verdict.Verdict {
		out := l.apply(a)
		return judge.Next(&verdict.Skip{Index: a.Index, ID: a.ID, Op: a.Op, Outcome: out}, nil)
	}
	list, pages := l.paged(rules.SetAdd, editedSet, []string{"AS1", "AS2"}, alice)
	unexplained := verdict.Unexplained(rules.NoRecord, rules.Version)
	for i, want := range []verdict.Class{unexplained, unexplained, verdict.Dependent} {
		if v := judged(list); v.Class != want || v.Fault != rules.NoRecord {
			t.Errorf("with %d forged pages the list has the verdict %+v", i, v)
		}
		judged(signedBy(pages[i%2], bob))
	}
}

func TestTheSizesOfSetsAreTheSumsOfTheirRowsAndAllButListsExpire(t *testing.T) {
	for seed := range uint64(20) {
		l, random := newSetLeader(t), rand.New(rand.NewPCG(seed, 7))
		var drafts []*rules.Act
		for range 300 {
			signer := []sig.PublicKey{alice, anna, trustee}[random.IntN(3)]
			action := []rules.SetAction{rules.SetAdd, rules.SetRemove, rules.SetReplace}[random.IntN(3)]
			list, pages := l.paged(action, fmt.Sprint(setOwner, ":AS-", random.IntN(2)), []string{"AS1"}, signer)
			other := []*rules.Act{l.edit(action, "AS2", signer), l.edit(rules.SetEnd, "", signer), l.sellSetOwner(l.a, l.b), l.sellSetOwner(l.b, l.a)}
			drafts = append(drafts, pages[0], list, other[random.IntN(4)])
			for range 4 {
				l.apply(drafts[max(0, len(drafts)-1-random.IntN(9))])
			}
			var sum rules.SetSizes
			for id, head := range l.txn.SetHeads(block(setOwner)) {
				before := sum.Lists
				for list := range l.txn.SetLists(id, entry.Stamp{}) {
					sum.Lists += list.Size()
				}
				if head.Size != sum.Lists-before {
					t.Fatalf("seed %d: %+v has lists of %d bytes", seed, head, sum.Lists-before)
				}
			}
			for page := range l.txn.WaitingPages(rules.SetID{}) {
				if sum.Pages += 128 + uint64(len(page.Text)); page.Expiry() <= rules.Period(l.size-1) {
					t.Fatalf("seed %d: a page outlives its expiry", seed)
				}
			}
			if period, expires := l.txn.SetHead(editedID).Expiry(); expires && period <= rules.Period(l.size-1) {
				t.Fatalf("seed %d: a head outlives its expiry", seed)
			}
			if got := l.txn.SetSizes(editedID.AS); got != sum {
				t.Fatalf("seed %d: the sizes are %+v, and the rows have %+v", seed, got, sum)
			}
			l.size += uint64(random.IntN(2)) * rules.Window / 3
		}
	}
}

func TestOnlyTheRegistrarGivesASetItsShortName(t *testing.T) {
	l := newSetLeader(t)
	naming := func(sets string) *entry.RecordOp {
		return merging(l.write(entry.CodeCreateRecord, entry.KindHolding, setOwner, map[string]string{routes.FieldAliases: sets}))
	}
	if op := naming(editedSet); !rules.MayStateFacts(op.Name.Kind, op.Addresses.Family, op.Action, op.Fields, nil) {
		t.Error("the fast replay would not ask who signed it")
	}
	l.want(rules.RefusedApproval, l.draft(naming(editedSet), alice))
	l.want(rules.RefusedValue, l.draft(naming("AS1:AS-EDITED"), alice, registrar))
	l.want("", l.draft(naming(editedSet), alice, registrar))
}
