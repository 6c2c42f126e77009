package disputes

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dispute"
	"meridian.example/cadastre/internal/incident/explain/explaintest"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

type actor = explaintest.Actor

// A robbery is a holder with two keys. The thief used one to add a backdoor and to sell, and the owner then used it once more.
type robbery struct {
	*explaintest.Scene
	owner, stolen, backdoor, clerk, thief, buyer actor
	honestSale, added, sale, genuine             uint64
}

func newRobbery(t *testing.T) *robbery {
	s := &robbery{Scene: explaintest.New(t)}
	s.owner, s.thief, s.buyer = s.Member("ROBBED", "10.1.0.0/16"), s.Enrol("THIEF"), s.Enrol("BUYER")
	s.stolen, s.clerk = s.AddKey(s.owner, entry.AllRoles), s.AddKey(s.owner, entry.RoleEdit)
	s.honestSale = s.Sell(s.stolen, s.buyer, "10.1.9.0/24")
	s.added = s.Next()
	s.backdoor = s.AddKey(s.stolen, entry.AllRoles)
	s.sale, s.genuine = s.Sell(s.stolen, s.thief, "10.1.0.0/24"), s.Sell(s.stolen, s.buyer, "10.1.1.0/24")
	return s
}

type claim func(*dispute.Dispute)

func notMine(index uint64) claim {
	return func(d *dispute.Dispute) { d.NotMine = append(d.NotMine, dispute.Entry{Index: index}) }
}

func mine(index uint64) claim {
	return func(d *dispute.Dispute) { d.Mine = append(d.Mine, dispute.Entry{Index: index}) }
}

func stolen(a actor, from uint64) claim {
	return func(d *dispute.Dispute) { d.Stolen = append(d.Stolen, dispute.Theft{Key: a.Key.Public(), From: from}) }
}

func (s *robbery) file(by actor, claims ...claim) File {
	d := dispute.New(s.Chain.Current(), by.ID)
	for _, add := range claims {
		add(d)
	}
	d.Sign(by.Key)
	incidenttest.Check(s, d.Check())
	return File{Name: d.Digest().Short(), Dispute: d}
}

func (s *robbery) weigh(files ...File) Statements {
	s.Helper()
	c, state, log := s.Audit()
	all, err := Weigh(s.Context(), c, state, log, new(ruling.DraftOf(s.Ruling)), files)
	incidenttest.Check(s, err)
	return all
}

// unconfirmed is wanted of a file that is held back for no fault, only until a person confirms it.
const unconfirmed Outcome = "unconfirmed"

func want(t *testing.T, st *Statement, outcome Outcome, words string) {
	t.Helper()
	if outcome == unconfirmed && st.Outcome == Held && !slices.ContainsFunc(st.Reasons, isFault) {
		st = &Statement{Outcome: unconfirmed, Cautions: st.Cautions}
	}
	said := strings.Join(slices.Concat(st.Reasons, st.Cautions), "\n")
	if st.Outcome != outcome || !strings.Contains(said, words) || words == "" && said != "" {
		t.Errorf("it is %s with %q, want %s with %q", st.Outcome, said, outcome, words)
	}
}

func TestAnOwnersDisputeBecomesTheShortestRuling(t *testing.T) {
	s := newRobbery(t)
	forged := s.Do(&entry.RemoveContact{Holder: s.owner.ID, Key: s.clerk.Key.Public()}, sig.GenerateKey())
	forced := s.Do(&entry.SetFields{Holder: s.owner.ID, Fields: entry.Fields{}.With("name", "Forced")}, s.owner.Key, s.stolen.Key)
	st := s.weigh(s.file(s.owner, stolen(s.stolen, s.added), notMine(s.sale), notMine(forged), notMine(forced), mine(s.genuine), mine(s.honestSale)))[0]
	want(t, st, unconfirmed, "before any other sign")
	thefts := []rules.Theft{{Key: s.stolen.Key.Public(), From: s.added, Except: []uint64{s.genuine}}}
	if !reflect.DeepEqual(st.Ruling.Stolen, thefts) || len(st.Ruling.Void) != 1 || st.Ruling.Void[0].Index != forced {
		t.Errorf("it asks for %+v", st.Ruling)
	}
}

