package recovery_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/sig"
)

// A shell runs the real program against a scene.
type shell struct {
	*scene
	binary, trust string
}

func newShell(s *scene) *shell {
	sh := &shell{s, must(cluster.FindBinary(s.Context(), s.TempDir())), filepath.Join(s.TempDir(), "trust")}
	s.check(os.WriteFile(sh.trust, s.chain.Marshal(), 0o644))
	return sh
}

func (sh *shell) recoverArgs() []string {
	dir := sh.TempDir()
	keyFile := func(name string) string {
		path := filepath.Join(dir, name)
		sh.check(sig.WriteKeyFile(path, sh.Key(name)))
		return path
	}
	args := []string{"recover", "--json", "--trust", sh.trust, "--dir", sh.options.Dir, "--log-key", keyFile("new-log"), "--pool-key", keyFile("new-registrar")}
	for i := range history.TrusteeQuorum {
		args = append(args, "--trustee-key", keyFile(history.Name("trustee", i)))
	}
	for _, source := range sh.options.Sources.Locations {
		args = append(args, "--source", source)
	}
	return args
}

// run returns a command's exit status and its one JSON object.
func (sh *shell) run(program string, args ...string) (int, map[string]any) {
	sh.Helper()
	cmd := exec.CommandContext(sh.Context(), program, args...)
	out, _ := cmd.Output()
	var result map[string]any
	if err := json.Unmarshal(out, &result); err != nil {
		sh.Fatalf("%v printed %.300q", args, out)
	}
	return cmd.ProcessState.ExitCode(), result
}

// killAt kills a recovery as soon as it reports a step.
func (sh *shell) killAt(step string, args []string) {
	cmd := exec.CommandContext(sh.Context(), sh.binary, args...)
	progress := bufio.NewScanner(must(cmd.StderrPipe()))
	sh.check(cmd.Start())
	for progress.Scan() && !strings.Contains(progress.Text(), step) {
		if strings.HasPrefix(progress.Text(), "cadastre:") {
			sh.Errorf("on the way to %q: %s", step, progress.Text())
		}
	}
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
}

func TestTheProgramSurvivesFullDisksAndKillsAndItsCertificateVerifies(t *testing.T) {
	sh := newShell(start(t, history.Standard))
	args := sh.recoverArgs()

	setDown(true, sh.witnesses[24:]...)
	if status, result := sh.run(sh.binary, args...); status != 2 || result["status"] != "refused" || result["sources"] == nil {
		t.Fatalf("with 24 witnesses: status %d, %v", status, result)
	}
	setDown(false, sh.witnesses...)
	for _, step := range []string{"fencing", "head: ", "replayed"} {
		sh.killAt(step, args)
	}
	// A limit on the size of files makes real writes fail part of the way through.
	for _, blocks := range []int{0, 8, 64, 256} {
		limited := slices.Concat([]string{"-c", fmt.Sprintf(`ulimit -f %d; exec "$@"`, blocks), "sh", sh.binary}, args)
		if status, result := sh.run("sh", limited...); status != 1 || !strings.Contains(fmt.Sprint(result["error"]), "file too large") {
			t.Fatalf("with room for %d blocks: status %d, %v", blocks, status, result)
		}
	}
	for _, step := range []string{"record: ", "wrote the seed", "opening epoch", "fully cosigned"} {
		sh.killAt(step, args)
	}
	if status, result := sh.run(sh.binary, args...); status != 0 || result["status"] != "complete" || result["epoch"] != 2.0 || result["quarantined"] != float64(len(sh.Verdicts)) {
		t.Fatalf("status %d, %v", status, result)
	}
	sh.checkPlanted()

	path := sh.file(recovery.CertificateFile)
	verify := func(more ...string) (int, map[string]any) {
		return sh.run(sh.binary, append([]string{"verify", "--json", "--trust", sh.history.Trust(), path}, more...)...)
	}
	if status, result := verify(); status != 0 || !strings.Contains(fmt.Sprint(result["not_proven"]), "follow from the log") {
		t.Errorf("verify: status %d, %v", status, result)
	}
	if status, result := verify("--log", sh.history.Copy("replica0")); status != 0 || result["recomputed"] != true {
		t.Errorf("verify with the log: status %d, %v", status, result)
	}
	if status, result := verify("--log", sh.history.Copy("backup1")); status == 0 {
		t.Errorf("a rewritten log passed for the head: %v", result)
	}
	sh.check(os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte(`"dependent"`), []byte(`"superseded"`), 1), 0o644))
	if status, result := verify(); status == 0 {
		t.Errorf("a flipped verdict passed: %v", result)
	}
}
