package certificate

import (
	"fmt"

	"meridian.example/cadastre/internal/crypto/merkle"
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
	edge, err := merkle.EdgeHashes(head, record.Head.Size)
	if err != nil {
		return nil, err
	}
	c := &Certificate{Format: Format, Records: chain.Records(1), Edge: edge, Quarantine: quarantine}
	c.Prefixes = chain.Epoch(record.Epoch-1).ProveHead(record, head)
	return c, nil
}
