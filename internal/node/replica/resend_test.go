package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// recoverWithout stops the replicas, recovers with a ruling that voids some changes, and returns the seed.
func (g *registry) recoverWithout(changes ...savedChange) string {
	var voids []rules.Void
	for _, c := range changes {
		voids = append(voids, rules.Void{Index: uint64(c.index), ID: c.Change.ID()})
	}
	for i := range g.running {
		g.stop(i)
	}
	cosigners, next := cosign.NewClient(nil), testKey("recovered log")
	defer cosigners.Close()
	o := recovery.Options{
		Setup:  audit.Setup{Chain: g.chain, Dir: g.t.TempDir(), Client: cosigners, Sources: provenlog.Sources{Locations: []string{g.data(0)}, Key: trusteeKey}},
		Ruling: new(ruling.DraftOf(rules.Ruling{Void: voids})),
		LogKey: next,
		Pool:   entry.Setup{Contacts: []entry.Contact{{Key: testKey("next registrar").Public(), Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1},

		Signatures: ceremony.Signatures{AtHand: []ceremony.Trustee{{Key: trusteeKey, Ledger: filepath.Join(g.dir, "ledger")}}},
	}
	_, err := recovery.Run(g.t.Context(), o)
	check(g.t, err)
	g.logKeys.Store(&[]*sig.PrivateKey{next})
	return filepath.Join(o.Dir, "seed")
}

// resend submits a change through a new client of one replica, which an earlier attempt left in doubt. Alter, if
// given, edits the replica's results. The replica's first reply must be firm, and settle the change: the call ends if it asks again.
func (g *registry) resend(address string, c savedChange, alter func(*api.Result)) (index uint64, err error) {
	ctx, cancel := context.WithCancel(g.t.Context())
	defer cancel()
	var answered atomic.Bool
	replica := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	replica.ModifyResponse = func(resp *http.Response) error {
		if resp.Request.URL.Path != api.PathSubmit {
			return nil
		}
		if resp.StatusCode != http.StatusOK {
			g.t.Errorf("%s puts a resent change off with status %d", address, resp.StatusCode)
			return nil
		}
		var reply api.SubmitReply
		if err := json.NewDecoder(resp.Body).Decode(&reply); err != nil {
			return err
		}
		result := &reply.Results[0]
		// Only a refusal that needed no leader is final.
		if result.Retry || result.Outcome != api.Saved && (result.Outcome != api.Refused || !result.Final) {
			g.t.Errorf("%s does not settle a resent change by itself: %s (%s)", address, result.Outcome, result.Reason)
		}
		if answered.Store(true); alter != nil {
			alter(result)
		}
		body, err := json.Marshal(reply)
		resp.Body = struct {
			io.Reader
			io.Closer
		}{bytes.NewReader(body), resp.Body}
		resp.Header.Del("Content-Length")
		return err
	}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathSubmit && answered.Load() {
			cancel()
			panic(http.ErrAbortHandler)
		}
		replica.ServeHTTP(w, r)
	}))
	defer front.Close()
	sender, err := client.New(g.chain, client.Options{Replicas: []string{front.URL}})
	check(g.t, err)
	defer sender.Close()
	change := &client.Change{Change: c.Change, InDoubt: true}
	for _, d := range c.Documents {
		change.Documents = append(change.Documents, d)
	}
	receipt, err := sender.Submit(ctx, change)
	if receipt == nil {
		return 0, err
	}
	return receipt.Index, err
}

func TestSenderOfAChangeThatARecoverySetAsideIsToldSo(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	kept, voided := g.save(0, g.fresh()), g.save(0, g.enrol("ACME", entry.NewDocument(nil)))
	unsent := savedChange{Submission: g.fresh()}
	dependent := g.save(0, g.sign(&entry.SetFields{Holder: voided.Change.ID(), Fields: entry.Fields{}.With("descr", "Acme")}, testKey("ACME")))
	g.hold(dependent)
	seed := g.recoverWithout(voided)
	for i, seed := range []string{seed, seed, ""} { // the last must get the verdicts from a peer
		check(t, os.Rename(g.data(i), g.data(i)+".suspect"))
		g.startFrom(i, seed)
	}
	g.hold(kept)
	g.leading()
	g.eventually("every replica has the verdicts", func() bool { return archive.ReadQuarantine(g.data(2)).Len() == 2 })
	for _, address := range g.public {
		if index, err := g.resend(address, kept, nil); err != nil || index != uint64(kept.index) {
			t.Errorf("the change that stands at %d is at %d: %v", kept.index, index, err)
		}
		if _, err := g.resend(address, unsent, nil); client.OutcomeOf(err) != api.Refused {
			t.Errorf("a change in doubt whose context has ended, and which the log lacks, ends with: %v", err)
		}
		for class, c := range map[verdict.Class]savedChange{verdict.Voided: voided, verdict.Dependent: dependent} {
			index, err := g.resend(address, c, nil)
			if aside, ok := errors.AsType[*client.SetAsideError](err); !ok || aside.Verdict.Class != class || client.OutcomeOf(err) != api.Saved || index != uint64(c.index) {
				t.Errorf("the %s change ends with: %v", class, err)
			}
		}
	}

	// The entry's proof is true, so only the verdicts can expose a replica that hides their effect.
	for name, lie := range map[string]func(*api.Result){
		"withheld": func(r *api.Result) { r.Quarantine = nil },
		"emptied":  func(r *api.Result) { r.Quarantine.Verdicts, r.Quarantine.Proofs = nil, nil },
	} {
		hide := func(r *api.Result) { r.SetAside = false; lie(r) }
		if _, err := g.resend(g.public[0], voided, hide); client.OutcomeOf(err) != api.Unknown {
			t.Errorf("with the verdicts %s, it ends with: %v", name, err)
		}
	}
}

