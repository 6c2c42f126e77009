package recovery

import "meridian.example/cadastre/trust"

// addressesUnder returns those of the trust file's addresses that no later record has replaced,
// up to and including this one. A trust file that has the record keeps its cosigners' addresses,
// so that the epoch can be opened even if a signed URL is wrong.
func (r *recovery) addressesUnder(record *trust.Record) trust.Addresses {
	closed := r.Chain.Epoch(record.Epoch - 1)
	if closed == nil {
		return r.Chain.Addresses()
	}
	addresses := r.Chain.Addresses()
	addresses.Replicas = r.Chain.UpTo(closed.Number).AddressesSince(r.trusted).Replicas
	kept := addresses.Outlasting(&closed.Record.Config, &record.Config)
	if r.trusted >= record.Epoch {
		kept.Cosigners = addresses.Cosigners
	}
	return kept
}

// atNewAddresses returns chain with the addresses at which the new epoch's nodes are called.
func (r *recovery) atNewAddresses(chain *trust.Chain) *trust.Chain {
	return chain.WithAddresses(r.addressesUnder(r.Record))
}
