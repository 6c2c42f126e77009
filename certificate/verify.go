package certificate

import (
	"errors"
	"fmt"
	"io"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// Verified is what an accepted certificate proves.
type Verified struct {
	// Chain ends with the epoch that the recovery opened.
	Chain    *trust.Chain
	Record   *trust.Record
	Trustees []trust.Trustee // who signed the record
	// Witnesses and Mirrors are those whose answers the head contains.
	Witnesses, Mirrors []string
	// Weight is what those and the other answers prove about the head.
	Weight trust.Weight
	// Vouched says that a quorum of witnesses is shown to have signed all of the head.
	Vouched     bool
	Opening     *trust.Verified
	Quarantined int
	// Listed says that the verdicts were checked. Otherwise not even their number was.
	Listed bool
}

// Verify checks c against a trust file's chain. It refuses one with Unlisted
// verdicts, lest its empty Quarantine be believed: see VerifyApart.
func (c *Certificate) Verify(trusted *trust.Chain) (*Verified, error) {
	if c.Unlisted > 0 {
		return nil, fmt.Errorf("the certificate's %d verdicts are in a file of their own, so check it with VerifyApart", c.Unlisted)
	}
	return c.VerifyApart(trusted, nil)
}

// VerifyApart is Verify for any certificate. If its verdicts are Unlisted, they
// are read from verdicts, in the form of verdict.List.Append and in constant
// memory. If that is nil they go unchecked, and the result says so.
func (c *Certificate) VerifyApart(trusted *trust.Chain, verdicts io.Reader) (*Verified, error) {
	v, err := c.verify(trusted)
	if err == nil {
		err = c.checkVerdicts(v, verdicts)
	}
	if err != nil {
		return nil, fmt.Errorf("the certificate is not valid: %w", err)
	}
	return v, nil
}

func (c *Certificate) verify(trusted *trust.Chain) (*Verified, error) {
	if err := c.checkForm(); err != nil {
		return nil, err
	}
	record := c.Records[len(c.Records)-1]
	if record.Kind != trust.Recovery {
		return nil, fmt.Errorf("its last record is of kind %s, not a recovery", record.Kind)
	}
	// The trust file may know later epochs, and must agree on the ones that it shares.
	if _, err := trusted.Extend(c.Records...); err != nil {
		return nil, err
	}
	chain, err := trust.NewChain(trusted.Epoch(1).Record)
	if err == nil {
		chain, err = chain.Extend(c.Records...)
	}
	if err != nil {
		return nil, err
	}
	if chain.Current().Number != record.Epoch {
		return nil, errors.New("its records are out of order")
	}
	fenced := chain.Epoch(record.Epoch - 1)
	v := &Verified{Chain: chain, Record: record, Trustees: fenced.Config.Signers(record)}
	if err := c.checkHead(fenced, v); err != nil {
		return nil, err
	}
	if err := c.checkOpening(record); err != nil {
		return nil, err
	}
	if v.Opening, err = chain.Current().Verify(c.Checkpoint); err != nil {
		return nil, err
	}
	return v, nil
}

func (c *Certificate) checkVerdicts(v *Verified, apart io.Reader) (err error) {
	root := c.Quarantine.Root()
	v.Quarantined = len(c.Quarantine)
	switch {
	case c.Unlisted > 0 && apart == nil:
		v.Quarantined = c.Unlisted
		return nil
	case c.Unlisted > 0:
		if root, v.Quarantined, err = verdict.ReadRoot(apart); err != nil {
			return fmt.Errorf("its file of verdicts: %w", err)
		}
	}
	if root != v.Record.QuarantineRoot {
		return errors.New("its verdicts are not the ones that the trustees signed: the quarantine root differs")
	}
	if c.Unlisted > 0 && c.Unlisted != v.Quarantined {
		return fmt.Errorf("it counts %d verdicts, and there are %d", c.Unlisted, v.Quarantined)
	}
	v.Listed = true
	return nil
}

// checkHead checks what the head contains, and notes who vouches for its end.
func (c *Certificate) checkHead(fenced *trust.Epoch, v *Verified) error {
	record := v.Record
	shown := *record
	if c.Cosigned != nil {
		tally, err := fenced.Tally(c.Cosigned)
		if err != nil || c.Cosigned.Tree != record.Head || !tally.Witnessed {
			return errors.New("its cosigned head is of another tree, or has too few good cosignatures by witnesses")
		}
		shown.Cosigned = c.Cosigned
	}
	within, err := fenced.CheckHead(&shown, c.Prefixes)
	if err != nil {
		return err
	}
	v.Witnesses, v.Mirrors = within.Witnesses, within.Mirrors
	v.Weight, err = fenced.WeighHead(&shown, c.Prefixes)
	v.Vouched = v.Weight.Standing == trust.Vouched
	return err
}

func (c *Certificate) checkOpening(record *trust.Record) error {
	opening, err := Opening(record, c.Edge)
	if err != nil {
		return err
	}
	if c.Checkpoint.Tree != opening {
		return errors.New("its checkpoint is not the head followed by the record and a seal of its state root")
	}
	return nil
}

// Entries returns what a recovery appends to its head: the record, then a seal.
func Entries(record *trust.Record) [][]byte {
	return append(entry.EpochParts(record.Marshal()), entry.Seal(record.StateRoot))
}

// Opening returns the first tree of the epoch that a recovery opens, given the
// edge of its head.
func Opening(record *trust.Record, hashes []checkpoint.Hash) (checkpoint.Tree, error) {
	edge, ok := merkle.CheckEdge(hashes, record.Head.Size, record.Head.Root)
	if !ok {
		return checkpoint.Tree{}, errors.New("its edge does not hash to the head")
	}
	for _, e := range Entries(record) {
		edge.Append(merkle.Leaf(e))
	}
	return checkpoint.Tree{Size: edge.Size(), Root: edge.Root()}, nil
}
