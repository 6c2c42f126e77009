package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"golang.org/x/crypto/ssh"

	"meridian.example/cadastre/internal/crypto/keyfile/keytext"
)

func TestAFileOfSeveralPublicKeysNamesNone(t *testing.T) {
	line := func(seed byte) []byte {
		key, err := ssh.NewPublicKey(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize)).Public())
		if err != nil {
			t.Fatal(err)
		}
		return ssh.MarshalAuthorizedKey(key)
	}
	if _, err := keytext.Parse(slices.Concat(line(1), line(2))); err == nil {
		t.Error("the first of two keys was taken")
	}
	if _, err := keytext.Parse(slices.Concat(line(1), []byte("\r\n# a comment\r\n"))); err != nil {
		t.Error(err)
	}
}
