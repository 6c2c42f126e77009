package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/operators"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/statefile"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// Config describes one replica.
type Config struct {
	Trust *trust.Chain
	// Dir holds the archive, and Raft's log under raft/.
	Dir string
	// Seed is an archive to start from, if Dir is empty or of an older epoch, or else to catch up from.
	Seed string
	// SeedState, if set, yields what the state file of Seed holds, or is closed
	// without. That spares reading the file. The replica checks it all the same.
	SeedState <-chan *state.State
	// AwaitedSince, if set, is when this process took the address of Private, to wait there for its seed.
	AwaitedSince time.Time
	// LogKeys returns the log keys at hand. It is called again for each epoch.
	LogKeys func() ([]*sig.PrivateKey, error)

	// Key is this replica's own, and one of the Peers'.
	Key       *sig.PrivateKey
	Peers     []peer.Member
	Operators []operators.Grant
	// Dial maps a cosigner's URL to the one at which this replica reaches it.
	Dial map[string]string

	// Public serves the API, with TLS if that is set. Private serves peers and operators.
	Public, Private net.Listener
	TLS             *tls.Config
	// Proxies end TLS in front of the public API.
	Proxies direct.Proxies
	// Limits are the public API's.
	Limits server.Limits
	// Metrics, if set, serves the Prometheus metrics to anyone who can connect.
	Metrics net.Listener
	// Frontends are further services that answer from this replica, such as RDAP.
	Frontends []server.Frontend

	Logger *slog.Logger

	compactEvery time.Duration // for tests, in place of package consensus's own
}

// A Replica implements server.Backend.
type Replica struct {
	cfg       Config
	log       *slog.Logger
	group     *peer.Group
	archive   *archive.Archive
	web       *http.Client // reaches peers' and mirrors' archives; each call limits its own time
	cosigners *cosign.Client
	limits    limits
	metrics   *meters
	recent    *recentChanges
	index     *logindex.Index
	started   time.Time
	operators operators.Set
	logKeys   logKeys

	progress
	trouble   atomic.Pointer[string]     // why the line cannot advance, if it cannot
	holdsCopy atomic.Pointer[holds.Copy] // the pause and the holds, as Raft has them
	// leadersRefusal is why the leader last said that it takes no change, or nil.
	leadersRefusal atomic.Pointer[error]

	node   atomic.Pointer[consensus.Node]
	leader atomic.Pointer[leader]
	// leftovers are for this replica's next leadership, or nil.
	leftovers atomic.Pointer[leftovers]

	// archiveDisk times the storing of rounds, since the archive may be slow while Raft's log is not.
	archiveDisk consensus.DiskTimer

	*submitter
	copies        *copyList
	surveyor      *surveyor
	advancer      *advancer
	starter       *starter
	readiness     *readiness
	catchUpLoop   *catchUpLoop
	forwarder     *forwarder
	dropped       *droppedRounds
	lost          *lostRounds
	fence         *fenceWatch
	persister     *persister
	verdicts      *verdictRepair
	handover      *handover
	operatorCalls *operatorCalls
	snapshots     *snapshotter
	transfer      *stateTransfer
	lag           *lagWatch
}

// Run serves until ctx ends, or until the replica meets something that it must
// not go on from, such as an invalid change from the leader.
func Run(ctx context.Context, cfg Config) error {
	r, err := openReplica(cfg)
	if err != nil {
		return err
	}
	return r.run(ctx)
}

