package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/sig"
)

// A node is one of the product's processes.
type node struct {
	name, role              string
	addr, peer, rdap, whois string
	key                     *sig.PrivateKey
	tls                     bool
	keyName                 string
	listed                  string       // its line in the roster, if it has moved
	program                 string       // the release that it runs
	flags                   []string     // a follower's own
	disk                    atomic.Int64 // counts the times that its disk was lost, or that it lied
	starts                  atomic.Int64
	elsewhere               bool         // the recorder did not start it
	heard                   atomic.Int64 // when it last presented a head

	mu      sync.Mutex
	cmd     *exec.Cmd
	done    chan struct{}
	wanted  bool // an exit is ours
	frozen  bool
	asleep  bool // heal leaves it away
	lying   bool
	spoiled bool // its disk is failing, so it may exit
	stand   *http.Server
	backups []string
	away    [][2]int64 // when it was frozen
}

func (n *node) url() string { return n.scheme() + n.addr }

func (n *node) scheme() string { return map[bool]string{false: "http://", true: "https://"}[n.tls] }

type cluster struct {
	dir, host, trust, seed       string
	port                         int
	quorum                       int
	replicas, mirrors, witnesses []*node
	followers, retired           []*node
	program                      string        // the release of the operators' commands
	far, farMirrors, apart       time.Duration // the usual round trips to witnesses, to mirrors, and between replicas
	trustees                     []*sig.PrivateKey
	operator                     *sig.PrivateKey
	registrars, logKeys          []*sig.PrivateKey // all that will ever be used
	recovered                    uint64            // the epoch of the last recovery
	logKey, registrar            int               // those of now
	awaited                      int               // if not 0, replicas wait for the seed of the recovery with this log key
	links                        map[[2]*node]*link
	power                        bool
	mounts                       sync.RWMutex // read-locked while a tool reads a disk
	attached                     *attachment  // nil if the recorder founded it
	urls                         []string     // of all the replicas of an attached registry
	undo                         []func()     // what ends the mishaps

	mu    sync.Mutex
	exits []string
}

const spareKeys = 40

func (c *cluster) path(parts ...string) string {
	return filepath.Join(append([]string{c.dir}, parts...)...)
}
func (c *cluster) keyFile(name string) string { return c.path("keys", name+".key") }
func (c *cluster) data(n *node) string {
	if c.power {
		return c.path("data", diskOf(n), n.name)
	}
	return c.path("data", n.name)
}
func (c *cluster) all() []*node       { return slices.Concat(c.witnesses, c.mirrors, c.replicas) }
func (c *cluster) every() []*node     { return slices.Concat(c.all(), c.followers) }
func (c *cluster) servers() []*node   { return slices.Concat(c.replicas, c.followers) }
func (c *cluster) cosigners() []*node { return slices.Concat(c.witnesses, c.mirrors) }
func (c *cluster) liars() int         { return 2*c.quorum - len(c.witnesses) - 1 }
func (c *cluster) spare() int         { return len(c.witnesses) - c.quorum }

// reader is the key that asks for documents.
func (c *cluster) reader() *sig.PrivateKey { return c.trustees[len(c.trustees)-1] }

func (c *cluster) address() string {
	c.port++
	return fmt.Sprintf("%s:%d", c.host, c.port)
}

func (c *cluster) newKey(name string) *sig.PrivateKey {
	if rc, out := c.command("key", "new", c.keyFile(name)); rc != 0 {
		giveUp("key new: %s", out)
	}
	key, err := sig.ReadKeyFile(c.keyFile(name))
	must(err)
	return key
}

// command runs cadastre, for at most two minutes.
func (c *cluster) command(args ...string) (int, string) {
	return c.commandFor(2*time.Minute, args...)
}

func (c *cluster) commandFor(limit time.Duration, args ...string) (int, string) {
	return c.commandOf(c.program, limit, args...)
}

func (c *cluster) commandOf(program string, limit time.Duration, args ...string) (int, string) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(os.Environ(), "CADASTRE_MEMORY="+c.path("memory", "commands"))
	cmd.Dir = c.dir // a change whose outcome is unknown is saved there
	out, _ := cmd.CombinedOutput()
	return cmd.ProcessState.ExitCode(), string(out)
}

func (c *cluster) trusteeFlags() (flags []string) {
	for i := range 3 {
		flags = append(flags, "--trustee-key", c.keyFile(fmt.Sprint("trustee", i)))
	}
	return flags
}

