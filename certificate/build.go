package certificate

import (
	"fmt"
	"math/bits"

	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// Hashes supplies the hash of the head's nth complete subtree of a level.
type Hashes = trust.Hashes

// New returns the certificate of the recovery that chain ends with, complete but
// for its Checkpoint, which the witnesses and mirrors have yet to cosign.
func New(chain *trust.Chain, head Hashes, quarantine verdict.List) (*Certificate, error) {
	record := chain.Current().Record
	if record.Kind != trust.Recovery {
		return nil, fmt.Errorf("epoch %d was not opened by a recovery", record.Epoch)
	}
	c := &Certificate{Format: Format, Records: chain.Records(1), Quarantine: quarantine}
	for first := uint64(0); first < record.Head.Size; {
		level := bits.Len64(record.Head.Size-first) - 1
		h, err := head.Hash(level, first>>level)
		if err != nil {
			return nil, err
		}
		c.Edge = append(c.Edge, h)
		first += 1 << level
	}
	c.Prefixes = chain.Epoch(record.Epoch-1).ProveHead(record, head)
	return c, nil
}
