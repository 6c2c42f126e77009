package runbook

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// roster writes that of the founding, with the recovery's keys and these replacements.
func (r *rehearsal) roster(edits ...string) string {
	logKey, registrar := site.Must(sig.ReadKeyFile(r.NewLogKey)), site.Must(sig.ReadKeyFile(r.NewPoolKey))
	edits = append(edits, r.LogKey.Public().String(), logKey.Public().String())
	text := strings.NewReplacer(edits...).Replace(found.PresentRoster(r.Founding)) + fmt.Sprintln("registrar", registrar.Public())
	r.Check(os.WriteFile(r.path("next-roster"), []byte(text), 0o644))
	return r.path("next-roster")
}

func (r *rehearsal) withRoster(roster string, more ...string) []string {
	args := r.RecoverArgs(append(more, "--roster", roster)...)
	at := slices.Index(args, "--pool-key")
	return slices.Delete(args, at, at+2)
}

func TestABadKeyURLOrRulingIsRefusedBeforeTheFence(t *testing.T) {
	r := small(t)
	var voids []string
	for i := range 450_000 {
		voids = append(voids, fmt.Sprintf(`{"index":%d}`, i))
	}
	for words, flags := range map[string][]string{
		"password":            {"--replica", "http://ops:secret@127.0.0.1:7400"},
		"listen on":           {"--replica", "http://0.0.0.0:7400"},
		"ports run":           {"--replica", "http://127.0.0.1:74000"},
		"registrar's new key": {"--pool-key", "02" + strings.Repeat("00", 31)},
		"have the same key":   {"--pool-key", r.Keys.Trustees[4]},
		"ruling is too long":  {"--ruling", r.Ruling(`{"void":[` + strings.Join(voids, ",") + "]}")},
	} {
		out, status := r.Text(r.apart(flags...)...)
		if status != 1 || !strings.Contains(out, words) || strings.Contains(out, "secret") || r.has("fence") {
			t.Errorf("want a refusal about %q, and got status %d: %.300s", words, status, out)
		}
	}
}

func TestAFormerRegistrarsKeyDoesNotComeBack(t *testing.T) {
	r := small(t)
	clerk := sig.GenerateKey()
	site.Must(r.Client().Do(t.Context(), &entry.AddContact{Holder: entry.Pool, Contact: entry.Contact{Key: clerk.Public(), Roles: entry.AllRoles}}, site.Keys{r.Registrar()}))
	r.Recover(0)
	r.NewAttempt("second")
	r.says(1, "the registrar's before", r.RecoverArgs("--pool-key", clerk.Public().String())...)
	r.Recover(0)
}

func TestASecondRecoveryWithTheFoundingTrustFileGoesByTheNewestEpoch(t *testing.T) {
	r := small(t)
	r.Recover(0, "--replica", "http://127.0.0.1:1", "--pool-key", sig.GenerateKey().Public().String(), "--pool-key", sig.GenerateKey().Public().String())
	r.NewAttempt("second")
	r.says(1, "printed for epoch 1", r.withRoster(r.roster())...)
	r.JSON(0, r.withNewKeys(r.path("keys-3"))...)
	if got := len(r.record().Pool.Contacts); got != 3 {
		t.Fatalf("the registrar had 3 keys, and has %d", got)
	}
}

func TestThePublicTrustFileKeepsTheAddresses(t *testing.T) {
	r := small(t)
	mirror := r.Founding.Current().Config.Mirrors.Members[0]
	moved := trust.Addresses{Replicas: []string{"https://127.0.0.1:1"}, Cosigners: map[string]string{mirror.Name: mirror.URL}}
	r.Trust = r.path("moved.trust")
	r.Check(os.WriteFile(r.Trust, r.Founding.WithAddresses(moved).Marshal(), 0o644))
	published := func() trust.Addresses {
		return site.Must(trust.Parse(site.Must(os.ReadFile(r.file("public.trust"))))).Addresses()
	}
	r.says(0, "--tls-cert", r.withNewKeys(r.path("keys-2"))...)
	if got := published(); !slices.Equal(got.Replicas, moved.Replicas) || got.Cosigners[mirror.Name] != mirror.URL {
		t.Errorf("it has the addresses %v", got)
	}
	r.Recover(0, "--replica", "https://127.0.0.1:2")
	if got := published(); len(got.Replicas) > 0 || got.Cosigners[mirror.Name] != mirror.URL {
		t.Errorf("with new replicas, it has the addresses %v", got)
	}
}

func TestAStolenTrusteeKeyIsLeftOffTheMembersOrder(t *testing.T) {
	r := small(t)
	stolen := site.Must(sig.ReadKeyFile(r.Keys.Trustees[0])).Public()
	roster := r.roster(stolen.String(), sig.GenerateKey().Public().String())
	ruling := r.Ruling(fmt.Sprintf(`{"stolen":[{"key":"%s","from":1,"unused":true}]}`, stolen))
	r.JSON(0, r.withRoster(roster, append(r.memberKey(), "--ruling", ruling, "--trustee-key", r.Keys.Trustees[3])...)...)
	if signers := r.orderSigners(); len(signers) != 3 || slices.Contains(signers, stolen) {
		t.Fatalf("the order is signed by %v, and %s is stolen", signers, stolen)
	}
}

func TestAnUpkeepWithAWrongRosterFencesNothing(t *testing.T) {
	r := small(t)
	replica := site.Must(sig.ReadKeyFile(r.Replicas[0].Key)).Public().String() + "@" + r.Replicas[0].Peer
	config := r.Founding.Current().Config
	upkeep := func(status int, words string, edits ...string) {
		t.Helper()
		dir := t.TempDir()
		roster := filepath.Join(dir, "roster")
		r.Check(os.WriteFile(roster, []byte(strings.NewReplacer(edits...).Replace(found.PresentRoster(r.Founding))), 0o644))
		args := []string{"operator", "upkeep", "--trust", r.Trust, "--dir", dir, "--roster", roster, "--key", r.Keys.Operator, "--replica", replica}
		for _, key := range r.Keys.Trustees[:3] {
			args = append(args, "--trustee-key", key)
		}
		r.says(status, words, args...)
		if _, err := os.Stat(filepath.Join(dir, "fence")); status != 0 && err == nil {
			t.Fatal("a fence was drafted")
		}
	}
	last, witness := config.Trustees[4].Key.String(), config.Witnesses.Members[0]
	upkeep(1, "have the same key", last, r.Registrar().Public().String())
	upkeep(1, "keeps no copy", "witness "+witness.Name+" ", "mirror "+witness.Name+" ", "mirror-quorum 2", "mirror-quorum 4")

	// An address that the trust file has must not hide a mistyped URL in the roster.
	r.Trust = r.path("moved.trust")
	r.Check(os.WriteFile(r.Trust, r.Founding.WithAddresses(trust.Addresses{Cosigners: map[string]string{witness.Name: witness.URL}}).Marshal(), 0o644))
	upkeep(1, "correct their keys and URLs", witness.URL+"\n", witness.URL+"/mistyped\n", "witness-quorum 3", "witness-quorum 4")

	upkeep(0, "Epoch 2 is open", last, sig.GenerateKey().Public().String())
	upkeep(1, "printed for epoch 1", "witness-quorum 3", "witness-quorum 4")
	upkeep(1, "was retired after epoch 1", "epoch 1\n", "")
}
