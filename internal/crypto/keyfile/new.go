package keyfile

import (
	"fmt"
	"os"

	"golang.org/x/term"

	"meridian.example/cadastre/sig"
)

// New makes a key in a file that must not exist. Unless plain is set, it is put under the passphrase that
// PassphraseVariable gives. Only a person is asked for one, so that a script which reads the public key is never held up.
func New(path string, plain bool) (sig.PublicKey, error) {
	key := sig.GenerateKey()
	atTerminal := term.IsTerminal(int(os.Stdin.Fd())) && term.IsTerminal(int(os.Stdout.Fd()))
	_, absent := os.Lstat(path) // if it exists, the write refuses
	var text []byte
	if !plain && absent != nil && (atTerminal || os.Getenv(PassphraseVariable) != "") {
		var err error
		if text, err = LockUnderNew(key, fmt.Sprintf("Passphrase for the new key %q (empty for none): ", path)); err != nil {
			return sig.PublicKey{}, err
		}
	}
	if text == nil {
		return key.Public(), sig.WriteKeyFile(path, key)
	}
	return key.Public(), sig.WriteKeyText(path, text)
}

// LockUnderNew is Lock with a NewPassphrase. It returns nil if the person gives none.
func LockUnderNew(key *sig.PrivateKey, prompt string) ([]byte, error) {
	passphrase, err := NewPassphrase(prompt)
	if err != nil || len(passphrase) == 0 {
		return nil, err
	}
	return Lock(key, passphrase)
}
