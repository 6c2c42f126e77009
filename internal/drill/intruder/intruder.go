// Package intruder attacks a registry that is run for a drill, with what the attacker
// of the threat model has, and nothing more: the log key, the registrar's keys, the
// replicas' disks and backups, and the network.
package intruder

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/node/replica"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// Intruder writes to one archive, whose node is stopped.
type Intruder struct {
	archive *archive.Archive
	chain   *trust.Chain
	logKey  *sig.PrivateKey
	txn     *state.Txn

	entries   [][]byte
	documents []document.Document
}

// Planted is a change that the intruder logged.
type Planted struct {
	Index uint64
	ID    entry.ID
}

// Break opens the archive in dir.
func Break(dir string, chain *trust.Chain, logKey *sig.PrivateKey) (*Intruder, error) {
	a, err := archive.Open(dir, archive.Options{})
	if err != nil {
		return nil, err
	}
	s, err := replica.ReadState(a, chain, a.Log.Size())
	if err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return &Intruder{archive: a, chain: chain, logKey: logKey, txn: s.Begin()}, nil
}

// Longest returns the archive, among dirs, with the longest log.
func Longest(ctx context.Context, dirs []string) (string, error) {
	var longest string
	var size uint64
	for _, dir := range dirs {
		c, err := archive.OpenCopy(ctx, dir, nil)
		if err != nil {
			return "", err
		}
		if c.Log.Size() > size {
			longest, size = dir, c.Log.Size()
		}
	}
	return longest, nil
}

// Size is the index of the next entry.
func (in *Intruder) Size() uint64 { return in.archive.Log.Size() + uint64(len(in.entries)) }

// Log signs op with keys, logs it, and writes its effect into the state, as if
// the contacts of its parties had signed too.
func (in *Intruder) Log(op entry.Op, keys []*sig.PrivateKey, documents ...entry.Document) (Planted, error) {
	index, c := in.Size(), in.sign(op, keys)
	act := rules.NewAct(index, c.ID(), c, func(int) bool { return true })
	for _, party := range op.Parties() {
		for key := range in.txn.Contacts(party) {
			act.Signers = rules.AddSigner(act.Signers, key)
		}
	}
	before := in.txn.Commit()
	if out := rules.Apply(in.txn, act); !out.Clean() {
		in.txn = before.Begin() // It may have applied in part.
		return Planted{}, fmt.Errorf("cannot %s: %w", op, out.Err())
	}
	in.entries = append(in.entries, c.Bytes())
	for _, d := range documents {
		in.Attach(index, d)
	}
	return Planted{index, act.ID}, nil
}

// Admit logs a signed change with its documents, if the rules allow it, as an honest leader does.
func (in *Intruder) Admit(c *entry.Change, documents [][]byte) error {
	act := rules.NewAct(in.Size(), c.ID(), c, func(i int) bool { return sig.Verify(c.Signatures[i].Key, c.ID(), c.Signatures[i].Value) })
	if err := rules.Admit(in.txn, act, time.Now()); err != nil {
		return err
	}
	rules.Apply(in.txn, act)
	in.entries = append(in.entries, c.Bytes())
	for _, d := range documents {
		in.Attach(act.Index, d)
	}
	return nil
}

// Attach stores a document that the change at index names, without which no mirror cosigns it.
func (in *Intruder) Attach(index uint64, d entry.Document) {
	in.documents = append(in.documents, document.Document{Key: document.Key{Index: index, Hash: d.Hash()}, Data: d})
}

func (in *Intruder) sign(op entry.Op, keys []*sig.PrivateKey) *entry.Change {
	c := &entry.Change{Context: in.txn.Meta().Context, Stamp: entry.Stamp{Seen: in.Size()}, Op: op}
	for _, key := range keys {
		c.Sign(key)
	}
	return c
}

// AddMole logs a new contact with every role, and writes it into the state. Unlike
// Log, it works on a holder that has no contact, as an imported one may not.
func (in *Intruder) AddMole(holder entry.HolderID, mole sig.PublicKey, keys []*sig.PrivateKey) Planted {
	index := in.Size()
	c := in.sign(&entry.AddContact{Holder: holder, Contact: entry.Contact{Key: mole, Roles: entry.AllRoles}}, keys)
	in.txn.PutContact(holder, mole, rules.Contact{Live: true, Floor: c.Stamp, Roles: entry.AllRoles, Last: rules.Write{Index: index}})
	in.entries = append(in.entries, c.Bytes())
	return Planted{index, c.ID()}
}

// Raw logs entries as they are, with no effect on the state.
func (in *Intruder) Raw(entries ...[]byte) error {
	all := append(in.entries, entries...)
	in.entries = nil
	return in.archive.Log.Append(all)
}

