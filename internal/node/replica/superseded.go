package replica

import (
	"errors"

	"meridian.example/cadastre/internal/node/witness/gate"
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
