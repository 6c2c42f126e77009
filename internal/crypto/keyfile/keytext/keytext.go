// Package keytext reads and writes the text of a key's file. It has no files, terminal or agent, so the page can use it.
package keytext

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"

	"golang.org/x/crypto/ssh"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/sig"
)

// MaxBytes has room for any SSH key, so that one of the wrong kind is refused by its kind.
const MaxBytes = 64 << 10

// A File is a key's file, as far as it can be read with no passphrase.
type File struct {
	Public sig.PublicKey
	// Key is set if the secret is in the clear, and Locked if it is under a passphrase. Neither is for a public key's file.
	Key    *sig.PrivateKey
	Locked []byte
}

// Parse never quotes text in an error, since text may hold a secret.
func Parse(text []byte) (f File, err error) {
	if codec.IsUTF16(text) {
		return f, codec.ErrUTF16
	}
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	if !bytes.Contains(text, []byte("-----BEGIN ")) {
		if public, _, _, rest, notSSH := ssh.ParseAuthorizedKey(text); notSSH == nil {
			if _, _, _, _, noMore := ssh.ParseAuthorizedKey(rest); noMore == nil {
				return f, errors.New("it has several public keys: keep only the line of the one that you mean")
			}
			f.Public, err = publicOf(public)
		} else if f.Key, err = sig.ParseKeyFile(text); err == nil {
			f.Public = f.Key.Public()
		}
		return f, err
	}
	raw, err := ssh.ParseRawPrivateKey(text)
	if missing, ok := errors.AsType[*ssh.PassphraseMissingError](err); ok && missing.PublicKey != nil {
		f.Locked = text
		f.Public, err = publicOf(missing.PublicKey)
		return f, err
	}
	if err != nil {
		return f, fmt.Errorf("it is no OpenSSH private key, or is damaged: %w", err)
	}
	if f.Key, err = privateOf(raw); err == nil {
		f.Public = f.Key.Public()
	}
	return f, err
}

const makeOne = "make one with `cadastre key new` or `ssh-keygen -t ed25519`"

func publicOf(key ssh.PublicKey) (sig.PublicKey, error) {
	switch key.Type() {
	case ssh.KeyAlgoED25519:
		return sig.PublicKey(key.(ssh.CryptoPublicKey).CryptoPublicKey().(ed25519.PublicKey)), nil
	case ssh.KeyAlgoSKED25519:
		return sig.PublicKey{}, errors.New("it is a FIDO key, which signs only a wrapper around a message: use a PIV or OpenPGP token, or " + makeOne)
	}
	return sig.PublicKey{}, fmt.Errorf("it is of type %s, and only Ed25519 keys can sign here: %s", key.Type(), makeOne)
}

func privateOf(raw any) (*sig.PrivateKey, error) {
	key, ok := raw.(interface{ Seed() []byte }) // which only Ed25519 keys have
	if !ok {
		return nil, errors.New("only Ed25519 keys can sign here: " + makeOne)
	}
	private := sig.KeyFromSeed([32]byte(key.Seed()))
	if stated, ok := raw.(*ed25519.PrivateKey); ok && !stated.Equal(private.Signer()) {
		return nil, errDamaged
	}
	return private, nil
}

var errDamaged = errors.New("its secret does not give its public key: restore it from a backup")

// ErrWrongPassphrase means that another passphrase may open the file.
var ErrWrongPassphrase = errors.New("the passphrase is wrong")

// Unlock returns the key of a file that is Locked.
func (f File) Unlock(passphrase []byte) (*sig.PrivateKey, error) {
	if len(passphrase) == 0 {
		return nil, ErrWrongPassphrase
	}
	raw, err := ssh.ParseRawPrivateKeyWithPassphrase(f.Locked, passphrase)
	if errors.Is(err, x509.IncorrectPasswordError) {
		return nil, ErrWrongPassphrase
	} else if err != nil { // the library knows fewer ciphers than OpenSSH
		return nil, fmt.Errorf("%w: rewrite the file with `ssh-keygen -p -Z aes256-ctr -f FILE`, which keeps the key", err)
	}
	key, err := privateOf(raw)
	if err == nil && key.Public() != f.Public {
		return nil, errDamaged
	}
	return key, err
}

// Lock returns key as an OpenSSH file under a passphrase, which ssh-add and ssh-keygen read too.
func Lock(key *sig.PrivateKey, passphrase []byte) ([]byte, error) {
	block, err := ssh.MarshalPrivateKeyWithPassphrase(key.Signer(), "cadastre "+key.Public().String(), passphrase)
	if err != nil {
		return nil, fmt.Errorf("locking the key: %w", err)
	}
	return pem.EncodeToMemory(block), nil
}
