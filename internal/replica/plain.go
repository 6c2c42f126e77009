package replica

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/internal/direct"
	"meridian.example/cadastre/trust"
)

// checkMirrors refuses to start a replica that could not give documents to a
// quorum of mirrors. As the leader it would stop all writes at the first
// document. Stopped here, it leaves the other replicas to go on.
func (r *Replica) checkMirrors(chain *trust.Chain) error {
	var faults []error
	urls := r.mirrorURLs(chain)
	for _, url := range urls {
		if err := direct.CheckURL(context.Background(), url); err != nil {
			faults = append(faults, err)
		}
	}
	if len(faults) == 0 {
		return nil
	}
	const remedy = "serve those mirrors with TLS, and give their new URLs under the trust file's addresses or with --dial OLD=NEW"
	if len(urls)-len(faults) < chain.Current().Config.Mirrors.Quorum {
		return fmt.Errorf("too few mirrors can be sent documents: %s:\n%w", remedy, errors.Join(faults...))
	}
	r.log.Warn("some mirrors cannot be sent documents: "+remedy, "cause", errors.Join(faults...))
	return nil
}
