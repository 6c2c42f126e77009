package disputes

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dispute"
	"meridian.example/cadastre/internal/incident/leads"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// exposeThief logs a forged sale, which makes the thief a suspect.
func (s *robbery) exposeThief() {
	s.Do(&entry.Transfer{From: s.owner.ID, To: s.thief.ID, Range: s.Block("10.1.200.0/24")}, s.thief.Key)
}

func cosigned(file File, by actor) File {
	file.Dispute.Sign(by.Key)
	return file
}

func accepted(file File) File {
	file.Accepted = true
	return file
}

func (s *robbery) amend(draft *ruling.Draft, all Statements) {
	s.Helper()
	c, _, _ := s.Audit()
	if _, err := all.Amend(draft, Step{}, c); err != nil {
		s.Fatal(err)
	}
}

// merged returns a ruling with what a statement asks for.
func merged(before rules.Ruling, st *Statement) rules.Ruling {
	before.Stolen = slices.Clone(before.Stolen)
	draft := ruling.DraftOf(before)
	for _, theft := range st.Ruling.Stolen {
		draft.DateBack(theft.Key, theft.From, before)
		draft.Confirm(theft.Key, theft.Except)
	}
	after := rules.Ruling{Void: slices.Concat(before.Void, st.Ruling.Void)}
	for _, theft := range draft.Stolen {
		after.Stolen = append(after.Stolen, rules.Theft{Key: theft.Key, From: *theft.From, Except: theft.Except})
	}
	return after
}

func TestWeakSignersDoNotAddUpToAGoodOne(t *testing.T) {
	s := newRobbery(t)
	removed := s.AddKey(s.owner, entry.AllRoles)
	sale := s.Sell(s.stolen, s.thief, "10.1.2.0/24")
	s.Do(&entry.RemoveContact{Holder: s.owner.ID, Key: removed.Key.Public()}, s.owner.Key)
	accusing := s.file(s.stolen, stolen(s.stolen, sale), stolen(s.owner, sale))
	want(t, s.weigh(cosigned(accusing, s.clerk))[0], Held, "calls other keys stolen")

	s.Ruling.Stolen = []rules.Theft{{Key: s.stolen.Key.Public(), From: sale}}
	lie := func(with actor) File { return cosigned(s.file(s.stolen, stolen(s.stolen, sale), mine(sale)), with) }
	want(t, s.weigh(lie(s.clerk))[0], Held, "manage role")
	all := s.weigh(lie(removed), s.file(s.owner, stolen(s.stolen, sale)))
	want(t, all[0], Held, "ruled stolen")
	want(t, all[1], Taken, "CONFLICT")
}

func TestADisputeThatWouldHarmAnInnocentWaitsForAPerson(t *testing.T) {
	s := newRobbery(t)
	enrolment := s.Next()
	s.Enrol("NEWCOMER")
	bindings := []entry.Binding{{Holder: s.owner.ID, Key: sig.GenerateKey().Public()}, {Holder: s.buyer.ID, Key: sig.GenerateKey().Public()}}
	slices.SortFunc(bindings, func(a, b entry.Binding) int { return slices.Compare(a.Holder[:], b.Holder[:]) })
	order := s.Do(&entry.BindKeys{Bindings: bindings}, trusttest.Key("trustee-0"), trusttest.Key("trustee-1"), trusttest.Key("trustee-2"))
	s.Sell(s.thief, s.buyer, "10.1.0.0/25")
	s.exposeThief()
	for name, file := range map[string]File{
		"a spare key accuses the owner's":   s.file(s.backdoor, stolen(s.owner, s.Next())),
		"the pool disowns an approval":      s.file(s.Pool, notMine(s.honestSale)),
		"the pool disowns an enrolment":     s.file(s.Pool, notMine(enrolment)),
		"a buyer disowns its purchase":      s.file(s.buyer, notMine(s.honestSale)),
		"a holder disowns an order":         s.file(s.buyer, notMine(order)),
		"a key that sold was never added":   s.file(s.owner, notMine(s.honestSale-2)),
		"a suspect has sold the numbers on": s.file(s.owner, notMine(s.sale)),
	} {
		t.Run(name, func(t *testing.T) {
			want(t, s.weigh(file)[0], Held, "UNCONFIRMED")
			st := s.weigh(accepted(file))[0]
			want(t, st, Taken, "UNCONFIRMED")
			s.Ruling = st.Ruling
			if again := s.weigh(file)[0]; again.Outcome == Held && !slices.Equal(again.Reasons, []string{st.Name + " is a suspect, and may gain by what it says"}) {
				t.Errorf("it is held back though the ruling has all of it: %q", again.Reasons)
			}
			s.Ruling = rules.Ruling{}
		})
	}
}

// The intruder chooses who is a suspect, since it can forge a gift to anybody.
func TestAForgedGiftDoesNotLetADisputeUndoAPurchase(t *testing.T) {
	s := newRobbery(t)
	s.exposeThief()
	file := s.file(s.backdoor, notMine(s.sale))
	want(t, s.weigh(file)[0], unconfirmed, "")
	want(t, s.weigh(file, s.file(s.thief, mine(s.sale)))[0], Held, "CONTESTED")
}