func TestOldStampIsSettledWithoutReadingTheLog(t *testing.T) {
	change := func(n uint64) logged {
		c := &entry.Change{Op: &entry.AddNumbers{Range: number.Single(number.IPv4, number.From64(n))}}
		return logged{Change: c, id: c.ID()}
	}
	saved, never := change(1), change(2)
	const size, first, second = 3 * segment.ChunkSize, segment.ChunkSize + 5, 2*segment.ChunkSize + 7
	entries := slices.Repeat([][]byte{entry.Seal([32]byte{})}, size)
	entries[first], entries[second] = saved.Bytes(), saved.Bytes()
	a, err := archive.Open(t.TempDir(), archive.Options{})
	check(t, err)
	defer a.Close()
	check(t, a.Log.Append(entries))
	check(t, logindex.New(a.Dir, a.Log.Local()).Build(size, func(time.Duration) bool { return true }))
	restarted := func() *changeFinder {
		return &changeFinder{log: a.Log, searches: newSearches(), index: logindex.New(a.Dir, a.Log.Local())}
	}

	r := restarted()
	r.searches.slots = nil // so that any read would wait
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, found, err := r.searchLog(ended, never, 0, size, nil); found || err != nil {
		t.Fatalf("a change that was never logged: found is %v: %v", found, err)
	}
	finds := func(want uint64, aside verdict.List) {
		t.Helper()
		if index, found, err := restarted().searchLog(t.Context(), saved, 0, size, aside.Store()); !found || index != want {
			t.Errorf("the change at %d is found at %d: %v", want, index, err)
		}
	}
	finds(first, nil)
	finds(first, verdict.List{{Index: second}})
	finds(second, verdict.List{{Index: first}})
	list := filepath.Join(a.Dir, "history", "000001.ids")
	data, err := os.ReadFile(list)
	check(t, err)
	data[len(data)-6] ^= 1
	check(t, os.WriteFile(list, data, 0o600))
	finds(first, nil)
}

func deletion(n uint64) logged {
	at := number.Single(number.IPv4, number.From64(n))
	c := &entry.Change{Op: &entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: entry.Hash{1}, Name: entry.Name{Kind: entry.KindAssignment, Range: at}, Addresses: at}}
	return logged{Change: c, id: c.ID()}
}

// finderOf searches a log of seals, which has deletion(n) at each saved index n.
func finderOf(t *testing.T, size int, saved ...uint64) *changeFinder {
	entries := slices.Repeat([][]byte{entry.Seal([32]byte{})}, size)
	for _, index := range saved {
		entries[index] = deletion(index).Bytes()
	}
	a, err := archive.Open(t.TempDir(), archive.Options{})
	check(t, err)
	t.Cleanup(func() { _ = a.Close() })
	check(t, a.Log.Append(entries))
	return &changeFinder{log: a.Log, searches: newSearches()}
}

// nearlyOver has no time to spare, and yet does not end.
type nearlyOver struct{ context.Context }

func (nearlyOver) Deadline() (time.Time, bool) { return time.Now(), true }

func TestLongSearchLeavesTimeForOthersAndGoesOnAtTheNextTry(t *testing.T) {
	const size, near = 3 * shortSearch * searchStep, 10 * searchStep
	f, ctx := finderOf(t, size, near), nearlyOver{t.Context()}
	for try := range 3 {
		if _, found, err := f.searchLog(ctx, deletion(size), 0, size, nil); found || (err == nil) != (try == 2) {
			t.Errorf("try %d at a change that was never saved: found is %v: %v", try, found, err)
		}
		if index, _, err := f.searchLog(ctx, deletion(near), near-5, size, verdict.List(nil).Store()); index != near {
			t.Errorf("try %d at the change behind it: %v", try, err)
		}
	}
}

func TestChangesThatWereNeverSavedShareOnePassOverTheirWindow(t *testing.T) {
	const size = 2*maxRememberedSteps*searchStep + 10
	saved := []uint64{0, searchStep - 1, 5 * searchStep, size - 1}
	f := finderOf(t, size, saved...)
	slots := f.searches.slots
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for n := range uint64(50) {
		if _, found, err := f.searchLog(ctx, deletion(size+n), 0, size-5, nil); found || err != nil {
			t.Fatalf("change %d of the batch: found is %v: %v", n, found, err)
		}
		f.searches.slots = nil // so that any further read would wait, and fail
		cancel()
	}
	f.searches.slots = slots
	for _, want := range saved { // the last lies in a step of which only a part was read
		if index, found, err := f.searchLog(t.Context(), deletion(want), 0, size, verdict.List(nil).Store()); !found || index != want {
			t.Errorf("the change at %d is found at %d: %v", want, index, err)
		}
	}
}
