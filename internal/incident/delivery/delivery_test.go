package delivery

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

var (
	logKey = trusttest.Key("new log")
	quiet  = slog.New(slog.DiscardHandler)
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// someState does not compress, and is larger than a connection's buffers.
func someState(t *testing.T, seed byte) *state.State { return shownState(t, seed, nil) }

func shownState(t *testing.T, seed byte, show func(*state.Preview)) *state.State {
	b, random := state.NewBuilder(), rand.NewChaCha8([32]byte{seed})
	b.ShowTo(show)
	b.PutMeta(rules.Meta{Version: 1})
	for i := range 200 {
		evidence := make([]rules.DocumentRef, 3000)
		for j := range evidence {
			_, _ = random.Read(evidence[j].Hash[:])
		}
		b.PutHolding(rules.Holding{Range: number.Single(number.IPv4, number.From64(uint64(i))), Evidence: evidence})
	}
	s, err := b.Build()
	check(t, err)
	return s
}

func writeSeed(t *testing.T, s *state.State) string {
	dir, record := t.TempDir(), trusttest.Founding(4, 3, 1)
	record.Config.LogKey = logKey.Public()
	check(t, errors.Join(archive.Create(dir), archive.PutRecord(dir, 1, record.Marshal()), archive.PutCheckpoint(dir, []byte("note"))))
	check(t, durable.Stream(archive.StatePath(dir), 0o644, s.WriteSnapshot))
	return dir
}

type waiter struct {
	peer.Member
	seed   string
	loaded chan *state.State
}

func listen(t *testing.T) (net.Listener, *sig.PrivateKey, peer.Member) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	key := trusttest.Key(l.Addr().String())
	return l, key, peer.Member{Key: key.Public(), Addr: l.Addr().String()}
}

func wait(t *testing.T) waiter { return waitAt(t, filepath.Join(t.TempDir(), "seed")) }

func waitAt(t *testing.T, seed string) waiter {
	l, key, member := listen(t)
	w := waiter{member, seed, make(chan *state.State, 1)}
	ended := make(chan struct{})
	t.Cleanup(func() { <-ended })
	go func() {
		defer close(ended)
		r := Receiver{Seed: w.seed, Key: key, LogKey: logKey, Logger: quiet}
		defer close(w.loaded)
		if loaded, err := r.Await(t.Context(), l); err == nil {
			w.loaded <- <-loaded
		}
	}()
	return w
}

