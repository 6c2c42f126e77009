package trust

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
)

// Errors that callers act on.
var (
	// ErrUnknownOrigin means that no record in the chain has a checkpoint's origin.
	ErrUnknownOrigin = errors.New("the checkpoint is of another registry, or of an epoch whose record is not known")
	// ErrOldEpoch means that a checkpoint is from before the chain's newest epoch.
	ErrOldEpoch = errors.New("the checkpoint is of an epoch that has been closed")
	// ErrOtherRecord means that the chain has a different record for that epoch.
	ErrOtherRecord = errors.New("a different record is already accepted for that epoch")
)

// A Chain is the verified records of epochs 1, 2, ... of one registry. It is
// immutable: extending it gives a new one.
type Chain struct {
	epochs []*Epoch
}

// NewChain starts a chain from a founding record. That record vouches for
// itself, so it must come from a source that the caller trusts.
func NewChain(founding *Record) (*Chain, error) {
	if founding.Kind != Founding {
		return nil, fmt.Errorf("the record of epoch %d is not a founding: start from the registry's trust file", founding.Epoch)
	}
	if err := founding.Check(); err != nil {
		return nil, err
	}
	if err := founding.Config.Approved(founding); err != nil {
		return nil, fmt.Errorf("founding record: %w", err)
	}
	return &Chain{epochs: []*Epoch{newEpoch(founding, founding.Context(), Addresses{})}}, nil
}

// Name returns the registry's name, which is only a label.
func (c *Chain) Name() string { return c.epochs[0].Record.Registry }

// ID returns the registry's identity: the digest of its founding record.
func (c *Chain) ID() Hash { return c.epochs[0].Digest }

// Current returns the newest epoch.
func (c *Chain) Current() *Epoch { return c.epochs[len(c.epochs)-1] }

// Epoch returns epoch n, or nil.
func (c *Chain) Epoch(n uint64) *Epoch {
	if n == 0 || n > uint64(len(c.epochs)) {
		return nil
	}
	return c.epochs[n-1]
}

// Epochs returns every epoch, oldest first.
func (c *Chain) Epochs() []*Epoch { return slices.Clone(c.epochs) }

// Records returns the records of the epochs after epoch n, oldest first.
func (c *Chain) Records(after uint64) []*Record {
	var records []*Record
	for _, e := range c.epochs[min(after, uint64(len(c.epochs))):] {
		records = append(records, e.Record)
	}
	return records
}

// Files returns the file of every record, from the founding on.
func (c *Chain) Files() (files [][]byte) {
	for _, e := range c.epochs {
		files = append(files, e.Record.Marshal())
	}
	return files
}

// UpTo returns the chain that ends with epoch n, which is at least 1.
func (c *Chain) UpTo(n uint64) *Chain {
	if n >= c.Current().Number {
		return c
	}
	return &Chain{c.epochs[:n:n]}
}

// GaveUpBetween reports whether a recovery gave entries up after one epoch and
// by another. Only then may a checkpoint of the first be missing from the second.
func (c *Chain) GaveUpBetween(older, newer uint64) bool {
	return slices.ContainsFunc(c.Records(older), func(r *Record) bool { return r.Epoch <= newer && r.GivesUp() })
}

// Extend returns the chain with more records, given oldest first. Those that it
// has already are skipped, and if none is new it returns c itself. A cosigner's
// address gives way to a URL that one of the new records changes.
//
// A signed record may be an attempt that never opened. Clients use Follow.
func (c *Chain) Extend(records ...*Record) (*Chain, error) {
	for _, r := range records {
		if have := c.Epoch(r.Epoch); have != nil {
			if have.Digest == r.Digest() {
				continue
			}
			if r.Epoch == 1 {
				return nil, fmt.Errorf("%w: this is the founding of another registry, so check the trust file", ErrOtherRecord)
			}
			return nil, fmt.Errorf("record of epoch %d: %w", r.Epoch, ErrOtherRecord)
		}
		last := c.Current()
		if err := last.Config.Approved(r); err != nil {
			return nil, fmt.Errorf("record of epoch %d: %w", r.Epoch, err)
		}
		if err := last.CheckNext(r); err != nil {
			return nil, err
		}
		context := last.Context
		if r.Kind == Recovery {
			context = r.Context()
		}
		// A replica's address is only tried first, so it can stay. A cosigner's would hide the signed URL.
		addresses := last.addresses.Outlasting(&last.Record.Config, &r.Config)
		addresses.Replicas = last.addresses.Replicas
		if last.inFile != nil && last.inFile[r.Digest()] {
			addresses = last.addresses
		}
		next := newEpoch(r, context, addresses)
		next.inFile = last.inFile
		c = &Chain{append(slices.Clip(c.epochs), next)}
	}
	return c, nil
}