// Seal ends the batch with the corrupted state's root, stores it all, and
// returns the checkpoint signed with the stolen log key.
func (in *Intruder) Seal() (*checkpoint.Signed, error) {
	s, a := in.txn.Commit(), in.archive
	if err := errors.Join(a.Documents.Put(in.documents...), a.Log.Append(append(in.entries, entry.Seal(s.Root())))); err != nil {
		return nil, err
	}
	in.entries, in.documents = nil, nil
	a.Log.Sync()
	// Left to the background, this would move files under whoever copies or damages the directory next.
	if err := a.Log.Seal(); err != nil {
		return nil, err
	}
	if err := durable.Stream(archive.StatePath(a.Dir), 0o644, s.WriteSnapshot); err != nil {
		return nil, err
	}
	root, err := a.Log.Root(a.Log.Size())
	if err != nil {
		return nil, err
	}
	signer, err := in.chain.Current().Signer(in.logKey)
	if err != nil {
		return nil, err
	}
	return signer.Sign(checkpoint.Tree{Size: a.Log.Size(), Root: root}), nil
}

// Cosign gets the real witnesses and mirrors to cosign. They see only that the log grew.
func (in *Intruder) Cosign(ctx context.Context, signed *checkpoint.Signed) (*trust.Verified, error) {
	return in.cosign(ctx, signed, 0)
}

// CosignEverywhere is Cosign, but gives those beyond the quorum their turn too. Otherwise chance decides who has the round.
func (in *Intruder) CosignEverywhere(ctx context.Context, signed *checkpoint.Signed) (*trust.Verified, error) {
	return in.cosign(ctx, signed, 10*time.Second)
}

// Offer gives every witness and mirror one try at a checkpoint that needs no quorum, and says how each ended.
func (in *Intruder) Offer(ctx context.Context, signed *checkpoint.Signed) []cosign.Signer {
	collector := in.newCollector()
	defer collector.Close()
	ended, end := context.WithCancel(ctx)
	end()
	_, _ = collector.Collect(ended, signed) // it only begins the round
	collector.AwaitTries(ctx)
	return collector.Signers()
}

func (in *Intruder) newCollector() *cosign.Collector {
	a := in.archive
	return cosign.NewCollector(in.chain, cosign.Options{
		Prove: a.Log.ProveConsistency,
		Term:  1, LogKey: in.logKey, // it goes on with whatever term a cosigner demands
		Push: mirror.Feed(in.logKey, nil, func() mirror.Round {
			return mirror.Round{Log: a.Log, Documents: a.DocumentUntil, Records: a.Records(), Previous: a.Checkpoint()}
		}),
	})
}

func (in *Intruder) cosign(ctx context.Context, signed *checkpoint.Signed, patience time.Duration) (*trust.Verified, error) {
	collector := in.newCollector()
	defer collector.Close()
	cosigned, err := collector.Collect(ctx, signed)
	if err != nil {
		return nil, err
	}
	rest, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	collector.AwaitTries(rest)
	if err := in.archive.PutCheckpoint(cosigned.Bytes()); err != nil {
		return nil, err
	}
	return in.chain.Verify(cosigned)
}

// Prove returns the consistency proof between two sizes of the log.
func (in *Intruder) Prove(old, size uint64) ([]checkpoint.Hash, error) {
	return in.archive.Log.ProveConsistency(old, size)
}

// Rewind cuts the log back to just before an entry, to write another history.
func (in *Intruder) Rewind(index uint64) error { return in.archive.Log.Truncate(index) }

// Keep stores a checkpoint that no witness has seen.
func (in *Intruder) Keep(signed *checkpoint.Signed) error {
	return in.archive.PutCheckpoint(signed.Bytes())
}

// Close releases the archive.
func (in *Intruder) Close() error { return in.archive.Close() }

// Spread replaces each of dirs with the archive in from.
func Spread(from string, dirs []string) error {
	for _, dir := range slices.DeleteFunc(slices.Clone(dirs), func(dir string) bool { return dir == from }) {
		if err := errors.Join(os.RemoveAll(dir), archive.Clone(from, dir)); err != nil {
			return err
		}
	}
	return nil
}

// AlterDocuments replaces text, with other text as long, in an archive's documents.
func AlterDocuments(dir, text, with string) error {
	packs, _ := filepath.Glob(filepath.Join(archive.DocumentDir(dir), "*"))
	for _, pack := range packs {
		b, err := os.ReadFile(pack)
		if err != nil {
			return err
		}
		if bytes.Contains(b, []byte(text)) {
			return errors.Join(os.Remove(pack), os.WriteFile(pack, bytes.ReplaceAll(b, []byte(text), []byte(with)), 0o600))
		}
	}
	return fmt.Errorf("no document in %s holds %q", dir, text)
}
