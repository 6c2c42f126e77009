package worker_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// The history that the tests share has nine chunks, and so nine spans.
var (
	shared   history.Dir
	generate = sync.OnceValues(func() (*history.Expected, error) {
		return history.Generate(context.Background(), shared, history.Options{Changes: 480_000, Seed: 3}, progress.New(io.Discard))
	})
)

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "workers")
	if err != nil {
		panic(err)
	}
	shared = history.Dir(dir)
	defer os.RemoveAll(dir)
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A scene is a coordinator and its workers.
type scene struct {
	*testing.T
	expected *history.Expected
	chain    *trust.Chain
	machines []*machine
	// locations are the coordinator's own sources.
	locations []string
	// before, if set, sees each call to a worker first.
	before func(to *machine, r *http.Request)
	scans  atomic.Int32
	// moment is when a fault is to strike the first worker. held says that others have fetched a span from that worker.
	moment       string
	struck, held atomic.Bool
	// readAs, if set, stands between the replay and each reader.
	readAs func(replay.Reader) replay.Reader
	// finished, if set, runs once the workers have delivered their last records.
	finished func()
	// midway, unless 0, is how many entries are replayed without workers first.
	midway       uint64
	fingerprints *stored.Fingerprints

	mu   sync.Mutex
	said strings.Builder
}

// A machine is a worker that can be stopped and started at one address.
type machine struct {
	peer.Member
	number  int
	sources []string
	memory  int64
	stop    func()
	orphan  func()
}

// stages bounds how many scenes run at once. Dozens starve each other for longer than a worker is waited for.
var stages = make(chan struct{}, 8)

func awaitStage(t *testing.T) {
	t.Parallel()
	stages <- struct{}{}
	t.Cleanup(func() { <-stages })
}

func newScene(t *testing.T) *scene {
	awaitStage(t)
	return emptyScene(t)
}

func emptyScene(t *testing.T) *scene {
	return &scene{T: t, expected: must(generate()), chain: must(trust.Parse(must(os.ReadFile(shared.Trust()))))}
}

// copyOf returns a private copy, whose files are links to the shared ones.
func (s *scene) copyOf(name string) string {
	dir := s.TempDir() + "/" + name
	if err := archive.Clone(shared.Copy(name), dir); err != nil {
		s.Fatal(err)
	}
	return dir
}

func (s *scene) add(count int, sources ...string) {
	for range count {
		m := &machine{Member: peer.Member{Addr: "127.0.0.1:0"}, number: len(s.machines), sources: sources}
		if m.number%2 == 1 {
			m.memory = 1 // so that it keeps its work on disk
		}
		s.machines = append(s.machines, m)
		s.start(m)
	}
}

func (s *scene) start(m *machine) {
	key := trusttest.Key(fmt.Sprint("worker-", m.number))
	l := &keepingListener{Listener: must(net.Listen("tcp", m.Addr))}
	if m.Key != key.Public() {
		m.Member = peer.Member{Key: key.Public(), Addr: l.Addr().String()}
	}
	ctx, cancel := context.WithCancel(s.Context())
	server := &worker.Server{
		Key: key, Auditors: []sig.PublicKey{trusttest.Key("auditor").Public()}, Sources: m.sources,
		Cores: 3, Memory: m.memory, Log: slog.New(slog.DiscardHandler),
	}
	m.orphan = server.Orphan
	stopped := make(chan struct{})
	m.stop = func() {
		cancel()
		<-stopped
		// The server returns before it has closed them, and a reply could still get out.
		for _, conn := range l.accepted {
			_ = conn.Close()
		}
	}
	go func() {
		defer close(stopped)
		_ = server.ServeBehind(ctx, l, func(r *http.Request) { // one that stops early is missed
			if is(r, "scan") {
				s.scans.Add(1)
			}
			if m.number == 0 && is(r, "batches") {
				s.held.Store(true)
			}
			if s.before != nil {
				s.before(m, r)
			}
		})
	}()
}

type keepingListener struct {
	net.Listener
	accepted []net.Conn
}

func (l *keepingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted = append(l.accepted, conn)
	}
	return conn, err
}

// is reports whether r is a call of this kind.
func is(r *http.Request, kind string) bool { return strings.Contains(r.URL.Path+"/", "/"+kind+"/") }