func TestAnUnconfirmedDisputeVoidsNoExceptedSale(t *testing.T) {
	s := newRobbery(t)
	s.exposeThief()
	s.Ruling.Stolen = []rules.Theft{{Key: s.stolen.Key.Public(), From: s.sale, Except: []uint64{s.sale}}}
	want(t, s.weigh(s.file(s.backdoor, notMine(s.sale)))[0], unconfirmed, "")
}

func TestAThiefWinsNoConflictByRemovingTheOwnersKey(t *testing.T) {
	s := newRobbery(t)
	s.exposeThief()
	s.Do(&entry.RemoveContact{Holder: s.owner.ID, Key: s.owner.Key.Public()}, s.backdoor.Key)
	all := s.weigh(s.file(s.backdoor, notMine(s.sale)), s.file(s.owner, mine(s.sale)))
	want(t, all[0], Held, "CONFLICT")
	var short strings.Builder
	if all.WriteText(&short, 1); !strings.Contains(short.String(), "CONFLICT") {
		t.Errorf("a shortened list hides the conflict:%s", &short)
	}
}

func TestAnUnconfirmedDisputeClosesNoLead(t *testing.T) {
	s := newRobbery(t)
	lie := s.file(s.stolen, mine(s.sale))
	want(t, s.weigh(lie)[0], Held, "UNCONFIRMED") // the buyer may become a suspect in this very step
	s.exposeThief()
	s.Ruling.Stolen = []rules.Theft{{Key: s.Pool.Key.Public(), From: s.sale, Except: []uint64{s.sale}}}
	want(t, s.weigh(lie)[0], Held, "UNCONFIRMED")
}

func TestTheRegistrarsExceptionSpeaksForNoSellerThatNamesItsKey(t *testing.T) {
	s := newRobbery(t)
	s.Do(&entry.AddContact{Holder: s.owner.ID, Contact: entry.Contact{Key: s.Pool.Key.Public(), Roles: entry.RoleEdit}}, s.stolen.Key)
	sale := s.Sell(s.stolen, s.thief, "10.1.2.0/24")
	s.exposeThief()
	s.Ruling.Stolen = []rules.Theft{{Key: s.Pool.Key.Public(), From: sale, Except: []uint64{sale}}}
	want(t, s.weigh(s.file(s.stolen, mine(sale)))[0], Held, "UNCONFIRMED")
	c, state, log := s.Audit()
	found, err := leads.Follow(t.Context(), c, state, log, leads.Options{})
	if err != nil || found.Open != 2 {
		t.Errorf("the leads are %+v (%v), want both sales to the thief open", found, err)
	}
}

func TestTheBuyersExceptionSpeaksForNoSellerThatNamesItsKey(t *testing.T) {
	s := newRobbery(t)
	s.Do(&entry.AddContact{Holder: s.owner.ID, Contact: entry.Contact{Key: s.thief.Key.Public(), Roles: entry.RoleEdit}}, s.stolen.Key)
	sale := s.Sell(s.stolen, s.thief, "10.1.2.0/24")
	s.exposeThief()
	s.Ruling.Stolen = []rules.Theft{{Key: s.thief.Key.Public(), From: sale, Except: []uint64{sale}}}
	c, state, log := s.Audit()
	found, err := leads.Follow(t.Context(), c, state, log, leads.Options{})
	if err != nil || found.Open != 2 {
		t.Errorf("the leads are %+v (%v), want both sales to the thief open", found, err)
	}
	want(t, s.weigh(s.file(s.stolen, mine(sale)))[0], Held, "UNCONFIRMED")
}

func TestAnAcceptedConfirmationIsExceptedFromATheftOfTheSameStep(t *testing.T) {
	s := newRobbery(t)
	all := s.weigh(accepted(s.file(s.owner, mine(s.honestSale), mine(s.genuine))), s.file(s.stolen, mine(s.sale)))
	var draft ruling.Draft
	draft.SetStolen(s.stolen.Key.Public(), s.added)
	draft.SetStolen(s.buyer.Key.Public(), s.added)
	s.amend(&draft, all)
	own, others := draft.TheftOf(s.stolen.Key.Public()).Except, draft.TheftOf(s.buyer.Key.Public()).Except
	if !slices.Equal(own, []uint64{s.genuine}) || len(others) > 0 {
		t.Errorf("the holder's key counts in %v and the buyer's in %v, want only the holder's in %d", own, others, s.genuine)
	}
}

