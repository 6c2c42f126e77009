// Package signers says who signed one logged change, for those who show or act on
// it without the state. Whether the signers had authority is for package rules.
package signers

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Of returns the keys whose signatures on c are good, each once.
func Of(c *entry.Change) (keys []sig.PublicKey) {
	id := c.ID()
	for _, s := range c.Signatures {
		if sig.Verify(s.Key, id, s.Value) {
			keys = rules.AddSigner(keys, s.Key)
		}
	}
	return keys
}

// EpochAt returns the epoch in which the entry at index was logged.
func EpochAt(chain *trust.Chain, index uint64) *trust.Epoch {
	e := chain.Current()
	for e.Record.Head.Size > index { // the founding's head is empty
		e = chain.Epoch(e.Number - 1)
	}
	return e
}

// Trustees counts the trustees of a config among keys.
func Trustees(config *trust.Config, keys ...sig.PublicKey) (n int) {
	for _, t := range config.Trustees {
		if slices.Contains(keys, t.Key) {
			n++
		}
	}
	return n
}

// Quorum reports whether keys include a quorum of an epoch's trustees. That makes
// an order only for a holder that has them as its last resort: see rules.IsOrder.
func Quorum(e *trust.Epoch, keys []sig.PublicKey) bool {
	return Trustees(&e.Config, keys...) >= e.Config.TrusteeQuorum
}

// AddsOrder reports whether the keys that signed a submission may make it an order, and
// some are missing from those of a logged copy. Every epoch of the change's context counts:
// an order that was sent, or saved, stays one when its trustees are replaced.
func AddsOrder(chain *trust.Chain, context entry.Hash, sent, logged []sig.PublicKey) bool {
	isMissing := func(key sig.PublicKey) bool { return !slices.Contains(logged, key) }
	ordersIn := func(e *trust.Epoch) bool { return e.Context == context && Quorum(e, sent) }
	return slices.ContainsFunc(sent, isMissing) && slices.ContainsFunc(chain.Epochs(), ordersIn)
}