func (r *Replica) run(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, r.close()) }()

	tasks, ctx := errgroup.WithContext(ctx)
	// Peers and clients stay connected until the last round has ended.
	listening, stopListening := context.WithCancel(context.WithoutCancel(ctx))
	private := r.privateRoutes()
	tasks.Go(func() error { return r.group.Serve(listening, r.cfg.Private, private, r.log) })
	srv := server.New(r, server.Config{
		TLS:         r.cfg.TLS,
		Proxies:     r.cfg.Proxies,
		Limits:      r.cfg.Limits,
		Logger:      r.log,
		Metrics:     r.metrics.registry,
		Index:       r.index,
		Holds:       r.holdsShown,
		Alone:       r.readiness.isAlone,
		NewestChain: r.newestChain,
		HearOf:      r.heardOf.Hear,
		BriefStatus: r.briefStatus,
		SubmitSlack: r.submitSlack,
	})
	tasks.Go(func() error { return r.servePublic(listening, srv) })
	if r.cfg.Metrics != nil {
		tasks.Go(func() error { return r.metrics.registry.Serve(listening, r.cfg.Metrics) })
	}
	for _, frontend := range r.cfg.Frontends {
		tasks.Go(func() error { return frontend(listening, srv) })
	}
	tasks.Go(func() error { r.group.Measure(listening); return nil })
	tasks.Go(func() error { srv.KeepIndex(ctx, r.archive.Filled); return nil })
	tasks.Go(func() error {
		defer stopListening()
		defer r.ended.Store(true)
		return r.takePart(ctx, private)
	})
	return tasks.Wait()
}

func openReplica(cfg Config) (*Replica, error) {
	var r *Replica
	group, err := peer.NewGroup(cfg.Key, cfg.Peers, func(key sig.PublicKey) bool { return r.isOperator(key) })
	if err != nil {
		return nil, err
	}
	r = &Replica{
		cfg: cfg, log: cfg.Logger.With("replica", group.Self()), group: group, started: time.Now(),
		cosigners: cosign.NewClient(cfg.Dial), recent: &recentChanges{}, limits: limits{group: group},
		logKeys: logKeys{read: cfg.LogKeys, replica: group.Self()},
	}
	group.Guest = r.isLogKey
	group.Rules = r.presentRules
	r.cosigners.Slack = func() time.Duration { return group.Patience(0) }
	r.web = direct.Client(group.Transport(direct.NewTransport(direct.Options{Connect: direct.SlowestConnect, Reply: 30 * time.Second})))
	r.metrics = newMetrics(r)
	r.savedIn.Store(&lead.Moment{})
	r.published.Store(&publication{next: newRelay()})
	r.roundTimes.Store(&lead.RoundTimes{})
	if err := r.openArchive(); err != nil {
		return r, err
	}
	r.assemble()
	return r, nil
}

func (r *Replica) openArchive() (err error) {
	r.archive, err = archive.Open(r.cfg.Dir, archive.Options{
		Trust:       r.cfg.Trust,
		Seed:        r.cfg.Seed,
		Client:      r.web,
		Dial:        r.cfg.Dial,
		StateLoaded: r.cfg.SeedState != nil,
		Saved:       r.savedLog,
		Lacks:       r.mayLackHistory,
		Logger:      r.log,
	})
	if err != nil {
		return err
	}
	r.index = logindex.New(r.cfg.Dir, r.archive.Log.Local())
	r.copies = &copyList{progress: &r.progress, dial: r.cfg.Dial, group: r.group, web: r.web, archive: r.archive, index: r.index, logKeys: &r.logKeys, log: r.log}
	r.surveyor = &surveyor{
		progress: &r.progress, trustFile: r.cfg.Trust, group: r.group, cosigners: r.cosigners, web: r.web,
		limits: &r.limits, copies: r.copies, log: r.log,
	}
	r.copies.othersGoOn = r.surveyor.othersGoOn
	chain := r.archive.Chain() // a peer will supply any records that are damaged
	// An empty or old disk is in an epoch whose mirrors may be long gone.
	if err := r.copies.checkMirrors(r.surveyor.withTrustFile(chain)); err != nil {
		return errors.Join(err, r.archive.Close())
	}
	r.known.Store(storedCheckpoint(chain, r.archive))
	r.copies.meet(chain)
	r.heardOf.Hear(r.surveyor.withTrustFile(chain))
	r.operators = operators.Open(r.cfg.Dir, r.cfg.Operators, r.newestChain(), r.log)
	return nil
}

