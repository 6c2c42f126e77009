package trust

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// MaxBases is how many bases a record can list.
const MaxBases = 1024

// Version returns the version of r's format: 1, 2 or 3.
func (r *Record) Version() int {
	switch {
	case !r.V2:
		return 1
	case len(r.Edge) == 0:
		return 2
	}
	return 3
}

// SetEdge makes r a record of version 3, given the hashes of its head. An empty head has no edge, and leaves it of version 2.
func (r *Record) SetEdge(head Hashes) (err error) {
	r.V2 = true
	r.Edge, err = merkle.EdgeHashes(head, r.Head.Size)
	return err
}

// BasesFor returns every base that r, a draft of the record after c's newest, may list. Each is vouched, by the
// list in c's newest record or by r's Vouches, and without the keys that r rules stolen. It lies within r's head, and r does not reach it.
func (c *Chain) BasesFor(r *Record) (may []SignedBase) {
	limit := min(r.Head.Size, c.Reach(r))
	for _, b := range c.Bases(r.Vouches, NewestToSigners(c.Current()), r.Ruling) {
		if b.Vouched && b.Size <= limit {
			may = append(may, b.SignedBase)
		}
	}
	return may
}

// CheckBases is a trustee's check of the list in r, a draft of the record after c's newest. Whoever signs a record
// replays nothing, and later checks believe its list. So without this, an upkeep could launder a false base.
func (c *Chain) CheckBases(r *Record) error {
	may := c.BasesFor(r)
	for _, b := range r.Bases {
		same := func(m SignedBase) bool {
			return m.BaseID == b.BaseID && m.Epoch == b.Epoch && slices.Equal(m.Signers, b.Signers)
		}
		switch {
		case b.Size > c.Reach(r):
			return fmt.Errorf("it lists the base at entry %d, though its ruling or its losses reach entry %d", b.Size, c.Reach(r))
		case !slices.ContainsFunc(may, same):
			return fmt.Errorf("it lists the base %s at entry %d, and neither the vouches that come with it nor the record of epoch %d show "+
				"that the trustees whom it names vouched for that, as a quorum and with keys that are not ruled stolen", b.Digest, b.Size, c.Current().Number)
		}
	}
	return nil
}

func (l *line) signedBase() SignedBase {
	b := SignedBase{BaseID: l.base(), Epoch: l.uint()}
	for l.rest != "" && len(b.Signers) < MaxTrustees {
		b.Signers = append(b.Signers, l.word())
	}
	return b
}

// checkV3 checks the lines that version 3 added.
func (r *Record) checkV3() error {
	if r.Version() < 3 {
		if len(r.Edge)+len(r.Bases) > 0 {
			return errors.New("only a record of version 3 has an edge or lists bases")
		}
		return nil
	}
	switch _, isEdge := merkle.CheckEdge(r.Edge, r.Head.Size, r.Head.Root); {
	case !isEdge:
		return errors.New("its edge does not give its head's root")
	case len(r.Config.Mirrors.Members) == 0:
		return errors.New("a record of version 3 lists mirrors")
	case len(r.Bases) > MaxBases:
		return fmt.Errorf("it lists %d bases, over the limit of %d", len(r.Bases), MaxBases)
	}
	for i, b := range r.Bases {
		if err := r.checkBase(b); err != nil {
			return fmt.Errorf("the base at entry %d: %w", b.Size, err)
		}
		if i > 0 && r.Bases[i-1].Compare(b.BaseID) >= 0 {
			return fmt.Errorf("the base at entry %d is repeated or out of order", b.Size)
		}
	}
	return nil
}

func (r *Record) checkBase(b SignedBase) error {
	switch {
	case b.Size == 0 || b.Size > r.Head.Size:
		return errors.New("it is not within the head")
	case b.Epoch == 0 || b.Epoch >= r.Epoch:
		return errors.New("it was not vouched in an earlier epoch")
	case len(b.Signers) == 0 || len(b.Signers) > MaxTrustees:
		return fmt.Errorf("it has %d signers", len(b.Signers))
	}
	for _, name := range b.Signers {
		if err := CheckName(name); err != nil {
			return err
		}
	}
	return nil
}
