// Package found founds a registry. From a roster of public keys and an import, it
// drafts the founding record. Once the trustees have signed that, it writes the
// trust file and the seed from which replicas and mirrors start.
//
// No private key need be here. Drafting is deterministic, so a trustee with the
// same roster and import files gets the same digest.
package found

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// What a founding leaves in its directory.
const (
	DraftFile = "founding"
	TrustFile = "trust"
	SeedDir   = "seed"
)

// A Founding is a registry that awaits its trustees' signatures on Record.
type Founding struct {
	Record *trust.Record

	chunks iter.Seq[[]byte]
	state  *state.State
}

// Draft builds the starting state from the import's chunks, of which there may be
// none, and the record that commits to both.
func Draft(roster *Roster, chunks iter.Seq[[]byte]) (*Founding, error) {
	r := &trust.Record{
		Registry: roster.Registry, Epoch: 1, Kind: trust.Founding, Head: checkpoint.EmptyTree(), V2: true,
		Config: roster.Config.Clone(), Pool: roster.Pool,
		StateRoot: trust.Hash{1}, // stands in until the root is known
	}
	if chunks == nil {
		chunks = slices.Values([][]byte{})
	}
	for first := range chunks {
		r.Import = entry.ImportHash(first)
		break
	}
	if r.Config.Rules >= rules.SetsVersion && hasSetsInRecords(chunks) {
		r.Config.Rules = rules.SetsVersion - 1 // the first upkeep converts them
	}
	if err := r.Check(); err != nil {
		return nil, err
	}
	if err := r.CheckFounding(); err != nil {
		return nil, err
	}
	if err := r.Pool.CheckStaffed(); err != nil {
		return nil, fmt.Errorf("too few registrars: %w; add registrar lines to the roster, or lower registrar-quorum", err)
	}
	founded, err := importedState(r, chunks)
	if err != nil {
		return nil, err
	}
	r.StateRoot = founded.Root()
	return &Founding{r, chunks, founded}, nil
}

// hasSetsInRecords reports whether a manifest has AS sets in the form of release 0.11.0 or earlier, which version 7 of the rules would leave out.
func hasSetsInRecords(chunks iter.Seq[[]byte]) bool {
	newer := &rules.Meta{Version: rules.SetsVersion}
	for chunk := range chunks {
		for item := range entry.ImportedRecords(chunk) {
			if len(rules.ImportedFields(newer, item)) < len(item.Fields) {
				return true
			}
		}
	}
	return false
}

// After each storeEvery bytes of an import, its state is put away as plain bytes. Those beyond stateRoom go to a temporary file.
const storeEvery, stateRoom = 4 << 20, 64 << 20

func importedState(r *trust.Record, chunks iter.Seq[[]byte]) (*state.State, error) {
	defer memory.FrugalEarly()()
	txn, storage := state.Empty().Begin(), spill.NewBytes("", stateRoom)
	rules.OpenEpoch(txn, r.Effect())
	first, count, unstored := recordParts(r), 0, 0
	for chunk := range chunks {
		if fault := rules.Import(txn, uint64(first+count), chunk); fault != rules.None {
			return nil, fmt.Errorf("import chunk %d is damaged or out of order: %v", count+1, fault)
		}
		count++
		if unstored += len(chunk); unstored >= storeEvery {
			if err := txn.Store(storage); err != nil {
				return nil, fmt.Errorf("keeping the state in a temporary file; set TMPDIR to a directory with more room: %w", err)
			}
			unstored = 0
		}
	}
	if !txn.Meta().NextImport.IsZero() {
		return nil, fmt.Errorf("the import ends early, after %d chunks", count)
	}
	return txn.Commit(), nil
}

// recordParts returns how many entries the record takes when exactly a quorum of
// trustees has signed it. Imported data is stamped with its index, so the state
// root depends on this.
func recordParts(r *trust.Record) int {
	signed := *r
	signed.Signatures = make(trust.Approvals, r.Config.TrusteeQuorum)
	return len(entry.EpochParts(signed.Marshal()))
}