// failing is a replica that says it is ready, and then does this with each piece.
func failing(t *testing.T, with http.HandlerFunc) peer.Member {
	l, key, member := listen(t)
	routes := http.NewServeMux()
	routes.HandleFunc(readyPath, func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc(piecePath, with)
	go peer.Serve(t.Context(), l, key, func(sig.PublicKey) bool { return true }, routes, quiet) //nolint:errcheck // it ends with the test
	return member
}

func (w waiter) mustHave(t *testing.T, dir string, want *state.State) {
	t.Helper()
	if s := <-w.loaded; s == nil || s.Root() != want.Root() {
		t.Fatalf("%s did not load the state", w.Addr)
	}
	for _, name := range []string{"state", "checkpoint", "epochs/000001.record"} {
		sent, err1 := os.ReadFile(filepath.Join(dir, name))
		got, err2 := os.ReadFile(filepath.Join(w.seed, name))
		if check(t, errors.Join(err1, err2)); !bytes.Equal(sent, got) {
			t.Errorf("%s has another %s", w.Addr, name)
		}
	}
}

func send(t *testing.T, key *sig.PrivateKey, to ...peer.Member) *Sender {
	return NewSender(t.Context(), key, to, progress.New(t.Output()))
}

// finishWithoutState shows that no replica needs the state sent a second time.
func finishWithoutState(t *testing.T, sender *Sender, dir string, s *state.State, wantMissed []string) {
	t.Helper()
	aside := filepath.Join(t.TempDir(), "state")
	check(t, os.Rename(archive.StatePath(dir), aside))
	if missed := sender.Finish(t.Context(), dir, s.Root()); !slices.Equal(missed, wantMissed) {
		t.Fatal("missed", missed)
	}
	check(t, os.Rename(aside, archive.StatePath(dir)))
}

func TestTheReplicasPassTheStateAroundAndIsNoSeedWithoutTheRest(t *testing.T) {
	s, all := someState(t, 1), []waiter{wait(t), wait(t), wait(t)}
	dir, sender := writeSeed(t, s), send(t, logKey, all[0].Member, all[1].Member, all[2].Member)
	sender.Prepare(t.Context(), s)
	sender.Wait()
	for _, w := range all {
		if archive.Exists(w.seed) {
			t.Errorf("before the recovery is complete, %s has a seed", w.Addr)
		}
	}
	finishWithoutState(t, sender, dir, s, nil)
	for _, w := range all {
		w.mustHave(t, dir, s)
	}
}

func TestAReplicaThatFailsMidwayCostsTheOthersOnlyTime(t *testing.T) {
	for name, fail := range map[string]func(context.Context){
		"killed": func(context.Context) { panic(http.ErrAbortHandler) },
		"frozen": func(ctx context.Context) { <-ctx.Done() },
	} {
		t.Run(name, func(t *testing.T) {
			if name == "frozen" {
				testenv.Slow(t) // the quick tier has it on a bubble's clock, without sockets
			}
			t.Parallel()
			s, first, last := someState(t, 1), wait(t), wait(t)
			middle := failing(t, func(_ http.ResponseWriter, r *http.Request) {
				_, _ = io.CopyN(io.Discard, r.Body, 1<<19)
				fail(t.Context())
			})
			dir, sender := writeSeed(t, s), send(t, logKey, first.Member, middle, last.Member)
			sender.Prepare(t.Context(), s)
			finishWithoutState(t, sender, dir, s, []string{middle.Addr})
			first.mustHave(t, dir, s)
			last.mustHave(t, dir, s)
		})
	}
}

func TestAStateFromAnEarlierRunIsNotKept(t *testing.T) {
	earlier, s, w := someState(t, 1), someState(t, 2), wait(t)
	dir, sender := writeSeed(t, s), send(t, logKey, w.Member)
	sender.Prepare(t.Context(), earlier)
	if missed := sender.Finish(t.Context(), dir, s.Root()); missed != nil {
		t.Fatal("missed", missed)
	}
	w.mustHave(t, dir, s)
}

// sendBytes gives a replica these bytes as the snapshot of s, and nothing else ahead of its files.
func sendBytes(t *testing.T, to waiter, s *state.State, write func(io.Writer) error) *Sender {
	sender := send(t, logKey, to.Member)
	sender.Wait()
	_ = sender.sendAlone(t.Context(), sender.lanes.all[0], cargo{snapshot: entry.Hash(s.Root()).String(), write: write}, 0) // some are refused
	return sender
}

func TestAStateThatWasCutShortIsCompleted(t *testing.T) {
	s, w := someState(t, 1), wait(t)
	dir := writeSeed(t, s)
	whole, err := os.ReadFile(archive.StatePath(dir))
	check(t, err)
	sender := sendBytes(t, w, s, func(w io.Writer) error {
		_, err := w.Write(whole[:5*pieceSize+7])
		return errors.Join(err, io.ErrUnexpectedEOF)
	})
	if missed := sender.Finish(t.Context(), dir, s.Root()); missed != nil {
		t.Fatal("missed", missed)
	}
	w.mustHave(t, dir, s)
}

func TestAFalseStateMakesNoSeedAndDoesNotSpoilTheNextRun(t *testing.T) {
	testenv.Slow(t)
	s := someState(t, 1)
	dir := writeSeed(t, s)
	whole, err := os.ReadFile(archive.StatePath(dir))
	check(t, err)
	flipped := bytes.Clone(whole)
	flipped[len(flipped)/2] ^= 1
	for name, write := range map[string]func(io.Writer) error{
		"another":   someState(t, 2).WriteSnapshot,
		"half":      copyFrom(bytes.NewReader(whole[:len(whole)/2])),
		"altered":   copyFrom(bytes.NewReader(flipped)),
		"with more": copyFrom(bytes.NewReader(append(bytes.Clone(whole), 0))),
	} {
		w := wait(t)
		if missed := sendBytes(t, w, s, write).Finish(t.Context(), dir, s.Root()); missed == nil || archive.Exists(w.seed) {
			t.Fatalf("%s: it was taken", name)
		}
		if missed := send(t, logKey, w.Member).Finish(t.Context(), dir, s.Root()); missed != nil {
			t.Fatalf("%s: the next run missed it", name)
		}
		w.mustHave(t, dir, s)
	}
}

func TestPiecesInAnyOrderAndTwiceMakeTheState(t *testing.T) {
	s := someState(t, 1)
	var whole bytes.Buffer
	check(t, s.WriteSnapshot(&whole))
	pieces := append(slices.Collect(slices.Chunk(whole.Bytes(), whole.Len()/(3*piecesAhead))), nil)
	a := newArrival(entry.Hash(s.Root()).String())
	go func() { a.end(a.receive(filepath.Join(t.TempDir(), "state"))) }()
	for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(2 * len(pieces)) {
		plain := newBuffer()
		plain.data = append(plain.data, pieces[n/2]...)
		check(t, a.put(n/2, plain))
	}
	if got, missing, err := a.settle(); got == nil || got.Root() != s.Root() {
		t.Errorf("piece %d is missing: %v", missing, err)
	}
}

func TestAReplicaThatTheOthersCannotReachGetsTheStateDirectly(t *testing.T) {
	s, reached := someState(t, 1), wait(t)
	cutOff := failing(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = io.WriteString(w, reached.String()+"\n")
	})
	dir, sender := writeSeed(t, s), send(t, logKey, cutOff, reached.Member)
	sender.Prepare(t.Context(), s)
	if missed := sender.Finish(t.Context(), dir, s.Root()); !slices.Equal(missed, []string{cutOff.Addr}) {
		t.Fatal("missed", missed)
	}
	reached.mustHave(t, dir, s)
}

