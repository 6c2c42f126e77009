package replica

import (
	"cmp"
	"context"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
)

func (r *Replica) keepCertificates(ctx context.Context) {
	nodes := func() []string {
		urls := archive.Nodes(r.knownChain())
		for i, url := range urls {
			urls[i] = cmp.Or(r.cfg.Dial[url], url)
		}
		return urls
	}
	if r.cfg.Seed != "" {
		if err := certificates.Copy(r.cfg.Seed, r.cfg.Dir, r.knownChain()); err != nil {
			r.log.Warn("the seed's certificates go unused until the next start", "cause", err)
		}
	}
	certificates.Keep(ctx, r.cfg.Dir, r.knownChain, nodes, r.log)
}
