package gate_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

var log, fork = tt.NewLog(100, 100), tt.NewLog(100, 12)

func request(g *gate.Gate, l tt.Log, old, size uint64) gate.Request {
	return gate.Request{Old: old, Proof: l.Proof(old, size), Signed: tt.Sign(g.Chain.Current(), l.Tree(size))}
}

func add(g *gate.Gate, req gate.Request) error {
	a, err := g.Check(req, nil)
	if err == nil {
		_, err = g.Advance(a)
	}
	return err
}

// push plays a stock client: it follows each 409.
func push(g *gate.Gate, l tt.Log, size uint64) (err error) {
	old := uint64(0)
	for range 4 {
		err = add(g, request(g, l, old, size))
		r, ok := errors.AsType[*gate.Refusal](err)
		if !ok || r.Status != 409 {
			break
		}
		old = r.At
	}
	return err
}

// at returns an open gate that has cosigned size entries of l.
func at(t *testing.T, l tt.Log, size uint64) *gate.Gate {
	g := gate.New(tt.Key("witness-0").Public(), tt.Found(t, tt.Founding(4, 3, 0)))
	g.Open(checkpoint.Tree{})
	if err := push(&g, l, size); err != nil {
		t.Fatal(err)
	}
	return &g
}

func restart(g *gate.Gate, floor checkpoint.Tree) *gate.Gate {
	again := gate.New(g.Key, g.Chain)
	again.Last = g.Last
	again.Open(floor)
	return &again
}

func TestRefusalsHaveTheStatusesOfTlogWitness(t *testing.T) {
	g := at(t, log, 20)
	e := g.Chain.Current()
	with := func(s *checkpoint.Signed) gate.Request {
		return gate.Request{Old: 20, Proof: log.Proof(20, 30), Signed: s}
	}
	for name, c := range map[string]struct {
		req  gate.Request
		want int
	}{
		"unknown origin":      {with(checkpoint.NewSigner("other", tt.Key("log-1")).Sign(log.Tree(30))), 404},
		"wrong log key":       {with(checkpoint.NewSigner(e.Origin, tt.Key("thief")).Sign(log.Tree(30))), 403},
		"old beyond the size": {request(g, log, 20, 15), 400},
		"old is not the last": {request(g, log, 10, 30), 409},
		"a fork":              {request(g, fork, 20, 30), 422},
		"same size, new root": {request(g, fork, 20, 20), 422},
		"no proof":            {gate.Request{Old: 20, Signed: tt.Sign(e, log.Tree(30))}, 422},
		"the same checkpoint": {request(g, log, 20, 20), 0},
	} {
		if err := add(g, c.req); gate.StatusOf(err) != c.want || g.Last != log.Tree(20) {
			t.Errorf("%s: status %d (%v), at size %d", name, gate.StatusOf(err), err, g.Last.Size)
		}
	}
	shut := gate.New(g.Key, g.Chain)
	if err := push(&shut, log, 5); gate.StatusOf(err) != 503 {
		t.Errorf("before relearning: %v", err)
	}
}