// found makes a registry on a loopback address of its own, with a proxy on each link from a replica.
func found(dir string, witnesses int, o options) *cluster {
	c := &cluster{dir: dir, port: o.port, links: map[[2]*node]*link{}, quorum: (5*witnesses + 7) / 8, program: "cadastre", far: o.far, farMirrors: o.farMirrors, apart: o.apart}
	if o.from != "" {
		c.program = filepath.Join(o.from, "cadastre")
	}
	c.host = fmt.Sprintf("127.%d.%d.%d", 2+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250))
	for _, d := range []string{"keys", "logs", "data", "backups", "settings"} {
		must(os.MkdirAll(c.path(d), 0o755))
	}
	if o.tls {
		c.makeCertificates()
	}
	c.operator = c.newKey("operator")
	for i := range spareKeys {
		c.logKeys = append(c.logKeys, c.newKey(fmt.Sprint("log", i)))
		c.registrars = append(c.registrars, c.newKey(fmt.Sprint("registrar", i)))
	}
	var roster bytes.Buffer
	fmt.Fprintf(&roster, "registry trial.example\nlog-key %s\nregistrar %s\nwitness-quorum %d\n", c.logKeys[0].Public(), c.registrars[0].Public(), c.quorum)
	for i := range 5 {
		c.trustees = append(c.trustees, c.newKey(fmt.Sprint("trustee", i)))
		fmt.Fprintf(&roster, "trustee trustee%d %s\n", i, c.trustees[i].Public())
	}
	add := func(list *[]*node, role string, count int) {
		for i := range count {
			n := &node{name: fmt.Sprint(role, i+1), role: role, addr: c.address(), program: c.program}
			n.tls = o.tls && role != "witness"
			n.keyName, n.key = n.name, c.newKey(n.name)
			if *list = append(*list, n); role == "replica" {
				n.peer, n.rdap, n.whois = c.address(), c.address(), c.address()
				fmt.Fprintf(&roster, "replica %s\n", n.url())
			} else {
				fmt.Fprintf(&roster, "%s %s %s %s\n", role, n.name, n.key.Public(), n.url())
			}
		}
	}
	add(&c.replicas, "replica", *replicaCount)
	add(&c.mirrors, "mirror", *mirrorCount)
	add(&c.witnesses, "witness", witnesses)
	must(os.WriteFile(c.path("roster"), roster.Bytes(), 0o644))
	if rc, out := c.command(append([]string{"init", c.path("roster"), "--dir", c.path("founding")}, c.trusteeFlags()...)...); rc != 0 {
		giveUp("init: %s", out)
	}
	c.trust, c.seed = c.path("founding", "trust"), c.path("founding", "seed")
	for _, from := range c.replicas {
		for _, to := range c.all() {
			if target := to.addr; to != from {
				if to.role == "replica" {
					target = to.peer
				}
				c.links[[2]*node{from, to}] = newLink(c.address(), target)
				if slices.Contains(strings.Split(os.Getenv("TRACE"), ","), to.name) {
					c.links[[2]*node{from, to}].traced = from.name + " " + to.name
				}
			}
		}
	}
	// The first follower is fed by the replicas, the second by the first, and the third by one replica and the first's state.
	for i := range o.followers {
		n := &node{name: fmt.Sprint("follower", i+1), role: "follow", addr: c.address(), rdap: c.address(), whois: c.address(), program: c.program}
		if c.followers = append(c.followers, n); i%3 > 0 {
			feed := []*node{c.followers[0], c.replicas[i%len(c.replicas)]}[i%3-1]
			c.links[[2]*node{n, feed}] = newLink(c.address(), feed.addr)
			n.flags = []string{"--from", feed.scheme() + c.links[[2]*node{n, feed}].addr}
		}
		if i%3 == 2 {
			n.flags = append(n.flags, "--start-from", c.followers[0].url())
		}
	}
	if c.power = o.power; c.power {
		for _, n := range slices.Concat(c.servers(), c.mirrors, c.witnesses[:1]) {
			c.mount(diskOf(n))
		}
	}
	c.resetDelays()
	return c
}

func (c *cluster) resetDelays() {
	for ends, l := range c.links {
		l.delay.Store(int64(map[string]time.Duration{"witness": c.far, "mirror": c.farMirrors, "replica": c.apart}[ends[1].role] / 2))
	}
}

// site returns one replica, a fifth of the witnesses and a mirror.
func (c *cluster) site(replica *node) []*node {
	k := slices.Index(c.replicas, replica)
	site := []*node{replica, c.mirrors[k%3]}
	for i := k; i < len(c.witnesses); i += 5 {
		site = append(site, c.witnesses[i])
	}
	return site
}

