package mailbox

import (
	"errors"
	"fmt"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/operators"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A Role is the part in which a key writes.
type Role string

const (
	// Commander is an operator's key, or a trustee's, that runs a recovery or an upkeep.
	Commander Role = "commander"
	// Trustee is a trustee of the newest epoch.
	Trustee Role = "trustee"
)

const (
	// PassHeader is the first line of a pass's file.
	PassHeader = "cadastre mailbox pass v1"

	passDomain = "cadastre/mailbox/pass/v1\n"
	passLines  = PassHeader + "\nepoch %s\nrole %s\nfrom %s\ndeputy %s\n"
)

// A Pass lets a deputy key use the mailbox for another key, during one epoch. It gives no other power.
type Pass struct {
	// Epoch is the epoch's origin, which names the registry and its record.
	Epoch     string        `json:"epoch"`
	Role      Role          `json:"role"`
	From      sig.PublicKey `json:"from"`
	Deputy    sig.PublicKey `json:"deputy"`
	Signature sig.Signature `json:"signature"`
}

// NewPass returns a pass for the newest epoch, which from has yet to sign.
func NewPass(chain *trust.Chain, role Role, from, deputy sig.PublicKey) Pass {
	return Pass{Epoch: chain.Current().Origin, Role: role, From: from, Deputy: deputy}
}

func (p *Pass) unsigned() []byte {
	return fmt.Appendf(nil, passLines, p.Epoch, p.Role, p.From, p.Deputy)
}

func (p *Pass) digest() [32]byte { return entry.Sum(passDomain, p.unsigned()) }

// Sign signs the pass with the key that it is from.
func (p *Pass) Sign(key *sig.PrivateKey) error {
	if key.Public() != p.From {
		return fmt.Errorf("the pass is for the key %s, and not for %s", p.From, key.Public())
	}
	return key.Use(func(key *sig.PrivateKey) { p.Signature = key.Sign(p.digest()) })
}

// Signed reports whether the pass has the signature of the key that it is from.
func (p *Pass) Signed() bool { return sig.Verify(p.From, p.digest(), p.Signature) }

// Text returns the pass's file, signed or not.
func (p *Pass) Text() []byte {
	if p.Signature == (sig.Signature{}) {
		return p.unsigned()
	}
	return fmt.Appendf(p.unsigned(), "signature %x\n", p.Signature[:])
}

// ParsePass reads what Text wrote. It does not check the signature.
func ParsePass(file []byte) (p Pass, err error) {
	rest, isPass := strings.CutPrefix(strings.TrimPrefix(string(file), "\ufeff"), PassHeader)
	if !isPass {
		return p, fmt.Errorf("a mailbox pass begins with %q", PassHeader)
	}
	words := strings.Fields(rest)
	value := func(name string) []byte {
		if len(words) < 2 || words[0] != name {
			err = errors.Join(err, fmt.Errorf("its line %q is missing", name))
			return nil
		}
		text := words[1]
		words = words[2:]
		return []byte(text)
	}
	epoch, role, from, deputy := value("epoch"), value("role"), value("from"), value("deputy")
	p.Epoch, p.Role = string(epoch), Role(role)
	if err == nil {
		err = errors.Join(p.From.UnmarshalText(from), p.Deputy.UnmarshalText(deputy))
	}
	if err == nil && len(words) > 0 {
		signature := value("signature")
		err = errors.Join(err, p.Signature.UnmarshalText(signature))
	}
	if err == nil && (len(words) > 0 || p.Role.MaxBody() == 0) {
		err = errors.New("it has an unknown line or role")
	}
	if err != nil {
		return Pass{}, fmt.Errorf("the mailbox pass is damaged: %w", err)
	}
	return p, nil
}

// A slot holds one letter.
type slot struct {
	role Role
	from sig.PublicKey
}

func (p *Pass) slot() slot { return slot{p.Role, p.From} }

// isNamed reports whether the records themselves give a key that slot.
func (s slot) isNamed(chain *trust.Chain) bool {
	isTrustee := signers.Trustees(&chain.Current().Config, s.from) > 0
	return s.role == Trustee && isTrustee || s.role == Commander && (isTrustee || operators.Named(chain, s.from))
}
