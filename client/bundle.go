package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

const (
	bundleFormat = "cadastre change bundle v1"
	// MaxBundleChanges and MaxBundleBytes limit a bundle. A document counts for each change that names it.
	MaxBundleChanges = 20_000
	MaxBundleBytes   = 256 << 20
)

// A Bundle is changes that are read, signed and submitted together, in order. Each is saved or refused by itself.
type Bundle []*Change

// Sign signs every change.
func (b Bundle) Sign(key *sig.PrivateKey) {
	for _, change := range b {
		change.Sign(key)
	}
}

// Check reports a bundle that is empty, too large or of several epochs, or has a change that is malformed or repeated.
func (b Bundle) Check() error {
	if len(b) == 0 || len(b) > MaxBundleChanges {
		return fmt.Errorf("a bundle takes 1 to %d changes, and this has %d: make several", MaxBundleChanges, len(b))
	}
	size, seen := 0, map[entry.ID]bool{}
	for i, change := range b {
		if size += change.size(); size > MaxBundleBytes {
			return fmt.Errorf("the changes, each with its documents, pass %d MiB: make several bundles, or attach a document to fewer of them", MaxBundleBytes>>20)
		}
		err := cmp.Or(change.Check(), change.checkPages(), rules.CheckNewKeys(change.Op))
		if change.Context != b[0].Context {
			err = errors.New("it is for another registry than the first, or a recovery lies between them")
		} else if seen[change.ID()] {
			err = errors.New("it is there twice")
		}
		if err != nil {
			return fmt.Errorf("change %d of the bundle: %w", i+1, err)
		}
		seen[change.ID()] = true
	}
	return nil
}

// IsOneList reports whether b is one change to an AS set, whose file is a bundle only for the sake of its pages.
func (b Bundle) IsOneList() bool { return len(b) == 1 && len(b[0].Pages) > 0 }

// Newest returns the change whose stamp has seen the most. If the log has reached that stamp, it has reached them all.
func (b Bundle) Newest() *Change {
	return slices.MaxFunc(b, func(x, y *Change) int { return cmp.Compare(x.Stamp.Seen, y.Stamp.Seen) })
}

// Merge adds the good signatures on a copy of the bundle that was signed apart.
func (b Bundle) Merge(other Bundle) error {
	if len(other) != len(b) {
		return fmt.Errorf("it has %d changes, so it is no copy of a bundle of %d", len(other), len(b))
	}
	for i, change := range b {
		if err := change.Merge(other[i]); err != nil {
			return err
		}
	}
	return nil
}

// A bundleFile has once what its changes share.
type bundleFile struct {
	Format      string             `json:"format"`
	Changes     []changeFile       `json:"changes"`
	Documents   []entry.Document   `json:"documents,omitempty"`
	PartyProofs []string           `json:"party_proofs,omitempty"`
	Checkpoint  *checkpoint.Signed `json:"checkpoint,omitempty"`
}

// Marshal returns the bundle as a file.
func (b Bundle) Marshal() []byte {
	f := bundleFile{Format: bundleFormat, Documents: b.Documents(), PartyProofs: b.partyProofs(), Checkpoint: b.Newest().Checkpoint}
	for _, change := range b {
		for _, part := range change.withPages() {
			own := part.file()
			own.Format, own.Documents, own.PartyProofs, own.Checkpoint = "", nil, nil, nil
			f.Changes = append(f.Changes, own)
		}
	}
	return marshalFile(f)
}

// Documents returns those that the changes name, each once.
func (b Bundle) Documents() (documents []entry.Document) {
	seen := map[entry.Hash]bool{}
	for _, change := range b {
		for _, d := range change.Change.Documents() {
			if !seen[d.Hash] {
				seen[d.Hash], documents = true, append(documents, change.Document(d.Hash))
			}
		}
	}
	return documents
}

// IsBundle reports whether a file claims to be a bundle.
func IsBundle(file []byte) bool { return codec.FormatOf(file) == bundleFormat }

// ParseBundle reads what Marshal writes. It checks the documents, but no signature.
func ParseBundle(file []byte) (Bundle, error) {
	var f struct {
		bundleFile
		Changes boundedChanges `json:"changes"`
	}
	if err := json.Unmarshal(bytes.TrimPrefix(file, []byte("\ufeff")), &f); err != nil {
		return nil, fmt.Errorf("not a bundle of changes: %w", err)
	}
	if f.Format != bundleFormat {
		return nil, fmt.Errorf("its format is %.40q, and this program reads only %q", f.Format, bundleFormat)
	}
	documents := map[entry.Hash]entry.Document{}
	for _, d := range f.Documents {
		documents[d.Hash()] = d
	}
	b := attachPages(f.Changes)
	for i, change := range b {
		if change.Checkpoint = f.Checkpoint; i == 0 {
			change.PartyProofs = f.PartyProofs
		}
		for _, named := range change.Change.Documents() {
			if d, ok := documents[named.Hash]; ok {
				change.Documents = append(change.Documents, d)
			}
		}
	}
	return b, b.Check()
}

// boundedChanges stops at the first change that is malformed or past the limit, so that junk takes no memory.
type boundedChanges []*Change

func (b *boundedChanges) UnmarshalJSON(list []byte) error {
	items := json.NewDecoder(bytes.NewReader(list))
	if open, _ := items.Token(); open != json.Delim('[') {
		return errors.New("its changes are no list")
	}
	for items.More() {
		if len(*b) == MaxBundleChanges {
			return fmt.Errorf("it has more than %d changes: make several", MaxBundleChanges)
		}
		var f changeFile
		if err := items.Decode(&f); err != nil {
			return err
		}
		change, err := f.change()
		if err != nil {
			return fmt.Errorf("change %d: %w", len(*b)+1, err)
		}
		*b = append(*b, change)
	}
	return nil
}
