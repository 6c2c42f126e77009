package trust

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/sig"
)

// A BaseID names a base: a point of the log from which a replay can start.
// Digest is that of the base's description, which package bases defines.
type BaseID struct {
	Size   uint64 `json:"size"`
	Digest Hash   `json:"digest"`
}

// Compare orders bases by size, and then by digest.
func (b BaseID) Compare(other BaseID) int {
	return cmp.Or(cmp.Compare(b.Size, other.Size), slices.Compare(b.Digest[:], other.Digest[:]))
}

func (l *line) base() BaseID {
	b := BaseID{l.uint(), l.hash()}
	if b.Size == 0 {
		l.fail(errors.New("a base has at least one entry"))
	}
	return b
}

// A Vouch is the word of each trustee who signs it: "my own replay gave this base".
// [Chain.Bases] says what vouches count for.
type Vouch struct {
	Registry   Hash // the registry's identity
	Epoch      uint64
	Record     Hash // digest of the epoch's record
	Base       BaseID
	Signatures Approvals
}

// Vouch drafts a vouch for the trustees of the epoch that a record opens. That is
// the chain's newest record, or a draft of the next one.
func (c *Chain) Vouch(opening *Record, base BaseID) *Vouch {
	return &Vouch{Registry: c.ID(), Epoch: opening.Epoch, Record: opening.Digest(), Base: base}
}

func (v *Vouch) body() *text {
	t := new(text)
	t.line(vouchHeader)
	t.line("identity %s", v.Registry)
	t.line("epoch %d", v.Epoch)
	t.line("record %s", v.Record)
	t.line("base %d %s", v.Base.Size, v.Base.Digest)
	return t
}

// Digest implements Statement.
func (v *Vouch) Digest() Hash { return sha256.Sum256(v.body().Bytes()) }

// Marshal implements Statement.
func (v *Vouch) Marshal() []byte {
	t := v.body()
	v.Signatures.write(t, "signature")
	return t.Bytes()
}

// MarshalText makes a vouch one string in JSON.
func (v *Vouch) MarshalText() ([]byte, error) { return v.Marshal(), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (v *Vouch) UnmarshalText(file []byte) error {
	s, err := onlySection(file, vouchHeader)
	if err != nil {
		return err
	}
	parsed, err := readVouch(s)
	if err == nil {
		*v = *parsed
	}
	return err
}

// Sign implements Statement.
func (v *Vouch) Sign(key *sig.PrivateKey) {
	v.Signatures.Add(Approval{key.Public(), key.Sign(v.Digest())})
}

func (v *Vouch) approvals() *Approvals { return &v.Signatures }

// Describe implements Statement.
func (v *Vouch) Describe() string {
	return fmt.Sprintf(`VOUCH for the base at entry %d, in epoch %d
Signing this says that your own replay gave this base. Once a quorum has signed, checks may start from it.
Never sign one that somebody else computed.

Base:     %s
Registry: %s
`, v.Base.Size, v.Epoch, v.Base.Digest, v.Registry)
}

// MarshalVouches returns the vouches' files, joined.
func MarshalVouches(vouches []*Vouch) (file []byte) {
	for _, v := range vouches {
		file = append(file, v.Marshal()...)
	}
	return file
}

// ParseVouches reads what MarshalVouches writes. It checks no signature.
func ParseVouches(file []byte) ([]*Vouch, error) {
	all, err := sections(file)
	if err != nil {
		return nil, err
	}
	vouches := make([]*Vouch, len(all))
	for i, s := range all {
		if s.header() != vouchHeader {
			return nil, fmt.Errorf("line %d: a %q section does not belong among vouches", s[0].number, s.header())
		}
		if vouches[i], err = readVouch(s); err != nil {
			return nil, err
		}
	}
	return vouches, nil
}

func readVouch(s section) (*Vouch, error) {
	v := new(Vouch)
	err := s.each(func(keyword string, l *line) {
		switch keyword {
		case "identity":
			v.Registry = l.hash()
		case "epoch":
			v.Epoch = l.uint()
		case "record":
			v.Record = l.hash()
		case "base":
			v.Base = l.base()
		case "signature":
			v.Signatures.read(l)
		default:
			l.fail(errors.New("unknown keyword"))
		}
	})
	if err != nil {
		return nil, err
	}
	return v, s.matches(v.Marshal())
}

// GoodVouches returns the vouches for c's newest epoch, one for each base and in the order of
// bases, with only its trustees' good signatures. It is for those who keep or pass on vouches.
// Whoever would believe them must ask [Chain.Bases].
func (c *Chain) GoodVouches(vouches []*Vouch) []*Vouch {
	e := c.Current()
	byBase := map[BaseID]*Vouch{}
	for _, v := range vouches {
		if v.Registry != c.ID() || v.Epoch != e.Number || v.Record != e.Digest {
			continue
		}
		good := cmp.Or(byBase[v.Base], &Vouch{Registry: v.Registry, Epoch: v.Epoch, Record: v.Record, Base: v.Base})
		for _, a := range v.Signatures {
			inOffice := slices.ContainsFunc(e.Config.Trustees, func(t Trustee) bool { return t.Key == a.Key })
			if inOffice && !good.Signatures.has(a.Key) && sig.Verify(a.Key, v.Digest(), a.Signature) {
				good.Signatures.Add(a)
				byBase[v.Base] = good
			}
		}
	}
	return slices.SortedFunc(maps.Values(byBase), func(a, b *Vouch) int { return a.Base.Compare(b.Base) })
}

// ApprovedVouches returns those of [Chain.GoodVouches] that a quorum has signed.
func (c *Chain) ApprovedVouches(vouches []*Vouch) []*Vouch {
	return slices.DeleteFunc(c.GoodVouches(vouches), func(v *Vouch) bool { return len(v.Signatures) < c.Current().Config.TrusteeQuorum })
}