// assemble makes the replica's parts, and gives each what it needs. The archive must be open.
func (r *Replica) assemble() {
	cfg, group, progress := r.cfg, r.group, &r.progress
	finder := &changeFinder{progress: progress, log: r.archive.Log, index: r.index, recent: r.recent, searches: newSearches(), surveyCosigners: r.surveyor.surveyCosigners}
	intake := &intake{leader: &r.leader, finder: finder, arriving: witness.NewUploads(parcelRoom)}
	r.forwarder = &forwarder{group: group, decideHere: intake.decideParcel, limit: progress.submitLimit, raftStatus: r.raftStatus, sender: rand.Uint64()}
	r.submitter = &submitter{
		progress: progress, group: group, finder: finder, intake: intake, metrics: r.metrics, raftStatus: r.raftStatus, momentOf: r.momentOf,
		outbox: &outbox{deliver: r.forwarder.deliver, roundTrip: group.RoundTrip}, checkGroups: r.forwarder.checkGroups,
	}
	r.dropped = &droppedRounds{dir: filepath.Join(cfg.Dir, droppedDir), archive: r.archive}
	r.lost = &lostRounds{archive: r.archive, group: group, web: r.web, dropped: r.dropped, limits: &r.limits, copyURLs: r.copies.urls}
	r.fence = &fenceWatch{progress: progress, dir: cfg.Dir, write: durable.WriteFile, cosigners: r.cosigners, leader: &r.leader, health: r.health, limits: &r.limits, log: r.log}
	r.persister = &persister{progress: progress, archive: r.archive, log: r.log, stored: make(chan struct{}, 1)}
	if note := r.known.Load().note; note != nil {
		r.persister.tree.Store(new(note.Tree))
	}
	r.handover = &handover{
		progress: progress, group: group, cosigners: r.cosigners, logKeys: &r.logKeys, archiveDisk: &r.archiveDisk,
		node: &r.node, trouble: &r.trouble, raftStatus: r.raftStatus, log: r.log,
	}
	r.operatorCalls = &operatorCalls{
		progress: progress, group: group, logKeys: &r.logKeys, leader: &r.leader, status: r.Status, raftStatus: r.raftStatus,
		uploads: witness.NewUploads(witness.UploadRoom), parsing: witness.NewTurns(1),
	}
	r.verdicts = &verdictRepair{progress: progress, archive: r.archive, index: r.index, seed: cfg.Seed, group: group, mirrorURLs: r.copies.mirrorURLs, log: r.log}
	r.snapshots = &snapshotter{
		file: statefile.New(archive.StatePath(cfg.Dir)), shift: group.Self() * snapshotEvery / uint64(group.Size()),
		saved: func() *sealedState { return r.line.Load().base() }, persist: r.persister.persist, metrics: r.metrics, log: r.log,
	}
	r.transfer = &stateTransfer{group: group, web: r.web, saved: r.view.Load, verify: r.surveyor.verify, log: r.log, turn: firstTurn}
	r.lag = r.newLagWatch()
	r.advancer = &advancer{
		progress: progress, archive: r.archive, group: group, web: r.web, surveyor: r.surveyor, copies: r.copies, transfer: r.transfer,
		dropped: r.dropped, fence: r.fence, persister: r.persister, recent: r.recent, node: &r.node, holdsCopy: &r.holdsCopy, archiveDisk: &r.archiveDisk,
		applying: func() lead.Moment { return r.momentOf(r.raftStatus().AppliedTerm) }, metrics: r.metrics, log: r.log,
	}
	r.starter = &starter{
		progress: progress, cfg: &r.cfg, archive: r.archive, group: group, copies: r.copies, surveyor: r.surveyor,
		advancer: r.advancer, transfer: r.transfer, snapshots: r.snapshots, log: r.log,
	}
	r.readiness = &readiness{
		progress: progress, archive: r.archive, surveyor: r.surveyor, advancer: r.advancer, lost: r.lost, health: r.health, started: r.started, log: r.log,
	}
	r.catchUpLoop = &catchUpLoop{progress: progress, surveyor: r.surveyor, advancer: r.advancer, lost: r.lost, raftStatus: r.raftStatus, health: r.health, log: r.log}
}

