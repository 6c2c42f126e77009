package browser

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/sig"
)

func TestAMemberSeesAForgeryAndVerifiesItsRecovery(t *testing.T) {
	r := ownRegistry(t, cluster.Options{})
	m := r.member(t, "SAMPLE-20")
	r.cadastre(t, "route", "add", "10.20.0.0/24", "AS4200000020", "--key", m.file)
	kept := r.newestReceipt(t, m.handle)
	r.sit(t)
	must(t, r.ServePage(t.Context())) // as `cadastre-drill up` does
	r.page = r.Page.URL + "/"
	b := r.at(t, m)
	b.menu("Changes")
	b.sees("AS4200000020")
	b.unfold()
	b.sees("on the word of the trustees", "a contact of SAMPLE-20")
	b.press("I confirm these changes")
	b.isAt("Confirmed")

	mole := r.plantMole(t, m.handle)
	b.reload()
	b.sees("Since you confirmed", mole.String(), "NOT signed by any contact")
	b.lacks("AS4200000020")
	b.tick("This was not me*")
	b.sees("It is a key that is listed as this holder's, but that it had not added")
	b.lacks("Signed by a contact")
	b.inspect("dispute-forgery")
	b.lookUp(m.handle)
	b.sees(proven, mole.String())
	b.unfold()
	forged := b.download("Save this answer with its proof")

	moles := r.newestReceipt(t, m.handle)

	audit, notices := r.recover(t), t.TempDir()
	r.cadastre(t, "notices", "--dir", audit, "--out", notices)
	b.reload()
	b.sees("The registry has been recovered", proven)
	b.lacks(mole.String())
	b.menu("Changes")
	b.unfold()
	b.sees(mole.String(), "QUARANTINED")
	b.inspect("changes-recovered")
	b.press("Show everything")
	b.sees("AS4200000020")
	if n := strings.Count(b.text(), "Let a key sign for SAMPLE-20"); n != 1 {
		t.Errorf("the forgery is listed %d times:\n%s", n, b.text())
	}
	b.press("Dismiss")
	b.lacks("The registry has been recovered")
	b.reload()
	b.lacks("The registry has been recovered")

	certificate := filepath.Join(audit, "certificate")
	found, _ := filepath.Glob(filepath.Join(notices, m.handle+"*.notice"))
	if len(found) != 1 {
		t.Fatalf("the member's notices are %q", found)
	}
	stranger := r.visit(t, "#/verify") // whose page has the founding record alone
	stranger.choose("Choose a file to verify", moles)
	stranger.sees("This receipt is genuine, but a recovery undid what it shows", "Let a key sign for SAMPLE-20")
	stranger.inspect("verify-undone")
	stranger.choose("Choose a file to verify", kept)
	stranger.sees("This receipt is genuine", "Kept by a recovery")
	stranger.lacks(", but ")

	b.menu("Verify")
	for kind, file := range map[string]string{"certificate": certificate, "notice": found[0]} {
		b.choose("Choose a file to verify", file)
		b.sees("This " + kind + " is genuine")
		b.sees("the trustees signed", "That the verdicts")
		b.lacks("cadastre verify")
		b.inspect("verify-" + kind)
		genuine, err := os.ReadFile(file)
		must(t, err)
		b.choose("Choose a file to verify", writeFile(t, "altered", bytes.ReplaceAll(genuine, []byte("registry.example"), []byte("registry.exampla"))))
		b.sees("Do not rely on this file")
	}
	b.press("Judge it by a recovery’s certificate")
	b.choose("Certificates", certificate)
	b.choose("Choose a file to verify", forged)
	b.sees("a recovery undid what it shows", "QUARANTINED")
	b.verify(certificate)
	b.sees("This certificate is genuine", "#vouches")
	b.lacks("may not stand")
	r.recover(t)
	b.verify(certificate)
	b.sees("may not stand", "supersedes this one")
	if must(t, r.Down()); r.Running(r.Page) {
		t.Error("the page outlives its cluster")
	}
}

func (b *tab) unfold() {
	b.t.Helper()
	evaluate[bool](b, `document.querySelectorAll("details").forEach((d) => (d.open = true)) ?? true`)
}

// newestReceipt returns the file of a receipt for a holder's latest change.
func (r *registry) newestReceipt(t *testing.T, handle string) string {
	t.Helper()
	chain, err := r.Chain()
	must(t, err)
	c, err := client.New(chain, client.Options{Dir: t.TempDir(), Timeout: patience})
	must(t, err)
	defer c.Close()
	subject, err := c.Subject(t.Context(), handle)
	must(t, err)
	h, err := c.History(t.Context(), subject, history.Newest, 1)
	must(t, err)
	receipt, err := c.Entry(t.Context(), h.Items[0].Index)
	must(t, err)
	return writeFile(t, "receipt", receipt.Marshal())
}

// sit has a quorum of trustees vouch for all that is saved.
func (r *registry) sit(t *testing.T) {
	t.Helper()
	status, err := r.Replicas[0].Status(t.Context())
	must(t, err)
	for mirror.AwaitSaved(t.Context(), r.Mirrors[0].URL, status.Checkpoint.Size) != nil {
		must(t, t.Context().Err())
	}
	for _, key := range r.Keys.Trustees[:3] {
		r.cadastre(t, "trustee", "vouch", "--yes", "--trust", r.Trust, "--key", key, "--dir", t.TempDir())
	}
}

// plantMole has an intruder with the log key give a holder a contact.
func (r *registry) plantMole(t *testing.T, handle string) sig.PublicKey {
	t.Helper()
	var found struct {
		Answer struct{ Holder struct{ ID entry.HolderID } }
	}
	must(t, json.Unmarshal([]byte(r.cadastre(t, "lookup", handle, "--json")), &found))
	must(t, r.Stop(r.Replicas...))
	chain, chainErr := r.Chain()
	logKey, keyErr := sig.ReadKeyFile(r.Keys.Log)
	must(t, errors.Join(chainErr, keyErr))
	in, err := intruder.Break(r.Replicas[0].Dir, chain, logKey)
	must(t, err)
	mole := sig.GenerateKey()
	in.AddMole(found.Answer.Holder.ID, mole.Public(), []*sig.PrivateKey{mole})
	signed, err := in.Seal()
	must(t, err)
	_, err = in.CosignEverywhere(t.Context(), signed)
	must(t, errors.Join(err, in.Close()))
	must(t, r.Up(t.Context()))
	return mole.Public()
}

// recover returns the recovery's directory, once the new epoch serves.
func (r *registry) recover(t *testing.T) string {
	t.Helper()
	must(t, r.Stop(r.Replicas...))
	dir := filepath.Join(t.TempDir(), "audit")
	logKey, _, logErr := r.NewKey("log-" + rand.Text())
	poolKey, _, poolErr := r.NewKey("registrar-" + rand.Text())
	must(t, errors.Join(logErr, poolErr))
	arguments := []string{"recover", "--trust", r.Trust, "--dir", dir, "--log-key", logKey, "--pool-key", poolKey, "--source", r.Replicas[0].Dir}
	for _, key := range r.Keys.Trustees[:3] {
		arguments = append(arguments, "--trustee-key", key)
	}
	r.cadastre(t, arguments...)
	must(t, r.ReplaceReplicas(t.Context(), filepath.Join(dir, workdir.SeedDir), logKey))
	must(t, r.WaitServing(t.Context()))
	return dir
}
