package worker

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// orphanTime is how long a session outlasts its coordinator's last heartbeat.
const orphanTime = 30 * time.Second

// A session is a worker's part in one replay.
type session struct {
	briefing
	server *Server
	ctx    context.Context
	end    func()
	orphan *time.Timer
	// path is where its calls are, on every worker.
	path        string
	workers     []link
	coordinator link
	callbacks   chan net.Conn
	// plan is that of the shards, and scanPlan that of the scan.
	plan, scanPlan func() (*stage.Plan, error)
	sources        []*stored.Source
	parts          chan part
	verifiers      batch.Group
	keeper         *keeper
	// spareKeeper keeps that open when the session ends, and reports whether it was in time.
	spareKeeper func() bool
	inherited   []byte
	board       *board
	effects     []spanEffects
	fetchTurns  chan struct{}
	// fetchedAhead is the bytes of batches that wait for their shards, and fetched all
	// those from other workers that the coordinator has not been told of.
	fetchedAhead atomic.Int64
	fetched      atomic.Uint64

	mu       sync.Mutex
	hashes   map[uint64]merkle.Hash
	fetchers map[string]*stored.Fetcher
	// scanned has each shard's part of the spans that were scanned here.
	scanned map[int][]kept
	// applied has the shards that have been through the whole log.
	applied map[int]*hostedShard
}

func (s *Server) newSession(id string, b briefing) (*session, error) {
	n := &session{
		briefing: b, server: s, path: replayPath + id + "/", callbacks: make(chan net.Conn), parts: make(chan part), fetchTurns: make(chan struct{}, mostAhead),
		keeper: &keeper{dir: s.Scratch, room: s.Memory}, hashes: map[uint64]merkle.Hash{},
		fetchers: map[string]*stored.Fetcher{}, scanned: map[int][]kept{}, applied: map[int]*hostedShard{}, board: newBoard(b.Spans),
	}
	links, err := newLinks(s.Key, b.Workers)
	if err != nil {
		return nil, err
	}
	n.workers, n.coordinator, n.plan = links, linkOver("https://coordinator.invalid", n.dialCoordinator), sync.OnceValues(n.preparePlan)
	n.scanPlan, n.inherited = sync.OnceValues(n.prepareScanPlan), n.inherit(s.sessionOf(b.Inherits))
	for i, src := range b.Sources {
		n.sources = append(n.sources, n.reach(i, src))
	}
	n.ctx, n.end = context.WithCancel(s.ctx)
	n.orphan = time.AfterFunc(orphanTime, n.end)
	context.AfterFunc(n.ctx, n.release)
	n.spareKeeper = context.AfterFunc(n.ctx, n.keeper.close)
	for span := range b.Spans {
		n.effects = append(n.effects, n.newSpanEffects(span))
	}
	go n.fetchEffects()
	for range s.Cores {
		go n.scanParts()
	}
	return n, nil
}

func newLinks(key *sig.PrivateKey, workers []peer.Member) (links []link, err error) {
	links = make([]link, len(workers))
	for i, m := range workers {
		if links[i], err = newLink(key, m); err != nil {
			return nil, err
		}
	}
	return links, nil
}

// reach returns the shortest way to the ith source.
func (s *session) reach(i int, src source) *stored.Source {
	for _, d := range src.Disks {
		if d.Worker == s.Self && d.Disk < len(s.server.Sources) {
			return archive.StoredSource(s.server.Sources[d.Disk])
		}
	}
	if len(src.Disks) > 0 {
		d := src.Disks[s.Self%len(src.Disks)]
		return stored.Node(fmt.Sprint(s.workers[d.Worker].base, diskPath, d.Disk), s.workers[d.Worker].http)
	}
	if src.URL != "" {
		return archive.StoredSource(src.URL)
	}
	return stored.Node(fmt.Sprint(s.coordinator.base, sourcePath, i), s.coordinator.http)
}

func (s *session) preparePlan() (*stage.Plan, error) {
	if !s.HasEarlier {
		return s.Plan.prepare(nil), nil
	}
	resp, err := s.coordinator.open(s.ctx, earlierPath, nil)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	earlier, err := verdict.ReadStore(resp.Body, s.server.Scratch)
	return s.Plan.prepare(earlier), err
}

// prepareScanPlan has a second scan of a span give the same batches as the first did.
func (s *session) prepareScanPlan() (*stage.Plan, error) {
	own, err := s.plan()
	if err != nil || s.ScanPlan == nil {
		return own, err
	}
	return s.ScanPlan.prepare(own.Earlier), nil
}

func (s *session) includes(key sig.PublicKey) bool {
	return slices.ContainsFunc(s.Workers, func(m peer.Member) bool { return m.Key == key })
}

// failed ends a session that has lost some of what it kept, so that others redo that work.
func (s *session) failed(err error) error {
	if s.ctx.Err() == nil {
		s.server.Log.Warn("a replay cannot go on here", "error", err)
	}
	s.end()
	return err
}

func (s *session) close(w http.ResponseWriter, _ *http.Request) error {
	s.end()
	return reply(w)
}

func (s *session) release() {
	s.orphan.Stop()
	for _, l := range s.workers {
		l.http.CloseIdleConnections()
	}
}
