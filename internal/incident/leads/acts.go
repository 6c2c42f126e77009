package leads

import (
	"context"
	"maps"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/sig"
)

// mostAdded bounds Key.Added.
const mostAdded = 100

// An act is one key's true signature on one change.
type act struct {
	key   *Key
	index uint64
	code  entry.Code
}

// countActs fills in what else some keys signed, in one pass over the log for all of them.
func countActs(ctx context.Context, c explain.Case, log explain.Log, list []*Key) error {
	if len(list) == 0 {
		return nil
	}
	keys, span := map[sig.PublicKey]*Key{}, stitch.Span{First: c.Head.Size, End: c.Head.Size}
	for _, k := range list {
		keys[k.Key], span.First = k, min(span.First, k.From)
	}
	type scratch struct {
		decoder entry.Decoder
		change  entry.Change
	}
	pool := sync.Pool{New: func() any { return new(scratch) }}
	pick := func(acts []act, index uint64, b []byte) []act {
		s := pool.Get().(*scratch)
		defer pool.Put(s)
		_, err := s.decoder.Decode(b, &s.change)
		if err != nil || !slices.ContainsFunc(s.change.Signatures, func(named entry.Signature) bool { return keys[named.Key] != nil }) {
			return acts
		}
		for _, signer := range signers.Of(&s.change) {
			if k := keys[signer]; k != nil && index >= k.From {
				acts = append(acts, act{k, index, s.change.Op.Code()})
			}
		}
		return acts
	}
	verdictAt := c.VerdictFinder()
	return explain.Search(ctx, c, log, span, explain.SignedByAny(slices.Collect(maps.Keys(keys))), pick, func(acts []act) error {
		for _, a := range acts {
			if v := verdictAt(a.index); v != nil && !v.Partly() {
				continue
			}
			a.key.Stand++
			a.key.Ops[a.code.String()]++
			if a.code.AddsContact() && len(a.key.Added) < mostAdded {
				a.key.Added = append(a.key.Added, a.index)
			}
		}
		return nil
	})
}