// Founded reports whether dir holds a finished founding.
func Founded(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, TrustFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// Finish writes the seed and then the trust file into dir. It fails with
// trust.ErrNotApproved until enough trustees have signed. After a crash it can
// be run again.
func (f *Founding) Finish(dir string) (*trust.Chain, error) {
	if len(entry.EpochParts(f.Record.Marshal())) != recordParts(f.Record) {
		f.keepQuorum()
	}
	chain, err := trust.NewChain(f.Record)
	if err != nil {
		return nil, err
	}
	if Founded(dir) {
		return nil, fmt.Errorf("%s already holds a trust file: found each registry in its own directory", dir)
	}
	seed := filepath.Join(dir, SeedDir)
	if _, err := os.Lstat(seed); err == nil {
		// Only this founding's own seed, left by a crash just before the end, may stay.
		if records := archive.ReadRecords(seed); len(records) != 1 || string(records[0]) != string(f.Record.Marshal()) {
			return nil, fmt.Errorf("%s exists and is not this founding's seed: move it away", seed)
		}
	} else if err := f.writeSeed(seed); err != nil {
		return nil, fmt.Errorf("writing %s: %w", seed, err)
	}
	return chain, durable.WriteFile(filepath.Join(dir, TrustFile), chain.Marshal(), 0o644)
}

// keepQuorum drops signatures beyond the quorum, which would spill into one more entry.
func (f *Founding) keepQuorum() {
	c := &f.Record.Config
	kept := c.Signers(f.Record)
	kept = kept[:min(len(kept), c.TrusteeQuorum)]
	f.Record.Signatures = slices.DeleteFunc(f.Record.Signatures, func(a trust.Approval) bool {
		return !slices.ContainsFunc(kept, func(t trust.Trustee) bool { return t.Key == a.Key })
	})
}

func (f *Founding) writeSeed(seed string) error {
	defer memory.FrugalEarly()()
	work := seed + ".unfinished"
	if err := durable.MkdirAll(work, 0o755); err != nil {
		return err
	}
	// The lock comes first, or this run could remove what another is writing.
	lock, err := durable.Lock(work)
	if err != nil {
		return err
	}
	defer lock.Close()
	draft := filepath.Join(work, SeedDir)
	if err := os.RemoveAll(draft); err != nil {
		return err
	}
	a, err := archive.Open(draft, archive.Options{})
	if err != nil {
		return err
	}
	if err := errors.Join(f.writeLog(a.Log), a.PutRecord(1, f.Record.Marshal()), a.Close()); err != nil {
		return err
	}
	if err := durable.Stream(archive.StatePath(draft), 0o644, f.state.WriteSnapshot); err != nil {
		return err
	}
	if err := durable.Rename(draft, seed); err != nil {
		return err
	}
	return os.RemoveAll(work)
}

// writeLog appends the record, the import and the seal, a block at a time.
func (f *Founding) writeLog(log *logstore.Log) error {
	block, want := entry.EpochParts(f.Record.Marshal()), f.Record.Import
	for chunk := range f.chunks {
		// The chunks may come from a file. One that differs now would be in the log for ever, and fail every audit.
		if entry.ImportHash(chunk) != want {
			return errors.New("the import reads differently a second time: check the disk of TMPDIR")
		}
		want = entry.Hash(chunk[1:])
		if block = append(block, chunk); len(block) >= segment.BlockSize {
			if err := log.Append(block); err != nil {
				return err
			}
			block = block[:0]
		}
	}
	if !want.IsZero() {
		return errors.New("the import ends early when it is read a second time: check the disk of TMPDIR")
	}
	return log.Append(append(block, entry.Seal(f.Record.StateRoot)))
}

// SignWith signs the record with trustees' key files that are at hand.
func (f *Founding) SignWith(keyFiles []string) error {
	for _, path := range keyFiles {
		key, err := keyfile.Read(path)
		if err != nil {
			return err
		}
		if signers.Trustees(&f.Record.Config, key.Public()) == 0 {
			return fmt.Errorf("%s is not the key of a trustee in the roster", path)
		}
		if err := key.Use(f.Record.Sign); err != nil {
			return err
		}
	}
	return nil
}
