package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/number"
)

// An epochChange is an upkeep or a recovery, as its operator runs it.
type epochChange struct {
	l        *load
	dir      string
	recovery bool
	args     []string
	last     string
	// stolenFrom is the first entry that the ruling reaches.
	stolenFrom uint64
}

func (l *load) newUpkeep() *epochChange {
	c := l.c
	c.logKey++
	dir := c.path(fmt.Sprint("change", c.logKey))
	return &epochChange{l: l, dir: dir, args: []string{"operator", "upkeep", "--trust", c.trust, "--dir", dir, "--log-key", c.logKeys[c.logKey].Public().String()}}
}

// newRecovery rules a busy member's key stolen from some time ago, if steal is set.
func (l *load) newRecovery(steal bool) *epochChange {
	c := l.c
	c.logKey++
	c.registrar++
	c.awaited = 0
	dir := c.path(fmt.Sprint("change", c.logKey))
	e := &epochChange{l: l, dir: dir, recovery: true, stolenFrom: math.MaxUint64, args: []string{"recover", "--trust", c.trust, "--dir", dir, "--log-key", c.keyFile(fmt.Sprint("log", c.logKey)),
		"--pool-key", c.registrars[c.registrar].Public().String(), "--document-key", c.keyFile("trustee4"), "--reason", "a trial"}}
	for _, r := range c.replicas {
		e.args = append(e.args, "--source", r.url())
	}
	if steal {
		size := l.size.Load()
		e.stolenFrom = size - rand.Uint64N(min(size-640, 2000)+1)
		e.rule(fmt.Sprintf(`{"stolen":[{"key":"%s","from":%d,"unused":true}]}`, l.keys[1+rand.IntN(busyHolders)].Load().Public(), e.stolenFrom))
	}
	return e
}

func (e *epochChange) rule(ruling string) {
	must(os.WriteFile(e.dir+".ruling", []byte(ruling), 0o644))
	e.args = append(e.args, "--ruling", e.dir+".ruling")
}

func (e *epochChange) run(limit time.Duration, more ...string) int {
	c := e.l.c
	args := append(append([]string{}, e.args...), more...)
	if !e.recovery {
		at := pick(c.replicas)
		for _, r := range shuffled(c.replicas) {
			if r.cmd != nil && !r.frozen && !r.asleep {
				at = r
			}
		}
		args = append(args, c.asOperator(at)...)
	}
	rc, out := c.commandFor(limit, args...)
	if file, err := os.OpenFile(c.path("logs", filepath.Base(e.dir)), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644); err == nil {
		fmt.Fprintf(file, "ENDED %s with %d\n%s\n", clock(now()), rc, out)
		file.Close()
	}
	e.last = out[max(0, len(out)-700):]
	return rc
}

// draft has the trustees sign the fence order.
func (e *epochChange) draft() bool {
	if rc := e.run(time.Minute); rc != 3 {
		say("drafting the fence ended with %d: %s", rc, e.last)
		return false
	}
	for i := range 3 {
		trust := filepath.Join(e.dir, map[bool]string{false: "trust", true: "fenced.trust"}[e.recovery])
		if rc, out := e.l.c.command("trustee", "sign", filepath.Join(e.dir, "fence"), "--yes", "--trust", trust, "--key", e.l.c.keyFile(fmt.Sprint("trustee", i))); rc != 0 {
			giveUp("signing the fence: %s", out)
		}
	}
	return true
}

// fence delivers the signed order, and stops before the record is signed.
func (e *epochChange) fence() bool { return e.run(time.Minute) == 3 }

// finish runs the command with the trustees at hand until it is done, for a minute or so.
func (e *epochChange) finish() bool {
	for start := time.Now(); time.Since(start) < repairTime; wait(1) {
		rc := e.run(time.Minute, e.l.c.trusteeFlags()...)
		if rc == 0 {
			return e.done()
		}
		say("%s ended with %d: %.300s", e.args[0], rc, strings.ReplaceAll(e.last[max(0, len(e.last)-300):], "\n", " "))
		if rc == 2 && e.recovery {
			var findings struct {
				Refusal struct {
					Cause  string
					GiveUp json.RawMessage `json:"give_up"`
				}
			}
			b, _ := os.ReadFile(filepath.Join(e.dir, "findings.json"))
			if _ = json.Unmarshal(b, &findings); findings.Refusal.GiveUp != nil {
				e.l.found("R4 R5", "recovery-needs-a-ruling", "%s: %s", findings.Refusal.Cause, e.last)
				ruling := map[string]json.RawMessage{}
				b, _ := os.ReadFile(e.dir + ".ruling")
				_ = json.Unmarshal(b, &ruling)
				ruling["give_up"] = findings.Refusal.GiveUp
				b, _ = json.Marshal(ruling)
				e.rule(string(b))
			}
		}
	}
	e.l.found("O14 R17", "epoch-not-opened", "%s: %s", e.args[0], e.last)
	return false
}

