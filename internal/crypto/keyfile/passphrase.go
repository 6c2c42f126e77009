package keyfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/term"

	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/keyfile/keytext"
	"meridian.example/cadastre/sig"
)

// PassphraseVariable names a file whose first line is the passphrase, for a command with no terminal.
const PassphraseVariable = "CADASTRE_PASSPHRASE_FILE"

const passphraseTries = 3

var errWidePassphrase = fmt.Errorf("the file of %s: %w", PassphraseVariable, codec.ErrUTF16)

// withPassphrase calls open with the passphrase for a key's file. A person gets several tries.
func withPassphrase(path string, open func([]byte) (*sig.PrivateKey, error)) (*sig.PrivateKey, error) {
	for try := 1; ; try++ {
		passphrase, typed, err := passphraseFor(fmt.Sprintf("Passphrase for %q: ", path))
		if err != nil {
			return nil, err
		}
		key, err := open(passphrase)
		if err != nil && codec.IsUTF16(passphrase) {
			return nil, errWidePassphrase
		}
		if !errors.Is(err, keytext.ErrWrongPassphrase) || !typed || try == passphraseTries {
			return key, err
		}
	}
}

// NewPassphrase gets a passphrase for a key to be saved under. A person types it twice, and may leave it empty.
func NewPassphrase(prompt string) ([]byte, error) {
	passphrase, typed, err := passphraseFor(prompt)
	if codec.IsUTF16(passphrase) { // Nobody could type it.
		return nil, errWidePassphrase
	}
	if err != nil || !typed || len(passphrase) == 0 {
		return passphrase, err
	}
	again, err := askAtTerminal("The same again: ")
	if err == nil && !bytes.Equal(passphrase, again) {
		err = errors.New("the two passphrases differ, so nothing was written")
	}
	return passphrase, err
}

func passphraseFor(prompt string) (passphrase []byte, typed bool, err error) {
	path := os.Getenv(PassphraseVariable)
	if path == "" {
		passphrase, err = askAtTerminal(prompt)
		return passphrase, true, err
	}
	text, err := bounded.ReadFile(path, keytext.MaxBytes)
	line, _, _ := bytes.Cut(bytes.TrimPrefix(text, []byte("\ufeff")), []byte("\n"))
	if passphrase = bytes.TrimSuffix(line, []byte("\r")); err == nil && len(passphrase) == 0 {
		err = fmt.Errorf("the first line of %s is empty", path)
	}
	if err != nil {
		return nil, false, fmt.Errorf("%s: %w", PassphraseVariable, err)
	}
	return passphrase, false, nil
}

// askAtTerminal uses the controlling terminal, since the standard streams may carry data. The terminal
// is raw meanwhile, so that Ctrl-C ends the question, and never leaves the echo off.
func askAtTerminal(prompt string) ([]byte, error) {
	tty, err := os.OpenFile(keyboardPath, os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("there is no terminal at which to ask for a passphrase: set %s, or use ssh-add", PassphraseVariable)
	}
	defer tty.Close()
	screen, err := os.OpenFile(screenPath, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer screen.Close()
	before, err := term.MakeRaw(int(tty.Fd()))
	if err != nil {
		return nil, err
	}
	typed, err := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{tty, screen}, "").ReadPassword(prompt)
	if errors.Is(err, io.EOF) {
		err = errors.New("no passphrase was given")
	}
	return []byte(typed), errors.Join(err, term.Restore(int(tty.Fd()), before))
}