func (c *cluster) arguments(n *node) []string {
	if n.role == "follow" {
		return append([]string{"--trust", c.trust, "--dir", c.data(n), "--listen", n.addr, "--rdap", n.rdap, "--whois", n.whois, "--feeds", c.path("feeds", n.name)}, n.flags...)
	}
	args := []string{"--trust", c.trust, "--dir", c.data(n), "--key", c.keyFile(n.keyName), "--listen", n.addr}
	if n.tls {
		args = append(args, "--tls-cert", c.path("tls.pem"), "--tls-key", c.path("tls.key"))
	}
	switch n.role {
	case "mirror":
		args = append(args, n.flags...)
		args = append(args, "--operator", fmt.Sprint(c.operator.Public(), "@", max(1, c.recovered)))
	case "replica":
		seed := c.seed
		if c.awaited > 0 {
			seed = c.data(n) + fmt.Sprint(".seed", c.awaited)
			args = append(args, "--await-seed", "--log-key", c.keyFile(fmt.Sprint("log", c.awaited)))
		}
		args = append(args, "--seed", seed, "--peer-listen", n.peer, "--rdap", n.rdap, "--whois", n.whois, "--operator", fmt.Sprint(c.operator.Public(), "@", max(1, c.recovered)))
		for i := range spareKeys {
			args = append(args, "--log-key", c.keyFile(fmt.Sprint("log", i)))
		}
		for _, to := range c.replicas {
			via := to.peer
			if to != n {
				via = c.links[[2]*node{n, to}].addr
			}
			args = append(args, "--peer", fmt.Sprintf("%s@%s", to.key.Public(), via))
		}
		for _, to := range c.cosigners() {
			if c.links[[2]*node{n, to}] == nil {
				continue // it came with a later roster
			}
			args = append(args, "--dial", to.url()+"="+to.scheme()+c.links[[2]*node{n, to}].addr)
		}
	}
	return args
}

func (c *cluster) spawn(n *node, program ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cmd != nil || n.stand != nil || n.asleep {
		return
	}
	// Through a pipe, so that a limit on the size of its files does not hit its log.
	file, err := os.OpenFile(c.path("logs", n.name), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	fmt.Fprintf(file, "START %s %v\n", clock(now()), program)
	flags := c.arguments(n)
	if program[0] == "cadastre" && rand.IntN(2) == 0 {
		flags = c.inConfigFile(n, flags)
	}
	cmd := exec.Command(program[0], append(program[1:], flags...)...)
	cmd.Stderr = struct{ *os.File }{file}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL} // or a frozen node could bring a SIGHUP on all
	must(startChild(cmd))
	done := make(chan struct{})
	n.cmd, n.done, n.wanted, n.lying, n.spoiled = cmd, done, false, program[0] != n.program, false
	if n.starts.Add(1); n.lying {
		n.disk.Add(1)
	}
	go func() {
		err := cmd.Wait()
		fmt.Fprintf(file, "EXIT %s %v\n", clock(now()), err)
		file.Close()
		n.mu.Lock()
		if !n.wanted && !n.spoiled && !n.lying {
			text, _ := os.ReadFile(file.Name())
			c.mu.Lock()
			c.exits = append(c.exits, fmt.Sprintf("%s at %s: %s", n.name, clock(now()), text[max(0, len(text)-500):]))
			c.mu.Unlock()
			say("UNASKED EXIT of %s: %s", n.name, text[max(0, len(text)-500):])
		}
		n.cmd = nil
		n.thawed()
		n.mu.Unlock()
		close(done)
	}()
}

func (n *node) thawed() {
	if n.frozen {
		n.frozen, n.away[len(n.away)-1][1] = false, now()
	}
}

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		c.spawn(n, n.program, n.role)
	}
}

func (c *cluster) lie(mode string, nodes ...*node) {
	c.kill(nodes...)
	for _, n := range nodes {
		c.spawn(n, "cadastre-drill", "liar", "--mode", mode)
	}
}

// lieWithLogKey is lie for witnesses that can sign what they invent.
func (c *cluster) lieWithLogKey(mode string, logKey int, nodes ...*node) {
	c.kill(nodes...)
	for _, n := range nodes {
		c.spawn(n, "cadastre-drill", "liar", "--mode", mode, "--log-key", c.keyFile(fmt.Sprint("log", logKey)))
	}
}

