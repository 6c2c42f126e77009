package worker

import (
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/roots"
	"meridian.example/cadastre/internal/replay/stage"
)

// In a replay that checks seals, shards send their writes to the trie after each chunk's skips.
// The coordinator works out every seal's root from those. Each machine has a stage.SealLimit of its own:
// the coordinator says with each chunk's effects whether its limit is passed, and a shard that has passed its own sends no writes.

// appendEffects appends those of the chunk that ends at index end.
func (c *coordinator) appendEffects(b []byte, effects stage.Effects, end uint64) []byte {
	return codec.AppendBytes(codec.AppendBool(b, c.Plan.SealLimit().PassedBy(end)), effects)
}

// readEffects reads what appendEffects wrote.
func (h *hostedShard) readEffects(r *codec.Reader, end uint64) stage.Effects {
	if passed := r.Bool(); passed {
		h.sealLimit.Lower(end)
	}
	return r.Bytes()
}

// encodeWrites returns those of the chunk that the shard has just applied, or nil unless it has all of them.
func (h *hostedShard) encodeWrites(c *stage.Chunk) []byte {
	writes := h.records.Writes()
	if writes == nil || h.sealLimit.PassedBy(c.End) {
		return nil
	}
	defer writes.Release()
	const usual = 48
	return writes.Append(make([]byte, 0, usual*writes.Len()))
}

// readWrites reads a shard's writes in a chunk. If it has given none, they are nil, and the check ends before that chunk.
func (c *coordinator) readWrites(r *codec.Reader, chunk *stage.Chunk) (*roots.Writes, error) {
	b := r.Bytes()
	if len(b) == 0 {
		c.Plan.SealLimit().Lower(chunk.End)
		return nil, nil
	}
	c.traffic.writes.Add(uint64(len(b)))
	return roots.ReadWrites(b)
}
