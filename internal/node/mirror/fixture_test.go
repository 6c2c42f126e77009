package mirror

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

var must = logtest.Must

// A fixture is real witnesses, one mirror and a leader's archive.
type fixture struct {
	t        testing.TB
	config   Config
	url      string
	handler  atomic.Pointer[http.Handler]
	mirror   *Mirror
	stop     func()
	chain    *trust.Chain
	leader   *archive.Archive
	pusher   *Pusher
	previous []byte

	witnesses []*witnesstest.Node
}

func setUp(t testing.TB) *fixture {
	t.Helper()
	return setUpFrom(t, trusttest.Escrowing(1, 1))
}

func setUpFrom(t testing.TB, founding *trust.Record) *fixture {
	t.Helper()
	chain, witnesses := witnesstest.New(t, trusttest.Found(t, founding))
	witnesstest.Start(witnesses...)
	f := &fixture{t: t, chain: chain, witnesses: witnesses, stop: func() {}}
	f.config = Config{Dir: t.TempDir(), Key: trusttest.Key("mirror-0"), Chain: chain, Logger: slog.New(slog.DiscardHandler)}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*f.handler.Load()).ServeHTTP(w, r) }))
	var err error
	f.leader, err = archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	t.Cleanup(func() { server.Close(); f.stop(); must(t, f.leader.Close()) })
	f.url, f.pusher = server.URL, NewPusher(server.URL, trusttest.Key("log-1"), nil)
	f.restart(func() {})
	return f
}

// restart stops the mirror, calls between, and starts it again.
func (f *fixture) restart(between func()) {
	f.t.Helper()
	f.stop()
	between()
	f.start()
	f.awaitReady()
}

func (f *fixture) start() {
	f.t.Helper()
	m, err := Open(f.config)
	must(f.t, err)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	var wg sync.WaitGroup
	wg.Go(func() { m.Run(ctx) })
	f.mirror, f.stop = m, func() { cancel(); wg.Wait(); must(f.t, m.Close()) }
	f.handler.Store(new(m.Handler()))
}

func (f *fixture) awaitReady() {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	for f.mirror.ready() != nil {
		must(f.t, ctx.Err())
		time.Sleep(2 * time.Millisecond)
	}
}

func (f *fixture) tree(size uint64) checkpoint.Tree {
	root, err := f.leader.Log.Root(size)
	must(f.t, err)
	return checkpoint.Tree{Size: size, Root: root}
}

func (f *fixture) signed() *checkpoint.Signed {
	return trusttest.Sign(f.chain.Current(), f.tree(f.leader.Log.Size()))
}

func (f *fixture) round() Round {
	r := RoundFrom(f.leader)
	r.Records, r.Checkpoint, r.Previous = f.chain.Files(), f.signed().Bytes(), f.previous
	witnesses := f.chain.Current().Config.Witnesses
	r.Votes = given(trusttest.Vote(f.signed(), witnesses.Members[:witnesses.Quorum]...))
	return r
}

// given returns a Round.Votes whose votes are in.
func given(votes *checkpoint.Signed) func(context.Context) ([]byte, error) {
	return func(context.Context) ([]byte, error) { return votes.Bytes(), nil }
}

// try appends entries at the leader, and pushes them.
func (f *fixture) try(entries ...[]byte) ([]byte, error) {
	must(f.t, f.leader.Log.Append(entries))
	return f.pusher.Push(f.t.Context(), f.round())
}

// save is a round that must end fully cosigned.
func (f *fixture) save(entries ...[]byte) {
	f.t.Helper()
	reply, err := f.try(entries...)
	must(f.t, err)
	lines, err := checkpoint.ParseSignatures(reply)
	must(f.t, err)
	full := trusttest.Cosign(f.witnessed().With(lines...), time.Now(), f.chain.Current().Config.Mirrors.Members[1:]...)
	_, err = f.chain.Verify(full)
	must(f.t, err)
	f.previous = full.Bytes()
}

func (f *fixture) witnessed() *checkpoint.Signed {
	return trusttest.Cosign(f.signed(), time.Now(), f.chain.Current().Config.Witnesses.Members...)
}

// evidence gives the leader a document, and returns the next entry, which names it.
func (f *fixture) evidence() ([]byte, document.Key) {
	change, data := logtest.Evidence(int(f.leader.Log.Size()))
	k := document.Key{Index: f.leader.Log.Size(), Hash: data.Hash()}
	must(f.t, f.leader.Documents.Put(document.Document{Key: k, Data: data}))
	return change, k
}

// keeps is holds once all that is saved was acted on. It cannot show that the mirror erases unasked.
func (f *fixture) keeps(k document.Key) bool {
	must(f.t, f.mirror.archive.SettleErasures())
	return f.holds(k)
}

// holds reports whether the mirror serves k.
func (f *fixture) holds(k document.Key) bool {
	_, err := f.mirror.archive.Documents.Get(k)
	return err == nil
}

// recoverAt opens epoch 2 at a head, giving up the holes.
func (f *fixture) recoverAt(head uint64, lost ...trust.Hole) {
	record := trusttest.Recovery(f.chain.Current(), f.tree(head))
	record.Lost = lost
	f.chain = trusttest.Extend(f.t, f.chain, record)
	holes, err := archive.HolesOf(f.chain)
	must(f.t, errors.Join(err, f.leader.Log.Truncate(head)))
	if len(holes) > 0 {
		entries, err := f.leader.Log.Read(0, int(head), &f.pusher.buf)
		must(f.t, errors.Join(err, f.leader.Log.Truncate(0), f.leader.Log.AppendAround(entries, holes)))
	}
	f.pusher, f.previous = NewPusher(f.url, trusttest.Key("log-2"), nil), nil
}

// vote shows the mirror the votes for the leader's tip, ahead of its entries.
func (f *fixture) vote() {
	f.t.Helper()
	if _, err := f.mirror.addVotes(trusttest.Vote(f.signed(), f.voters()...)); !errors.Is(err, errVotesKept) {
		f.t.Fatalf("the votes got %v", err)
	}
}