func TestAStateThatIsSentAsItIsBuiltEndsAsTheSeeds(t *testing.T) {
	testenv.Slow(t)
	openEpoch := func(x *state.Txn) { x.PutMeta(rules.Meta{Version: 2}) }
	moveNumbers := func(x *state.Txn) { x.PutHolding(rules.Holding{Range: number.Single(number.ASN, number.From64(1))}) }
	for name, c := range map[string]struct {
		builds []byte
		change func(*state.Txn)
	}{
		"the epoch opens":       {[]byte{1}, openEpoch},
		"the replay runs again": {[]byte{2, 1}, openEpoch},
		"a holding is added":    {[]byte{1}, moveNumbers},
	} {
		all := []waiter{wait(t), wait(t)}
		sender := send(t, logKey, all[0].Member, all[1].Member)
		var built *state.State
		for _, seed := range c.builds {
			built = shownState(t, seed, func(p *state.Preview) { sender.StartPreview(t.Context(), p) })
		}
		x := built.Begin()
		c.change(x)
		s := x.Commit()
		dir := writeSeed(t, s)
		sender.Prepare(t.Context(), s)
		if missed := sender.Finish(t.Context(), dir, s.Root()); missed != nil {
			t.Fatalf("%s: missed %s", name, missed)
		}
		for _, w := range all {
			file, err := os.ReadFile(archive.StatePath(w.seed))
			check(t, err)
			stored, err := state.ReadSnapshot(bytes.NewReader(file))
			if loaded := <-w.loaded; err != nil || stored.Root() != s.Root() || loaded.Root() != s.Root() {
				t.Errorf("%s: %s has another state (%v)", name, w.Addr, err)
			}
		}
	}
}

func TestAPreviewIsNotSentASecondTime(t *testing.T) {
	w := wait(t)
	sender := send(t, logKey, w.Member)
	s := shownState(t, 1, func(p *state.Preview) { sender.StartPreview(t.Context(), p) })
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	sender.Prepare(cancelled, s)
	finishWithoutState(t, sender, writeSeed(t, s), s, nil)
}

func TestOnlyTheNewLogKeyDeliversASeed(t *testing.T) {
	s, w := state.Empty(), wait(t)
	if missed := send(t, trusttest.Key("old log"), w.Member).Finish(t.Context(), writeSeed(t, s), s.Root()); missed == nil || archive.Exists(w.seed) {
		t.Error("the old log key delivered a seed")
	}
}

// An idleListener gets no call, and has no socket that would keep a test's clock still.
type idleListener struct {
	closed <-chan struct{}
	close  func()
}

func (l idleListener) Accept() (net.Conn, error) { <-l.closed; return nil, net.ErrClosed }
func (l idleListener) Close() error              { l.close(); return nil }
func (l idleListener) Addr() net.Addr            { return new(net.TCPAddr) }

func TestAnAbandonedPartialSeedIsNotTakenForTheOneThatAppears(t *testing.T) {
	seed, s := filepath.Join(t.TempDir(), "seed"), someState(t, 1)
	complete := writeSeed(t, s)
	check(t, os.Rename(writeSeed(t, state.Empty()), seed+".partial"))
	synctest.Test(t, func(t *testing.T) {
		go func() {
			time.Sleep(10 * checkEvery)
			if err := os.Rename(complete, seed); err != nil {
				t.Error(err)
			}
		}()
		listening, closeListener := context.WithCancel(t.Context())
		defer closeListener()
		r := Receiver{Seed: seed, Key: logKey, LogKey: logKey, Logger: quiet}
		loaded, err := r.Await(t.Context(), idleListener{listening.Done(), closeListener})
		check(t, err)
		if got := <-loaded; got == nil || got.Root() != s.Root() {
			t.Error("the replica was not given the state of the seed that appeared")
		}
	})
}