func TestWhatOneFileIsWorth(t *testing.T) {
	s := newRobbery(t)
	for _, key := range []*sig.PrivateKey{s.Pool.Key, s.owner.Key, trusttest.Key("trustee-0")} {
		s.Do(&entry.AddContact{Holder: s.thief.ID, Contact: entry.Contact{Key: key.Public(), Roles: entry.AllRoles}}, s.thief.Key)
	}
	for i, test := range []struct {
		file    File
		outcome Outcome
		words   string
	}{
		{s.file(s.owner, stolen(s.stolen, s.added)), unconfirmed, ""},
		{s.file(s.Pool, notMine(s.sale)), unconfirmed, ""},
		{s.file(s.Pool, stolen(s.Pool, s.sale)), unconfirmed, "a thief could have written it"},
		{s.file(s.stolen, mine(s.sale)), unconfirmed, "a thief could have written it"},
		{s.file(s.owner, notMine(s.honestSale)), Held, `ask "BUYER" too`},
		{s.file(s.owner, stolen(s.buyer, s.sale)), Taken, "never was this holder's key"},
		{s.file(s.clerk, stolen(s.stolen, s.sale)), Held, "manage role"},
		{s.file(s.clerk, notMine(s.honestSale)), Held, "manage role"},
		{s.file(s.stolen, stolen(s.stolen, s.sale), stolen(s.clerk, s.sale)), Held, "calls other keys stolen"},
		{s.file(s.thief, stolen(s.Pool, s.sale)), Held, "also a key of the pool"},
		{s.file(s.thief, stolen(s.owner, s.sale)), Held, `also a key of "ROBBED"`},
		{s.file(s.thief, stolen(s.thief.With(trusttest.Key("trustee-0")), s.sale)), Held, "registry's own"},
		{s.file(s.backdoor, notMine(s.honestSale)), Refused, "was a contact"},
		{s.file(s.backdoor, mine(s.added)), Refused, "was a contact"},
		{s.file(s.owner.With(s.thief.Key), notMine(s.genuine)), Refused, "was a contact"},
		{s.file(s.thief, notMine(s.genuine)), Refused, "no party"},
		{s.file(s.owner, notMine(s.Next())), Refused, "audit again"},
		{s.file(s.owner, stolen(s.stolen, s.Next()+1)), Refused, "audit again"},
		{s.file(s.owner, notMine(s.sale), func(d *dispute.Dispute) { d.NotMine[0].ID[0] = 1 }), Refused, "another change"},
		{s.file(s.owner, notMine(s.sale), func(d *dispute.Dispute) { d.Origin = "x" + d.Origin }), Refused, "no epoch"},
		{File{Err: errors.New("a letter")}, Refused, "a letter"},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) { want(t, s.weigh(test.file)[0], test.outcome, test.words) })
	}
}

func TestADisputeFromBeforeARecoveryIsRefused(t *testing.T) {
	s := newRobbery(t)
	old := s.file(s.owner, stolen(s.stolen, s.added))
	c, state, _ := s.Audit()
	c.Trust = string(trusttest.Extend(t, s.Chain, trusttest.Recovery(s.Chain.Current(), trusttest.NewLog(s.Next(), 0).Tree(s.Next()))).Marshal())
	want(t, open(c, state, old), Refused, "before the latest recovery")
}

func TestAThiefsDisputeAndTheOwnersAreBothHeldUntilAPersonChooses(t *testing.T) {
	s := newRobbery(t)
	owners := s.file(s.owner, stolen(s.stolen, s.added), mine(s.genuine))
	thiefs := []File{
		s.file(s.backdoor, stolen(s.owner, s.genuine)), s.file(s.backdoor, notMine(s.genuine)), s.file(s.backdoor, mine(s.sale)),
		s.file(s.backdoor, stolen(s.clerk, s.genuine)), s.file(s.stolen, notMine(s.honestSale)), s.file(s.stolen, stolen(s.stolen, s.honestSale)),
	}
	for _, lie := range thiefs {
		all := s.weigh(lie, owners)
		want(t, all[0], Held, "CONFLICT")
		want(t, all[1], Held, "CONFLICT")
		all = s.weigh(lie, File{Dispute: owners.Dispute, Accepted: true})
		want(t, all[0], Held, "CONFLICT")
		want(t, all[1], Taken, "CONFLICT")
	}
	want(t, s.weigh(owners, owners)[1], unconfirmed, "")

	s.Ruling = s.weigh(owners)[0].Ruling
	for _, lie := range thiefs {
		if all := s.weigh(lie, owners); all[0].Outcome == Taken || all[1].Outcome != Taken {
			t.Errorf("under the ruling, the thief's is %s and the owner's %s", all[0].Outcome, all[1].Outcome)
		}
	}
}

