package replica

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/witness/cosign"
)

const (
	diskPath  = "/replica/disk"
	reachPath = "/replica/reach"

	diskCheckEvery = 50 * time.Millisecond
	// Where nobody would do better, the leader asks again after a pause that grows between these.
	firstScoutPause, lastScoutPause = 500 * time.Millisecond, 4 * time.Second
)

// A handover takes the measurements by which package lead picks an heir, and passes the lead on.
type handover struct {
	*progress
	group       *peer.Group
	cosigners   *cosign.Client
	logKeys     *logKeys
	archiveDisk *consensus.DiskTimer
	node        *atomic.Pointer[consensus.Node]
	trouble     *atomic.Pointer[string]
	raftStatus  func() consensus.Status
	log         *slog.Logger
}

// fit reports whether this replica follows, and could take the lead. If not, it has told the caller.
func (h *handover) fit(w http.ResponseWriter) bool {
	fit := h.raftStatus().Role == "follower" && h.trouble.Load() == nil
	if fit {
		_, err := h.logKeys.of(&h.line.Load().tip().epoch().Config)
		fit = err == nil
	}
	if !fit {
		http.Error(w, "this replica could not lead just now", http.StatusServiceUnavailable)
	}
	return fit
}

// disk returns the worse times of Raft's log and the archive. A round waits for both.
func (h *handover) disk() lead.Disk {
	a, b := h.node.Load().Disk(), h.archiveDisk.Disk()
	return lead.Disk{Previous: max(a.Previous, b.Previous), Last: max(a.Last, b.Last), Open: max(a.Open, b.Open)}
}

func (h *handover) serveDisk(w http.ResponseWriter, _ *http.Request) {
	if h.fit(w) {
		writeJSON(w, h.disk())
	}
}

// watchDisk hands over whenever this replica leads, its disk is slow and another's is not.
// It runs outside [leader], since a replica whose disk hangs can win an election and never get that far.
func (h *handover) watchDisk(ctx context.Context, node *consensus.Node) {
	for sleep.For(ctx, diskCheckEvery) {
		if node.Status().Role != "leader" || !h.disk().Limps() {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, h.group.Patience(newestTimeout))
		heir := askOthers(asking, h.group, diskPath, func(other lead.Disk) bool { return h.disk().YieldsTo(other) })
		cancel()
		if heir != 0 {
			h.to(heir, "its disk is quicker")
		}
		sleep.For(ctx, firstScoutPause)
	}
}

// toAnyFit hands over to a replica that could take the lead, if one answers.
func (h *handover) toAnyFit(ctx context.Context, why string) {
	ctx, cancel := context.WithTimeout(ctx, h.group.Patience(newestTimeout))
	defer cancel()
	if heir := askOthers(ctx, h.group, diskPath, func(lead.Disk) bool { return true }); heir != 0 {
		h.to(heir, why)
	}
}

func (h *handover) to(heir uint64, why string) {
	h.log.Warn("handing over the lead", "to", heir, "cause", why)
	h.node.Load().HandTo(heir)
}

// pingCosigners returns once this replica has reached a quorum of witnesses and of mirrors, or cannot.
func (h *handover) pingCosigners(ctx context.Context) error {
	return h.cosigners.Ping(ctx, &h.line.Load().tip().epoch().Config)
}

// serveReach says how long this replica takes to reach the cosigners.
func (h *handover) serveReach(w http.ResponseWriter, req *http.Request) {
	if !h.fit(w) {
		return
	}
	if h.node.Load().Disk().Limps() { // or it would hand the lead straight back
		http.Error(w, "this replica's disk is slow", http.StatusServiceUnavailable)
		return
	}
	began := time.Now()
	// Ending the slower calls would close connections that this replica is about to need.
	if err := h.cosigners.Reach(context.WithoutCancel(req.Context()), &h.line.Load().tip().epoch().Config); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writeJSON(w, time.Since(began))
}

// scout runs while a round lacks its quorum. It hands over if another replica
// reaches the cosigners and this one does not. Its pings last as long as leading, to keep their connections.
func (h *handover) scout(ctx, leading context.Context, after time.Duration) {
	if h.group.Size() == 1 || !sleep.For(ctx, after) {
		return
	}
	for pauses := retry.Doubling(firstScoutPause, lastScoutPause); ctx.Err() == nil; pauses.Wait(ctx) {
		if heir := h.nearerCosigners(ctx, leading); heir != 0 && ctx.Err() == nil {
			h.to(heir, "it reaches the witnesses and mirrors")
		}
	}
}

// nearerCosigners races this leader against the others, and returns one that clearly wins, or 0.
func (h *handover) nearerCosigners(ctx, leading context.Context) uint64 {
	began := time.Now()
	race, won := context.WithCancel(ctx)
	defer won()
	go func() {
		if h.pingCosigners(leading) == nil {
			won()
		}
	}()
	if !sleep.For(race, lead.HeadStart) {
		return 0
	}
	// The others are timed here, and not by themselves. A leader in a flood is as slow to hear
	// them as the cosigners, and would only pass the flood on with the lead.
	asked := time.Now()
	heir := askOthers(race, h.group, reachPath, func(time.Duration) bool { return true })
	sleep.For(race, lead.Outrun(time.Since(asked))-time.Since(began))
	if race.Err() != nil {
		return 0
	}
	return heir
}
