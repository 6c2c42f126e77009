package trust

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"meridian.example/cadastre/sig"
)

// MaxErasures is how many one statement can pass on.
const MaxErasures = 60_000

// Erasures passes members' own erasures on to the mirrors. A mirror acts on no member's word, since
// the key may be stolen and a recovery could not bring the data back. With the trustees' word too it does.
type Erasures struct {
	Registry   string
	Epoch      uint64
	Record     Hash // digest of the epoch's record
	List       []Erasure
	Signatures Approvals
}

// An Erasure says that the log's entry By erases a document which the entry Index brought.
type Erasure struct {
	By, Index uint64
	Document  Hash
}

// Erasures drafts the statement that passes on a list, for e's trustees to sign.
func (e *Epoch) Erasures(list []Erasure) *Erasures {
	return &Erasures{Registry: e.Record.Registry, Epoch: e.Number, Record: e.Digest, List: list}
}

func (s *Erasures) body() *text {
	t := new(text)
	t.line(erasuresHeader)
	t.line("registry %s", s.Registry)
	t.line("epoch %d", s.Epoch)
	t.line("record %s", s.Record)
	for _, e := range s.List {
		t.line("erasure %d %d %s", e.By, e.Index, e.Document)
	}
	return t
}

// Digest implements Statement.
func (s *Erasures) Digest() Hash { return sha256.Sum256(s.body().Bytes()) }

// Marshal implements Statement.
func (s *Erasures) Marshal() []byte {
	t := s.body()
	s.Signatures.write(t, "signature")
	return t.Bytes()
}

// Sign implements Statement.
func (s *Erasures) Sign(key *sig.PrivateKey) {
	s.Signatures.Add(Approval{key.Public(), key.Sign(s.Digest())})
}

func (s *Erasures) approvals() *Approvals { return &s.Signatures }

// Describe implements Statement.
func (s *Erasures) Describe() string {
	var newest uint64
	for _, e := range s.List {
		newest = max(newest, e.By)
	}
	return fmt.Sprintf(`This has the mirrors of %s carry out %d erasures of personal data, which members logged up to entry %d.
It can erase no evidence, and nothing that the log has no erasure of.
No recovery can bring the data back. Sign only if the log is audited that far, and no member has reported a stolen key.
`, s.Registry, len(s.List), newest)
}

// ParseErasures reads what Erasures.Marshal writes. It checks no signature.
func ParseErasures(file []byte) (*Erasures, error) {
	lines, err := onlySection(file, erasuresHeader)
	if err != nil {
		return nil, err
	}
	s := new(Erasures)
	err = lines.each(func(keyword string, l *line) {
		switch keyword {
		case "registry":
			s.Registry = l.word()
			l.fail(CheckName(s.Registry))
		case "epoch":
			s.Epoch = l.uint()
		case "record":
			s.Record = l.hash()
		case "erasure":
			if len(s.List) == MaxErasures {
				l.fail(fmt.Errorf("a statement takes at most %d erasures", MaxErasures))
			}
			s.List = append(s.List, Erasure{By: l.uint(), Index: l.uint(), Document: l.hash()})
		case "signature":
			s.Signatures.read(l)
		default:
			l.fail(errors.New("unknown keyword"))
		}
	})
	if err != nil {
		return nil, err
	}
	return s, lines.matches(s.Marshal())
}

// EpochOfErasures returns the epoch whose trustees are to sign s.
func (c *Chain) EpochOfErasures(s *Erasures) (*Epoch, error) {
	e := c.Epoch(s.Epoch)
	if e == nil || s.Registry != e.Record.Registry || s.Record != e.Digest {
		return nil, fmt.Errorf("the erasures are for epoch %d of %s (record %s), which is not known here: get a current trust file", s.Epoch, s.Registry, s.Record)
	}
	return e, nil
}
