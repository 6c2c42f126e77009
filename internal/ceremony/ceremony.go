// Package ceremony is a trustee's side of signing: check a statement against the
// trust file, read it in plain words, and never sign two records for one epoch.
// It needs no network.
package ceremony

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A Review is a statement that has been checked against a trust file.
type Review struct {
	Statement trust.Statement
	// Config holds the trustees who decide on it.
	Config *trust.Config
	// Changes is how a record's config and registrar's keys differ from those before.
	Changes []string
}

// NewReview checks all of s but its own signatures. Only for a founding record
// may chain be nil.
func NewReview(s trust.Statement, chain *trust.Chain) (*Review, error) {
	if r, ok := s.(*trust.Record); ok && r.Kind == trust.Founding {
		return &Review{Statement: s, Config: &r.Config}, nil
	}
	if chain == nil {
		return nil, errors.New("only a founding record can be checked by itself: give the registry's trust file with --trust")
	}
	switch s := s.(type) {
	case *trust.Record:
		return reviewRecord(s, chain)
	case *trust.Fence:
		e, err := epoch(chain, s.Epoch)
		if err != nil {
			return nil, err
		}
		if err := e.CheckFence(s); err != nil && !errors.Is(err, trust.ErrNotApproved) {
			return nil, err
		}
		return &Review{Statement: s, Config: &e.Record.Config}, nil
	}
	return nil, fmt.Errorf("unknown kind of statement %T", s)
}

func reviewRecord(r *trust.Record, chain *trust.Chain) (*Review, error) {
	e, err := epoch(chain, r.Epoch-1)
	if err != nil {
		return nil, err
	}
	if have := chain.Epoch(r.Epoch); have != nil && have.Digest != r.Digest() {
		return nil, fmt.Errorf("record of epoch %d: %w", r.Epoch, trust.ErrOtherRecord)
	}
	if err := e.CheckNext(r); err != nil {
		return nil, err
	}
	// An approved record may come from the log, where it has no proofs.
	if e.Config.Approved(r) != nil {
		if _, err := e.CheckHead(r, r.Proofs); err != nil {
			return nil, fmt.Errorf("record of epoch %d: %w. It could drop saved updates: sign only a whole copy, with its #proof lines, of a draft by this release", r.Epoch, err)
		}
	}
	if err := chain.UpTo(e.Number).CheckNoneStolen(&r.Config, r.Ruling); err != nil && e.Config.Approved(r) != nil {
		return nil, fmt.Errorf("record of epoch %d: %w", r.Epoch, err)
	}
	changes := e.Record.Config.Changes(&r.Config)
	if r.Kind == trust.Recovery {
		changes = append(changes, registrarChanges(chain.UpTo(e.Number).Registrars(), r.Pool)...)
	}
	return &Review{r, &e.Record.Config, changes}, nil
}

func epoch(chain *trust.Chain, n uint64) (*trust.Epoch, error) {
	if e := chain.Epoch(n); e != nil {
		return e, nil
	}
	return nil, fmt.Errorf("the statement rests on epoch %d, and the trust file ends at epoch %d: add the records between with `cadastre trust add`",
		n, chain.Current().Number)
}

// Signers returns the names of the trustees who have signed.
func (r *Review) Signers() []string {
	names := []string{}
	for _, t := range r.Config.Signers(r.Statement) {
		names = append(names, t.Name)
	}
	return names
}

// Progress says how far the signing has come.
func (r *Review) Progress() string {
	names := r.Signers()
	if len(names) == 0 {
		return fmt.Sprintf("Nobody has signed yet. It needs %d trustees.", r.Config.TrusteeQuorum)
	}
	return fmt.Sprintf("Signed by %s: %d of the %d needed.", strings.Join(names, ", "), len(names), r.Config.TrusteeQuorum)
}

// String is what a trustee reads before signing.
func (r *Review) String() string {
	record, ok := r.Statement.(*trust.Record)
	if !ok || record.Kind != trust.Recovery {
		return r.DescribeWith("")
	}
	effect, err := describeBriefing(record)
	if err != nil {
		effect = fmt.Sprintf("WARNING: what this copy says about the changes set aside is false or damaged (%v). Ask for another copy.\n", err)
	}
	return r.DescribeWith(effect + "The state root is the drafter's word, until `cadastre trustee check` has recomputed it.\n")
}

// DescribeWith is String with another account of what a recovery's roots stand for.
func (r *Review) DescribeWith(effect string) string {
	text := r.Statement.Describe()
	if len(r.Changes) > 0 {
		text += "\nChanged since the epoch before:\n" + strings.Join(r.Changes, "\n") + "\n"
	}
	order, err := describeOrder(r.Statement)
	if err != nil {
		order = fmt.Sprintf("WARNING: this copy has an order on members' keys that is false or damaged (%v). Ask for another copy.\n", err)
	}
	for _, part := range []string{effect, order} {
		if part != "" {
			text += "\n" + part
		}
	}
	return fmt.Sprintf("%s\nDigest: %s\nCompare it with the other trustees, by a channel that the registry does not run.\n%s\n",
		text, r.Statement.Digest(), r.Progress())
}

// Sign adds key's signature, once confirm agrees. The ledger is the file in
// which this trustee's earlier records are noted.
func (r *Review) Sign(key *sig.PrivateKey, ledger string, confirm func() error) error {
	if signers.Trustees(r.Config, key.Public()) == 0 {
		return fmt.Errorf("key %s is not that of a trustee who decides on this statement", key.Public())
	}
	notes, err := r.noted(ledger)
	if err == nil {
		err = confirm()
	}
	if err == nil && notes != nil {
		err = durable.WriteFile(ledger, notes, 0o644)
	}
	if err == nil {
		r.Statement.Sign(key)
	}
	return err
}

const ledgerHeader = "cadastre ledger v1"

// noted returns the ledger with the statement in it, or nil if it needs no note.
// Witnesses accept one record for each epoch, so two could split them for good.
func (r *Review) noted(ledger string) ([]byte, error) {
	record, ok := r.Statement.(*trust.Record)
	if !ok || record.Kind == trust.Founding {
		return nil, nil
	}
	file, err := os.ReadFile(ledger)
	if errors.Is(err, fs.ErrNotExist) {
		file = []byte(ledgerHeader + "\n")
	} else if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(strings.TrimPrefix(string(file), "\ufeff"), ledgerHeader) {
		return nil, fmt.Errorf("%s does not start with %q: give this trustee's ledger", ledger, ledgerHeader)
	}
	slot := fmt.Sprintf("epoch %d after %s: ", record.Epoch, record.Previous)
	line := slot + record.Digest().String()
	switch {
	case strings.Contains(string(file), line):
		return nil, nil
	case strings.Contains(string(file), slot):
		return nil, fmt.Errorf("this key has signed a different record for epoch %d: finish with that one, and correct it in the next epoch. "+
			"Only if it never got its quorum, and every copy is destroyed, delete its line from %s", record.Epoch, ledger)
	}
	return append(file, line+"\n"...), nil
}
