package follower

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/follower/chronicle"
	"meridian.example/cadastre/internal/node/follower/holderfeed"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/registry/feeds"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/internal/store/statesync"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Config describes one follower.
type Config struct {
	Trust *trust.Chain
	// Dir holds an archive without documents.
	Dir string
	// From are the URLs of the nodes to be fed by, in place of the replicas. The mirrors are always asked too.
	From []string
	// StartFrom, if set, is the URL of a follower whose state to start from, if Dir has none.
	StartFrom string
	// Feeds, if set, is kept up with the legitimate state.
	Feeds *feeds.Live

	Public net.Listener
	// Metrics, if set, is where Prometheus is served.
	Metrics   net.Listener
	Server    server.Config
	Frontends []server.Frontend
	Logger    *slog.Logger
}

const chronicleDir = "chronicle"

// A failed checkpoint is followed by a pause of retryPause, or as long as the attempt took.
const retryPause = 250 * time.Millisecond

// Run serves until ctx ends.
func Run(ctx context.Context, cfg Config) (err error) {
	if err := claimDir(cfg.Dir); err != nil {
		return err
	}
	web := direct.New(direct.Options{Connect: direct.SlowestConnect, Reply: 30 * time.Second})
	defer web.CloseIdleConnections()
	cosigners := cosign.NewClient(nil)
	defer cosigners.Close()
	a, err := archive.Open(cfg.Dir, archive.Options{Trust: cfg.Trust, Client: web, WithoutDocuments: true, Logger: cfg.Logger})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, a.Close()) }()
	cfg.Logger.Info("starting", "entries_held", a.Log.Size())
	disk := newStore(a, cfg.Logger)
	up := newUpstreams(cfg, a.Chain(), web, cosigners)
	index := logindex.New(cfg.Dir, a.Log.Local())
	shown := disk.loadShown()
	up.isStarting, up.floor = true, shown.number
	readers := &backend{LogReader: server.LogReader{Log: a.Log}, upstreams: up, floor: shown.number, feeds: cfg.Feeds, log: cfg.Logger}
	notes := chronicle.Open(filepath.Join(cfg.Dir, chronicleDir), readers, cfg.Logger)
	c := &checker{chronicle: notes, archive: a, upstreams: up, disk: disk, index: index, readers: readers, shown: shown, log: cfg.Logger}

	gauges := newMetrics(readers)
	cfg.Server.Logger, cfg.Server.Index, cfg.Server.Metrics = cfg.Logger, index, gauges
	cfg.Server.Alone = up.isAlone
	srv := server.NewReadOnly(readers, cfg.Server)
	srv.HandleArchive(a.Dir, a.HandlerAt(func(sig.PublicKey) bool { return false }, readers.checkpoint))
	srv.HandleDisk(certificates.Path, certificates.Handler(a.Dir, a.Chain))
	srv.HandleDisk(statesync.Path, statesync.NewServer(readers.offeredState))
	holderfeed.Serve(srv, notes, readers.alarmed)
	servers, ctx := errgroup.WithContext(ctx)
	servers.Go(func() error { return srv.Serve(ctx, cfg.Public) })
	if cfg.Metrics != nil {
		servers.Go(func() error { return gauges.Serve(ctx, cfg.Metrics) })
	}
	for _, frontend := range cfg.Frontends {
		servers.Go(func() error { return frontend(ctx, srv) })
	}

	var tasks sync.WaitGroup
	tasks.Go(func() { up.keepPolling(ctx) })
	tasks.Go(func() { up.keepSurveying(ctx) })
	tasks.Go(func() { up.keepSeekingLastRound(ctx, cfg.Feeds.IsAhead) })
	tasks.Go(func() { follow(ctx, c, up, cfg.StartFrom) })
	tasks.Go(func() { readers.keepCurrent(ctx) })
	tasks.Go(func() { notes.Run(ctx) })
	tasks.Go(func() { a.Maintain(ctx) })
	tasks.Go(func() { srv.KeepIndex(ctx, a.Complete) })
	tasks.Go(func() { certificates.Keep(ctx, cfg.Dir, a.Chain, up.urls, cfg.Logger) })
	tasks.Go(func() { c.keepVerdicts(ctx) })
	tasks.Go(func() { disk.keep(ctx, readers.standing.Load) })
	if cfg.Feeds != nil {
		tasks.Go(func() { cfg.Feeds.Run(ctx, readers.feedState, cfg.Logger) })
	}
	err = servers.Wait()
	tasks.Wait()
	disk.save(readers.standing.Load(), 1)
	return err
}

// follow gives the checker each newer checkpoint, until ctx ends.
func follow(ctx context.Context, c *checker, up *upstreams, startFrom string) {
	c.resume(ctx)
	// The first upstream to answer may be far behind, or lie.
	for !up.heardEnough() && sleep.For(ctx, 10*time.Millisecond) {
	}
	if c.legitimate.note == nil && startFrom != "" {
		c.startFrom(ctx, startFrom)
	}
	for complained := (time.Time{}); ctx.Err() == nil; {
		c.seekTrueSeal(ctx)
		edge, _ := c.archive.Log.Edge() // No entries extend the empty one in its place, and the catch-up meets the error again.
		o := c.shownOr(up.next(ctx, c.legitimate.cosigned, edge))
		if o == nil {
			continue
		}
		began := time.Now()
		if err := c.take(ctx, o); err != nil && ctx.Err() == nil {
			if time.Since(complained) > 10*time.Second {
				c.log.Warn("cannot reach a newer checkpoint, and will try again", "checkpoint", o.number, "cause", err)
				complained = time.Now()
			}
			sleep.For(ctx, max(retryPause, time.Since(began)))
		}
	}
}
