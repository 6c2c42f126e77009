package jobs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/testenv"
)

// The key was worked out with Python's hmac and OpenSSL. If this fails, every passkey has lost its key.
func TestAPasskeyAlwaysGivesTheSameKey(t *testing.T) {
	p := &page{scene: &scene{t: t}, calls: New(nil, nil).Calls()}
	output := make([]byte, 32)
	for i := range output {
		output[i] = byte(i)
	}
	const want = "20379017a196b2555d4e9b1a8b2c91643cf707a0b2233773fa80b181bfab028d"
	backup := do[NewKeyFile](p, "makeKeyFile", KeyFileRequest{Of: &Secret{PRF: output}})
	for _, secret := range []Secret{{PRF: output}, {File: backup.File.Data}} {
		if opened := do[OpenedKey](p, "openKey", secret); opened != (OpenedKey{Key: want}) {
			t.Errorf("the key is %v", opened)
		}
	}
	if input := do[PasskeyInput](p, "passkeyInput", nil).Input; string(input) != "cadastre/passkey/v1" {
		t.Errorf("the input is %q", input)
	}
	p.refuses("openKey", Secret{PRF: output[:31]}, "no secret of 32 bytes")
	p.refuses("openKey", Secret{File: []byte(want)}, "cannot be read")
}

func TestAProtectedKeyFileOpensHereAndInTheCommandLine(t *testing.T) {
	testenv.Slow(t)
	made, err := makeKeyFile(t.Context(), KeyFileRequest{Passphrase: "sésame"})
	must(t, err)
	if opened, err := openKey(t.Context(), Secret{File: made.File.Data}); opened != (OpenedKey{made.Key, true}) {
		t.Errorf("it opens as %v: %v", opened, err)
	}
	for passphrase, opens := range map[string]bool{"": false, "sesame": false, "sésame": true} {
		if _, err := (Secret{File: made.File.Data, Passphrase: passphrase}).key(); (err == nil) != opens {
			t.Errorf("with %q: %v", passphrase, err)
		}
	}
	file, passphrase := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "passphrase")
	must(t, errors.Join(os.WriteFile(file, made.File.Data, 0o600), os.WriteFile(passphrase, []byte("sésame\n"), 0o600)))
	t.Setenv(keyfile.PassphraseVariable, passphrase)
	if key, err := keyfile.ReadSecret(file); err != nil || key.Public().String() != made.Key {
		t.Errorf("the command line reads another key: %v", err)
	}
}

func TestATrusteesKeySignsNothing(t *testing.T) {
	s := newScene(t)
	shared, trustee := s.sale(), s.as("trustee-0")
	trustee.refuses("draftSale", SaleRequest{Asked: trustee.asked(), Range: "10.2.0.0/24", To: "ALICE"}, "trustee's key")
	draft := trustee.open(shared)
	trustee.review(draft)
	trustee.refuses("sign", trustee.signing(draft), "trustee's key")
}
