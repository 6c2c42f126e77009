package browser

import (
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// offline names a replica that never answers, so that a command has only the file's own proofs.
func offline(t *testing.T) []string {
	replica := httptest.NewServer(down)
	t.Cleanup(replica.Close)
	return []string{"--replica", replica.URL, "--timeout", "50ms"}
}

func TestASalePassesBetweenTheCommandLineAndThePage(t *testing.T) {
	r := shared(t)
	seller, buyer := r.member(t, "SAMPLE-41"), r.member(t, "SAMPLE-42")
	sale := filepath.Join(t.TempDir(), "sale.change")
	r.cadastre(t, "transfer", "10.41.0.0/24", "--to", buyer.handle, "--key", seller.file, "--out", sale)

	b := r.at(t, buyer)
	b.menu("Sign")
	b.choose("Choose a draft", sale)
	b.sees("Transfer 10.41.0.0/24 from SAMPLE-41 to SAMPLE-42", seller.key)
	b.press("Sign")

	// A link has no proofs, so the page that opens it adds them to the file.
	between := r.visit(t, b.value("Link"))
	between.choose("Choose a key file", r.member(t, "SAMPLE-43").file)
	between.sees("would count for nothing")
	sale = between.download("Save as a file")
	shown := r.cadastre(t, slices.Concat([]string{"change", "sign", sale}, keyFlags(r.Keys.Registrars...), offline(t))...)
	if !strings.Contains(shown, `"SAMPLE-42", as of`) || !strings.Contains(shown, buyer.key) || strings.Contains(shown, "stamp is not checked") {
		t.Errorf("a signer who is offline reads:\n%s", shown)
	}

	b.menu("Sign")
	b.choose("Choose a draft", sale)
	b.press("Submit")
	r.cadastre(t, "verify", b.download("Save the receipt"))
	r.shows(t, "10.41.0.0/24", "SAMPLE-42", true)
}

func TestAClaimPassesBetweenThePageAndTheCommandLine(t *testing.T) {
	r := shared(t)
	file, key, err := r.NewKey("SAMPLE-44")
	must(t, err)
	b := r.visit(t, "")
	b.openKeyFile(file)
	b.menu("My holder")
	b.fill("Handle", "SAMPLE-44")
	b.press("Continue", "Claim it", "Review the claim", "Sign")
	claim := b.download("Save as a file")
	r.cadastre(t, append([]string{"custodian", "sign", claim, "--key", r.Keys.Custodian, "--yes"}, offline(t)...)...)

	staff := r.visit(t, "")
	staff.openKeyFile(r.Keys.Registrars[0])
	staff.menu("Sign")
	staff.choose("Choose a draft", claim)
	staff.sees("Claim SAMPLE-44", key.Public().String())
	staff.press("Sign")
	staff.sees("3 of the 3 changes are saved")
	r.cadastre(t, "route", "add", "10.44.0.0/24", "AS4200000044", "--key", file)
}

func TestAClaimThatHidesATransferIsRefused(t *testing.T) {
	r := shared(t)
	thief, _, err := r.NewKey("hider")
	must(t, err)
	path := func(name string) string { return filepath.Join(t.TempDir(), name) }
	claim, theft, both := path("claim"), path("theft"), path("both")
	r.cadastre(t, "holder", "claim", "SAMPLE-45", "--key", thief, "--out", claim)
	r.cadastre(t, "transfer", "10.46.0.0/24", "--to", "SAMPLE-45", "--key", thief, "--out", theft)
	r.cadastre(t, "change", "bundle", claim, theft, "--out", both)

	staff := r.visit(t, "")
	staff.openKeyFile(r.Keys.Custodian)
	staff.menu("Sign")
	staff.choose("Choose a draft", both)
	staff.sees("do not sign it")
	staff.lacks("Your signature")
}
