package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// An account is what one address is using.
type account struct {
	connections          int // guarded by table.mu
	work                 *rate.Limiter
	cores, disk, mirrors *semaphore.Weighted
	hashes               *semaphore.Weighted // reads of the log that lookups wait for
	pending              *semaphore.Weighted
	memory               *semaphore.Weighted
}

// An accountTable holds the account of every connected address.
type accountTable struct {
	limits Limits
	memory *semaphore.Weighted

	mu          sync.Mutex
	connections int
	accounts    map[netip.Prefix]*account
}

func newAccountTable(limits Limits) *accountTable {
	return &accountTable{limits: limits, memory: semaphore.NewWeighted(limits.Memory), accounts: map[netip.Prefix]*account{}}
}

func addressOf(remote net.Addr) netip.Prefix {
	tcp, ok := remote.(*net.TCPAddr)
	if !ok {
		return netip.Prefix{}
	}
	ip := tcp.AddrPort().Addr().Unmap()
	return netip.PrefixFrom(ip, min(ip.BitLen(), 64)).Masked()
}

// open counts a new connection, or returns nil if it is one too many.
func (l *accountTable) open(address netip.Prefix) *account {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.accounts[address]
	if l.connections >= l.limits.Connections || a != nil && a.connections >= l.limits.ConnectionsPerAddress {
		return nil
	}
	if a == nil {
		a = &account{
			work:    rate.NewLimiter(rate.Limit(l.limits.Rate), l.limits.Rate),
			cores:   semaphore.NewWeighted(int64(l.limits.CoresPerAddress)),
			disk:    semaphore.NewWeighted(int64(l.limits.DiskReadsPerAddress)),
			hashes:  semaphore.NewWeighted(int64(l.limits.DiskReadsPerAddress)),
			mirrors: semaphore.NewWeighted(questionsPerAddress),
			pending: semaphore.NewWeighted(int64(l.limits.PendingPerAddress)),
			memory:  semaphore.NewWeighted(l.limits.MemoryPerAddress),
		}
		l.accounts[address] = a
	}
	l.connections++
	a.connections++
	return a
}

func (l *accountTable) close(address netip.Prefix, a *account) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.connections--
	a.connections--
	if a.connections > 0 {
		return
	}
	l.forgetLater(address, a)
}

// forgetLater lets an account outlive its connections until its rate has
// refilled, so that reconnecting gains nothing.
func (l *accountTable) forgetLater(address netip.Prefix, a *account) {
	time.AfterFunc(time.Second, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		switch {
		case l.accounts[address] != a || a.connections > 0:
		case a.work.Tokens() >= float64(l.limits.Rate):
			delete(l.accounts, address)
		default:
			l.forgetLater(address, a)
		}
	})
}

// A conn is a connection that is counted against its address.
type conn struct {
	net.Conn
	*account
	table  *accountTable
	closed sync.Once
	// open ends when this side closes the connection, as a server that stops does.
	open context.Context
	end  context.CancelFunc
	// credit is work already paid for. Paying ahead keeps a busy address's
	// connections from queueing on its limiter.
	credit int
	spent  int
}

// ahead returns how much work to pay for in advance. A connection forfeits that
// when it closes, so it is a small part of both what it has used and the rate.
func (c *conn) ahead() int { return min(32, c.spent/32, c.table.limits.Rate/4096) }

func connOf(c net.Conn) *conn {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	return c.(*conn)
}

func (c *conn) Close() error {
	c.end()
	c.closed.Do(func() { c.table.close(addressOf(c.RemoteAddr()), c.account) })
	return c.Conn.Close()
}

// spend charges for work, unless the address is past its rate.
func (c *conn) spend(cost int) bool {
	if c.credit < cost {
		now := time.Now()
		owed := cost - c.credit
		ahead := c.ahead()
		// A call that costs more than a second's work takes the whole second.
		owed = min(owed, c.table.limits.Rate)
		switch {
		case c.work.AllowN(now, owed+ahead):
			c.credit = cost + ahead
		case ahead > 0 && c.work.AllowN(now, owed):
			c.credit = cost
		default:
			return false
		}
	}
	c.credit -= cost
	c.spent += cost
	return true
}

// owe charges for work that is done already. The address is refused more until its rate has paid for it.
func (c *conn) owe(cost int) {
	perSecond := c.table.limits.Rate
	for cost > 0 {
		now := time.Now()
		part := min(cost, perSecond, int(c.work.TokensAt(now))+mostDebt*perSecond)
		if part <= 0 {
			return
		}
		c.work.ReserveN(now, part)
		cost -= part
	}
}

// reserve claims memory, which release gives back. Anything larger than an
// address's share takes all of it.
func (c *conn) reserve(size int) bool {
	size = min(size, int(c.table.limits.MemoryPerAddress))
	if !c.memory.TryAcquire(int64(size)) {
		return false
	}
	if !c.table.memory.TryAcquire(int64(size)) {
		c.memory.Release(int64(size))
		return false
	}
	return true
}

func (c *conn) release(size int) {
	size = min(size, int(c.table.limits.MemoryPerAddress))
	c.table.memory.Release(int64(size))
	c.memory.Release(int64(size))
}

type listener struct {
	net.Listener
	table *accountTable
	// refuse closes a connection past the limits.
	refuse func(net.Conn)
}

func (l listener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		if err != nil {
			// Running out of descriptors passes, and must not end the server.
			time.Sleep(20 * time.Millisecond)
			continue
		}
		if a := l.table.open(addressOf(c.RemoteAddr())); a != nil {
			open, end := context.WithCancel(context.Background())
			return &conn{Conn: c, account: a, table: l.table, open: open, end: end}, nil
		}
		l.refuse(c)
	}
}

// Limit counts the connections of ln against the server's limits, so that
// another protocol can share them. Charge their requests with Spend.
func (s *Server) Limit(ln net.Listener) net.Listener {
	return listener{ln, s.table, func(c net.Conn) { _ = c.Close() }}
}

// Spend charges a connection from Limit for work worth cost lookups. It
// reports false if the connection's address is past its rate.
func Spend(c net.Conn, cost int) bool { return connOf(c).spend(cost) }
