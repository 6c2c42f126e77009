package replica

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

const quarantinePath = "/replica/quarantine"

// A verdictRepair gets the latest recovery's verdicts if the archive lacks them, and gives them to peers.
type verdictRepair struct {
	*progress
	archive    *archive.Archive
	index      *logindex.Index
	seed       string
	group      *peer.Group
	mirrorURLs func(*trust.Chain) []string
	log        *slog.Logger

	held atomic.Bool // the archive has them, or there was no recovery
}

func (v *verdictRepair) serve(w http.ResponseWriter, _ *http.Request) {
	if f, err := archive.OpenQuarantine(archive.QuarantinePath(v.archive.Dir)); err == nil {
		defer f.Close()
		_, _ = io.Copy(w, f) // the caller checks its root
	}
}

// run returns once the archive has the latest recovery's verdicts.
// They come with the seed, which a replica that was filled from its peers never saw.
func (v *verdictRepair) run(ctx context.Context) {
	defer func() { v.held.Store(ctx.Err() == nil) }()
	chain := v.line.Load().tip().chain
	recovery := history.LatestRecovery(chain, chain.Current().Number)
	if recovery == nil || v.index.Verdicts(recovery) != nil {
		return
	}
	restores := func(list *verdict.Store) bool {
		return list.Root() == recovery.QuarantineRoot && v.index.PutVerdicts(list) == nil
	}
	restoresFromSeed := func() bool {
		list, err := archive.LoadQuarantine(archive.QuarantinePath(v.seed), v.archive.Dir, recovery.QuarantineRoot)
		return err == nil && restores(list)
	}
	for pauses := retry.Doubling(retryPause, time.Minute); v.seed == "" || !restoresFromSeed(); {
		for _, id := range v.group.Others() {
			if list, err := v.fetch(ctx, id); err == nil && restores(list) {
				return
			}
		}
		others := append(v.mirrorURLs(v.known.Load().chain), v.archive.Copies()...)
		if list, _ := archive.FindQuarantine(ctx, others, recovery.QuarantineRoot, recovery.Head.Size, v.archive.Dir); list != nil && restores(list) {
			return
		}
		v.log.Warn("the recovery's verdicts are missing, and no peer or mirror that answers has them: give its --seed", "epoch", recovery.Epoch)
		if !pauses.Wait(ctx) {
			return
		}
	}
}

// fetch waits for as long as the verdicts keep coming, since an intruder
// chose their number.
func (v *verdictRepair) fetch(ctx context.Context, id uint64) (*verdict.Store, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stall := time.AfterFunc(quarantineStall, cancel)
	defer stall.Stop()
	body, err := v.group.Client(id).Open(ctx, quarantinePath, nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return verdict.ReadStore(io.TeeReader(body, postpone{stall}), v.archive.Dir)
}

const quarantineStall = 30 * time.Second

// postpone restarts a timer at every write.
type postpone struct{ *time.Timer }

func (p postpone) Write(b []byte) (int, error) {
	p.Reset(quarantineStall)
	return len(b), nil
}
