package replica

import (
	"meridian.example/cadastre/internal/operators"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// openOperators dates the keys of --operator, given the archive's records.
func (r *Replica) openOperators(stored *trust.Chain) {
	newest := r.withTrustFile(stored)
	r.newestChain.Store(newest)
	// A replica needs a seed or the new log key to get anything of a recovered registry, so somebody
	// has set it up since the recovery of which it holds the log. Keys that it does not remember are from then.
	given := stored
	if r.archive.Log.Size() == 0 {
		given = newest
	}
	r.operators = operators.Open(r.cfg.Dir, r.cfg.Operators, newest, given.Current().Number, r.log)
}

// hearOfEpochs notes records that the cosigners showed. They may hold a recovery, which this replica never follows.
func (r *Replica) hearOfEpochs(shown *trust.Chain) {
	for old := r.newestChain.Load(); shown != nil && shown.Current().Number > old.Current().Number; old = r.newestChain.Load() {
		r.newestChain.CompareAndSwap(old, shown)
	}
}

// isOperator reports whether key was given with --operator, and no recovery is known to have come since.
func (r *Replica) isOperator(key sig.PublicKey) bool {
	r.hearOfEpochs(r.known.Load().chain)
	return r.operators.Has(r.newestChain.Load(), key)
}