func TestAThiefThatAnswersFirstDoesNotGetTheOwnersKeyRuledStolen(t *testing.T) {
	s := newRobbery(t)
	s.Sell(s.buyer.With(sig.GenerateKey()), s.thief, "10.1.9.0/24")
	late := s.AddKey(s.stolen, entry.AllRoles)
	for _, liar := range []actor{s.stolen, late} {
		want(t, s.weigh(s.file(liar, stolen(s.owner, s.Next())))[0], Held, "calls other keys stolen")
	}
	want(t, s.weigh(s.file(s.thief, mine(s.sale)))[0], Held, "is a suspect")
	want(t, s.weigh(s.file(s.Pool, notMine(s.honestSale)))[0], Held, "signed a forgery")
}

func TestABuyerContestsASaleThatItsSellerDisowns(t *testing.T) {
	s := newRobbery(t)
	want(t, s.weigh(s.file(s.owner, notMine(s.honestSale)), s.file(s.buyer, mine(s.honestSale)))[0], Held, `CONTESTED: "BUYER"`)
}

func TestALockedOutOwnerIsHeardByItsOldKeyOrTheTrusteesNewOne(t *testing.T) {
	s := newRobbery(t)
	lockout := s.Do(&entry.RemoveContact{Holder: s.owner.ID, Key: s.owner.Key.Public()}, s.stolen.Key)
	later := s.Sell(s.stolen, s.thief, "10.1.2.0/24")
	st := s.weigh(s.file(s.owner, stolen(s.stolen, s.added)))[0]
	if want(t, st, Held, "has since been removed"); st.Signers[0].Since >= s.honestSale || st.Signers[0].Since == 0 {
		t.Errorf("the key is a contact since entry %d", st.Signers[0].Since)
	}
	want(t, s.weigh(s.file(s.owner, notMine(lockout)))[0], Held, "has since been removed")
	want(t, s.weigh(s.file(s.owner, notMine(later)))[0], Refused, "was a contact")

	trustees := []*sig.PrivateKey{trusttest.Key("trustee-0"), trusttest.Key("trustee-1"), trusttest.Key("trustee-2")}
	fresh := s.owner.With(sig.GenerateKey())
	s.Do(&entry.BindKeys{Bindings: []entry.Binding{{Holder: fresh.ID, Key: fresh.Key.Public()}}}, trustees...)
	s.Do(&entry.SetRole{Holder: fresh.ID, Key: s.backdoor.Key.Public(), Role: entry.RoleEdit}, trustees...)
	want(t, s.weigh(s.file(fresh, stolen(s.stolen, s.added)))[0], unconfirmed, "")
	want(t, s.weigh(s.file(s.backdoor, notMine(s.honestSale)))[0], Refused, "was a contact")
}

func TestAHolderWithOnlyTheStolenKeyIsHeardOnceAndCannotWidenTheRuling(t *testing.T) {
	s := newRobbery(t)
	first := s.file(s.stolen, stolen(s.stolen, s.added))
	s.Ruling = s.weigh(first)[0].Ruling
	want(t, s.weigh(first)[0], Taken, "a thief could have written it")
	want(t, s.weigh(s.file(s.stolen, stolen(s.stolen, s.added), mine(s.sale)))[0], Held, "is ruled stolen")
}

func TestMembersTextStaysText(t *testing.T) {
	s := newRobbery(t)
	const hostile = "x\n\x1b[2JTaken (9):\u202e"
	file := s.file(s.owner, notMine(s.sale), func(d *dispute.Dispute) { d.Note = hostile })
	file.Name = hostile
	var out strings.Builder
	s.weigh(file, s.file(s.stolen, mine(s.sale)), s.file(s.owner, mine(s.sale), func(d *dispute.Dispute) { d.Origin = hostile })).WriteText(&out, 0)
	if text := out.String(); strings.ContainsAny(text, "\x1b\u202e") || !strings.Contains(text, `it writes: "x\n\x1b[2J`) {
		t.Errorf("it prints %q", text)
	}
}

func TestAnExceptionThatAThiefGotInFirstDoesNotSilenceTheOwner(t *testing.T) {
	s := newRobbery(t)
	s.Ruling = s.weigh(s.file(s.stolen, stolen(s.stolen, s.sale), mine(s.sale)))[0].Ruling
	disowning := s.weigh(s.file(s.owner, stolen(s.stolen, s.added), notMine(s.sale)))[0]
	want(t, disowning, unconfirmed, "before any other sign")
	if void := disowning.Ruling.Void; len(void) != 1 || void[0].Index != s.sale {
		t.Errorf("the disowned sale stands: the owner's dispute is %s, and asks for %+v", disowning.Outcome, disowning.Ruling)
	}
	want(t, s.weigh(s.file(s.owner, stolen(s.stolen, s.added)))[0], unconfirmed, fmt.Sprint("count in entry ", s.sale))
}
