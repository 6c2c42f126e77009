// Package keyfile opens the key that a command was given, wherever its secret is kept: in a plain
// file, in an OpenSSH file under a passphrase, or in ssh-agent. docs/keys.md describes the three.
package keyfile

import (
	"fmt"
	"sync"

	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/crypto/keyfile/keytext"
	"meridian.example/cadastre/sig"
)

// unlocked has the keys whose passphrases were given, by the text of their files, so that a command asks once.
var unlocked sync.Map

// Read returns the key of the file at path, for a person's signature. If its secret
// is not there in the clear, it asks ssh-agent first, and then for the passphrase.
func Read(path string) (*sig.PrivateKey, error) {
	f, err := parseFile(path)
	if err != nil || f.Key != nil {
		return f.Key, err
	}
	key, err := fromAgent(f.Public)
	switch {
	case err == nil:
		return key, nil
	case f.Locked == nil:
		return nil, fmt.Errorf("%s is a public key, so ssh-agent must sign for it, but %w", path, err)
	}
	return unlock(f, path)
}

// ReadSecret is Read for a node's key, which signs all the time with nobody there, and so cannot rest on an agent.
func ReadSecret(path string) (*sig.PrivateKey, error) {
	f, err := parseFile(path)
	switch {
	case err != nil || f.Key != nil:
		return f.Key, err
	case f.Locked == nil:
		return nil, fmt.Errorf("%s is a public key: give the private key's file, since ssh-agent cannot stand in for it here", path)
	}
	return unlock(f, path)
}

// ReadPublic returns the public half of any key's file. It needs no passphrase and no agent.
func ReadPublic(path string) (sig.PublicKey, error) {
	f, err := parseFile(path)
	return f.Public, err
}

func parseFile(path string) (f keytext.File, err error) {
	text, err := bounded.ReadFile(path, keytext.MaxBytes)
	if err != nil {
		return f, fmt.Errorf("read key file: %w", err)
	}
	if f, err = keytext.Parse(text); err != nil {
		return keytext.File{}, fmt.Errorf("read key file %s: %w", path, err)
	}
	return f, nil
}

func unlock(f keytext.File, path string) (*sig.PrivateKey, error) {
	if key, ok := unlocked.Load(string(f.Locked)); ok {
		return key.(*sig.PrivateKey), nil
	}
	key, err := withPassphrase(path, f.Unlock)
	if err != nil {
		return nil, fmt.Errorf("unlock key file %s: %w", path, err)
	}
	unlocked.Store(string(f.Locked), key)
	return key, nil
}
