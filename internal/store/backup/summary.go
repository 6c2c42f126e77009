package backup

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A Summary describes a backup that was made or checked. Both fill it in by the methods here, so that they agree.
type Summary struct {
	Checkpoint checkpoint.Number `json:"checkpoint"`
	// Cosigned is the checkpoint's time.
	Cosigned time.Time     `json:"cosigned"`
	Signer   sig.PublicKey `json:"signer"`
	Files    int           `json:"files"`
	Bytes    int64         `json:"bytes"`
	// MissingDocuments are named by the log and not held, although it neither erases them nor quarantines their entries.
	MissingDocuments int64 `json:"missing_documents"`
	// MissingVerdicts is set if it lacks the list of what the latest recovery quarantined.
	MissingVerdicts bool `json:"missing_verdicts"`
	// BeforeRecovery is set if a recovery is known to have closed its epoch, so that it starts no replica.
	BeforeRecovery bool `json:"before_recovery"`
	// SignerDoubt, unless empty, says why the signer is not believed. The history is the witnessed one all the same.
	SignerDoubt string `json:"signer_doubt,omitempty"`
	// SignerUnconfirmed is set if the registry could not be asked whether the signer is a registrar still.
	SignerUnconfirmed bool `json:"signer_unconfirmed,omitempty"`
	// SignerUnlisted is set if only the settings of the node that was copied show the signer to be an operator.
	SignerUnlisted bool `json:"signer_unlisted,omitempty"`

	signerNamed bool
}

func (s *Summary) describe(dir string, held *archive.Proven, missingDocuments int) {
	s.Checkpoint, s.Cosigned = held.Checkpoint.Number, held.Checkpoint.Time.UTC()
	s.MissingDocuments, s.MissingVerdicts = int64(missingDocuments), lacksVerdicts(dir, held.Chain)
	s.NoteRecords(held.Latest)
}

func (s *Summary) judgeSigner(named []sig.PublicKey, pool *registrars) {
	if s.signerNamed = slices.Contains(named, s.Signer); s.signerNamed {
		s.SignerDoubt = ""
	} else if s.SignerDoubt == "" && !s.SignerUnlisted && (len(named) > 0 || !pool.knows(s.Signer)) {
		s.SignerDoubt = "is not a known registrar key"
	}
}

// NoteRecords takes in a chain that may go further than the backup's own.
func (s *Summary) NoteRecords(chain *trust.Chain) {
	s.BeforeRecovery = s.BeforeRecovery || history.RecoveredBetween(chain, s.Checkpoint.Epoch, chain.Current().Number)
	for _, r := range chain.Records(0) {
		if !s.signerNamed && slices.ContainsFunc(r.Ruling.Stolen, func(theft rules.Theft) bool { return theft.Key == s.Signer }) {
			s.SignerDoubt = fmt.Sprintf("the recovery to epoch %d ruled stolen", r.Epoch)
		}
	}
}

// NotePool takes in the registry's own word on its registrars, in a chain's newest epoch. The signer chooses where a
// backup ends, so the backup cannot show a removal.
func (s *Summary) NotePool(chain *trust.Chain, pool *state.Holder) {
	if s.SignerDoubt == "" && !s.signerNamed && !s.SignerUnlisted && !IsRegistrar(pool.Contacts, s.Signer) && !isOfficer(chain, s.Signer) {
		s.SignerDoubt = "has since been removed as a registrar key"
	}
}

// NoteSilence notes that the registry gave no fresh word on its registrars.
func (s *Summary) NoteSilence() { s.SignerUnconfirmed = !s.signerNamed }

// isOfficer reports whether a chain has key as a trustee's, or as an operator's since the latest recovery.
func isOfficer(chain *trust.Chain, key sig.PublicKey) bool {
	now := chain.Current()
	recovery := history.LatestRecovery(chain, now.Number)
	return slices.ContainsFunc(now.Config.Trustees, func(t trust.Trustee) bool { return t.Key == key }) ||
		recovery != nil && slices.Contains(recovery.Operators, key)
}
