package formats

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

var write = flag.String("write", "", "write a new data set of this `name` under testdata")

const delegated = `2|example|20210101|4|00000000|20210101|+0000
example|NL|asn|64496|1|20200101|allocated|IMPORTED
example|ZZ|asn|64497|1||available|
example|NL|ipv4|192.0.2.0|256|20200101|allocated|IMPORTED
example|ZZ|ipv4|198.51.100.0|256||available|
`

// TestWrite takes a small registry through a sitting, a recovery and another sitting, and keeps its files.
func TestWrite(t *testing.T) {
	if *write == "" {
		t.Skip("writes a data set: run with -write NAME")
	}
	set, work := must(filepath.Abs(filepath.Join("testdata", *write))), t.TempDir()
	check(t, os.Mkdir(set, 0o755))
	for name, text := range map[string]string{
		"delegated": delegated, "dump": "as-set: AS-IMPORTED\nowner-as: AS64496\nmembers: AS64500\n# EOF\n", "details": "to be erased", "contract": contract,
	} {
		check(t, os.WriteFile(filepath.Join(work, name), []byte(text), 0o644))
	}
	c := must(cluster.Up(t.Context(), cluster.Options{
		Dir: filepath.Join(work, "cluster"), Replicas: 1, Witnesses: 3, Mirrors: 1, Imports: []string{filepath.Join(work, "delegated"), filepath.Join(work, "dump")},
	}))
	defer c.Down() //nolint:errcheck // the first call, below, is checked
	run := func(format string, args ...any) {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), must(c.Binary(t.Context())), strings.Fields(fmt.Sprintf(format, args...))...)
		cmd.Dir, cmd.Env = work, append(os.Environ(), "CADASTRE_TRUST="+c.Trust, "CADASTRE_MEMORY=memory")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", cmd, err, out)
		}
	}
	registrar, trustees := c.Keys.Registrars[0], c.Keys.Trustees
	sit := func(dir string, keys []string) {
		for i, key := range keys {
			run("trustee vouch --trust %s --key %s --dir %s-%d --yes", c.Trust, key, dir, i)
		}
	}
	run("import --out manifest delegated dump")
	for _, name := range []string{"member", "customer", "log", "registrar"} {
		run("key new %s.key", name)
	}
	run("enrol MEMBER --details details --key member.key --key %s", registrar)
	run("transfer 198.51.100.0/25 --to MEMBER --evidence contract --key member.key --key %s --receipt receipt", registrar)
	run("record create 198.51.100.0/28 netname=KEPT --key member.key")
	run("contact erase MEMBER member.key --key member.key")
	sit("before", trustees[:3])
	run("transfer 198.51.100.128/25 --to MEMBER --key member.key --key %s", registrar)
	run("record create 198.51.100.128/28 netname=UNDONE --key member.key")
	check(t, os.WriteFile(filepath.Join(work, "ruling.json"), fmt.Appendf(nil, `{"void": [{"index": %d}]}`, voided), 0o644))
	run("recover --dir audit --document-key %s --ruling ruling.json --log-key log.key --pool-key registrar.key --trustee-key %s",
		c.Keys.Operator, strings.Join(trustees[:3], " --trustee-key "))
	check(t, c.ReplaceReplicas(t.Context(), filepath.Join(work, "audit", "seed"), filepath.Join(work, "log.key")))
	run("notices --dir audit --out notices")
	run("holder set MEMBER country=NL --key member.key --key registrar.key")
	run("transfer 198.51.100.0/25 --to IMPORTED --drop-assignments --evidence contract --key member.key --out change")
	run("route add 198.51.100.0/25 AS64496 --key member.key")
	run("contact add MEMBER customer.key --roles edit --range %s --key member.key", customersRange)
	run("record create %s netname=CUSTOMER --key customer.key", customersRange)
	run("transfer AS64497 --to MEMBER --key member.key --key registrar.key")
	var paged strings.Builder
	for i := range 300 {
		fmt.Fprintf(&paged, " AS-%0190d", i)
	}
	for _, change := range []string{"replace AS64497:AS-PAGED AS64501" + paged.String(), "remove AS64497:AS-PAGED AS64501", "add AS64497:AS-ENDED AS64501", "replace AS64497:AS-ENDED none"} {
		run("route as-set %s --key member.key", change)
	}
	run("change bundle change --out bundle")
	run("dispute MEMBER --mine %d --key member.key --out dispute", allocated)
	run("lookup 198.51.100.1 --save answer")
	run("history 198.51.100.129 --save history")
	sit("after", trustees[:3])
	run("audit --dir audit --document-key %s", c.Keys.Operator)
	run("export --format jsonl --out exported --dir export")
	run("backup --key registrar.key --from %s --to backup", c.Replicas[0].Dir)
	check(t, c.Down())

	// The list of copies names this machine's directories and ports.
	a := must(archive.Open(c.Replicas[0].Dir, archive.Options{}))
	entries := must(a.Log.Read(0, int(a.Log.Size()), new(segment.Buffer)))
	check(t, errors.Join(a.SetCopies(nil), a.Close()))
	log := must(logstore.Open(filepath.Join(set, "sealed"), logstore.Options{}))
	check(t, errors.Join(log.Append(fillChunk(entries)), log.Seal(), log.MendHints(t.Context(), 0), log.Close()))

	keep := map[string]string{
		"trust": c.Trust, "replica": c.Replicas[0].Dir, "witness": c.Witnesses[0].Dir, "witness.key": c.Witnesses[0].Key,
		"trustee.key": trustees[0], "trustee.key.ledger": trustees[0] + ".ledger",
		"mirror/bases": filepath.Join(c.Mirrors[0].Dir, "bases"),
	}
	for _, name := range []string{"bases", "from-base", "unsigned-vouches"} {
		keep["sitting/"+name] = filepath.Join(work, "after-0", name)
	}
	for _, name := range strings.Fields(`manifest member.key receipt change answer history memory export backup notices bundle dispute
		audit/fence audit/record audit/answers audit/progress audit/findings.json audit/seals.json audit/certificate
		audit/bases-plan.json audit/compared-bases.json`) {
		keep[name] = filepath.Join(work, name)
	}
	for name, from := range keep {
		to := filepath.Join(set, name)
		if must(os.Stat(from)).IsDir() {
			check(t, os.CopyFS(to, os.DirFS(from)))
		} else {
			check(t, errors.Join(os.MkdirAll(filepath.Dir(to), 0o755), os.WriteFile(to, must(os.ReadFile(from)), 0o644)))
		}
	}
}

// fillChunk pads a short log until it has a chunk to seal and a tail.
func fillChunk(entries [][]byte) [][]byte {
	return append(entries, slices.Repeat([][]byte{[]byte("filler")}, segment.ChunkSize)...)
}