func TestOldDiskCosignsOnlyWhatExtendsDiskAndFloor(t *testing.T) {
	for name, c := range map[string]struct {
		disk, floor, offered tt.Log
		diskSize, size       uint64
		ok                   bool
	}{
		"the true history":        {log, log, log, 10, 40, true},
		"the floor itself":        {log, log, log, 10, 30, true},
		"a disk beyond the floor": {log, log, log, 35, 40, true},
		"below the floor":         {log, log, log, 10, 20, false},
		"a fork off the old disk": {log, log, fork, 10, 40, false},
		"a floor off the disk":    {fork, log, log, 20, 40, false},
		"a disk off the floor":    {fork, log, fork, 35, 40, false},
	} {
		g := restart(at(t, c.disk, c.diskSize), c.floor.Tree(30))
		if err := push(g, c.offered, c.size); (err == nil) != c.ok {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Whatever the log key sends, in any order, a gate signs one history only.
func TestNoSequenceOfRequestsSignsTwoBranches(t *testing.T) {
	testenv.Slow(t)
	signedInAll := 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := restart(at(t, log, 10), log.Tree(20))
		var approvals []*gate.Approval
		for range 150 {
			l, sizes := []tt.Log{log, fork}[random.IntN(2)], []uint64{10, 20, 25, 30, g.Last.Size}
			var pending *gate.Approval
			if len(approvals) > 0 && random.IntN(2) == 0 {
				pending = approvals[random.IntN(len(approvals))]
			}
			if a, err := g.Check(request(g, l, sizes[random.IntN(5)], sizes[random.IntN(5)]), pending); err == nil {
				approvals = append(approvals, a)
			}
			if before := g.Last; pending != nil && random.IntN(3) == 0 {
				if _, err := g.Advance(pending); err == nil {
					signedInAll++
					if g.Last != log.Tree(g.Last.Size) || g.Last.Size < max(20, before.Size) {
						t.Fatalf("seed %d: went from %v to %v", seed, before, g.Last)
					}
				}
			}
		}
	}
	if signedInAll < 60 {
		t.Errorf("only %d cosignatures were tried", signedInAll)
	}
}

func TestTwoApprovedBranchesCannotBothAdvance(t *testing.T) {
	g := at(t, log, 10)
	a, err1 := g.Check(request(g, log, 10, 20), nil)
	b, err2 := g.Check(request(g, fork, 10, 30), nil)
	if _, err := g.Advance(a); errors.Join(err, err1, err2) != nil {
		t.Fatal(err, err1, err2)
	}
	if _, err := g.Advance(b); gate.StatusOf(err) != 409 {
		t.Fatal(err)
	}
}

func TestFenceStopsEvenAnApprovedCheckpoint(t *testing.T) {
	g := at(t, log, 10)
	a, err := g.Check(request(g, log, 10, 20), nil)
	order := g.Chain.Current().Fence("")
	if _, refusal := g.Learn(trust.Bundle{Fence: order}); err != nil || gate.StatusOf(refusal) != 403 || g.Fence != nil {
		t.Fatalf("an unsigned order: %v, %v", err, refusal)
	}
	if changed, err := g.Learn(trust.Bundle{Fence: tt.Approve(order)}); !changed || err != nil {
		t.Fatal(err)
	}
	if _, err := g.Advance(a); gate.StatusOf(err) != 410 {
		t.Errorf("after the fence: %v", err)
	}
	if answer, err := g.Answer(order); err != nil || answer.Tree != log.Tree(10) {
		t.Errorf("answer %v, %v", answer, err)
	}
}

func TestEpochOpensFromADeadBranchButOnlyOnce(t *testing.T) {
	g := at(t, fork, 50)
	first := g.Chain.Current()
	record := tt.Approve(tt.Recovery(first, log.Tree(20)))
	if _, err := g.Learn(trust.Bundle{Records: []*trust.Record{record}}); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		err  error
		want int
	}{
		"the old epoch":       {add(g, gate.Request{Old: 50, Proof: fork.Proof(50, 60), Signed: tt.Sign(first, fork.Tree(60))}), 410},
		"the dead branch":     {push(g, fork, 60), 422},
		"the head, no record": {push(g, log, 20), 422},
	} {
		if gate.StatusOf(c.err) != c.want {
			t.Errorf("%s: %v", name, c.err)
		}
	}
	if _, err := g.Learn(trust.Bundle{Records: []*trust.Record{tt.Approve(tt.Recovery(first, log.Tree(21)))}}); gate.StatusOf(err) != 403 {
		t.Errorf("a second record: %v", err)
	}
	if changed, err := g.Learn(trust.Bundle{Records: []*trust.Record{record}, Fence: record.Fence}); changed || err != nil {
		t.Errorf("the same record and the old fence again: %v, %v", changed, err)
	}
	if err := push(g, log, 22); err != nil {
		t.Error(err)
	}
}

func TestFenceCoversAnEpochThatNeverOpened(t *testing.T) {
	g := at(t, log, 10)
	chain := tt.Extend(t, g.Chain, tt.Recovery(g.Chain.Current(), log.Tree(20)))
	order := tt.Approve(chain.Current().Fence("abandoned"))
	if _, err := g.Learn(trust.Bundle{Fence: order}); gate.StatusOf(err) != 409 {
		t.Fatalf("without the record: %v", err)
	}
	if _, err := g.Learn(trust.Bundle{Records: chain.Records(1), Fence: order}); err != nil {
		t.Fatal(err)
	}
	if answer, err := g.Answer(order); err != nil || answer.Tree != log.Tree(20) || gate.StatusOf(push(g, log, 22)) != 410 {
		t.Errorf("answer %v, %v", answer, err)
	}
}

func TestNineLiarsCannotSetTheFloor(t *testing.T) {
	e := tt.Found(t, tt.Founding(40, 25, 0)).Current()
	survey := gate.Survey{}
	for i, w := range e.Config.Witnesses.Members[:25] {
		if survey.Short(e) == 0 {
			t.Fatalf("complete after %d answers", i)
		}
		survey[w.Key] = holding(e, log.Tree(20), log.Tree(uint64(21+i%2)))
		if i < 9 { // They end in a signed tree, so that their lists count.
			survey[w.Key] = holding(e, fork.Tree(90), fork.Tree(90), log.Tree(5))
		}
	}
	if survey.Short(e) != 0 || survey.Floor(e) != log.Tree(20) || survey.Newest(e) != log.Tree(22) {
		t.Errorf("floor %v, newest %v", survey.Floor(e), survey.Newest(e))
	}
	survey[e.Config.Witnesses.Members[0].Key] = gate.Status{Epoch: 1, Recent: []checkpoint.Tree{fork.Tree(90)}}
	if newest := survey.Newest(e); newest != log.Tree(22) {
		t.Errorf("with a tree that the log did not sign, the newest is %v", newest)
	}
}

func FuzzParseRequest(f *testing.F) {
	e := tt.Found(f, tt.Founding(1, 1, 0)).Current()
	good := gate.Request{Old: 3, Proof: log.Proof(3, 9), Signed: tt.Sign(e, log.Tree(9))}.Marshal()
	f.Add(good)
	f.Add(bytes.Replace(good, []byte("\n"), []byte(strings.Repeat("\n"+log.Tree(1).Root.String(), 64)+"\n"), 1))
	f.Fuzz(func(t *testing.T, in []byte) {
		r, err := gate.ParseRequest(in)
		if err == nil && (!bytes.Equal(r.Marshal(), in) || len(r.Proof) > 63) || err != nil && gate.StatusOf(err) != 400 {
			t.Fatalf("%q: %v", in, err)
		}
	})
}
