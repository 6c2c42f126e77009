package replica

import (
	"context"
	"errors"
	"time"

	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

// A disk or a backup from before a recovery holds what that recovery undid, and no catch-up leads on from it.

var errSuperseded = errors.New("not serving, since this replica's log is from before the recovery: start it with the recovery's seed or a later backup as --seed, and the new log key")

// noteRecovery notes whether the cosigners that were heard have gone on in a recovered registry, whose
// records are in chain. A record alone may be of an attempt that never opened, and reads go on meanwhile.
func (v *surveyor) noteRecovery(chain *trust.Chain, heard gate.Survey) {
	newest := chain.Current()
	if newest.Context == v.line.Load().tip().epoch().Context {
		return
	}
	for _, status := range heard {
		if _, cosigned := lastTree(newest, status); cosigned || newest.Record.Kind == trust.Upkeep {
			v.sawRecovery.Store(true)
			return
		}
	}
}

// isSuperseded reports whether the trust file or the cosigners have shown a recovery that the line is from before.
func (v *surveyor) isSuperseded() bool {
	own := v.line.Load().tip().chain
	return v.sawRecovery.Load() || v.withTrustFile(own).Current().Context != own.Current().Context
}

// serveUnlessSuperseded begins to answer reads. A replica that reached too
// few witnesses at its start takes that back, if they then show a recovery.
func (r *readiness) serveUnlessSuperseded(ctx context.Context) {
	if !r.surveyor.isSuperseded() {
		r.beginServing()
		for first := r.published.Load(); !r.surveyor.sawRecovery.Load(); {
			// A checkpoint that is cosigned since the start shows that the disk was of the open epoch.
			p := r.line.Load().base()
			wasCurrent := r.published.Load() != first && p.epoch().ClaimedTime(p.note).After(r.started)
			if !r.unsure.Load() || wasCurrent || !sleep.For(ctx, time.Second) {
				return
			}
		}
	}
	r.serving.Store(false)
	r.superseded.Store(true)
	r.log.Error(errSuperseded.Error())
}
