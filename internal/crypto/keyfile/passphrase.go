package keyfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"unicode/utf8"

	"golang.org/x/term"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/crypto/keyfile/keytext"
	"meridian.example/cadastre/sig"
)

// PassphraseVariable names a file whose first line is the passphrase, for a command with no terminal.
const PassphraseVariable = "CADASTRE_PASSPHRASE_FILE"

const passphraseTries = 3

// A passphrase is the words that a person means, however their file was saved.
type passphrase struct {
	words []byte
	// file is what they were read from, or nil if they were typed.
	file []byte
}

// forms returns the words, and then the other bytes under which releases up to 0.17.0 locked
// a key for them: those of a file in UTF-16, and the letters that their prompt kept.
func (p passphrase) forms() [][]byte {
	kept := bytes.ReplaceAll(bytes.ToValidUTF8(p.words, nil), []byte("\t"), nil)
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(p.words)
	forms := [][]byte{p.words}
	for _, form := range [][]byte{firstLine(p.file), kept, firstLine(slices.Concat(wide, []byte("\r\x00"))), firstLine(wide)} {
		if len(form) > 0 && !slices.ContainsFunc(forms, func(other []byte) bool { return bytes.Equal(other, form) }) {
			forms = append(forms, form)
		}
	}
	return forms
}

// withPassphrase calls open with the passphrase for a key's file. A person gets several tries.
func withPassphrase(path string, open func([]byte) (*sig.PrivateKey, error)) (key *sig.PrivateKey, _ error) {
	for try := 1; ; try++ {
		p, err := passphraseFor(fmt.Sprintf("Passphrase for %q: ", path))
		if err != nil {
			return nil, err
		}
		for _, form := range p.forms() {
			if key, err = open(form); !errors.Is(err, keytext.ErrWrongPassphrase) {
				return key, err
			}
		}
		if p.file != nil || try == passphraseTries {
			return nil, err
		}
	}
}

// NewPassphrase gets a passphrase for a key to be saved under. A person types it twice, and may leave it empty.
func NewPassphrase(prompt string) ([]byte, error) {
	p, err := passphraseFor(prompt)
	if err != nil || p.file != nil || len(p.words) == 0 {
		return p.words, err
	}
	again, err := askAtTerminal("The same again: ")
	if err == nil && !bytes.Equal(p.words, again) {
		err = errors.New("the two passphrases differ, so nothing was written")
	}
	return p.words, err
}

func passphraseFor(prompt string) (p passphrase, err error) {
	path := os.Getenv(PassphraseVariable)
	if path == "" {
		p.words, err = askAtTerminal(prompt)
		return p, err
	}
	var text []byte
	if p.file, err = bounded.ReadFile(path, keytext.MaxBytes); err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(encoding.Nop.NewDecoder()), p.file)
	}
	if p.words = firstLine(text); err == nil && len(p.words) == 0 {
		err = fmt.Errorf("the first line of %s is empty", path)
	}
	if err != nil {
		return passphrase{}, fmt.Errorf("%s: %w", PassphraseVariable, err)
	}
	return p, nil
}

func firstLine(text []byte) []byte {
	line, _, _ := bytes.Cut(bytes.TrimPrefix(text, []byte("\ufeff")), []byte("\n"))
	return bytes.TrimSuffix(line, []byte("\r"))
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
	fmt.Fprint(screen, prompt)
	typed, err := readTyped(tty)
	fmt.Fprint(screen, "\r\n")
	return typed, errors.Join(err, term.Restore(int(tty.Fd()), before))
}

// readTyped keeps every byte of a line, as OpenSSH does, where a line editor would pass over those that it
// does not know. It reads one at a time, so that what is typed ahead stays for the next question.
func readTyped(keyboard io.Reader) (line []byte, _ error) {
	const ctrlC, ctrlD, ctrlU, del = 0x03, 0x04, 0x15, 0x7f
	for key := make([]byte, 1); ; {
		if _, err := io.ReadFull(keyboard, key); err != nil || key[0] == ctrlC || key[0] == ctrlD {
			return nil, errors.New("no passphrase was given")
		}
		switch key[0] {
		case '\r', '\n':
			return line, nil
		case '\b', del:
			_, size := utf8.DecodeLastRune(line)
			line = line[:len(line)-size]
		case ctrlU:
			line = nil
		default:
			line = append(line, key[0])
		}
	}
}