func (c *cluster) end(s syscall.Signal, nodes []*node) {
	var waits []chan struct{}
	for _, n := range nodes {
		n.mu.Lock()
		if n.stand != nil {
			n.stand.Close()
			n.stand, n.lying = nil, false
		}
		if n.cmd != nil {
			n.wanted, waits = true, append(waits, n.done)
			_ = n.cmd.Process.Signal(s)
			_ = n.cmd.Process.Signal(syscall.SIGCONT)
		}
		n.mu.Unlock()
	}
	for _, w := range waits {
		select {
		case <-w:
		case <-time.After(45 * time.Second):
			c.mu.Lock()
			c.exits = append(c.exits, fmt.Sprintf("one of %s did not stop within 45 s of %v, at %s", names(nodes), s, clock(now())))
			c.mu.Unlock()
			c.end(syscall.SIGKILL, nodes)
		}
	}
}

func (c *cluster) kill(nodes ...*node) { c.end(syscall.SIGKILL, nodes) }
func (c *cluster) term(nodes ...*node) { c.end(syscall.SIGTERM, nodes) }

func (c *cluster) freeze(nodes ...*node) {
	for _, n := range nodes {
		n.mu.Lock()
		if n.cmd != nil && !n.frozen {
			n.frozen, n.away = true, append(n.away, [2]int64{now(), 1 << 62})
			_ = n.cmd.Process.Signal(syscall.SIGSTOP)
		}
		n.mu.Unlock()
	}
}

func (c *cluster) thaw(nodes ...*node) {
	for _, n := range nodes {
		n.mu.Lock()
		if n.cmd != nil && !n.asleep {
			_ = n.cmd.Process.Signal(syscall.SIGCONT)
			n.thawed()
		}
		n.mu.Unlock()
	}
}

// fill makes every write of a node to a file fail, or ends that.
func (c *cluster) fill(full bool, nodes ...*node) {
	for _, n := range nodes {
		n.mu.Lock()
		if limit := "unlimited"; n.cmd != nil && (full || n.spoiled) {
			if full {
				limit, n.spoiled = "0", true
			}
			_ = exec.Command("prlimit", "--pid", fmt.Sprint(n.cmd.Process.Pid), "--fsize="+limit+":").Run()
		}
		n.mu.Unlock()
	}
}

func (c *cluster) wipe(nodes ...*node) {
	c.kill(nodes...)
	for _, n := range nodes {
		n.disk.Add(1)
		must(os.RemoveAll(c.data(n)))
	}
}

// copyDisk links segments, which nodes replace and never change, and copies the rest.
func copyDisk(from, to string) error {
	return filepath.Walk(from, func(path string, info os.FileInfo, err error) error {
		target := to + strings.TrimPrefix(path, from)
		switch {
		case err != nil:
			return err
		case info.IsDir():
			return os.MkdirAll(target, info.Mode())
		case strings.HasSuffix(path, ".seg"):
			return os.Link(path, target)
		}
		b, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(target, b, info.Mode())
	})
}

// snapshot copies a disk as a power loss would leave it.
func (c *cluster) snapshot(nodes ...*node) {
	for _, n := range nodes {
		was := n.frozen
		c.freeze(n)
		time.Sleep(10 * time.Millisecond)
		to := c.path("backups", fmt.Sprint(n.name, "-", now()))
		err := copyDisk(c.data(n), to)
		if !was {
			c.thaw(n)
		}
		if err == nil {
			n.backups = append(n.backups, to)
		}
		if len(n.backups) > 2 {
			os.RemoveAll(n.backups[0])
			n.backups = n.backups[1:]
		}
	}
}

// rollBack gives nodes one of their snapshots, or an empty disk if there is none.
func (c *cluster) rollBack(nodes ...*node) {
	c.wipe(nodes...)
	for _, n := range nodes {
		if len(n.backups) > 0 {
			must(copyDisk(pick(n.backups), c.data(n)))
		}
	}
}

// damage flips a bit in, cuts short or deletes one file of a stopped node.
func (c *cluster) damage(n *node) string {
	c.kill(n)
	n.disk.Add(1)
	var files []string
	_ = filepath.Walk(c.data(n), func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 && filepath.Ext(path) != ".reserve" {
			files = append(files, path)
		}
		return nil
	})
	if len(files) == 0 {
		return "nothing"
	}
	path, how := pick(files), pick([]string{"flip", "flip", "cut", "delete"})
	b, _ := os.ReadFile(path)
	os.Remove(path) // it may be a link to the seed's
	at := rand.IntN(len(b))
	switch how {
	case "flip":
		b[at] ^= 1 << rand.IntN(8)
		_ = os.WriteFile(path, b, 0o644)
	case "cut":
		_ = os.WriteFile(path, b[:at], 0o644)
	}
	return fmt.Sprintf("%s %s at %d of %d", how, strings.TrimPrefix(path, c.path("data")), at, len(b))
}

