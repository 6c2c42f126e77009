package gate_test

import (
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/witness/gate"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestWitnessCannotReportATreeThatTheLogDidNotSign(t *testing.T) {
	e, entries := tt.Found(t, tt.Founding(4, 3, 0)).Current(), tt.NewLog(20, 20)
	signed := entries.Tree(10)
	signature := sig.Signature(tt.Sign(e, signed).Signatures[0].Data)
	for name, c := range map[string]struct {
		epoch  uint64
		recent []checkpoint.Tree
		want   checkpoint.Tree // zero if it is refused
	}{
		"a signed tree":    {1, []checkpoint.Tree{entries.Tree(5), signed}, signed},
		"nothing yet":      {1, nil, e.Record.Head},
		"a made-up tree":   {1, []checkpoint.Tree{signed, entries.Tree(20)}, checkpoint.Tree{}},
		"an unknown epoch": {2, []checkpoint.Tree{signed}, checkpoint.Tree{}},
	} {
		status := gate.Status{Epoch: c.epoch, Recent: c.recent, LogSignature: signature}
		if got, err := status.Last(e); got != c.want || (err != nil) != (c.want == checkpoint.Tree{}) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}

// holding returns the status of a cosigner that has cosigned those trees in e.
func holding(e *trust.Epoch, recent ...checkpoint.Tree) gate.Status {
	signature := sig.Signature(tt.Sign(e, recent[len(recent)-1]).Signatures[0].Data)
	return gate.Status{Epoch: e.Number, Recent: recent, LogSignature: signature}
}

func TestAnotherRecordsOpeningIsNoFloor(t *testing.T) {
	founded := tt.Found(t, tt.Founding(8, 5, 0))
	own := tt.Extend(t, founded, tt.Recovery(founded.Current(), log.Tree(9))).Current()
	other := tt.Recovery(founded.Current(), log.Tree(9))
	other.StateRoot[0]++
	rival := tt.Extend(t, founded, other).Current()
	survey := gate.Survey{}
	for _, w := range own.Config.Witnesses.Members[5:] {
		survey[w.Key] = holding(rival, fork.Tree(30))
	}
	if floor := survey.Floor(own); floor.Size != 0 {
		t.Errorf("with nothing cosigned under its own record, the floor is %v", floor)
	}
	for _, w := range own.Config.Witnesses.Members[:5] {
		survey[w.Key] = holding(own, log.Tree(20))
	}
	if floor := survey.Floor(own); floor != log.Tree(20) {
		t.Errorf("the floor is %v", floor)
	}
}

func TestLiarsAndTheLogKeyCannotUseUpTheTerms(t *testing.T) {
	e := tt.Found(t, tt.Founding(8, 5, 0)).Current() // one may lie
	for name, c := range map[string]struct {
		terms []uint64
		want  uint64
	}{
		"one too high":            {[]uint64{1 << 60, 7, 7, 7, 7}, 7},
		"most are behind":         {[]uint64{0, 9, 3, 9, 3}, 9},
		"earlier releases":        {[]uint64{0, 0, 0, 0, 0}, 0},
		"all at the highest term": {[]uint64{1 << 62, 1 << 62, 1 << 62, 1 << 62, 1 << 62}, 1 << 61},
	} {
		survey := gate.Survey{sig.PublicKey{1}: {Term: 1 << 60}} // as a mirror's, which does not count
		for i, term := range c.terms {
			survey[e.Config.Witnesses.Members[i].Key] = gate.Status{Term: term}
		}
		if got := survey.Term(e); got != c.want {
			t.Errorf("%s: the term is %d, not %d", name, got, c.want)
		}
	}
}

// One witness of forty has cosigned nothing in its epoch and has no floor, as after a wipe or a missed opening.
func TestLiarsAndAWipedWitnessGetNoNewTreeCosignedInAnOutdatedEpoch(t *testing.T) {
	founded := tt.Found(t, tt.Founding(40, 25, 3))
	later := tt.Extend(t, founded, tt.Recovery(founded.Current(), log.Tree(3)))
	saved, invented := log.Tree(10), log.Tree(20)
	for chain, opening := range map[*trust.Chain]checkpoint.Tree{founded: saved, later: log.Tree(5)} {
		e := chain.Current()
		// heard is a survey of some liars, and of honest witnesses that hold the saved tree.
		heard := func(liars, honest int) gate.Survey {
			survey := gate.Survey{}
			for i, w := range e.Config.Witnesses.Members[:liars+honest] {
				if survey[w.Key] = holding(e, saved); i < liars {
					survey[w.Key] = holding(e, invented)
				}
			}
			return survey
		}
		cosigns := func(last checkpoint.Tree, survey gate.Survey, tree checkpoint.Tree) bool {
			g := gate.New(e.Config.Witnesses.Members[39].Key, chain)
			g.Last = last
			g.Open(survey.Floor(e))
			g.NoteSurvey(survey)
			return g.CheckGrowth(tt.Sign(e, tree).Checkpoint) == nil
		}
		for honest := 1; honest <= 30; honest++ { // Fewer than ten give no floor.
			if cosigns(saved, heard(9, honest), invented) || cosigns(e.Record.Head, heard(9, honest), invented) || cosigns(e.Record.Head, heard(0, honest), invented) {
				t.Errorf("in epoch %d, a witness that has heard %d honest ones takes a new tree", e.Number, honest)
			}
		}
		if chain == later && cosigns(e.Record.Head, nil, invented) {
			t.Error("a witness that missed the opening takes a new tree")
		}
		if !cosigns(e.Record.Head, nil, opening) || !cosigns(e.Record.Head, heard(0, 3), opening) {
			t.Errorf("epoch %d cannot open", e.Number)
		}
	}
}

func TestAWitnessTakesAnOpeningWhoseRecordHasMoreSignaturesThanItsCopy(t *testing.T) {
	founded := tt.Found(t, tt.Founding(4, 3, 3))
	first := founded.Current()
	r := tt.Recovery(first, log.Tree(3))
	void := rules.Void{Index: 1}
	for parts := func() int { return len(entry.EpochParts(tt.Approve(r).Marshal())) }; parts() == 1; r.Signatures = nil {
		r.Ruling.Void = append(r.Ruling.Void, void)
	}
	r.Ruling.Void, r.Signatures = r.Ruling.Void[1:], nil // It now just fits in one part, with a bare quorum's signatures.
	chain := tt.Extend(t, founded, r)
	g := gate.New(first.Config.Witnesses.Members[0].Key, chain)
	g.Last = r.Head
	g.Open(gate.Survey{}.Floor(chain.Current()))
	for size, want := range map[uint64]bool{6: true, 7: false} {
		if err := g.CheckGrowth(tt.Sign(chain.Current(), log.Tree(size)).Checkpoint); (err == nil) != want {
			t.Errorf("an opening of %d entries: %v", size, err)
		}
	}
}
