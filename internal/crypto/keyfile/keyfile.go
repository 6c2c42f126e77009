// Package keyfile opens the key that a command was given, wherever its secret is kept: in a plain
// file, in an OpenSSH file under a passphrase, or in ssh-agent. docs/keys.md describes the three.
package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/crypto/ssh"

	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/sig"
)

// maxFile has room for any SSH key, so that one of the wrong kind is refused by its kind.
const maxFile = 64 << 10

// A file is a key's file, as far as it can be read with no passphrase.
type file struct {
	public sig.PublicKey
	// key is set if the secret is in the clear, and locked if it is under a passphrase. Neither is for a public key's file.
	key    *sig.PrivateKey
	locked []byte
}

// unlocked has the keys whose passphrases were given, by the text of their files, so that a command asks once.
var unlocked sync.Map

// Read returns the key of the file at path, for a person's signature. If its secret
// is not there in the clear, it asks ssh-agent first, and then for the passphrase.
func Read(path string) (*sig.PrivateKey, error) {
	f, err := parseFile(path)
	if err != nil || f.key != nil {
		return f.key, err
	}
	key, err := fromAgent(f.public)
	switch {
	case err == nil:
		return key, nil
	case f.locked == nil:
		return nil, fmt.Errorf("%s is a public key, so ssh-agent must sign for it, but %w", path, err)
	}
	return f.unlock(path)
}

// ReadSecret is Read for a node's key, which signs all the time with nobody there, and so cannot rest on an agent.
func ReadSecret(path string) (*sig.PrivateKey, error) {
	f, err := parseFile(path)
	switch {
	case err != nil || f.key != nil:
		return f.key, err
	case f.locked == nil:
		return nil, fmt.Errorf("%s is a public key: give the private key's file, since ssh-agent cannot stand in for it here", path)
	}
	return f.unlock(path)
}

// ReadPublic returns the public half of any key's file. It needs no passphrase and no agent.
func ReadPublic(path string) (sig.PublicKey, error) {
	f, err := parseFile(path)
	return f.public, err
}

func parseFile(path string) (f file, err error) {
	text, err := bounded.ReadFile(path, maxFile)
	if err != nil {
		return f, fmt.Errorf("read key file: %w", err)
	}
	if f, err = parse(bytes.TrimPrefix(text, []byte("\ufeff"))); err != nil {
		return file{}, fmt.Errorf("read key file %s: %w", path, err)
	}
	return f, nil
}

// parse never quotes text in an error, since text may hold a secret.
func parse(text []byte) (f file, err error) {
	if !bytes.Contains(text, []byte("-----BEGIN ")) {
		if public, _, _, rest, notSSH := ssh.ParseAuthorizedKey(text); notSSH == nil {
			if _, _, _, _, noMore := ssh.ParseAuthorizedKey(rest); noMore == nil {
				return f, errors.New("it has several public keys: keep only the line of the one that you mean")
			}
			f.public, err = publicOf(public)
		} else if f.key, err = sig.ParseKeyFile(text); err == nil {
			f.public = f.key.Public()
		}
		return f, err
	}
	raw, err := ssh.ParseRawPrivateKey(text)
	if missing, ok := errors.AsType[*ssh.PassphraseMissingError](err); ok && missing.PublicKey != nil {
		f.locked = text
		f.public, err = publicOf(missing.PublicKey)
		return f, err
	}
	if err != nil {
		return f, fmt.Errorf("it is no OpenSSH private key, or is damaged: %w", err)
	}
	if f.key, err = privateOf(raw); err == nil {
		f.public = f.key.Public()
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

func (f file) unlock(path string) (*sig.PrivateKey, error) {
	if key, ok := unlocked.Load(string(f.locked)); ok {
		return key.(*sig.PrivateKey), nil
	}
	var key *sig.PrivateKey
	raw, err := withPassphrase(path, func(passphrase []byte) (any, error) {
		raw, err := ssh.ParseRawPrivateKeyWithPassphrase(f.locked, passphrase)
		if err != nil { // the library knows fewer ciphers than OpenSSH
			err = fmt.Errorf("%w: rewrite the file with `ssh-keygen -p -Z aes256-ctr -f FILE`, which keeps the key", err)
		}
		return raw, err
	})
	if err == nil {
		key, err = privateOf(raw)
	}
	if err == nil && key.Public() != f.public {
		err = errDamaged
	}
	if err != nil {
		return nil, fmt.Errorf("unlock key file %s: %w", path, err)
	}
	unlocked.Store(string(f.locked), key)
	return key, nil
}

// Lock returns key as an OpenSSH file under a passphrase, which ssh-add and ssh-keygen read too.
func Lock(key *sig.PrivateKey, passphrase []byte) ([]byte, error) {
	block, err := ssh.MarshalPrivateKeyWithPassphrase(key.Signer(), "cadastre "+key.Public().String(), passphrase)
	if err != nil {
		return nil, fmt.Errorf("locking the key: %w", err)
	}
	return pem.EncodeToMemory(block), nil
}
