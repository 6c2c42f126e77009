package trust

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/sig"
)

// A Statement is something that trustees sign: a *Record, a *Fence, a *Vouch or *Erasures.
type Statement interface {
	// Digest is what a trustee signs. It covers all but the signatures.
	Digest() Hash
	// Marshal returns the file form, with the signatures so far.
	Marshal() []byte
	// Describe says in plain words what signing it does.
	Describe() string
	// Sign adds a trustee's signature.
	Sign(key *sig.PrivateKey)

	approvals() *Approvals
}

// An Approval is one trustee's signature of a statement's digest.
type Approval struct {
	Key       sig.PublicKey
	Signature sig.Signature
}

// Approvals are kept in order of key, so that the same signatures always give
// the same file, whoever signed first.
type Approvals []Approval

// Add puts a signature in its place, replacing any by the same key.
func (as *Approvals) Add(a Approval) {
	i, found := slices.BinarySearchFunc(*as, a, func(x, y Approval) int { return bytes.Compare(x.Key[:], y.Key[:]) })
	*as = slices.Clone(*as)
	if found {
		(*as)[i] = a
	} else {
		*as = slices.Insert(*as, i, a)
	}
}

func (as Approvals) has(key sig.PublicKey) bool {
	return slices.ContainsFunc(as, func(a Approval) bool { return a.Key == key })
}

func (as Approvals) write(t *text, keyword string) {
	for _, a := range as {
		t.line("%s %s %x", keyword, a.Key, a.Signature[:])
	}
}

func (as *Approvals) read(l *line) {
	if len(*as) == MaxTrustees {
		l.fail(errors.New("too many signatures"))
	}
	as.Add(Approval{l.key(), l.signature()})
}

// ErrNotApproved means that too few trustees have signed a statement.
var ErrNotApproved = errors.New("not approved by the trustees")

// Signers returns the trustees of c whose signatures on s are good.
func (c *Config) Signers(s Statement) []Trustee { return c.signers(s.Digest(), *s.approvals()) }

func (c *Config) signers(digest Hash, signatures Approvals) []Trustee {
	return slices.DeleteFunc(slices.Clone(c.Trustees), func(t Trustee) bool {
		return !slices.ContainsFunc(signatures, func(a Approval) bool {
			return a.Key == t.Key && sig.Verify(t.Key, digest, a.Signature)
		})
	})
}

// Approved checks that a quorum of c's trustees has signed s.
func (c *Config) Approved(s Statement) error { return c.approved(s.Digest(), *s.approvals()) }

func (c *Config) approved(digest Hash, signatures Approvals) error {
	if n := len(c.signers(digest, signatures)); n < c.TrusteeQuorum {
		return fmt.Errorf("%w: it has %d good signatures and needs %d (any edit voids them)", ErrNotApproved, n, c.TrusteeQuorum)
	}
	return nil
}

// ParseStatement reads a file that holds one record or one fence order.
func ParseStatement(file []byte) (Statement, error) {
	b, err := ParseBundle(file)
	switch {
	case err != nil:
		return nil, err
	case len(b.Records) == 1 && b.Fence == nil:
		b.Records[0].readComments(file)
		return b.Records[0], nil
	case len(b.Records) == 0 && b.Fence != nil:
		b.Fence.Briefing = readPieces(file, briefingMark)
		return b.Fence, nil
	}
	return nil, errors.New("want a file with exactly one epoch record or fence order")
}

// Merge adds to s the good signatures on other, a copy that was signed apart.
func Merge(s, other Statement) error {
	digest := s.Digest()
	if other.Digest() != digest {
		return fmt.Errorf("the statements differ (digests %s and %s): every trustee must sign the same draft", digest, other.Digest())
	}
	for _, a := range *other.approvals() {
		if sig.Verify(a.Key, digest, a.Signature) {
			s.approvals().Add(a)
		}
	}
	return nil
}

// A Bundle is statements as nodes pass them on: consecutive records, oldest
// first, and perhaps a fence order. None has been verified.
type Bundle struct {
	Records []*Record
	Fence   *Fence
}

// Marshal returns the statements' files, joined.
func (b Bundle) Marshal() []byte {
	var file []byte
	for _, r := range b.Records {
		file = append(file, r.Marshal()...)
	}
	if b.Fence != nil {
		file = append(file, b.Fence.Marshal()...)
	}
	return file
}

// ParseBundle reads what Bundle.Marshal writes. An empty file is an empty bundle.
func ParseBundle(file []byte) (Bundle, error) {
	all, err := sections(file)
	if err != nil {
		return Bundle{}, err
	}
	return readBundle(all)
}

func readBundle(all []section) (Bundle, error) {
	var b Bundle
	for _, s := range all {
		var err error
		switch {
		case s.header() == recordHeader && b.Fence == nil:
			var r *Record
			r, err = readRecord(s)
			b.Records = append(b.Records, r)
		case s.header() == fenceHeader && b.Fence == nil:
			b.Fence, err = readFence(s)
		default:
			err = fmt.Errorf("line %d: a %q section does not belong here", s[0].number, s.header())
		}
		if err != nil {
			return Bundle{}, err
		}
	}
	return b, nil
}
