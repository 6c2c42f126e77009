package replica

import (
	"sync/atomic"

	"meridian.example/cadastre/internal/node/operators"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// operatorKeys are the keys of --operator, which a recovery ends.
type operatorKeys struct {
	*progress
	given operators.Set
	// newestChain is the longest that the replica has heard of.
	newestChain atomic.Pointer[trust.Chain]
}

// openOperators dates the keys of --operator, given the archive's records.
func (r *Replica) openOperators(stored *trust.Chain) {
	newest := r.surveyor.withTrustFile(stored)
	r.operators.newestChain.Store(newest)
	r.operators.given = operators.Open(r.cfg.Dir, r.cfg.Operators, newest, r.log)
}

// hearOfEpochs notes records that the cosigners showed. They may hold a recovery, which this replica never follows.
func (k *operatorKeys) hearOfEpochs(shown *trust.Chain) {
	for old := k.newestChain.Load(); shown != nil && shown.Current().Number > old.Current().Number; old = k.newestChain.Load() {
		k.newestChain.CompareAndSwap(old, shown)
	}
}

// has reports whether key was given with --operator, and no recovery is known to have come since.
func (k *operatorKeys) has(key sig.PublicKey) bool {
	k.hearOfEpochs(k.known.Load().chain)
	return k.given.Has(k.newestChain.Load(), key)
}
