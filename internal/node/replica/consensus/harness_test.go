package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
)

// A list is a machine that keeps its commands in memory. Its mark is its length.
type list struct {
	group *testGroup
	mu    sync.Mutex
	items []string
	lead  *Leadership
}

type item struct {
	At   int
	Text string
}

func (l *list) Apply(_ context.Context, command []byte) error {
	var it item
	err := json.Unmarshal(command, &it)
	l.mu.Lock()
	defer l.mu.Unlock()
	if it.At > len(l.items) {
		return fmt.Errorf("command %d follows %d items", it.At, len(l.items))
	}
	l.items = append(l.items[:it.At], it.Text)
	return err
}

func (l *list) Snapshot() ([]byte, error) {
	if hook := l.group.beforeSnapshot.Load(); hook != nil {
		if err := (*hook)(l); err != nil {
			return nil, err
		}
	}
	return json.Marshal(l.contents())
}

func (l *list) Restore(_ context.Context, snapshot []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return json.Unmarshal(snapshot, &l.items)
}

func (l *list) Lead(ctx context.Context, lead *Leadership) {
	l.mu.Lock()
	l.lead = lead
	l.mu.Unlock()
	<-ctx.Done()
	l.mu.Lock()
	l.lead = nil
	l.mu.Unlock()
}

func (*list) Held() uint64 { return 0 }

func (l *list) Witnessed(ctx context.Context) (mark, term uint64, err error) {
	if hook := l.group.beforeWitnessed.Load(); hook != nil {
		(*hook)(ctx, l)
	}
	if l.group.witnessesDown.Load() {
		return 0, 0, errors.New("no witness quorum")
	}
	return l.group.public.Load(), l.group.publicTerm.Load(), nil
}

func (l *list) contents() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.items)
}

type testNode struct {
	*Node
	list *list
	stop func()
	done chan error
}

type testGroup struct {
	t             *testing.T
	dir           string
	keys          []*sig.PrivateKey
	members       []peer.Member
	nodes         []*testNode
	saved         []string
	public        atomic.Uint64
	publicTerm    atomic.Uint64
	witnessesDown atomic.Bool
	compactEvery  time.Duration
	blanker       Blanker
	logged        logText
	// beforeSnapshot, if set, can hold a snapshot up or fail it.
	beforeSnapshot atomic.Pointer[func(*list) error]
	// beforeWitnessed, if set, can hold up the witnesses' answer.
	beforeWitnessed atomic.Pointer[func(context.Context, *list)]
}

func newTestGroup(t *testing.T, size int) *testGroup {
	t.Parallel()
	g := &testGroup{t: t, dir: t.TempDir(), nodes: make([]*testNode, size)}
	for i := range size {
		g.keys = append(g.keys, sig.KeyFromSeed([32]byte{byte(i)}))
		g.members = append(g.members, peer.Member{Key: g.keys[i].Public(), Addr: freeAddr(t)})
	}
	// Otherwise a slow start makes the first term leap, and not only those that a test means to.
	g.witnessesDown.Store(true)
	defer g.witnessesDown.Store(false)
	for i := range size {
		g.start(i)
	}
	t.Cleanup(func() {
		for i := range size {
			g.stop(i)
		}
	})
	for _, n := range g.nodes {
		g.eventually("the survey is over", func() bool {
			s := n.current.Load()
			if s == nil {
				return false
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.raft != nil
		})
	}
	return g
}

var nextHost atomic.Uint32

// freeAddr uses a loopback host of its own, so the port stays free while its node is down.
func freeAddr(t *testing.T) string {
	l, err := net.Listen("tcp", fmt.Sprintf("127.0.5.%d:0", 1+nextHost.Add(1)%250))
	if err != nil {
		l, err = net.Listen("tcp", "127.0.0.1:0")
	}
	check(t, err)
	defer l.Close()
	return l.Addr().String()
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (g *testGroup) wal(i int) string { return filepath.Join(g.dir, fmt.Sprint(i), "wal") }

func (g *testGroup) start(i int) {
	group, err := peer.NewGroup(g.keys[i], g.members, nil)
	check(g.t, err)
	log := slog.New(slog.NewTextHandler(io.MultiWriter(g.t.Output(), &g.logged), nil)).With("node", i+1)
	n := &testNode{list: &list{group: g}, done: make(chan error, 1)}
	n.Node = New(Config{Dir: filepath.Dir(g.wal(i)), Group: group, Machine: n.list, Logger: log, CompactAfter: 20, CompactEvery: g.compactEvery,
		Blanker: g.blanker})
	l, err := net.Listen("tcp", group.Client(group.Self()).Addr)
	check(g.t, err)
	mux := http.NewServeMux()
	n.Mount(mux)
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() { _ = group.Serve(ctx, l, mux, log) })
	wg.Go(func() { n.done <- n.Run(ctx) })
	n.stop = func() {
		cancel()
		wg.Wait()
		group.Close()
	}
	g.nodes[i] = n
}

func (g *testGroup) stop(nodes ...int) {
	for _, i := range nodes {
		if n := g.nodes[i]; n != nil {
			g.nodes[i] = nil
			n.stop()
		}
	}
}

func (g *testGroup) wipe(i int) { check(g.t, os.Remove(g.wal(i))) }

func (g *testGroup) eventually(what string, ok func() bool) {
	g.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !ok(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			g.t.Fatalf("timed out waiting until %s", what)
		}
	}
}

func (g *testGroup) leader() (int, *Leadership) {
	for i, n := range g.nodes {
		if n != nil {
			n.list.mu.Lock()
			lead := n.list.lead
			n.list.mu.Unlock()
			if lead != nil {
				return i, lead
			}
		}
	}
	return -1, nil
}

// save commits n more items, makes them public, and returns the leader.
func (g *testGroup) save(n int) (leader int) {
	g.t.Helper()
	for range n {
		it := item{At: len(g.saved), Text: fmt.Sprint("item ", len(g.saved), " ", time.Now().UnixNano())}
		command, _ := json.Marshal(it)
		var lead *Leadership
		g.eventually("an item is committed", func() bool {
			leader, lead = g.leader()
			return lead != nil && lead.Propose(uint64(it.At+1), command) == nil
		})
		g.saved = append(g.saved, it.Text)
		g.public.Store(uint64(len(g.saved)))
		g.publicTerm.Store(lead.Term())
	}
	return leader
}

// agree waits until every running node has caught up and holds exactly what was saved.
func (g *testGroup) agree() {
	g.t.Helper()
	for i, n := range g.nodes {
		if n != nil {
			g.eventually(fmt.Sprintf("node %d holds the saved items", i+1), func() bool {
				return n.Status().Role != roleJoining && slices.Equal(n.list.contents(), g.saved)
			})
		}
	}
}

// staysLeaderless fails if anyone leads within several election timeouts.
func (g *testGroup) staysLeaderless() {
	g.t.Helper()
	for range 250 {
		if i, lead := g.leader(); lead != nil {
			g.t.Fatalf("node %d leads with %d of %d saved items", i+1, len(g.nodes[i].list.contents()), len(g.saved))
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// A logText has all that the nodes have logged.
type logText struct {
	mu   sync.Mutex
	text []byte
}

func (l *logText) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text = append(l.text, b...)
	return len(b), nil
}

func (l *logText) has(words string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Contains(string(l.text), words)
}
