package jobs

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"

	"meridian.example/cadastre/internal/crypto/keyfile/keytext"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/internal/web/bridge"
	"meridian.example/cadastre/sig"
)

// These two derive a key from a passkey, as docs/spec/signatures.md specifies. To change either would lose every such key.
const (
	prfInput    = "cadastre/passkey/v1"
	prfSeedInfo = "cadastre/passkey/v1/ed25519"
)

type PasskeyInput struct {
	Input []byte `json:"input"`
}

func passkeyInput(context.Context, bridge.Nothing) (PasskeyInput, error) {
	return PasskeyInput{[]byte(prfInput)}, nil
}

// A Secret comes with each call that needs it, and is never kept.
type Secret struct {
	PRF        []byte `json:"prf,omitempty"`
	File       []byte `json:"file,omitempty"`
	Passphrase string `json:"passphrase,omitempty"`
}

// parse reads as much as needs no passphrase.
func (s Secret) parse() (f keytext.File, err error) {
	switch {
	case len(s.PRF) == sha256.Size && s.File == nil:
		seed, err := hkdf.Key(sha256.New, s.PRF, nil, prfSeedInfo, 32)
		if err != nil {
			return f, err
		}
		key := sig.KeyFromSeed([32]byte(seed))
		return keytext.File{Public: key.Public(), Key: key}, nil
	case s.PRF != nil:
		return f, errors.New("the passkey gave no secret of 32 bytes: use another, or a key file")
	case len(s.File) > keytext.MaxBytes:
		return f, errors.New("that file is too large to be a key file")
	}
	if f, err = keytext.Parse(s.File); err != nil {
		return f, fmt.Errorf("that key file cannot be read, since %w", err)
	}
	if f.Key == nil && f.Locked == nil {
		return f, errors.New("that file has only a public key: choose the private key's file")
	}
	return f, nil
}

func (s Secret) key() (*sig.PrivateKey, error) {
	f, err := s.parse()
	if err != nil || f.Key != nil {
		return f.Key, err
	}
	return f.Unlock([]byte(s.Passphrase))
}

type OpenedKey struct {
	Key       string `json:"key"`
	Protected bool   `json:"protected"`
}

func openKey(_ context.Context, s Secret) (OpenedKey, error) {
	f, err := s.parse()
	return OpenedKey{f.Public.String(), f.Locked != nil}, err
}

type KeyFileRequest struct {
	Passphrase string  `json:"passphrase"`
	Of         *Secret `json:"of,omitempty"`
}

type NewKeyFile struct {
	Key  string            `json:"key"`
	File bridge.Attachment `json:"file"`
}

func makeKeyFile(_ context.Context, r KeyFileRequest) (made NewKeyFile, err error) {
	key := sig.GenerateKey()
	if r.Of != nil {
		if key, err = r.Of.key(); err != nil {
			return made, err
		}
	}
	made.Key = key.Public().String()
	made.File = bridge.Attachment{Name: "cadastre-" + made.Key[:8] + ".key", Data: sig.MarshalKeyFile(key)}
	if r.Passphrase != "" {
		made.File.Data, err = keytext.Lock(key, []byte(r.Passphrase))
	}
	return made, err
}

// Whoever serves the page could steal a key that is used in it, and a recovery rests on the trustees' alone.
var errTrustee = errors.New("this is a trustee's key, which must never be given to a web page: sign orders with the command line")

// signer reads the public key that means to sign.
func (d *Desk) signer(text string) (sig.PublicKey, error) {
	key, err := sig.ParsePublicKey(text)
	if err == nil && d.isTrustee(key) {
		err = errTrustee
	}
	return key, err
}

func (d *Desk) isTrustee(key sig.PublicKey) bool {
	return signers.Trustees(&d.client.Chain().Current().Config, key) > 0
}