// takePart loads the state, then follows or leads until ctx ends.
func (r *Replica) takePart(ctx context.Context, private *http.ServeMux) error {
	r.fence.load()
	newest, err := r.starter.boot(ctx)
	if err != nil || ctx.Err() != nil {
		return err
	}
	// Raft is about to store the open rounds' documents again, and no list may keep them out.
	if err := r.archive.SettleErasures(); err != nil {
		r.log.Warn("erasing documents failed, and will be retried", "cause", err)
	}
	eraser := r.newAheadEraser()
	node := consensus.New(consensus.Config{
		Dir: filepath.Join(r.cfg.Dir, "raft"), Cluster: r.line.Load().tip().epoch().Context,
		Group: r.group, Machine: machine{r}, Logger: r.log, CompactEvery: r.cfg.compactEvery,
		Replacements: r.surveyor.witnessedReplacements,
		Former:       formerClusters(r.line.Load().tip().chain),
		Blanker:      blanker{erased: r.archive.Documents.Erased, saved: eraser.savedTree},
		SilentSince:  r.cfg.AwaitedSince,
		MaySucceed:   r.seekLeftovers,
		Overloaded:   r.outbox.isOverloaded,
		Pressed:      func() bool { return r.roundTimes.Load().Pressed() },
	})
	node.Mount(private)
	r.node.Store(node)

	tasks, working := errgroup.WithContext(context.WithoutCancel(ctx))
	working, stop := context.WithCancel(working)
	defer stop()
	defer context.AfterFunc(ctx, func() {
		if l := r.leader.Load(); l != nil {
			l.leave(working)
		}
		stop()
	})()
	tasks.Go(func() error { return node.Run(working) })
	tasks.Go(func() error { return r.catchUpLoop.keepUp(working) })
	tasks.Go(func() error { r.persister.run(working); return nil })
	// Serving starts only now, or a change would find no node to wait at, and be refused at once.
	tasks.Go(func() error { r.readiness.serveOnceCurrent(working, newest); return nil })
	tasks.Go(func() error { r.fence.run(working); return nil })
	tasks.Go(func() error { r.keepAskingLeader(working); return nil })
	tasks.Go(func() error { r.keepCertificates(working); return nil })
	tasks.Go(func() error { r.copies.seekProofs(working); return nil })
	tasks.Go(func() error { r.copies.awaitLogKey(working); return nil })
	tasks.Go(func() error { r.handover.watchDisk(working, node); return nil })
	tasks.Go(func() error { r.keepWarm(working); return nil })
	tasks.Go(func() error { r.verdicts.run(working); return nil })
	tasks.Go(func() error { r.snapshots.run(working); return nil })
	tasks.Go(func() error { r.lag.run(working); return nil })
	tasks.Go(func() error { eraser.run(working, node); return nil })
	tasks.Go(func() error { r.archive.Maintain(working); return nil })
	if err := tasks.Wait(); err != nil {
		r.log.Error("stopping", "cause", err)
		return err
	}
	return nil
}

func (r *Replica) close() error {
	if l := r.line.Load(); l != nil {
		r.snapshots.save(l.base())
	}
	r.lost.late.Drop(nil)
	r.group.Close()
	r.web.CloseIdleConnections()
	r.cosigners.Close()
	return r.archive.Close()
}

// mayLackHistory reports whether the archive may end early, as one from an old seed does, or lacks the latest recovery's verdicts.
func (r *Replica) mayLackHistory() bool {
	return !r.readiness.serving.Load() || r.readiness.unsure.Load() || !r.verdicts.held.Load()
}

func (r *Replica) raftStatus() consensus.Status {
	if node := r.node.Load(); node != nil {
		return node.Status()
	}
	return consensus.Status{Role: "joining", Reign: context.Background()}
}
