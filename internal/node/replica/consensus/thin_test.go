package consensus

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/testenv"
)

// thinRate is the most that a connection over a thin link carries in a second.
const thinRate = 50_000

// A thinReader slows down while thin is set.
type thinReader struct {
	io.Reader
	thin func() bool
}

func (r thinReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b[:min(len(b), 2048)])
	if r.thin() {
		time.Sleep(time.Duration(n) * time.Second / thinRate)
	}
	return n, err
}

// link returns an address that leads to target.
func link(t *testing.T, target string, thin func() bool) string {
	return relay(t, target, func(r io.Reader) io.Reader { return thinReader{r, thin} })
}

// relay returns an address that leads to target. Both directions are read through wrap.
func relay(t *testing.T, target string, wrap func(io.Reader) io.Reader) string {
	l, err := net.Listen("tcp", freeAddr(t))
	check(t, err)
	t.Cleanup(func() { _ = l.Close() })
	carry := func(to, from net.Conn) {
		_, _ = io.Copy(to, wrap(from))
		_ = to.Close()
	}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			out, err := net.Dial("tcp", target)
			if err != nil {
				_ = in.Close()
				continue
			}
			go carry(in, out)
			go carry(out, in)
		}
	}()
	return l.Addr().String()
}

// relink restarts the group with a link between each two nodes.
func (g *testGroup) relink(thin func(a, b int) bool) {
	members := g.members
	for i := range members {
		g.stop(i)
	}
	for i := range members {
		g.members = slices.Clone(members)
		for other, m := range members {
			if other != i {
				g.members[other].Addr = link(g.t, m.Addr, func() bool { return thin(i, other) })
			}
		}
		g.start(i)
	}
	g.members = members
}

func TestLeaderWhoseLinksAloneAreThinLosesTheLead(t *testing.T) {
	g := newTestGroup(t, 5)
	var thin atomic.Int64
	thin.Store(-1)
	g.relink(func(a, b int) bool { return slices.Contains([]int{a, b}, int(thin.Load())) })
	old := g.save(1)
	g.agree()
	thin.Store(int64(old))
	large, _ := json.Marshal(item{At: 1, Text: strings.Repeat("x", 100*thinRate)})
	if i, lead := g.leader(); i == old {
		go func() { _ = lead.Propose(2, large) }()
	}
	g.eventually("another node leads", func() bool {
		return slices.ContainsFunc(g.nodes, func(n *testNode) bool { return n != g.nodes[old] && n.Status().Role == "leader" })
	})
}

func TestLinksThatAreAllThinAreNoReasonToLeaveALeader(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 3)
	g.relink(func(int, int) bool { return true })
	g.save(1)
	var s *session
	g.eventually("node 1 runs", func() bool { s = g.nodes[0].current.Load(); return s != nil })
	if s.othersOutrun(context.Background(), 2, thinRate) {
		t.Fatal("a thin link outran another")
	}
}