// hang makes a call wait until its caller gives up, or until wake is closed.
func hang(r *http.Request, wake <-chan struct{}) {
	select {
	case <-wake:
	case <-r.Context().Done():
		panic(http.ErrAbortHandler)
	}
}

func (s *scene) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.said.Write(b)
}

func (s *scene) text() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.said.String()
}

// An outcome is a replay, and the log as it was read.
type outcome struct {
	*replay.Result
	log    *provenlog.Log
	copies *provenlog.Copies
	// documents counts those that were named.
	documents atomic.Int64
}

// dial returns nil if the scene has no workers.
func (s *scene) dial(ctx context.Context) *worker.Pool {
	if len(s.machines) == 0 {
		return nil
	}
	var members []peer.Member
	for _, m := range s.machines {
		members = append(members, m.Member)
	}
	return must(worker.Dial(ctx, trusttest.Key("auditor"), members, progress.New(s)))
}

func (s *scene) open(ctx context.Context, pool *worker.Pool) (*outcome, error) {
	o := &outcome{copies: provenlog.Sources{Locations: s.locations, Attached: pool.Attached(s.locations)}.Open(ctx, s.chain)}
	if o.log = o.copies.Prove(s.expected.Head, nil); o.log == nil {
		return nil, errors.New("the sources do not prove the head")
	}
	o.log.Fingerprints = s.fingerprints
	return o, nil
}

func (s *scene) replay(ctx context.Context) (*outcome, error) {
	pool := s.dial(ctx)
	o, err := s.open(ctx, pool)
	if err != nil {
		return nil, err
	}
	newReader := o.log.NewReader
	if s.readAs != nil {
		newReader = func() replay.Reader { return s.readAs(o.log.NewReader()) }
	}
	fleet := pool.For(o.log)
	if s.finished != nil {
		fleet = hookedFleet{fleet, s.finished}
	}
	job := replay.Log{Size: s.expected.Head.Size, Epochs: s.chain.Effects(), Machine: replay.Machine{Workers: 2}, Stored: o.log.Stored(), NewReader: newReader}
	var options replay.Options
	options.Documents = func(_ uint64, named []replay.Document) { o.documents.Add(int64(len(named))) }
	if s.midway > 0 {
		options.From, job.Shards = must(replay.Replay(ctx, job.EndingAt(s.midway), options)), len(s.machines)
	}
	job.Fleet = fleet
	o.Result, err = replay.Replay(ctx, job, options)
	return o, err
}

type hookedFleet struct {
	replay.Fleet
	finished func()
}

func (f hookedFleet) Start(ctx context.Context, task replay.Task) replay.Coordinator {
	return hookedCoordinator{f.Fleet.Start(ctx, task), f.finished}
}

type hookedCoordinator struct {
	replay.Coordinator
	finished func()
}

func (c hookedCoordinator) Finish(ctx context.Context) error {
	defer c.finished()
	return c.Coordinator.Finish(ctx)
}

// alone is the replay with no workers.
var alone = sync.OnceValue(func() *outcome {
	s := &scene{expected: must(generate()), chain: must(trust.Parse(must(os.ReadFile(shared.Trust())))), locations: []string{shared.Copy("mirror0")}}
	return must(s.replay(context.Background()))
})

// expectRight replays, and wants the planted verdicts, the true state, and these words said.
func (s *scene) expectRight(words ...string) *outcome {
	s.Helper()
	got, err := s.replay(s.Context())
	if err != nil {
		s.Fatalf("%v\n%s", err, s.text())
	}
	want := alone()
	if got.Ledger.Root() != s.expected.Verdicts.Root() || got.State.Root() != want.State.Root() || got.Changes != want.Changes {
		s.Errorf("%d verdicts of %d changes, for %d of %d; same state: %t", got.Ledger.Len(), got.Changes, want.Ledger.Len(), want.Changes, got.State.Root() == want.State.Root())
	}
	if got.documents.Load() != want.documents.Load() || len(got.log.NewHoles()) > 0 {
		s.Errorf("%d documents were named, for %d; holes: %v", got.documents.Load(), want.documents.Load(), got.log.NewHoles())
	}
	s.needsFault()
	text := s.text()
	for _, word := range words {
		if !strings.Contains(text, word) {
			s.Errorf("it never said %q", word)
		}
	}
	if strings.Contains(text, "alone") != strings.Contains(strings.Join(words, " "), "alone") {
		s.Error("the workers were given up")
	}
	if s.Failed() {
		s.Log(text)
	}
	return got
}