func TestAConfirmationExceptsNoOtherPartysKey(t *testing.T) {
	s := newRobbery(t)
	for _, borrowed := range []actor{s.stolen, s.Pool} {
		s.Do(&entry.AddContact{Holder: s.buyer.ID, Contact: entry.Contact{Key: borrowed.Key.Public(), Roles: entry.RoleEdit}}, s.buyer.Key)
	}
	sale := s.Sell(s.stolen, s.buyer, "10.1.2.0/24")
	thefts := []rules.Theft{{Key: s.stolen.Key.Public(), From: sale}, {Key: s.Pool.Key.Public(), From: sale}}
	for _, ruled := range [][]rules.Theft{nil, thefts} {
		s.Ruling.Stolen = ruled
		draft := ruling.DraftOf(rules.Ruling{Stolen: thefts})
		exceptionsAfter := func(by actor) (sellers, pools int) {
			all := s.weigh(accepted(s.file(by, mine(sale))))
			s.amend(&draft, all)
			return len(draft.TheftOf(thefts[0].Key).Except), len(draft.TheftOf(thefts[1].Key).Except)
		}
		if sellers, pools := exceptionsAfter(s.buyer); sellers+pools > 0 {
			t.Errorf("with %d thefts ruled before, the buyer's word excepts another's key", len(ruled))
		}
		if _, pools := exceptionsAfter(s.Pool); pools != 1 {
			t.Errorf("with %d thefts ruled before, the pool cannot confirm its own approval", len(ruled))
		}
	}
}

func TestAFileThatARemovedKeyContradictsIsDoubted(t *testing.T) {
	s := newRobbery(t)
	s.Do(&entry.RemoveContact{Holder: s.owner.ID, Key: s.owner.Key.Public()}, s.backdoor.Key)
	var found leads.Leads
	s.weigh(s.file(s.backdoor, notMine(s.genuine)), s.file(s.owner, mine(s.genuine))).AddQuestions(&found)
	if questions := string(found.Questions()); strings.Count(questions, "; DOUBT ") != 2 {
		t.Errorf("only one side of the conflict is doubted: %s", questions)
	}
}

func TestAConfirmationSavesAChangeOfAKeyThatIsRuledStolen(t *testing.T) {
	s := newRobbery(t)
	ruled := rules.Ruling{Stolen: []rules.Theft{{Key: s.stolen.Key.Public(), From: s.added}}}
	for _, file := range []File{s.file(s.owner, mine(s.genuine)), s.file(s.owner, mine(s.genuine), stolen(s.stolen, s.Next()))} {
		s.Ruling = ruled
		want(t, s.weigh(file)[0], Held, "UNCONFIRMED")
		all := s.weigh(accepted(file))
		unchanged, _, _ := s.Audit()
		all.CautionIfFallen(unchanged)
		want(t, all[0], Taken, "still falls")
		s.Ruling = merged(ruled, all[0])
		if c, _, _ := s.Audit(); c.Skipped(s.genuine) != nil || c.Skipped(s.sale) == nil {
			t.Errorf("under %+v, the confirmed sale falls or the theft stands", s.Ruling)
		}
	}
}

// The replay is the judge: whoever signs whatever, a file that no person accepted changes no verdict.
func TestNoUnconfirmedDisputeHarmsAnyone(t *testing.T) {
	testenv.Slow(t)
	s, random := newRobbery(t), rand.New(rand.NewPCG(1, 2))
	s.Do(&entry.SetFields{Holder: s.owner.ID, Fields: entry.Fields{}.With("name", "Honest")}, s.clerk.Key)
	s.Sell(s.thief, s.buyer, "10.1.0.0/25")
	s.exposeThief()
	kept := s.Sell(s.stolen, s.thief, "10.1.4.0/24")
	keys := []actor{s.owner, s.stolen, s.backdoor, s.clerk, s.owner, s.stolen, s.Pool, s.buyer}
	anyKey := func() actor { return keys[random.IntN(len(keys))] }
	anyEntry := func() uint64 { return kept - random.Uint64N(1+random.Uint64N(kept)) }
	taken := 0
	for round := range 200 {
		s.Ruling = rules.Ruling{}
		if round%2 == 0 {
			s.Ruling.Stolen = []rules.Theft{{Key: s.stolen.Key.Public(), From: kept}}
		}
		by, second := anyKey(), anyKey()
		d := dispute.New(s.Chain.Current(), by.ID)
		for _, add := range []claim{stolen(anyKey(), anyEntry()), notMine(anyEntry()), mine(anyEntry())} {
			if random.IntN(2) == 0 {
				add(d)
			}
		}
		if d.Sign(by.Key); second != by {
			d.Sign(second.Key)
		}
		if d.Check() != nil {
			continue
		}
		st := s.weigh(File{Dispute: d})[0]
		if st.Outcome != Taken {
			continue
		}
		if taken++; !new(ruling.DraftOf(s.Ruling)).Covers(st.Ruling) || len(st.Confirmed) > 0 {
			t.Errorf("round %d asks for %+v, and confirms %v", round, st.Ruling, st.Confirmed)
		}
		before, _, _ := s.Audit()
		s.Ruling = merged(s.Ruling, st)
		after, _, _ := s.Audit()
		for index := range s.Next() {
			if stood, stands := before.Skipped(index) == nil, after.Skipped(index) == nil; stood != stands {
				t.Errorf("round %d: entry %d stood: %t, and stands: %t", round, index, stood, stands)
			}
		}
	}
	if taken == 0 {
		t.Error("no dispute was taken")
	}
}