// addCertificate records a recovery's quarantine, and returns its epoch.
func (r *record) addCertificate(file string) uint64 {
	b, err := os.ReadFile(file)
	must(err)
	cert, err := certificate.Parse(b)
	must(err)
	list := map[uint64][]number.Range{}
	for _, v := range cert.Quarantine {
		list[v.Index] = v.Skipped
	}
	if r.Quarantine == nil {
		r.Quarantine = map[uint64]map[uint64][]number.Range{}
	}
	epoch := cert.Records[len(cert.Records)-1].Epoch
	r.Quarantine[epoch] = list
	return epoch
}

func (e *epochChange) done() bool {
	if !e.recovery {
		return true
	}
	e.l.c.recovered = e.l.addCertificate(filepath.Join(e.dir, "certificate"))
	if rc, out := e.l.c.command("verify", "--trust", e.l.c.trust, filepath.Join(e.dir, "certificate")); rc != 0 {
		e.l.found("R49", "certificate-does-not-verify", "%s", out)
	}
	if e.l.staff {
		e.l.afterRecovery(e.dir)
	}
	e.l.c.seed = filepath.Join(e.dir, "seed")
	return true
}

// serve starts the replicas of a recovered registry, some on their old disks.
func (e *epochChange) serve() {
	c := e.l.c
	c.kill(c.replicas...)
	for _, r := range shuffled(c.replicas) {
		if rand.IntN(2) == 0 {
			c.wipe(r)
		}
		c.start(r)
		waitAbout(0, .7)
	}
}

// cosignature is a cosigner's line for a checkpoint's body.
func (c *cluster) cosignature(n *node, body []byte) string {
	file, _ := os.ReadFile(c.keyFile(n.keyName))
	_, text, _ := strings.Cut(string(file), "seed ")
	seed, _ := hex.DecodeString(strings.TrimSpace(text))
	public, at := n.key.Public(), time.Now().Unix()
	id := sha256.Sum256(append([]byte(n.name+"\n\x04"), public[:]...))
	line := binary.BigEndian.AppendUint64(id[:4], uint64(at))
	line = append(line, ed25519.Sign(ed25519.NewKeyFromSeed(seed), fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", at, body))...)
	return fmt.Sprintf("— %s %s\n", n.name, base64.StdEncoding.EncodeToString(line))
}

// standIn puts a handler of ours at a node's address.
func (c *cluster) standIn(n *node, handle http.HandlerFunc) {
	c.kill(n)
	listener, err := net.Listen("tcp", n.addr)
	must(err)
	n.disk.Add(1)
	server := &http.Server{Handler: handle}
	n.stand, n.lying = server, true
	if n.tls {
		go func() { _ = server.ServeTLS(listener, c.path("tls.pem"), c.path("tls.key")) }()
		return
	}
	go func() { _ = server.Serve(listener) }()
}

// lyingMirror cosigns every checkpoint and stores nothing. Asked for its copy, it
// sends junk, hangs, drips, or says that it has none.
func (c *cluster) lyingMirror(n *node, reads string) {
	var body atomic.Pointer[[]byte]
	c.standIn(n, func(w http.ResponseWriter, r *http.Request) {
		sent, _ := io.ReadAll(r.Body)
		switch {
		case r.URL.Path == "/add-checkpoint":
			if parts := bytes.Split(sent, []byte("\n\n")); len(parts) == 3 {
				body.Store(new(append(parts[1], '\n')))
			}
		case r.URL.Path == "/add-entries" && body.Load() != nil:
			_, _ = io.WriteString(w, c.cosignature(n, *body.Load()))
		case strings.HasPrefix(r.URL.Path, "/add-"):
		case reads == "junk":
			junk := make([]byte, 8192)
			_, _ = rand.NewChaCha8([32]byte{}).Read(junk)
			_, _ = w.Write(junk)
		case reads == "none":
			http.NotFound(w, r)
		default:
			for range 600 {
				if reads == "drip" {
					_, _ = w.Write([]byte{0})
					w.(http.Flusher).Flush()
				}
				select {
				case <-r.Context().Done():
					return
				case <-time.After(time.Second):
				}
			}
		}
	})
}
