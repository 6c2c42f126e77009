package leads

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain/explaintest"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func follow(s *explaintest.Scene, o Options) *Leads {
	s.Helper()
	c, state, log := s.Audit()
	l, err := Follow(s.Context(), c, state, log, o)
	incidenttest.Check(s, err)
	return l
}

// forgeSale plants a key on a new victim, which then sells to the thief. It returns the planted key.
func forgeSale(s *explaintest.Scene, thief explaintest.Actor) *sig.PrivateKey {
	forger := s.AddKey(s.Member("VICTIM", "10.0.0.0/16").With(sig.GenerateKey()), entry.AllRoles)
	s.Sell(forger, thief, "10.0.0.0/24")
	return forger.Key
}

func wantLinks(t *testing.T, l *Leads, want map[string]Link) {
	t.Helper()
	got := map[string]Link{}
	for _, h := range l.Holders {
		got[strings.Trim(h.Name, `"`)] = h.Link
	}
	if !maps.Equal(got, want) {
		t.Errorf("the links are %v, want %v", got, want)
	}
}

func wantAsked(t *testing.T, l *Leads, want map[string][]uint64) {
	t.Helper()
	got := map[string][]uint64{}
	for _, q := range l.Ask {
		got[strings.Trim(q.Name, `"`)] = q.Entries
	}
	if !maps.EqualFunc(got, want, slices.Equal) {
		t.Errorf("it asks %v, want %v", got, want)
	}
}

func TestAFrontThatConfirmsItsSaleDoesNotHideTheRobbedHolderBehindIt(t *testing.T) {
	s := explaintest.New(t)
	robbed, honest := s.Member("ROBBED", "10.1.0.0/16"), s.Member("HONEST", "10.2.0.0/16")
	thief, first, second, next, stranger := s.Enrol("THIEF"), s.Enrol("FRONT-1"), s.Enrol("FRONT-2"), s.Enrol("NEXT"), s.Enrol("STRANGER")
	forgeSale(s, thief)
	theft, hop, last := s.Sell(robbed, first, "10.1.0.0/22"), s.Sell(first, second, "10.1.0.0/23"), s.Sell(second, thief, "10.1.0.0/23")
	s.Sell(thief, honest, "10.1.0.0/24")
	resale := s.Sell(honest, next, "10.1.0.0/25")
	s.Sell(honest, stranger, "10.2.0.0/24")

	l := follow(s, Options{Confirmed: map[Confirmation]bool{{second.ID, last}: true}})
	wantLinks(t, l, map[string]Link{"THIEF": Gained, "FRONT-1": Upstream, "FRONT-2": Upstream, "HONEST": Downstream, "NEXT": Downstream})
	wantAsked(t, l, map[string][]uint64{"ROBBED": {theft}, "FRONT-1": {hop}, "HONEST": {resale}})

	l = follow(s, Options{})
	if l.Open != 1 || l.Ask[0].Holder != second.ID || l.Holders[0].Standing.String() != "256 IPv4 addresses" {
		t.Errorf("%d transfers are open, %s is asked first, and the thief still holds %s", l.Open, l.Ask[0].Name, l.Holders[0].Standing)
	}
}

func TestAKeyThatSoldToTheThiefBeforeAnyForgeryIsFoundWithItsBackdoor(t *testing.T) {
	s := explaintest.New(t)
	robbed, thief := s.Member("ROBBED", "10.1.0.0/16"), s.Enrol("THIEF")
	stolen := s.AddKey(robbed, entry.AllRoles)
	s.Do(&entry.SetFields{Holder: robbed.ID, Fields: entry.Fields{}.With("name", "a stray change that nobody signed")})
	sale, backdoor := s.Sell(stolen, thief, "10.1.0.0/24"), s.Next()
	s.AddKey(stolen, entry.AllRoles)
	forgeSale(s, thief)

	l := follow(s, Options{})
	wantAsked(t, l, map[string][]uint64{"ROBBED": {sale}})
	if k := l.Keys[len(l.Keys)-1]; k.Key != stolen.Key.Public() || k.Stand != 2 || !slices.Equal(k.Added, []uint64{backdoor}) {
		t.Errorf("the key is %+v", k)
	}
	if forgery := s.Next() - 2; l.From != forgery {
		t.Errorf("the intrusion begins at entry %d, and the first forgery that matters is entry %d", l.From, forgery)
	}
	wantAsked(t, follow(s, Options{From: backdoor}), nil)
}

func TestAHolderWithAPlantedKeyIsASuspect(t *testing.T) {
	s := explaintest.New(t)
	robbed := s.Member("ROBBED", "10.1.0.0/16")
	twin := s.EnrolWith("TWIN", forgeSale(s, s.Enrol("THIEF")), s.Pool.Key)
	sale := s.Sell(robbed, twin, "10.1.0.0/24")
	l := follow(s, Options{})
	wantLinks(t, l, map[string]Link{"THIEF": Gained, "TWIN": SharesKey})
	wantAsked(t, l, map[string][]uint64{"ROBBED": {sale}})
}