// between sets the links between two groups, both ways where both ends are replicas.
func (c *cluster) between(a, b []*node, mode int32) {
	c.from(a, b, mode)
	c.from(b, a, mode)
}

func (c *cluster) from(a, b []*node, mode int32) {
	for _, x := range a {
		for _, y := range b {
			if l := c.links[[2]*node{x, y}]; l != nil {
				l.set(mode)
			}
		}
	}
}

// heal ends every fault.
func (c *cluster) heal() {
	c.mend()
	c.resetDelays()
	for ends, l := range c.links {
		if !ends[0].asleep && !ends[1].asleep {
			l.set(open)
		}
	}
	for _, n := range c.all() {
		if n.lying {
			c.kill(n)
		}
	}
	c.thaw(c.every()...)
	c.fill(false, awake(c.every())...)
	c.start(c.every()...)
}

func status(n *node) (s api.Status, err error) {
	return s, fetchJSON(time.Second, n.url()+api.PathStatus, nil, &s)
}

// leaderFirst returns the replicas, the leader first and the others in any order.
func (c *cluster) leaderFirst() []*node {
	order := shuffled(c.replicas)
	for i, r := range order {
		if r.frozen {
			continue
		}
		if s, err := status(r); err == nil && s.Role == "leader" {
			order[0], order[i] = order[i], order[0]
			break
		}
	}
	return order
}

func (c *cluster) asOperator(at *node) []string {
	return []string{"--key", c.keyFile("operator"), "--replica", fmt.Sprintf("%s@%s", at.key.Public(), at.peer)}
}

// The modes of a link.
const (
	open   = iota
	held   // bytes wait, and arrive once it opens
	broken // connections are closed
)

// A link is a TCP proxy.
type link struct {
	addr    string
	traced  string // if set, its HTTP calls and statuses are printed under this name
	mode    atomic.Int32
	delay   atomic.Int64
	conns   sync.Map
	spoiler atomic.Pointer[spoiler]
}

func (l *link) set(mode int32) {
	if l.mode.Store(mode); mode == broken {
		l.conns.Range(func(c, _ any) bool { c.(net.Conn).Close(); return true })
	}
}

func newLink(addr, target string) *link {
	l := &link{addr: addr}
	listener, err := net.Listen("tcp", addr)
	must(err)
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil { // as when the load has used up the descriptors
				say("THE RECORDER HOLDS UP A LINK: %v", err)
				wait(.5)
				continue
			}
			go func() {
				defer in.Close()
				l.conns.Store(in, true)
				defer l.conns.Delete(in)
				if l.await(); l.mode.Load() == broken {
					return
				}
				out, err := net.Dial("tcp", target)
				if err != nil {
					return
				}
				defer out.Close()
				if l.spoiler.Load() != nil {
					l.relay(in, out, target)
					return
				}
				done := make(chan struct{})
				go func() { l.pump(in, out); close(done) }()
				l.pump(out, in)
				<-done
			}()
		}
	}()
	return l
}

func (l *link) await() {
	for l.mode.Load() == held {
		time.Sleep(10 * time.Millisecond)
	}
}

func (l *link) pump(from, to net.Conn) {
	type piece struct {
		due  time.Time
		data []byte
	}
	pieces := make(chan piece, 128)
	go func() {
		defer close(pieces)
		for buf := make([]byte, 32<<10); ; {
			n, err := from.Read(buf)
			if l.traced != "" && (bytes.HasPrefix(buf[:n], []byte("POST ")) || bytes.HasPrefix(buf[:n], []byte("GET ")) || bytes.HasPrefix(buf[:n], []byte("HTTP/1.1 "))) {
				line, _, _ := bytes.Cut(buf[:n], []byte("\r"))
				say("    %s %.40s", l.traced, line)
			}
			if n > 0 {
				pieces <- piece{time.Now().Add(time.Duration(l.delay.Load())), slices.Clone(buf[:n])}
			}
			if err != nil {
				return
			}
		}
	}()
	for p := range pieces {
		time.Sleep(time.Until(p.due))
		l.await()
		if _, err := to.Write(p.data); err != nil {
			from.Close()
		}
	}
	l.await()
	to.Close()
}
