// Package consensus orders a few replicas' commands with Raft
// (go.etcd.io/raft), on disks that may have forgotten things.
//
// Raft assumes that a node remembers its votes and the entries it acknowledged.
// A node cannot tell whether its disk is a restored backup, so here every start
// is a new incarnation that assumes the worst:
//
//   - It stays silent until a survey of its peers tells it the highest term and
//     log that its former self can have supported. It never votes in that term,
//     nor for a log behind that one (survey.go).
//   - It has a random name, which its peers pass on with every message. Whoever
//     hears a new name forgets the old incarnation's votes and acknowledgements
//     (incarnation.go).
//
// Since a start is always safe, starting over is also the answer to a damaged
// log file, a full disk and a log that disagrees with the leader's.
package consensus

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
)

// A Machine is what the commands drive. Apply, Snapshot and Restore are called
// from one goroutine at a time, and an error from Apply or Restore stops the
// node for good. A Machine outlives incarnations, so it must ignore commands
// and snapshots that it is already past.
type Machine interface {
	// Apply carries out a committed command. It may block until ctx ends.
	Apply(ctx context.Context, command []byte) error
	// Snapshot returns what Restore needs in place of all commands so far.
	// After an error the node keeps its log, and asks again later.
	Snapshot() ([]byte, error)
	// Restore takes a snapshot from this replica's past or from another replica.
	Restore(ctx context.Context, snapshot []byte) error
	// Lead runs while this replica leads, once all earlier commands are applied.
	Lead(ctx context.Context, lead *Leadership)

	// Held returns the highest mark (see Propose) that the machine has stored.
	Held() uint64
	// Witnessed asks parties outside the group for the highest mark that may
	// have been made public, and that they cannot give back, and for the latest
	// term whose leader they have heard. It decides when too few replicas can be asked.
	Witnessed(ctx context.Context) (mark, term uint64, err error)
}

// Config describes one node.
type Config struct {
	Dir     string   // holds the write-ahead log
	Cluster [32]byte // logs and peers of another cluster are ignored
	Group   *peer.Group
	Machine Machine
	Logger  *slog.Logger
	// Blanker, if set, keeps erased data out of what the node sends, and out of each rewrite of its log.
	Blanker Blanker
	// Pressed, if set, reports whether commands have no time to spare for an election. See [lead.Silence].
	Pressed func() bool
	// MaySucceed, if set, is called when the leader may be lost, perhaps twice for one silence. Soon says that this node's turn to stand is early.
	MaySucceed func(ctx context.Context, soon bool)
	// Overloaded, if set, reports whether this replica is turning a flood away. It must not wait for a lock.
	Overloaded func() bool
	// Replacements, if set, returns what a leader has left with parties outside the group, for Node.Recall. It may block until ctx ends.
	Replacements func(ctx context.Context) [][]byte
	// Former are the clusters that came before this one. A key that was replaced in one of them has no place here.
	Former [][32]byte
	// SilentSince, if set, is a time since which no process has answered as this node. Its first survey need not wait again for that time.
	SilentSince time.Time

	// CompactAfter is the number of entries between snapshots; 0 means 1,000.
	CompactAfter int
	// CompactEvery is the longest that an applied command stays in the log file;
	// 0 means 30 s. Commands may hold data that has since been erased.
	CompactEvery time.Duration
}

// A Node is one member of a Raft group.
type Node struct {
	cfg     Config
	current atomic.Pointer[session]
	starts  atomic.Uint64
	disk    DiskTimer
	vain    vainWaits
	// misplaced paces the complaint about a peer whose list differs.
	misplaced rate.Sometimes

	// endedFull is set if the last incarnation ended for lack of room.
	endedFull atomic.Bool

	recalling sync.Mutex
	recalled  []replacement

	mu       sync.RWMutex
	status   Status
	endReign context.CancelFunc
}

