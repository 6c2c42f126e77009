package archive

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// A Proven is what the trustees and the cosigners vouch for in a copy.
type Proven struct {
	// Chain ends with the epoch that the copy's log has reached.
	Chain *trust.Chain
	// Latest also has the later records that the trust file or the copy shows.
	Latest *trust.Chain
	// Checkpoint is nil for a seed whose epoch has not had one yet.
	Checkpoint *trust.Verified
	// Skeleton has the holes of the Chain. Entries outside its tail are still to be checked.
	Skeleton logstore.Skeleton
}

// Prove checks the copy's records and its checkpoint under the trust file, and returns
// the log up to that checkpoint. A backup and a seed are both held to this.
func (c *Copy) Prove(trusted *trust.Chain) (*Proven, error) {
	latest, err := c.chain(trusted)
	if err != nil {
		return nil, err
	}
	if c.checkpoint == nil {
		return nil, fmt.Errorf("%s has no fully cosigned checkpoint yet", c.Name)
	}
	v, err := verifyNote(latest, c.checkpoint)
	if err != nil {
		return nil, fmt.Errorf("%s: its checkpoint: %w", c.Name, err)
	}
	chain := latest.UpTo(v.Number.Epoch) // Later epochs had not opened here.
	s, err := c.skeleton(chain, v.Tree.Size)
	if err != nil || s.Root() != v.Tree.Root {
		return nil, errors.Join(fmt.Errorf("%s does not hold the log that its checkpoint %v names; run an audit", c.Name, v.Number), err)
	}
	return &Proven{chain, latest, v, s}, nil
}

// chain returns the trusted chain with the copy's sound records. It fails if the copy
// marks entries as lost that none of them gives up.
func (c *Copy) chain(trusted *trust.Chain) (*trust.Chain, error) {
	records, err := c.AllRecords()
	if err != nil {
		return nil, fmt.Errorf("%s: %w; try again", c.Name, err)
	}
	if OfOtherRegistry(records, trusted) {
		return nil, fmt.Errorf("%s is of another registry than the trust file's: check both", c.Name)
	}
	chain, _ := trusted.SalvageFiles(records) // if one that is left out matters, the checkpoint does not verify
	holes, err := HolesOf(chain)
	if err != nil {
		return nil, err
	}
	if unruled := logstore.Unruled(c.Log.Holes(), holes); len(unruled) > 0 {
		return nil, fmt.Errorf("%s marks entries [%d, %d) as lost, but no recovery gave them up; use another copy, and run an audit",
			c.Name, unruled[0].First(), unruled[0].End())
	}
	return chain, nil
}

func (c *Copy) skeleton(chain *trust.Chain, size uint64) (logstore.Skeleton, error) {
	holes, err := HolesOf(chain)
	if err != nil {
		return logstore.Skeleton{}, err
	}
	return logstore.SkeletonOf(c.Log, size, holes)
}

// proveOpening is Prove for a log that has no checkpoint of its latest epoch. It must
// then continue that record's head, and end in the seal of that record's state.
func (c *Copy) proveOpening(trusted *trust.Chain, epoch uint64) (*Proven, error) {
	latest, err := c.chain(trusted)
	if err != nil {
		return nil, err
	}
	incomplete := fmt.Errorf("%s has no checkpoint of epoch %d, and its log does not end where that epoch opens; copy it again", c.Name, epoch)
	chain := latest.UpTo(epoch)
	record, size := chain.Current().Record, c.Log.Size()
	if record.Kind == trust.Upkeep || size <= record.Head.Size {
		return nil, incomplete
	}
	s, err := c.skeleton(chain, size)
	if err != nil {
		return nil, errors.Join(incomplete, err)
	}
	// A founding's import lies between its record and its seal, and the replica checks its state.
	want := [][]byte{entry.Seal(record.StateRoot)}
	if record.Kind == trust.Recovery {
		want = certificate.Entries(record)
	}
	first := size - min(size, uint64(len(want)))
	entries, err := c.Log.Read(first, int(size-first), new(segment.Buffer))
	if err != nil || !slices.EqualFunc(entries, want, bytes.Equal) {
		return nil, errors.Join(incomplete, err)
	}
	if record.Kind == trust.Recovery {
		edge, err := merkle.EdgeOf(c.Log, 0, record.Head.Size)
		continues := err == nil && edge.Root() == record.Head.Root
		for _, e := range want {
			edge.Append(merkle.Leaf(e))
		}
		if !continues || edge.Root() != s.Root() {
			return nil, errors.Join(incomplete, err)
		}
	}
	return &Proven{Chain: chain, Latest: latest, Skeleton: s}, nil
}
