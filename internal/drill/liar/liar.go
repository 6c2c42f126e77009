// Package liar makes a witness misbehave. A liar is a real witness, with its key
// and its disk, behind a handler that tells one kind of lie.
package liar

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/sig"
)

// Mode is a kind of misbehaviour.
type Mode string

// The first three vote for and cosign any checkpoint at all, fenced or not, and report a false
// history in their status, their retained checkpoints and their fence answers, with a false escrowed note.
const (
	Stale   Mode = "stale"   // its history ends early
	Phantom Mode = "phantom" // it goes on past the true end
	Forked  Mode = "forked"  // it leaves the true one

	Replay       Mode = "replay"        // repeats its first good reply to each call
	BadSignature Mode = "bad-signature" // well-formed replies, signed with another key
	Garbage      Mode = "garbage"       // random bytes with random statuses
	Oversized    Mode = "oversized"     // replies of 64 MiB
	Evasive      Mode = "evasive"       // answers 409 with a new size every time
	FalseFence   Mode = "false-fence"   // claims a fence that it cannot show
	Slow         Mode = "slow"          // honest, after a delay
	Hanging      Mode = "hanging"       // takes requests and never replies
)

// Modes lists every mode.
var Modes = []Mode{Stale, Phantom, Forked, Replay, BadSignature, Garbage, Oversized, Evasive, FalseFence, Slow, Hanging}

// Config says how to lie.
type Config struct {
	Mode Mode
	Key  *sig.PrivateKey // the witness's own
	// LogKey is the stolen log key. Without it, invented checkpoints carry a log
	// signature that does not verify.
	LogKey *sig.PrivateKey
	// MirrorKey, if given, is a lying mirror's. It signs the escrowed notes that the liar forges.
	MirrorKey *sig.PrivateKey
	// After is the size beyond which Stale and Forked leave the truth. If it is 0,
	// they leave it at nine tenths of the last size.
	After uint64
	// Trees, oldest first, are what Phantom and Forked report in the newest epoch.
	// If there are none, they are invented, alike by all liars with the same Seed.
	Trees []checkpoint.Tree
	Delay time.Duration // for Slow; 3 s if 0
	Seed  uint64
}

type liar struct {
	Config
	store  *witness.Store
	honest http.Handler
	ownKey *sig.PrivateKey // Key, unless the lie is to sign with another

	mu      sync.Mutex
	random  *rand.Rand
	replies map[string][]byte // by path
}

// Handler returns what to serve in place of w.Handler. Health and metrics stay honest.
func Handler(w *witness.Witness, config Config) (http.Handler, error) {
	if !slices.Contains(Modes, config.Mode) {
		return nil, fmt.Errorf("unknown way to lie %q: use one of %v", config.Mode, Modes)
	}
	if config.Delay == 0 {
		config.Delay = 3 * time.Second
	}
	l := &liar{
		Config:  config,
		store:   w.Store(),
		honest:  w.Handler(),
		ownKey:  config.Key,
		random:  rand.New(rand.NewPCG(config.Seed, 0)),
		replies: map[string][]byte{},
	}
	mux := http.NewServeMux()
	mux.Handle("/healthz", l.honest)
	mux.Handle("/metrics", l.honest)
	switch config.Mode {
	case Stale, Phantom, Forked, BadSignature:
		l.falseHistory(mux)
	default:
		mux.HandleFunc("/", l.misbehave)
	}
	return mux, nil
}

func (l *liar) intN(n int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.random.IntN(n)
}

func (l *liar) misbehave(w http.ResponseWriter, r *http.Request) {
	switch l.Mode {
	case Replay:
		l.replay(w, r)
	case Garbage:
		junk := make([]byte, l.intN(300))
		for i := range junk {
			junk[i] = byte(l.intN(256))
		}
		w.WriteHeader([]int{200, 200, 200, 404, 409, 410, 500}[l.intN(7)])
		_, _ = w.Write(junk)
	case Oversized:
		block := bytes.Repeat([]byte("— witness AAAAAAAA\n"), 3200)
		for sent := 0; sent < 64<<20; sent += len(block) {
			if _, err := w.Write(block); err != nil {
				return
			}
		}
	case Evasive:
		w.Header().Set("Content-Type", "text/x.tlog.size")
		w.WriteHeader(http.StatusConflict)
		_, _ = fmt.Fprintln(w, l.intN(1<<l.intN(31)))
	case FalseFence:
		l.falseFence(w, r)
	case Slow, Hanging:
		// The server notices that a caller has left only once the body is read.
		body, _ := io.ReadAll(io.LimitReader(r.Body, 64<<20))
		r.Body = io.NopCloser(bytes.NewReader(body))
		var reply <-chan time.Time
		if l.Mode == Slow {
			reply = time.After(l.Delay)
		}
		select {
		case <-reply:
			l.honest.ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	}
}

func (l *liar) replay(w http.ResponseWriter, r *http.Request) {
	reply := httptest.NewRecorder()
	l.honest.ServeHTTP(reply, r)
	l.mu.Lock()
	first, seen := l.replies[r.URL.Path]
	if !seen && reply.Code == http.StatusOK {
		l.replies[r.URL.Path] = reply.Body.Bytes()
	}
	l.mu.Unlock()
	if !seen {
		w.WriteHeader(reply.Code)
		first = reply.Body.Bytes()
	}
	_, _ = w.Write(first)
}

func (l *liar) falseFence(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/status":
		status := l.store.Status(nonce(r))
		status.Fenced = true
		reply, _ := l.signStatus(status, r)
		_, _ = w.Write(reply)
	case "/epochs":
		order := l.store.Chain().Current().Fence("made up")
		order.Sign(l.Key)
		_, _ = w.Write(order.Marshal())
	default:
		http.Error(w, "fenced", http.StatusGone)
	}
}
