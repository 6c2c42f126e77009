package replica

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// A lessee is a holder, and a block that it gets from the pool and gives back.
type lessee struct {
	*registry
	id    entry.HolderID
	block number.Range
}

func newLessee(t *testing.T) lessee { return lesseeOf(newRegistry(t, 1)) }

func lesseeOf(g *registry) lessee {
	key, numbers := testKey("ACME"), g.fresh()
	g.save(0, numbers)
	enrolment := g.sign(&entry.Enrol{
		Fields: entry.NewFields(map[string]string{entry.FieldHandle: "ACME"}), LastResort: true,
		Setup: entry.Setup{Contacts: []entry.Contact{{Key: key.Public(), Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1},
	}, key)
	g.hold(g.save(0, enrolment))
	return lessee{g, enrolment.Change.ID(), numbers.Change.Op.(*entry.AddNumbers).Range}
}

func (g lessee) get() server.Submission {
	return g.sign(&entry.Transfer{From: entry.Pool, To: g.id, Range: g.block}, testKey("ACME"))
}

func (g lessee) giveBack() server.Submission {
	return g.sign(&entry.Transfer{From: g.id, To: entry.Pool, Range: g.block}, testKey("ACME"))
}

func (g lessee) evidence() server.Submission {
	document := entry.NewDocument(nil)
	s := g.sign(&entry.AddEvidence{Holder: g.id, Range: g.block, Document: document.Hash()}, testKey("ACME"))
	s.Documents = [][]byte{document}
	return s
}

// restart makes the leader forget which changes are recent.
func (g lessee) restart() {
	g.stop(0)
	g.start(0)
	g.save(0, g.fresh())
}

func TestEvidenceIsNotLoggedTwiceAfterItsNumbersWentAndCameBack(t *testing.T) {
	g := newLessee(t)
	g.hold(g.save(0, g.get()))
	out, back := g.giveBack(), g.get()
	first := g.save(0, g.evidence())
	g.save(0, out)
	g.save(0, back)
	g.restart()
	if again := g.save(0, first.Submission); again.index != first.index {
		t.Errorf("entry %d is logged again as %d", first.index, again.index)
	}
}

func TestRefusalWaitsIfAnOpenRoundAllowsTheChange(t *testing.T) {
	g := newLessee(t)
	saved := func() *sealedState { return g.at(0).line.Load().base() }
	g.hold(g.save(0, g.get()))
	g.hold(g.save(0, g.giveBack()))
	before := saved()
	g.hold(g.save(0, g.get()))
	holding, out := saved(), g.giveBack()
	change := g.evidence().Change
	g.hold(g.save(0, out))

	// The leader has yet to see that the holder got the block, and its draft gives the block back.
	l := &admitter{progress: new(progress), sealed: holding, run: newRun()}
	l.line.Store(&line{before, holding})
	l.published.Store(&publication{})
	act := logged{Change: change, id: change.ID(), index: holding.size() + 1}.act()
	judge := func(p *sealedState) error { return rules.Admit(p.state, act, time.Now()) }
	why := judge(saved())
	if judge(holding) != nil || why == nil || fmt.Sprint(judge(before)) != why.Error() {
		t.Fatalf("the three states say %v, %v and %v", judge(before), judge(holding), why)
	}
	if f, _ := errors.AsType[*fault](l.blame(act, why)); f.size <= holding.size() {
		t.Errorf("the refusal stands at size %d, before the rival is saved: %v", f.size, why)
	}
}

// stall makes the cosigners keep their answers until the returned function is called, and
// submits a change. It returns once that is in a round.
func (g lessee) stall(s server.Submission) (release func() server.Result) {
	released, result := make(chan struct{}), make(chan server.Result, 1)
	var asked atomic.Bool
	r := g.at(0)
	size := r.line.Load().base().size()
	g.intercept.Store(new(func(_ string, req *http.Request) bool {
		if r.line.Load().tip().size() > size && req.URL.Path != "/holds" { // or a pause would fail for want of witnesses
			asked.Store(true)
			select {
			case <-released:
			case <-g.t.Context().Done():
			}
		}
		return req.Context().Err() == nil
	}))
	go func() { result <- r.Submit(g.t.Context(), []server.Submission{s})[0] }()
	g.eventually("the change is in a round", asked.Load)
	return func() server.Result {
		close(released)
		return <-result
	}
}

func TestStoppingLeaderWaitsForASlowRoundAsLongAsItsWriters(t *testing.T) {
	testenv.Slow(t)
	g := newLessee(t)
	release := g.stall(g.get())
	r, began := g.at(0), time.Now()
	r.cancel()
	select {
	case <-r.done:
		if took := time.Since(began); took < submitTimeout {
			t.Errorf("the leader left an admitted change after %v", took)
		}
	case <-time.After(3 * time.Second):
	}
	release()
}

func TestPauseDoesNotSucceedBeforeEarlierTransfersAreSaved(t *testing.T) {
	g := newLessee(t)
	transfer := g.get()
	release := g.stall(transfer)
	pause := func(ctx context.Context) error {
		l := g.at(g.leading()).leader.Load()
		if l == nil {
			return errNotLeading
		}
		ticket, err := l.ticket(ctx, struct{}{})
		if err == nil {
			_, err = l.pause(ctx, operator.Pausing{Paused: true, Ticket: ticket})
		}
		return err
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if pause(ctx) == nil {
		t.Error("the pause succeeded with a transfer still to be saved")
	}
	release()
	g.eventually("the pause succeeds", func() bool { return pause(t.Context()) == nil })
}

func TestSearchesForABatchReadItsEntriesOnce(t *testing.T) {
	var batch []logged
	var entries [][]byte
	for n := range uint64(2 * searchStep) {
		c := &entry.Change{Op: &entry.RecordOp{
			Action: entry.CodeDeleteRecord, Holder: entry.Hash{1},
			Name:      entry.Name{Kind: entry.KindAssignment, Range: number.Single(number.IPv4, number.From64(n))},
			Addresses: number.Single(number.IPv4, number.From64(n)),
		}}
		batch, entries = append(batch, logged{Change: c, id: c.ID(), index: n}), append(entries, c.Bytes())
	}
	a, err := archive.Open(t.TempDir(), archive.Options{})
	check(t, err)
	defer a.Close()
	check(t, a.Log.Append(entries))
	r := &changeFinder{log: a.Log, searches: newSearches()}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, c := range slices.Backward(batch) {
		if index, found, err := r.searchLog(ctx, c, 0, uint64(len(entries)), verdict.List(nil).Store()); !found || index != c.index {
			t.Fatalf("the change at %d is found at %d: %v", c.index, index, err)
		}
		r.searches.slots = nil // so that any further read would wait, and fail
		cancel()
	}
}
