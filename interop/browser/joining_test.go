package browser

import (
	"os"
	"strings"
	"testing"
)

func TestAPasskeyEnrolsAndTheRegistrarApproves(t *testing.T) {
	r := shared(t)
	b := newBrowser(t, r.page).withPasskeys().open("#/key")
	b.press("Make a new passkey")
	b.fill("Name of the passkey", "Example Networks")
	b.inspect("key")
	b.press("Make the passkey")
	key := b.value("Public key")
	b.inspect("key-open")

	b.press("Enrol or claim")
	b.fill("Organisation’s name", "Example Networks")
	b.fill("New handle", "EXAMPLE")
	b.fill("Country", "ZA")
	b.inspect("join")
	b.press("Review the enrolment", "Sign with my passkey")
	b.sees("Pass it on")
	link := b.value("Link")

	registrar := r.visit(t, link)
	registrar.sees("Example Networks", key, "To sign, open your key")
	registrar.inspect("review-without-key")
	registrar.choose("Choose a key file", r.Keys.Registrars[0])
	registrar.signs()
	r.shows(t, "EXAMPLE", key, true)

	// The same passkey gives the same key to a browser that has forgotten all, and so does its backup.
	evaluate[any](b, "localStorage.clear()")
	b.open("#/key")
	b.press("Use my passkey")
	if again := b.value("Public key"); again != key {
		t.Fatalf("the passkey gave %s, and then %s", key, again)
	}
	r.cadastre(t, "holder", "set", "EXAMPLE", "descr=Signed by the backup", "--key", private(t, b.download("Save a backup")))
}

func TestANewKeyFileClaimsAHolder(t *testing.T) {
	r := shared(t)
	const passphrase = "four words of nonsense"
	b := r.visit(t, "#/key")
	b.press("Make a new key file")
	b.fill("New passphrase", passphrase)
	b.fill("New passphrase again", passphrase+"!")
	b.press("Make the key file")
	b.sees("The two passphrases differ")
	b.fill("New passphrase again", passphrase)
	file := b.download("Make the key file")
	b.choose("Choose a key file", file)
	key := b.value("Public key")

	// A reload forgets the file, so signing asks for it again.
	b.open("#/mine")
	b.inspect("mine-choose")
	b.fill("Handle", "SAMPLE-4")
	b.press("Continue", "Claim it", "Review the claim")
	b.choose("Key file", r.Keys.Registrars[0])
	b.fill("Passphrase", passphrase)
	b.press("Sign")
	b.sees("That file is not the open key’s")
	b.inspect("review-claim")
	b.choose("Key file", file)
	b.fill("Passphrase", passphrase)
	b.press("Sign")
	claim := b.download("Save as a file")
	if stored := evaluate[string](b, "JSON.stringify([localStorage, sessionStorage])"); strings.Contains(stored, passphrase) || len(stored) > 300 {
		t.Errorf("the browser keeps more than a public key and a holder: %s", stored)
	}

	staff := r.visit(t, "")
	staff.openKeyFile(r.Keys.Registrars[0])
	staff.menu("Sign")
	staff.inspect("sign")
	staff.choose("Choose a draft", claim)
	staff.press("Sign")
	claim = staff.download("Save as a file")
	staff.menu("My key")
	staff.press("Close this key")
	staff.openKeyFile(r.Keys.Custodian)
	staff.menu("Sign")
	staff.choose("Choose a draft", claim)
	staff.press("Sign")
	staff.sees("Saved")

	r.shows(t, "SAMPLE-4", key, true)
	b.menu("My holder")
	b.sees("Your key", "Contacts")
	b.lacks("still looks after")
}

// private does what the command line asks of a key file that a browser saved.
func private(t *testing.T, file string) string {
	t.Helper()
	must(t, os.Chmod(file, 0o600))
	return file
}
