// Package statesync carries a [state.Fetcher]'s requests over HTTP.
//
// A fetch takes several round trips, while the server's state moves on. So the client first asks
// for an offer, and the server keeps that offer's state for as long as parts of it are asked for.
package statesync

import (
	"encoding/hex"
	"io"
	"net/http"
	"sync"
	"time"

	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trie"
)

const (
	// Path is where a [Server] is mounted. Both routes under it take POST.
	Path = "/state/1/"
	// offerPath takes nothing, and returns the offer of the state that the server now keeps.
	offerPath = Path + "offer"
	// partsPath takes a request for parts of the state with some "root". It gives 410 if that is no longer kept.
	partsPath = Path + "parts"
)

// A state that is kept holds on to every pack that later states have replaced. So there is only one, and not for long.
const (
	keptUnasked, keptAtMost = 30 * time.Second, 10 * time.Minute
	// A new client shares a state that was asked for within busyFor, unless that has been kept for sharedFor.
	busyFor, sharedFor = 2 * time.Second, time.Minute
)

// A Server lets others fetch a node's state.
type Server struct {
	current func() (*state.State, []byte)

	mu           sync.Mutex
	kept         *state.State
	offer        []byte
	since, asked time.Time
	expiry       *time.Timer
}

// NewServer returns a server of what current gives: a state, or nil, and what proves its root to a client.
func NewServer(current func() (s *state.State, offer []byte)) *Server {
	return &Server{current: current}
}

func (s *Server) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	w.Header().Set("Content-Type", "application/octet-stream")
	switch req.Method + " " + req.URL.Path {
	case "POST " + offerPath:
		if offer, ok := s.keep(); ok {
			_, _ = w.Write(offer) // the client sees a short reply
		} else {
			http.Error(w, "this node has no saved state yet", http.StatusServiceUnavailable)
		}
	case "POST " + partsPath:
		s.serveParts(w, req)
	default:
		http.NotFound(w, req)
	}
}

func (s *Server) serveParts(w http.ResponseWriter, req *http.Request) {
	request, err := io.ReadAll(http.MaxBytesReader(w, req.Body, trie.MaxRequest))
	kept := s.find(req.URL.Query().Get("root"))
	if kept == nil {
		http.Error(w, "that state is no longer kept: ask for a new offer", http.StatusGone)
		return
	}
	var reply []byte
	if err == nil {
		reply, err = kept.Answer(request)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	_, _ = w.Write(reply) // the client sees a short reply
}

func (s *Server) keep() (offer []byte, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kept != nil && time.Since(s.asked) < busyFor && time.Since(s.since) < sharedFor {
		return s.offer, true
	}
	if s.kept, s.offer = s.current(); s.kept == nil {
		return nil, false
	}
	s.since, s.asked = time.Now(), time.Now()
	if s.expiry == nil {
		s.expiry = time.AfterFunc(keptUnasked, s.expire)
	}
	return s.offer, true
}

func (s *Server) find(root string) *state.State {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kept == nil || rootText(s.kept.Root()) != root {
		return nil
	}
	s.asked = time.Now()
	return s.kept
}

func (s *Server) expire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if left := min(keptUnasked-time.Since(s.asked), keptAtMost-time.Since(s.since)); left > 0 {
		s.expiry.Reset(left)
		return
	}
	s.kept, s.offer, s.expiry = nil, nil, nil
}

func rootText(root [32]byte) string { return hex.EncodeToString(root[:]) }
