package archive

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// signedConfig returns the Config of a chain's newest record, or nil if there is no chain.
func signedConfig(chain *trust.Chain) *trust.Config {
	if chain == nil {
		return nil
	}
	return &chain.Current().Record.Config
}

// newestChain returns the trust file, or the archive's records once those go further. An old disk must not bring a dropped URL back.
func (o *otherCopies) newestChain() *trust.Chain {
	if stored := o.chain(); stored != nil && stored.Current().Number > o.given.Current().Number {
		return stored
	}
	return o.given
}

// newPeer returns a Remote that signs with key only as far as whoever is at url may be trusted with that.
func (o *otherCopies) newPeer(url string, key *sig.PrivateKey) *Remote {
	peer, chain := NewRemote(url, key, o.client), o.newestChain()
	if !o.unlisted {
		if o.isDialled(url) || !names(chain, url) {
			return peer
		}
		for _, m := range o.replacedMirrors(chain, key) {
			if m.remote.URL == strings.TrimSuffix(url, "/") && !slices.Contains(Nodes(chain), url) {
				return m.remote
			}
		}
	}
	return peer.Under(func() *trust.Config { return signedConfig(o.newestChain()) })
}

// isDialled reports whether the node's operator gave url with --dial.
func (o *otherCopies) isDialled(url string) bool {
	return slices.Contains(slices.Collect(maps.Values(o.dial)), url)
}

// names reports whether a chain, which may be nil, has url among its addresses or in any of its records.
func names(chain *trust.Chain, url string) bool {
	return chain != nil && slices.ContainsFunc(chain.Epochs(), func(e *trust.Epoch) bool {
		isAt := func(m trust.Cosigner) bool { return m.URL == url }
		return slices.ContainsFunc(slices.Concat(e.Config.Mirrors.Members, e.Record.Config.Mirrors.Members), isAt) ||
			slices.Contains(slices.AppendSeq(slices.Concat(e.Config.Replicas, e.Record.Config.Replicas), maps.Values(chain.Addresses().Cosigners)), url)
	})
}

// replacedMirrors returns the mirrors of earlier epochs that the newest has dropped. After
// a recovery they may have the only copy of a document. They may not read later ones, so
// each request names its mirror, which then cannot pass it on.
func (o *otherCopies) replacedMirrors(chain *trust.Chain, key *sig.PrivateKey) (mirrors []searched) {
	if key == nil {
		return nil
	}
	for m, signed := range RetiredMirrors(chain) {
		if url := cmp.Or(o.dial[m.URL], m.URL); url != "" {
			remote := NewRemote(url, key, o.client).OnlyFor(m.Key)
			if !o.isDialled(url) {
				remote.Under(func() *trust.Config { return signed })
			}
			mirrors = append(mirrors, searched{remote, m.Key, true})
		}
	}
	return mirrors
}

// RetiredMirrors yields, the latest first, each mirror that only earlier epochs of a chain list, with the last signed Config that does. chain may be nil.
func RetiredMirrors(chain *trust.Chain) iter.Seq2[trust.Cosigner, *trust.Config] {
	return func(yield func(trust.Cosigner, *trust.Config) bool) {
		if chain == nil {
			return
		}
		seen := map[sig.PublicKey]bool{}
		for _, e := range slices.Backward(chain.Epochs()) {
			for _, m := range e.Config.Mirrors.Members {
				if !seen[m.Key] && e != chain.Current() && !yield(m, &e.Record.Config) {
					return
				}
				seen[m.Key] = true
			}
		}
	}
}

// admitAsIn makes r sign only as far as a chain, which may be nil, trusts the node at its URL: as one of the newest epoch, or as a retired mirror.
func (r *Remote) admitAsIn(chain *trust.Chain) *Remote {
	isHere := func(url string) bool { return strings.TrimSuffix(url, "/") == r.URL }
	for m, signed := range RetiredMirrors(chain) {
		if isHere(m.URL) && !slices.ContainsFunc(Nodes(chain), isHere) {
			return r.OnlyFor(m.Key).Under(func() *trust.Config { return signed })
		}
	}
	return r.Under(func() *trust.Config { return signedConfig(chain) })
}
