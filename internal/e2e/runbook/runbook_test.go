package runbook

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/sig"
)

func TestMain(m *testing.M) { site.Main(m) }

type rehearsal struct {
	*site.Site
	drillProgram string
	// logKey and registrar are the files of the keys now in use.
	logKey, registrar string
	robberies         []string
}

func (r *rehearsal) path(name string) string { return filepath.Join(r.Dir, name) }

// drill runs cadastre-drill, and fails unless it exits with this status.
func (r *rehearsal) drill(status int, args ...string) string {
	r.Helper()
	cmd := exec.CommandContext(r.Context(), r.drillProgram, args...)
	out, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != status {
		r.Fatalf("%v: status %d, want %d\n%s", args, cmd.ProcessState.ExitCode(), status, out)
	}
	return string(out)
}

// says runs cadastre, and fails unless it exits with this status and prints these words.
func (r *rehearsal) says(status int, words string, args ...string) {
	r.Helper()
	if out, got := r.Text(args...); got != status || !strings.Contains(out, words) {
		r.Fatalf("%v: status %d, want %d and %q\n%s", args, got, status, words, out)
	}
}

// signApart runs a command that waits for the fence and then the record in dir,
// while three trustees each sign a copy.
func (r *rehearsal) signApart(dir, trust string, args ...string) {
	r.Helper()
	var signed []string
	for _, statement := range []string{"fence", "record"} {
		r.JSON(3, slices.Concat(args, signed)...)
		signed = nil
		for _, key := range r.Keys.Trustees[:3] {
			mailed := filepath.Join(r.TempDir(), statement)
			r.JSON(0, "trustee", "sign", filepath.Join(dir, statement), "--trust", filepath.Join(dir, trust), "--key", key, "--out", mailed, "--yes")
			signed = append(signed, "--signed", mailed)
		}
	}
	r.JSON(0, slices.Concat(args, signed)...)
}

func (r *rehearsal) rotateLogKey() {
	key, replica := sig.GenerateKey(), r.Replicas[0]
	r.logKey = r.NextLogKey()
	r.Check(sig.WriteKeyFile(r.logKey, key))
	address := site.Must(sig.ReadKeyFile(replica.Key)).Public().String() + "@" + replica.Peer
	r.signApart(r.path("change"), "trust", "operator", "upkeep", "--trust", r.Trust, "--dir", r.path("change"),
		"--log-key", key.Public().String(), "--key", r.Keys.Operator, "--replica", address)
}

// monitor returns once the monitor is following. Its result waits for the alarm.
func (r *rehearsal) monitor() func() findings.Alarm {
	var stdout bytes.Buffer
	cmd := r.Command("audit", "--follow", "--trust", r.Trust, "--dir", r.AuditDir, "--json")
	cmd.Stdout = &stdout
	stderr := site.Must(cmd.StderrPipe())
	r.Check(cmd.Start())
	r.Cleanup(func() { _ = cmd.Wait() })
	for lines := bufio.NewScanner(stderr); !strings.Contains(lines.Text(), "all is well"); {
		if last := lines.Text(); !lines.Scan() {
			r.Fatal("the monitor stopped:", last)
		}
	}
	return func() findings.Alarm {
		_, _ = io.Copy(io.Discard, stderr)
		var result struct{ Alarm findings.Alarm }
		if err := errors.Join(cmd.Wait(), json.Unmarshal(stdout.Bytes(), &result)); cmd.ProcessState.ExitCode() != 4 {
			r.Fatal("no alarm:", err)
		}
		return result.Alarm
	}
}

func (r *rehearsal) rob() *intruder.Loot {
	file := r.path(fmt.Sprint("robbery-", len(r.robberies)))
	r.StopReplicas()
	args := []string{"rob", "--out", file, "--trust", r.Trust, "--replica-dir", r.Replicas[0].Dir, "--registrar-key", r.registrar, "--victims", "2"}
	if out := r.drill(1, append(args, "--log-key", r.registrar)...); !strings.Contains(out, "--log-key") {
		r.Fatal("without the log key:", out)
	}
	r.drill(0, append(args, "--log-key", r.logKey)...)
	r.StartReplicas()
	r.robberies = append(r.robberies, "--robbery", file)
	return site.Must(intruder.ParseLoot(site.Must(os.ReadFile(file))))
}

