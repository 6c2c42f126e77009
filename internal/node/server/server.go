// Package server is a replica's or follower's public HTTP interface.
//
// It owns no data. A [Backend] publishes immutable views, and a lookup is one
// atomic load and one walk of the state trie, written straight into the
// connection's buffer. Everything costlier than that (writes, disk reads,
// large bodies) is first charged to the caller's address; see [Limits].
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/trust"
)

// Config is a Server's options. The zero value serves plain HTTP.
type Config struct {
	TLS *tls.Config
	// Proxies end TLS in front of the server.
	Proxies direct.Proxies
	Limits  Limits
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Index answers for history, which is not served without one.
	Index *logindex.Index
	// Holds, if set, returns the operators' holds that are in force. It runs once per lookup.
	Holds func() []api.Hold
	// Alone, if set, reports whether nobody has told the node that its view is current. Readers of
	// RDAP and WHOIS keep no checkpoint by which to tell an old answer, so they then get none.
	Alone func() bool
	// NewestChain, if set, returns the longest chain that the node has heard of. A key that it retires reads no document.
	NewestChain func() *trust.Chain
	// HearOf, if set beside NewestChain, is given that chain with a further record, which anyone may have sent.
	HearOf func(*trust.Chain)
	// BriefStatus, if set, is the backend's Status without the cosigners.
	BriefStatus func() api.Status
	// SubmitSlack, if set, returns how much longer than the default of Limits.Submit a write may take just now.
	SubmitSlack func() time.Duration
}

// submitLimit returns how long a write may take. A limit that the operator has given never grows.
func (c *Config) submitLimit() time.Duration {
	limit := c.Limits.withDefaults().Submit
	if c.SubmitSlack != nil && c.Limits.Submit == 0 {
		limit += c.SubmitSlack()
	}
	return limit
}

// A Server answers the public API from a Backend.
type Server struct {
	backend     Reader
	writer      Backend // nil on a follower
	index       *logindex.Index
	holds       func() []api.Hold
	alone       func() bool         // or nil
	hearOf      func(*trust.Chain)  // or nil
	newestChain func() *trust.Chain // or nil
	submitLimit func() time.Duration
	brief       func() api.Status
	limits      Limits
	tls         *tls.Config
	proxies     direct.Proxies
	log         *slog.Logger
	table       *accountTable
	surplus     surplus
	heads       heads
	feed        roundFeed
	receipts    chan struct{} // turns at making them
	metrics     *metrics
	routes      map[string]route
	mounts      []mount
	http        *fasthttp.Server
}

type route struct {
	method string
	handle func(*fasthttp.RequestCtx) error
}

type mount struct {
	prefix string
	handle fasthttp.RequestHandler
}

// New returns a server for backend.
func New(backend Backend, config Config) *Server {
	limits := config.Limits.withDefaults()
	s := &Server{
		backend:     backend,
		writer:      backend,
		index:       config.Index,
		holds:       config.Holds,
		alone:       config.Alone,
		hearOf:      config.HearOf,
		newestChain: config.NewestChain,
		brief:       config.BriefStatus,
		submitLimit: config.submitLimit,
		limits:      limits,
		tls:         config.TLS,
		proxies:     config.Proxies,
		log:         cmp.Or(config.Logger, slog.Default()),
		table:       newAccountTable(limits),
		surplus:     newSurplus(limits.Connections),
		receipts:    make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4)),
	}
	if s.holds == nil {
		s.holds = func() []api.Hold { return nil }
	}
	s.metrics = newMetrics(config.Metrics, s.table)
	s.routes = map[string]route{
		api.PathLookup:      {fasthttp.MethodGet, s.lookup},
		api.PathLookups:     {fasthttp.MethodPost, s.lookups},
		api.PathNames:       {fasthttp.MethodPost, s.names},
		api.PathHead:        {fasthttp.MethodGet, s.head},
		api.PathConsistency: {fasthttp.MethodGet, s.consistency},
		api.PathEpochs:      {fasthttp.MethodGet, s.epochs},
		api.PathFence:       {fasthttp.MethodGet, s.fence},
		api.PathEntry:       {fasthttp.MethodGet, s.entry},
		api.PathHistory:     {fasthttp.MethodGet, s.history},
		api.PathExcerpt:     {fasthttp.MethodPost, s.excerpt},
		api.PathRounds:      {fasthttp.MethodGet, s.rounds},
		api.PathSubmit:      {fasthttp.MethodPost, s.submit},
		api.PathNextEpoch:   {fasthttp.MethodPost, s.nextEpoch},
		api.PathEnquire:     {fasthttp.MethodPost, s.enquire},
		api.PathDocument:    {fasthttp.MethodPost, s.document},
		api.PathStatus:      {fasthttp.MethodGet, s.status},
		api.PathHealth:      {fasthttp.MethodGet, s.health},
	}
	s.http = s.newHTTP(s.dispatch)
	return s
}

