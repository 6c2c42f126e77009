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

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/peer"
	"meridian.example/cadastre/internal/progress"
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
func someState(t *testing.T, seed byte) *state.State {
	b, random := state.NewBuilder(), rand.NewChaCha8([32]byte{seed})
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

func wait(t *testing.T) waiter {
	l, key, member := listen(t)
	w := waiter{member, filepath.Join(t.TempDir(), "seed"), make(chan *state.State, 1)}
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

// failing is a replica that says it is ready, and then does this with a state.
func failing(t *testing.T, with http.HandlerFunc) peer.Member {
	l, key, member := listen(t)
	routes := http.NewServeMux()
	routes.HandleFunc(readyPath, func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc(statePath, with)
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

func TestTheChainAloneCarriesTheStateAndIsNoSeedWithoutTheRest(t *testing.T) {
	s, all := someState(t, 1), []waiter{wait(t), wait(t), wait(t)}
	dir, sender := writeSeed(t, s), send(t, logKey, all[0].Member, all[1].Member, all[2].Member)
	sender.StartState(t.Context(), s)
	sender.Wait()
	for _, w := range all {
		if _, err := os.Stat(archive.StatePath(w.seed + ".incoming")); err != nil || archive.Exists(w.seed) {
			t.Errorf("before the recovery is complete, %s has a seed or no state (%v)", w.Addr, err)
		}
	}
	if missed := sender.Finish(t.Context(), dir, s.Root()); missed != nil {
		t.Fatal("missed", missed)
	}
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
			t.Parallel()
			s, first, last := someState(t, 1), wait(t), wait(t)
			middle := failing(t, func(_ http.ResponseWriter, r *http.Request) {
				_, _ = io.CopyN(io.Discard, r.Body, 1<<20)
				fail(t.Context())
			})
			dir, sender := writeSeed(t, s), send(t, logKey, first.Member, middle, last.Member)
			sender.StartState(t.Context(), s)
			if missed := sender.Finish(t.Context(), dir, s.Root()); !slices.Equal(missed, []string{middle.Addr}) {
				t.Fatal("missed", missed)
			}
			first.mustHave(t, dir, s)
			last.mustHave(t, dir, s)
		})
	}
}

func TestAStateFromAnEarlierRunOrCutShortIsNotKept(t *testing.T) {
	earlier, s, w := someState(t, 1), someState(t, 2), wait(t)
	dir, sender := writeSeed(t, s), send(t, logKey, w.Member)
	var whole bytes.Buffer
	check(t, compressed(s.WriteSnapshot)(&whole))
	if postState(t.Context(), logKey, []peer.Member{w.Member}, io.LimitReader(&whole, 5<<20), directPatience) == nil {
		t.Error("half a state was taken")
	}
	sender.StartState(t.Context(), earlier)
	if missed := sender.Finish(t.Context(), dir, s.Root()); missed != nil {
		t.Fatal("missed", missed)
	}
	w.mustHave(t, dir, s)
}

func TestOnlyTheNewLogKeyDeliversASeed(t *testing.T) {
	s, w := state.Empty(), wait(t)
	if missed := send(t, trusttest.Key("old log"), w.Member).Finish(t.Context(), writeSeed(t, s), s.Root()); missed == nil || archive.Exists(w.seed) {
		t.Error("the old log key delivered a seed")
	}
}

func TestAnAbandonedPartialSeedIsNotTakenForTheOneThatAppears(t *testing.T) {
	l, key, _ := listen(t)
	seed, s, started := filepath.Join(t.TempDir(), "seed"), someState(t, 1), make(chan bool, 2)
	complete := writeSeed(t, s)
	check(t, os.Rename(writeSeed(t, state.Empty()), seed+PartialSuffix))
	go func() {
		<-started
		if err := os.Rename(complete, seed); err != nil {
			t.Error(err)
		}
	}()
	r := Receiver{Seed: seed, Key: key, LogKey: logKey, Logger: quiet, Arriving: func() { started <- true }}
	loaded, err := r.Await(t.Context(), l)
	check(t, err)
	if got := <-loaded; got == nil || got.Root() != s.Root() {
		t.Error("the seed's state was not loaded")
	}
}
