package leads

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/explain/explaintest"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/internal/incident/notices"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func seededKey(n int) *sig.PrivateKey {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(n)+1)
	return sig.KeyFromSeed(seed)
}

// randomIncident mixes sales, forgeries, planted keys and junk, and may rule some keys stolen.
func randomIncident(t *testing.T, seed uint64) *explaintest.Scene {
	rng, s := rand.New(rand.NewPCG(seed, 0)), explaintest.New(t)
	var members []explaintest.Actor
	for n := range 6 {
		members = append(members, s.EnrolWith(fmt.Sprint("MEMBER-", n), seededKey(n), s.Pool.Key))
		s.Sell(s.Pool, members[n], fmt.Sprintf("10.%d.0.0/16", n))
	}
	began := s.Next()
	for range 30 {
		n := rng.IntN(len(members))
		from, to, other := members[n], members[(n+1+rng.IntN(len(members)-1))%len(members)], seededKey(rng.IntN(9))
		if rng.IntN(4) == 0 {
			n = rng.IntN(len(members))
		}
		block := fmt.Sprintf("10.%d.%d.0/24", n, rng.IntN(3))
		switch rng.IntN(6) {
		case 0:
			s.Sell(explaintest.Actor{ID: entry.HolderID{1}, Key: seededKey(9)}, explaintest.Actor{ID: entry.HolderID{2}, Key: seededKey(10)}, block)
		case 1:
			s.Sell(from.With(other), to, block)
		case 2:
			s.Do(&entry.AddContact{Holder: from.ID, Contact: entry.Contact{Key: to.Key.Public(), Roles: entry.AllRoles}}, other)
		case 3:
			s.Do(&entry.Transfer{From: from.ID, To: to.ID, Range: s.Block(block)})
		default:
			s.Sell(from, to, block)
		}
	}
	for _, a := range append(members, s.Pool) {
		if rng.IntN(5) == 0 {
			s.Ruling.Stolen = append(s.Ruling.Stolen, rules.Theft{Key: a.Key.Public(), From: began + uint64(rng.IntN(30))})
		}
	}
	return s
}

// exactly is all that must not depend on which verdicts are listed.
func exactly(c explain.Case) map[string]any {
	var verdicts, keys []string
	for index := range c.Head.Size {
		if change := c.Skipped(index); change != nil {
			verdicts = append(verdicts, change.Describe())
		}
	}
	for _, k := range c.Keys() {
		keys = append(keys, fmt.Sprint(k.Key, k.Role, k.Causes, k.InDoubt, k.Stolen))
	}
	im := c.Impact()
	return map[string]any{
		"verdicts": verdicts, "keys": keys, "forgers": notices.Forgers(c.Findings), "start": Start(c),
		"counts": []int{c.Forged, im.Proven, im.Judged, im.Dependent, im.InDoubt}, "first": im.First.Describe(), "last": im.LastUndone.Describe(),
	}
}

func TestAShortListOfVerdictsHidesNoForgerAndNoLead(t *testing.T) {
	testenv.Slow(t)
	for seed := range uint64(120) {
		s := randomIncident(t, seed)
		whole, state, log := s.Audit()
		want, err := Follow(t.Context(), whole, state, log, Options{})
		incidenttest.Check(t, err)
		s.MostListed = 2
		capped, _, _ := s.Audit()
		dir := t.TempDir()
		incidenttest.Check(t, capped.Write(dir))
		read, err := findings.Read(dir)
		incidenttest.Check(t, err)
		for _, c := range []explain.Case{capped, explain.NewCase(read)} {
			all, some := exactly(whole), exactly(c)
			for name := range all {
				if !reflect.DeepEqual(all[name], some[name]) {
					t.Fatalf("seed %d: with %d unlisted, the %s are %v, want %v", seed, c.Unlisted, name, some[name], all[name])
				}
			}
			got, err := Follow(t.Context(), c, state, log, Options{})
			incidenttest.Check(t, err)
			if missing := missingLead(want, got); missing != "" {
				t.Fatalf("seed %d: with %d unlisted, the leads lack %s", seed, c.Unlisted, missing)
			}
		}
	}
}

// missingLead lets got have more, since after a flood a holder that may have gained is taken to have.
func missingLead(want, got *Leads) string {
	for _, h := range want.Holders {
		if !slices.ContainsFunc(got.Holders, func(g *Holder) bool { return g.ID == h.ID && g.Link <= h.Link && len(g.Gains) >= len(h.Gains) }) {
			return fmt.Sprintf("the holder %s, which %s", h.Name, h.Link.Meaning())
		}
	}
	for _, k := range want.Keys {
		if !slices.ContainsFunc(got.Keys, func(g *Key) bool { return g.Key == k.Key && g.Forgeries == k.Forgeries }) {
			return fmt.Sprintf("the key %s, with %d forgeries", k.Key, k.Forgeries)
		}
	}
	for _, q := range want.Ask {
		for _, index := range q.Entries {
			if q.Direct && !slices.ContainsFunc(got.Ask, func(g *Question) bool { return g.Holder == q.Holder && slices.Contains(g.Entries, index) }) {
				return fmt.Sprintf("the question to %s about entry %d", q.Name, index)
			}
		}
	}
	return ""
}

func TestAFloodOfNewKeysHidesNoMembersKey(t *testing.T) {
	testenv.Slow(t)
	s := explaintest.New(t)
	victim, thief := s.Member("VICTIM", "10.1.0.0/16"), s.Enrol("THIEF")
	const flood = 12_000
	for n := range flood {
		s.Do(&entry.Transfer{From: entry.HolderID{1}, To: entry.HolderID{2}, Range: s.Block("10.1.0.0/24")}, seededKey(n))
	}
	s.Do(&entry.Transfer{From: victim.ID, To: entry.Pool, Range: s.Block("10.1.0.0/24")}, thief.Key)
	s.MostListed = 2
	c, _, _ := s.Audit()
	if forgers := notices.Forgers(c.Findings); !forgers[thief.Key.Public()] || len(forgers) >= flood {
		t.Errorf("%d keys are remembered, and the thief's among them: %t", len(forgers), forgers[thief.Key.Public()])
	}
}

func TestAnIrregularSaleThatAFloodKeepsOffTheListIsFollowed(t *testing.T) {
	s := explaintest.New(t)
	victim, thief := s.Member("VICTIM", "10.1.0.0/16"), s.Enrol("THIEF")
	sale := s.Do(&entry.Transfer{From: victim.ID, To: thief.ID, Range: s.Block("10.1.0.0/24")}, victim.Key, thief.Key)
	c, state, log := s.Audit()
	c.Irregulars = findings.Irregulars{Found: 1, Unlisted: &findings.UnlistedIrregular{First: sale, Gainers: []entry.HolderID{thief.ID}}}
	l, err := Follow(t.Context(), c, state, log, Options{})
	incidenttest.Check(t, err)
	if l.From != sale || l.Open != 1 || l.Holders[0].ID != thief.ID || l.Unlisted > 0 {
		t.Errorf("the leads are %+v", l)
	}
}