// Salvage is Extend for records from a source that may lie or be damaged. It
// takes each record that follows, so a bad one costs only itself and those that
// rest on it. The chain is never nil, and the error is that of the first record
// left out.
func (c *Chain) Salvage(records ...*Record) (_ *Chain, leftOut error) {
	for _, r := range records {
		longer, err := c.Extend(r)
		if err != nil {
			leftOut = cmp.Or(leftOut, err)
			continue
		}
		c = longer
	}
	return c, leftOut
}

// SalvageFiles is Salvage for the records' files, some of which may not parse.
func (c *Chain) SalvageFiles(files [][]byte) (_ *Chain, leftOut error) {
	for i, file := range files {
		r, err := ParseRecord(file)
		if err == nil {
			c, err = c.Salvage(r)
		}
		if err != nil && leftOut == nil {
			leftOut = fmt.Errorf("the record of epoch %d: %w", i+1, err)
		}
	}
	return c, leftOut
}

// EpochOf returns the epoch that has this origin line.
func (c *Chain) EpochOf(origin string) (*Epoch, error) {
	if e := c.Epoch(NumberOf(checkpoint.Checkpoint{Origin: origin}).Epoch); e != nil && e.Origin == origin {
		return e, nil
	}
	return nil, fmt.Errorf("%w: %.200q", ErrUnknownOrigin, origin)
}

// Verify checks that s is fully cosigned in any epoch of the chain. That suits
// old receipts. For the present state, use Follow.
func (c *Chain) Verify(s *checkpoint.Signed) (*Verified, error) {
	e, err := c.EpochOf(s.Origin)
	if err != nil {
		return nil, err
	}
	return e.Verify(s)
}

// Follow is a client's step forward. It checks that s is fully cosigned in the
// chain's newest epoch, or in a later one that records lead to, and returns the
// chain that ends with that epoch. Within an epoch, the caller must still check
// that s extends the last checkpoint that it saw.
func (c *Chain) Follow(s *checkpoint.Signed, records ...*Record) (*Chain, *Verified, error) {
	claimed := NumberOf(s.Checkpoint).Epoch
	next, err := c.Extend(slices.DeleteFunc(slices.Clone(records), func(r *Record) bool { return r.Epoch > claimed })...)
	if err != nil {
		return nil, nil, err
	}
	e, err := next.EpochOf(s.Origin)
	if err != nil {
		return nil, nil, err
	}
	if e != next.Current() {
		return nil, nil, fmt.Errorf("%w: it is of epoch %d, and epoch %d is known", ErrOldEpoch, e.Number, next.Current().Number)
	}
	v, err := e.Verify(s)
	if err != nil {
		return nil, nil, err
	}
	return next, v, nil
}

// Claims reports whether origin is, or could become, that of one of the
// registry's epochs.
func (c *Chain) Claims(origin string) bool {
	rest, ok := strings.CutPrefix(origin, c.Name()+"/")
	return ok && strings.Count(rest, "/") == 1 && NumberOf(checkpoint.Checkpoint{Origin: origin}).Epoch > 0
}

// HoleFrom returns the first range that the trustees gave up and that ends after
// index. A node's own list of holes could hide anything.
func (c *Chain) HoleFrom(index uint64) (first Hole, found bool) {
	for _, record := range c.Records(1) {
		for _, hole := range record.Lost {
			if hole.End > index && (!found || hole.First < first.First || hole.First == first.First && hole.End > first.End) {
				first, found = hole, true
			}
		}
	}
	return first, found
}
