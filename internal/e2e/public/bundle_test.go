package public

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

func TestManyChangesAreSignedInOneAct(t *testing.T) {
	t.Parallel()
	const holdings = 300
	s, dir := site.FoundSmall(t), t.TempDir()
	c := s.Client()
	big, bigKey := s.Enrol(c, "BIG")
	_, buyerKey := s.Enrol(c, "BUYER")
	var allocations []*client.Change
	for i := range holdings {
		block := site.Block(fmt.Sprintf("10.%d.%d.0/24", 200+i/100, i%100*2))
		allocations = append(allocations, s.Draft(c, &entry.Transfer{From: entry.Pool, To: big, Range: block}, s.Registrar(), bigKey))
	}
	for _, result := range c.SubmitMany(t.Context(), allocations) {
		s.Check(result.Err)
	}
	for name, key := range map[string]*sig.PrivateKey{"big": bigKey, "buyer": buyerKey, "registrar": s.Registrar(), "t1": s.Trustees()[0], "t2": s.Trustees()[1], "t3": s.Trustees()[2]} {
		s.Check(sig.WriteKeyFile(filepath.Join(dir, name), key))
	}
	s.Check(os.WriteFile(filepath.Join(dir, "contract"), []byte("sold"), 0o600))
	run := func(status int, line string, words ...string) {
		t.Helper()
		cmd := s.Command(strings.Fields(line)...)
		cmd.Dir, cmd.Env = dir, append(cmd.Env, "CADASTRE_TRUST="+s.Trust)
		out, _ := cmd.CombinedOutput()
		for _, word := range append(words, "") {
			if cmd.ProcessState.ExitCode() != status || !strings.Contains(string(out), word) {
				t.Fatalf("%s: status %d, want %d and %q:\n%.3000s", line, cmd.ProcessState.ExitCode(), status, word, out)
			}
		}
	}

	// A sale of two blocks, among which a third change must not hide.
	run(0, "holder set BUYER country=KE --key buyer --key registrar")
	run(1, "transfer 10.200.0.0/24 10.200.1.0/24 --from BIG --to BUYER --out sale", "does not hold 10.200.1.0/24")
	run(0, "transfer 10.200.0.0/24 10.200.2.0/24 --from BIG --to BUYER --evidence contract --key big --out sale")
	run(0, "contact add BUYER big --roles edit --out backdoor")
	run(1, "change bundle sale sale --out twice", "it is there twice")
	run(0, "change bundle backdoor sale --out mixed")
	run(0, "change sign mixed --key buyer", "2 transfers of 512 IPv4 addresses", `"BIG", as of`, `"BUYER", as of`, "add contact", "1 other change")
	run(0, "change sign backdoor --key buyer", `"BUYER", as of`)
	run(0, "change show sale", `country   "KE"`)

	// A withdrawn bundle stays dead.
	run(0, "change withdraw sale --holder BIG --key big --out regret")
	run(0, "change submit regret", "Saved 2 of 2")
	run(2, "change submit sale --key buyer --key registrar", "Saved 0 of 2")

	// A closure is one order, which drops no more than its signers saw.
	run(0, "transfer --all --from BIG --to pool --drop-assignments --out closure", "300 transfers of 76,800 IPv4 addresses")
	s.Check(os.WriteFile(filepath.Join(dir, "copy"), site.Must(os.ReadFile(filepath.Join(dir, "closure"))), 0o600))
	run(0, "change sign closure --yes --key t1 --key t2")
	run(0, "change show closure", "warning on 300 transfers: an order needs 3 trustees")
	run(2, "change submit closure", "Saved 0 of 300")
	run(0, "change sign copy --yes --key t3")
	run(0, "record create 10.201.0.0/25 netname=LATE --key big")
	run(1, "change submit closure copy", "nothing was sent", "would drop 1 assignment")
	for range 2 {
		run(0, "change submit closure copy --drop-assignments --receipt receipts", "Saved 300 of 300")
	}
	if held, receipts := site.Must(c.Held(t.Context(), big)), site.Must(os.ReadDir(filepath.Join(dir, "receipts"))); len(held) > 0 || len(receipts) != holdings {
		t.Errorf("it still holds %v, and there are %d receipts", held, len(receipts))
	}
	s.StopReplicas()
	run(3, "change submit closure --timeout 1s")
}