func (s *Server) newHTTP(handler fasthttp.RequestHandler) *fasthttp.Server {
	limits := s.limits
	return &fasthttp.Server{
		Handler:       handler,
		ExpectHandler: s.invite,
		Logger:        debugLogger{s.log},
		ReadTimeout:   limits.Transfer,
		WriteTimeout:  limits.Transfer,
		IdleTimeout:   limits.Idle,
		// Replies to pipelined lookups leave together.
		WriteBufferSize: smallReply,
		// Streaming leaves a body unread until withBody has found room for it.
		StreamRequestBody:            true,
		MaxRequestBodySize:           smallReply,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		LazyRequestTime:              true,
		CloseOnShutdown:              true,
	}
}

// Handle serves every path under prefix with handler, whose requests are
// charged as one lookup each. Call it before Serve.
func (s *Server) Handle(prefix string, handler fasthttp.RequestHandler) {
	s.mounts = append(s.mounts, mount{prefix, handler})
}

// HandleDisk is Handle for a net/http handler that reads the disk, such as the
// log's tiles. Its requests take turns with their address's other disk reads.
// A reply is held in memory until the handler returns or flushes.
func (s *Server) HandleDisk(prefix string, handler http.Handler) {
	adapted := fasthttpadaptor.NewFastHTTPHandler(withRoomForDocuments(handler))
	s.Handle(prefix, func(ctx *fasthttp.RequestCtx) {
		call := func() error {
			return onDisk(ctx, func() error {
				ctx.SetUserValue(http.LocalAddrContextKey, ctx.LocalAddr()) // as net/http does, for challenges and proofs
				adapted(ctx)
				return nil
			})
		}
		var err error
		switch {
		case direct.CarriesDocuments(string(ctx.Path())) && !s.mayCarryDocuments(ctx):
			err = errPlain
		case hasBody(ctx): // the adapter would read it whole, with no limit
			err = withBody(ctx, 1<<20, func(body []byte) error {
				ctx.Request.SetBodyRaw(body)
				return call()
			})
		default:
			err = call()
		}
		if err != nil {
			s.fail(ctx, err)
		}
	})
}

// Serve answers on ln until ctx ends.
func (s *Server) Serve(ctx context.Context, ln net.Listener) error { return s.serve(ctx, s.http, ln) }

// serve gives the requests that are under way when ctx ends a second to finish.
func (s *Server) serve(ctx context.Context, web *fasthttp.Server, ln net.Listener) error {
	go memory.ExpectFiles(s.limits.Connections)
	if s.tls != nil {
		ln = tls.NewListener(s.Limit(sockets{ln}), s.tls)
	} else {
		ln = listener{sockets{ln}, s.table, s.surplus.refuse}
	}
	failed := make(chan error, 1)
	go func() { failed <- web.Serve(ln) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = web.ShutdownWithContext(grace) // slow clients are cut off
	_ = ln.Close()                     // in case Serve had not begun
	return nil
}

// sockets is a listener whose connections suit HTTP; see socket.
type sockets struct{ net.Listener }

func (l sockets) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return newSocket(c), err
}

func (s *Server) dispatch(ctx *fasthttp.RequestCtx) {
	defer s.finish(ctx)
	if !Spend(ctx.Conn(), costLookup) {
		s.fail(ctx, errRate)
		return
	}
	path := ctx.Path()
	if r, ok := s.routes[string(path)]; ok {
		s.run(ctx, r)
		return
	}
	for _, m := range s.mounts {
		if strings.HasPrefix(string(path), m.prefix) {
			m.handle(ctx)
			return
		}
	}
	s.fail(ctx, failure(api.CodeNotFound, "nothing is served at %q; try %s?q=192.0.2.1&format=json", path, api.PathLookup))
}

func (s *Server) run(ctx *fasthttp.RequestCtx, r route) {
	switch {
	case string(ctx.Method()) == r.method || r.method == fasthttp.MethodGet && ctx.IsHead():
		if err := r.handle(ctx); err != nil {
			s.fail(ctx, err)
		}
	case ctx.IsOptions():
		answerPreflight(ctx, r.method)
	default:
		s.fail(ctx, failure(api.CodeBadRequest, "%q takes %s", ctx.Path(), r.method))
	}
}

// finish runs after every handler, mounted ones too.
func (s *Server) finish(ctx *fasthttp.RequestCtx) {
	if cause := recover(); cause != nil {
		// One bad request must not take the replica out of Raft.
		s.log.Error("request panicked", "path", string(ctx.Path()), "cause", cause, "stack", string(debug.Stack()))
		s.fail(ctx, errPanic)
	}
	if hasBody(ctx) && ctx.UserValue(bodyRead{}) == nil {
		ctx.SetConnectionClose() // the unread body would pass for the next request
	}
	s.holdLargeReply(ctx)
	allowAnyOrigin(ctx)
	if len(ctx.Response.Header.Peek(fasthttp.HeaderCacheControl)) == 0 {
		ctx.Response.Header.Set(fasthttp.HeaderCacheControl, revalidate)
	}
}

// debugLogger keeps fasthttp's notes on broken connections, which any client
// can cause, out of the operator's log.
type debugLogger struct{ log *slog.Logger }

func (l debugLogger) Printf(format string, args ...any) { l.log.Debug(fmt.Sprintf(format, args...)) }