// recover runs steps 1, 3 and 4 of the runbook, with new keys.
func (r *rehearsal) recover(epoch int) {
	dir := r.AuditDir
	r.NewAttempt(fmt.Sprint("epoch-", epoch))
	r.AuditDir, r.logKey, r.registrar = dir, r.NewLogKey, r.NewPoolKey
	r.StopReplicas()
	common := []string{"--trust", r.Trust, "--dir", dir, "--source", r.Replicas[0].Dir}
	var looked struct{ Resumed uint64 }
	r.Check(json.Unmarshal(r.JSON(4, append([]string{"audit"}, common...)...).All, &looked))
	if looked.Resumed == 0 {
		r.Error("the monitor's progress was not used")
	}
	r.signApart(dir, "fenced.trust", append([]string{"recover", "--log-key", r.logKey, "--pool-key", r.registrar}, common...)...)
	r.Check(r.ReplaceReplicas(r.Context(), r.Seed(), r.logKey))
	r.Check(r.Wait(r.Context(), r.Replicas...))
	r.Check(r.WaitServing(r.Context()))
}

func TestAnImportedRegistryIsRobbedAndRecoveredTwiceInTheMonitorsDirectory(t *testing.T) {
	dump := filepath.Join(t.TempDir(), "delegated")
	rows := "2.3|example|20260101|6|19900101|20260101|+0000\n"
	for i := range 6 {
		rows += fmt.Sprintf("example|BR|ipv4|10.%d.0.0|65536|20200101|allocated|MEMBER-%d\n", i, i/2)
	}
	if err := os.WriteFile(dump, []byte(rows), 0o644); err != nil {
		t.Fatal(err)
	}
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5, Imports: []string{dump}})
	r := &rehearsal{Site: s, drillProgram: filepath.Join(t.TempDir(), "cadastre-drill"), registrar: s.Keys.Registrars[0]}
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", r.drillProgram, "meridian.example/cadastre/cmd/cadastre-drill").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	r.rotateLogKey()
	certificate, findings := filepath.Join(r.AuditDir, "certificate"), map[string][]byte{}
	for epoch := 3; epoch <= 4; epoch++ {
		alarm := r.monitor()
		loot := r.rob()
		if got := alarm(); got.Index != loot.Verdicts[0].Index {
			t.Fatalf("the alarm is %+v, and the first forgery is entry %d", got, loot.Verdicts[0].Index)
		}
		stolen, answer, honest := loot.Stolen[0], r.path("answer"), r.path(fmt.Sprint("receipt-", epoch))
		r.says(0, loot.Thief, "lookup", stolen.Range.String(), "--trust", r.Trust, "--save", answer)
		r.JSON(0, "pool", "add", fmt.Sprintf("198.51.%d.0/24", epoch), "--trust", r.Trust, "--key", r.registrar, "--receipt", honest)

		r.recover(epoch)
		compare := []string{"compare", "--trust", r.Trust, "--dir", r.AuditDir}
		r.drill(0, slices.Concat(compare, r.robberies)...)
		if epoch == 4 {
			r.drill(1, slices.Concat(compare, r.robberies[:2])...) // verdicts that nobody planted are wrong
		}
		r.says(0, stolen.Handle, "lookup", stolen.Range.String(), "--trust", r.Trust)
		r.says(0, "Kept", "verify", "--trust", r.Trust, "--certificate", certificate, honest)
		r.says(4, "QUARANTINED", "verify", "--trust", r.Trust, "--certificate", certificate, answer)
		if !r.Verify(0, "--log", r.Mirrors[0].URL).Recomputed {
			t.Fatal("an outsider could not recompute it")
		}
		findings[fmt.Sprint("epoch-", epoch)] = site.Must(os.ReadFile(filepath.Join(r.AuditDir, workdir.FindingsFile)))
	}
	// With every list of the first recovery's verdicts lost, they are worked out again, across the upkeep.
	r.Check(r.Stop(r.Mirrors[0]))
	bare := r.Clone(r.Mirrors[0].Dir)
	for _, list := range site.Must(filepath.Glob(filepath.Join(bare, "quarantine*"))) {
		r.Check(os.Remove(list))
	}
	r.Verify(0, "--log", bare)
	r.monitor()
	for dir, want := range findings {
		if !bytes.Equal(site.Must(os.ReadFile(filepath.Join(r.AuditDir, dir, workdir.FindingsFile))), want) {
			t.Errorf("the findings in %s are not the incident's", dir)
		}
		r.says(0, "MEMBER-0", "explain", "--dir", filepath.Join(r.AuditDir, dir), "10.0.0.0/16")
	}
}