// New returns a node that does nothing until Run.
func New(cfg Config) *Node {
	cfg.CompactAfter = cmp.Or(cfg.CompactAfter, 1000)
	cfg.CompactEvery = cmp.Or(cfg.CompactEvery, 30*time.Second)
	n := &Node{cfg: cfg, status: Status{Role: roleJoining, Since: time.Now()}, misplaced: rate.Sometimes{Interval: 10 * time.Second}}
	n.status.Reign, n.endReign = context.WithCancel(context.Background())
	cfg.Group.AdmitIntroduced(func(key sig.PublicKey, introduction []byte) bool {
		_, placed := n.proven(key, introduction)
		return placed
	})
	return n
}

// Mount adds the calls that other nodes make to the private listener's mux.
func (n *Node) Mount(mux *http.ServeMux) {
	mux.Handle("POST "+surveyPath, n.greeted((*session).serveSurvey))
	mux.Handle("POST "+logPath, peer.InTurns(peer.WholesAtOnce, n.greeted((*session).serveLog).ServeHTTP))
	mux.Handle("POST "+replacedPath, n.greeted((*session).serveReplaced))
	mux.HandleFunc("POST "+introducePath, n.serveIntroduction)
	mux.Handle("POST "+samplePath, n.greeted((*session).serveSample))
	mux.Handle("POST "+streamPath, n.greeted((*session).serveStream))
}

// fatal marks an error that a new incarnation would only meet again.
type fatal struct{ error }

func (f fatal) Unwrap() error { return f.error }

// Run takes part in the group until ctx ends or the machine fails.
func (n *Node) Run(ctx context.Context) error {
	for pauses := retry.Doubling(firstRestart, lastRestart); ; {
		began := time.Now()
		err := n.runSession(ctx)
		if stop, ok := errors.AsType[fatal](err); ok {
			return stop.error
		}
		if ctx.Err() != nil {
			return nil
		}
		n.endedFull.Store(durable.IsFull(err))
		n.cfg.Logger.Warn("rejoining the other replicas", "cause", err)
		if time.Since(began) > lastRestart {
			pauses.Reset()
		}
		if !pauses.Wait(ctx) {
			return nil
		}
	}
}

// LacksRoom reports whether the node is out of the group since its log did not fit. Smaller files may still fit.
func (n *Node) LacksRoom() bool { return n.endedFull.Load() && n.Status().Role == roleJoining }

// Status is a node's view of the group.
type Status struct {
	// Role is "joining" until the node may vote, then "follower", "candidate" or "leader".
	Role    string `json:"role"`
	Leader  uint64 `json:"leader"` // 0 if none is known
	Term    uint64 `json:"term"`
	Commit  uint64 `json:"commit"`
	Applied uint64 `json:"applied"`

	// AppliedTerm is the term of the last entry that the machine has finished.
	AppliedTerm uint64 `json:"-"`
	// FedAt is when entries were last seen on their way from the leader, over a link that is not clearly slower than the others.
	FedAt time.Time `json:"-"`
	// EverLed means that the node has known a leader since it was made.
	EverLed bool `json:"-"`

	// Since is when Leader last changed. Reign ends when Leader or Term next does.
	Since time.Time       `json:"-"`
	Reign context.Context `json:"-"`
}

// Status returns the node's present view.
func (n *Node) Status() Status {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.status
}

// Starts counts the incarnations that this node has heard of, its own included.
// Only a new incarnation makes the term leap. So while the count stands still,
// no leap can have come unseen, even one that landed beside the present term.
func (n *Node) Starts() uint64 { return n.starts.Load() }

func (n *Node) setStatus(next Status) {
	n.mu.Lock()
	defer n.mu.Unlock()
	next.Since, next.Reign = n.status.Since, n.status.Reign
	next.EverLed = n.status.EverLed || next.Leader != 0
	if next.Leader != n.status.Leader {
		next.Since = time.Now()
		n.cfg.Logger.Info("leader changed", "leader", next.Leader, "term", next.Term)
	}
	if next.Leader != n.status.Leader || next.Term != n.status.Term {
		n.endReign()
		next.Reign, n.endReign = context.WithCancel(context.Background())
	}
	n.status = next
}
