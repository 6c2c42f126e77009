package trust

import (
	"errors"
	"fmt"
	"math/bits"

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

// Subtrees returns the head's complete subtrees, or none if the record is of a version before 3.
func (r *Record) Subtrees() []merkle.Subtree {
	subtrees := subtreesOf(r.Head.Size)
	if len(subtrees) != len(r.Edge) {
		return nil
	}
	for i := range subtrees {
		subtrees[i].Hash = r.Edge[i]
	}
	return subtrees
}

// subtreesOf returns the complete subtrees of a tree, largest first and without their hashes.
func subtreesOf(size uint64) (subtrees []merkle.Subtree) {
	for first := uint64(0); first < size; {
		level := bits.Len64(size-first) - 1
		subtrees = append(subtrees, merkle.Subtree{Level: level, N: first >> level})
		first += 1 << level
	}
	return subtrees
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
	var edge merkle.Edge
	for _, s := range r.Subtrees() {
		edge.AppendSubtree(s.Level, s.Hash)
	}
	switch {
	case edge.Size() == 0 || edge.Root() != r.Head.Root:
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
