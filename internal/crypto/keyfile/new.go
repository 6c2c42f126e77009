package keyfile

import (
	"fmt"
	"os"
	"slices"

	"golang.org/x/term"

	"meridian.example/cadastre/internal/crypto/keyfile/keytext"
	"meridian.example/cadastre/sig"
)

// New makes a key in a file that must not exist. Unless plain is set, it is put under the passphrase that
// PassphraseVariable gives. Without that it asks, if it runs at a terminal.
// It says on standard error if the key has no passphrase.
func New(path string, plain bool) (sig.PublicKey, error) {
	key := sig.GenerateKey()
	// A person may redirect any stream, most often to keep the public key.
	atTerminal := slices.ContainsFunc([]*os.File{os.Stdin, os.Stdout, os.Stderr}, func(f *os.File) bool { return term.IsTerminal(int(f.Fd())) })
	_, absent := os.Lstat(path) // if it exists, the write refuses
	var text []byte
	if !plain && absent != nil && (atTerminal || os.Getenv(PassphraseVariable) != "") {
		var err error
		if text, err = LockUnderNew(key, fmt.Sprintf("Passphrase for the new key %q (empty for none): ", path)); err != nil {
			return sig.PublicKey{}, err
		}
	}
	if text != nil {
		return key.Public(), sig.WriteKeyText(path, text)
	}
	if err := sig.WriteKeyFile(path, key); err != nil {
		return sig.PublicKey{}, err
	}
	fmt.Fprintf(os.Stderr, "The key %q has no passphrase, so whoever reads the file can sign. `cadastre key protect` adds one.\n", path)
	return key.Public(), nil
}

// LockUnderNew is keytext.Lock with a NewPassphrase. It returns nil if the person gives none.
func LockUnderNew(key *sig.PrivateKey, prompt string) ([]byte, error) {
	passphrase, err := NewPassphrase(prompt)
	if err != nil || len(passphrase) == 0 {
		return nil, err
	}
	return keytext.Lock(key, passphrase)
}
