package ceremony

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// MaySign says why a key must not sign the statement, if it must not.
func (r *Review) MaySign(key sig.PublicKey, ledger string) error {
	if signers.Trustees(r.Config, key) == 0 {
		return fmt.Errorf("key %s is not that of a trustee who decides on this statement", key)
	}
	_, err := r.ledgerWith(ledger)
	return err
}

// Sign adds key's signature, once confirm agrees. The ledger is the file in
// which this trustee's earlier records are noted.
func (r *Review) Sign(key *sig.PrivateKey, ledger string, confirm func() error) error {
	// Nobody is asked to confirm what the ledger forbids.
	if err := r.MaySign(key.Public(), ledger); err != nil {
		return err
	}
	if err := confirm(); err != nil {
		return err
	}
	record, isRecord := r.Statement.(*trust.Record)
	if !isRecord {
		return key.Use(r.Statement.Sign)
	}
	// An agent may decline, so a copy is signed first. No caller gets a signature that the ledger lacks.
	signed := *record
	signed.Signatures = slices.Clone(record.Signatures)
	if err := key.Use(signed.Sign); err != nil {
		return err
	}
	if err := r.note(ledger); err != nil {
		return err
	}
	record.Signatures = signed.Signatures
	return nil
}

// note adds the statement to the ledger. It reads the ledger again, under a lock, since
// the key may have signed in another terminal meanwhile, or be signing there now.
func (r *Review) note(ledger string) error {
	if file, err := r.ledgerWith(ledger); file == nil {
		return err
	}
	// The ledger itself is replaced by each write, so it cannot hold the lock.
	lock, err := durable.LockFile(ledger + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	file, err := r.ledgerWith(ledger)
	if file == nil {
		return err
	}
	return durable.WriteFile(ledger, file, 0o644)
}

const ledgerHeader = "cadastre ledger v1"

// ledgerWith returns the ledger with the statement in it, or nil if it needs no note.
// Witnesses accept one record for each epoch, so two could split them, and keep writes stopped.
func (r *Review) ledgerWith(ledger string) ([]byte, error) {
	record, ok := r.Statement.(*trust.Record)
	if !ok || record.Kind == trust.Founding {
		return nil, nil
	}
	file, err := durable.ReadFile(ledger)
	if errors.Is(err, fs.ErrNotExist) {
		file = []byte(ledgerHeader + "\n")
	} else if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(strings.TrimPrefix(string(file), "\ufeff"), ledgerHeader) {
		return nil, fmt.Errorf("%s does not start with %q: give this trustee's ledger", ledger, ledgerHeader)
	}
	if err := checkNotedLines(ledger, string(file)); err != nil {
		return nil, fmt.Errorf("%w: put back a copy of the ledger. Only if this key has signed no other record for epoch %d, delete that line", err, record.Epoch)
	}
	slot := fmt.Sprintf("epoch %d after %s: ", record.Epoch, record.Previous)
	line := slot + record.Digest().String()
	// After two records for the epoch before, a second one for this epoch may follow the other.
	suffix := " in registry " + r.registry.String()
	afterRival := slices.ContainsFunc(strings.Split(string(file), "\n"), func(noted string) bool {
		return strings.HasPrefix(noted, fmt.Sprintf("epoch %d after ", record.Epoch)) && strings.Contains(noted, suffix)
	})
	switch {
	case strings.Contains(string(file), line):
		return nil, nil
	case strings.Contains(string(file), slot) || afterRival:
		return nil, fmt.Errorf("this key has signed a different record for epoch %d: finish with that one, and correct it in the next epoch. "+
			"Only if it never got its quorum, and every copy is destroyed, delete its line from %s", record.Epoch, ledger)
	}
	if !bytes.HasSuffix(file, []byte("\n")) { // as some editors save it
		file = append(file, '\n')
	}
	return append(file, durable.Stamp(line+suffix)...), nil
}

// LedgerOf is where a trustee's key lists the records that it has signed. A key and its public file
// share one ledger. A key that is itself in a file named .pub keeps the ledger that it has.
func LedgerOf(keyFile string) string {
	if _, err := os.Stat(keyFile + ".ledger"); err == nil {
		return keyFile + ".ledger"
	}
	return strings.TrimSuffix(keyFile, ".pub") + ".ledger"
}