func TestAThiefThatForgesItsOwnLossStaysASuspect(t *testing.T) {
	s := explaintest.New(t)
	robbed, thief := s.Member("ROBBED", "10.1.0.0/16"), s.Enrol("THIEF")
	forgeSale(s, thief)
	sale := s.Sell(robbed, thief, "10.1.0.0/24")
	s.Do(&entry.Transfer{From: thief.ID, To: entry.Pool, Range: s.Block("10.1.0.0/32")}, sig.GenerateKey())
	wantAsked(t, follow(s, Options{}), map[string][]uint64{"ROBBED": {sale}})
}

func TestTheRegistrarClearsTheHonestWorkOfAKeyThatAlsoForged(t *testing.T) {
	s := explaintest.New(t)
	seller, buyer := s.Member("SELLER", "10.1.0.0/16"), s.Enrol("BUYER")
	forgery := s.Next()
	s.AddKey(seller.With(s.Pool.Key), entry.AllRoles)
	approved := s.Sell(seller, buyer, "10.1.0.0/24")
	enrolled := s.Next()
	allocated := s.Sell(s.Pool, s.Enrol("FRONT"), "10.9.0.0/16")

	l := follow(s, Options{})
	wantLinks(t, l, map[string]Link{"FRONT": Enrolled, "BUYER": SuspectKey})
	wantAsked(t, l, map[string][]uint64{"the pool": {forgery, approved, enrolled, allocated}})

	s.Ruling.Stolen = []rules.Theft{{Key: s.Pool.Key.Public(), From: forgery}}
	wantAsked(t, follow(s, Options{}), map[string][]uint64{"SELLER": {approved}})
	s.Ruling.Stolen[0].Except = []uint64{approved}
	l = follow(s, Options{})
	wantLinks(t, l, map[string]Link{"FRONT": Gained})
	wantAsked(t, l, nil)
}

func TestOneDisownedSaleLeadsToTheOthersWhenNothingWasForged(t *testing.T) {
	s := explaintest.New(t)
	alert, asleep, thief := s.Member("ALERT", "10.1.0.0/16"), s.Member("ASLEEP", "10.2.0.0/16"), s.Enrol("THIEF")
	missed, noticed := s.Sell(asleep, thief, "10.2.0.0/24"), s.Sell(alert, thief, "10.1.0.0/24")
	wantLinks(t, follow(s, Options{}), nil)
	wantAsked(t, follow(s, Options{Holders: []entry.HolderID{thief.ID}}), map[string][]uint64{"ASLEEP": {missed}, "ALERT": {noticed}})
	s.Ruling.Stolen = []rules.Theft{{Key: alert.Key.Public(), From: noticed}}
	wantAsked(t, follow(s, Options{}), map[string][]uint64{"ASLEEP": {missed}})
}

func TestAThiefCannotSilenceARobbedHolderByAForgedGift(t *testing.T) {
	s := explaintest.New(t)
	robbed, thief, other := s.Member("ROBBED", "10.1.0.0/16"), s.Enrol("THIEF"), s.Member("OTHER", "10.2.0.0/16")
	forgeSale(s, thief)
	s.Do(&entry.Transfer{From: other.ID, To: robbed.ID, Range: s.Block("10.2.0.0/32")}, sig.GenerateKey())
	sale := s.Sell(robbed, thief, "10.1.0.0/24")
	l := follow(s, Options{From: sale})
	if wantAsked(t, l, map[string][]uint64{"ROBBED": {sale}}); l.Open != 1 || !l.Ask[0].Suspect {
		t.Errorf("%d transfers are open, and the question is %+v", l.Open, l.Ask[0])
	}
}

// The log cannot tell an honest key that a lost entry added from a forger's, and an intruder may have chosen what is lost.
func TestAKeyThatALostEntryMayHaveAddedIsALeadButNoProvenForger(t *testing.T) {
	s := explaintest.New(t)
	seller, buyer := s.Member("SELLER", "10.1.0.0/16"), s.Enrol("BUYER")
	before := s.Sell(seller.With(sig.GenerateKey()), buyer, "10.1.0.0/24")
	lost := s.Enrol("LOST").Key
	after := s.Sell(seller.With(lost), buyer, "10.1.1.0/24")
	c, state, log := s.Audit()
	c.FirstLost = new(before + 1)
	if im := c.Impact(); im.Proven != 1 || im.Unproven != 1 || im.Last.Index != after {
		t.Errorf("the trustees are told: %v", im.Sentences())
	}
	if why := c.Why(c.Skipped(after)); !strings.Contains(why, "lost") || strings.Contains(c.Why(c.Skipped(before)), "lost") {
		t.Errorf("the later sale falls since %s", why)
	}
	l, err := Follow(t.Context(), c, state, log, Options{})
	if err != nil || !slices.ContainsFunc(l.Keys, func(k *Key) bool { return k.Key == lost.Public() }) {
		t.Errorf("the leads are %+v: %v", l, err)
	}
}
