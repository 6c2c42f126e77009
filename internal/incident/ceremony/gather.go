package ceremony

import (
	"fmt"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A Trustee is a key at hand, and the ledger that keeps it from signing two
// records for one epoch.
type Trustee struct {
	Key    *sig.PrivateKey
	Ledger string
}

// Signatures are what an operator has from the trustees so far.
type Signatures struct {
	AtHand []Trustee
	// Copies are fence orders and records that trustees signed apart.
	Copies []trust.Statement
	// Returned is what lies in an inbox. Unlike Copies, it may be of any statement.
	Returned []trust.Statement
}

// Waiting is the error of work that needs more trustees' signatures.
type Waiting struct {
	File, Trust string
	Have, Need  int
	// Chain ends with the epoch whose trustees are to sign.
	Chain *trust.Chain
	// Writes is for the job to set. A fence that has stopped them may be another than the one that waits.
	Writes cosigners.Writes

	review *Review
}

func (w *Waiting) Error() string {
	return fmt.Sprintf("waiting for the trustees: %s has %d of the %d signatures that it needs. Each runs `cadastre trustee sign %s --trust %s --key KEY` on a copy of both files; then run this again with --signed COPY for each",
		w.File, w.Have, w.Need, filepath.Base(w.File), filepath.Base(w.Trust))
}

// ExitCode tells waiting from a failure.
func (*Waiting) ExitCode() int { return 3 }

// Gather adds the signatures to s and saves it as file. Short of a quorum it
// returns a *Waiting, which names trustFile as the saved form of chain. A
// statement that has its quorum is left as it is, because a record's signatures
// are part of the log.
func (from Signatures) Gather(s trust.Statement, chain *trust.Chain, file, trustFile string) error {
	review, err := NewReview(s, chain)
	if err != nil || review.Config.Approved(s) == nil {
		return err
	}
	// Saved first, so that a ledger never notes a draft that a crash then loses.
	if err := durable.WriteFile(file, trust.MarshalDraft(s), 0o644); err != nil {
		return err
	}
	for _, signed := range from.Copies {
		if isRecord(signed) != isRecord(s) {
			continue
		}
		if err := trust.Merge(s, signed); err != nil {
			return fmt.Errorf("a --signed file is not a copy of %s: %w", file, err)
		}
	}
	for _, t := range from.AtHand {
		if err := review.Sign(t.Key, t.Ledger, func() error { return nil }); err != nil {
			return err
		}
	}
	if err := durable.WriteFile(file, trust.MarshalDraft(s), 0o644); err != nil {
		return err
	}
	if review.Config.Approved(s) != nil {
		return &Waiting{File: file, Trust: trustFile, Have: len(review.Signers()), Need: review.Config.TrusteeQuorum, Chain: chain, review: review}
	}
	return nil
}

func isRecord(s trust.Statement) bool {
	_, ok := s.(*trust.Record)
	return ok
}
