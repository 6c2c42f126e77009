package incidents

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/cluster/clustertest"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

var binary string

func TestMain(m *testing.M) { clustertest.Main(m, &binary) }

// A site is a registry of one replica, 7 witnesses with a quorum of 5, and 3
// mirrors. Its replica has just been stopped by an intruder.
type site struct {
	*testing.T
	*cluster.Cluster
	chain  *trust.Chain
	logKey *sig.PrivateKey
	// disk is the replica's, and saved the last checkpoint in it.
	disk  string
	saved checkpoint.Tree
	// dir is the recovery's, and newLogKey the file of its log key.
	dir, newLogKey, newPoolKey string
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *site) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func breakIn(t *testing.T) *site {
	t.Parallel()
	c, err := cluster.Up(t.Context(), cluster.Options{Dir: t.TempDir(), Binary: binary, Replicas: 1, Witnesses: 7, Quorum: 5})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Kill(c.Nodes()...) })
	s := &site{T: t, Cluster: c, chain: must(c.Chain()), logKey: must(sig.ReadKeyFile(c.Keys.Log)), disk: c.Replicas[0].Dir}
	s.check(c.Stop(c.Replicas...))
	s.saved = s.forge(s.disk, true, func(*intruder.Intruder) {}).Tree
	s.newAttempt("first")
	return s
}

func (s *site) newAttempt(name string) {
	var errs [2]error
	s.dir = filepath.Join(s.TempDir(), "audit")
	s.newLogKey, _, errs[0] = s.NewKey(name + "-log")
	s.newPoolKey, _, errs[1] = s.NewKey(name + "-registrar")
	s.check(errs[0])
	s.check(errs[1])
}

// forge adds a sealed batch to an archive, and has it cosigned or not.
func (s *site) forge(dir string, cosign bool, batch func(*intruder.Intruder)) *checkpoint.Signed {
	in := must(intruder.Break(dir, s.chain, s.logKey))
	defer func() { s.check(in.Close()) }()
	batch(in)
	signed := must(in.Seal())
	if cosign {
		must(in.Cosign(s.Context(), signed))
	}
	return signed
}

func (s *site) clone(dir string) string {
	to := s.TempDir()
	s.check(archive.Clone(dir, to))
	return to
}

// branch leads some witnesses down a branch of n junk entries. It returns the only
// copy of the branch, and its checkpoint with their cosignatures.
func (s *site) branch(n int, witnesses ...int) (string, *checkpoint.Signed) {
	dir := s.clone(s.disk)
	signed := s.forge(dir, false, func(in *intruder.Intruder) { s.check(in.Raw(slices.Repeat([][]byte{[]byte(dir)}, n)...)) })
	return dir, s.show(dir, signed, witnesses...)
}

// show has some witnesses cosign a checkpoint of the archive in dir.
func (s *site) show(dir string, signed *checkpoint.Signed, witnesses ...int) *checkpoint.Signed {
	a, client := must(archive.Open(dir, archive.Options{})), cosign.NewClient(nil)
	defer func() { client.Close(); s.check(a.Close()) }()
	bare := signed
	for _, i := range witnesses {
		w := s.chain.Current().Config.Witnesses.Members[i]
		// A slow witness missed the last round, or may yet get it between these two calls.
		add := func() (checkpoint.Signature, error) {
			old := uint64(0)
			if recent := must(client.Status(s.Context(), w, s.chain)).Recent; len(recent) > 0 {
				old = recent[len(recent)-1].Size
			}
			return client.AddCheckpoint(s.Context(), w, gate.Request{Old: old, Proof: must(a.Log.ProveConsistency(old, bare.Size)), Signed: bare})
		}
		line, err := add()
		if err != nil {
			line = must(add())
		}
		signed = signed.With(line)
	}
	return signed
}

// A reply is what a command printed under --json.
type reply struct {
	Status, Error string
	Refusal       audit.Refusal
	Head          checkpoint.Tree
	Quarantined   int
	Unlisted      int
	GivesUp       bool     `json:"gives_up"`
	NotProven     []string `json:"not_proven"`
	Recomputed    bool
	Changes       json.RawMessage

	all []byte
}

func (s *site) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.Context(), binary, args...)
	cmd.Env = append(os.Environ(), "CADASTRE_MEMORY="+filepath.Join(s.Dir, "memory"))
	return cmd
}

// run runs cadastre, and fails unless it exits with this status.
func (s *site) run(status int, args ...string) (r reply) {
	s.Helper()
	var stdout, stderr bytes.Buffer
	cmd := s.command(append(args, "--json")...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	start := time.Now()
	_ = cmd.Run()
	peak, _ := machine.Usage(cmd.ProcessState)
	s.Logf("%s: %.1f s, %.1f s of CPU, %d MiB", args[0], time.Since(start).Seconds(), (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds(), peak>>20)
	if err := json.Unmarshal(stdout.Bytes(), &r); err != nil || cmd.ProcessState.ExitCode() != status {
		s.Fatalf("%v: status %d, want %d; %v\n%.2000s\n%s", args, cmd.ProcessState.ExitCode(), status, err, &stdout, &stderr)
	}
	if r.all = stdout.Bytes(); r.Error != "" {
		s.Log(r.Error)
	}
	return r
}

func (s *site) recoverArgs(more ...string) []string {
	args := []string{"recover", "--trust", s.Trust, "--dir", s.dir, "--log-key", s.newLogKey, "--pool-key", s.newPoolKey}
	for _, key := range s.Keys.Trustees[:3] {
		args = append(args, "--trustee-key", key)
	}
	return append(args, more...)
}

func (s *site) recover(status int, more ...string) reply {
	s.Helper()
	return s.run(status, s.recoverArgs(more...)...)
}

// refused fails unless a recovery is refused for this cause, with these words.
func (s *site) refused(cause audit.Cause, words []string, more ...string) audit.Refusal {
	s.Helper()
	r := s.recover(2, more...)
	if r.Status != "refused" || r.Refusal.Cause != cause || slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(r.Error, w) }) {
		s.Fatalf("want %s and %q, got %s: %s", cause, words, r.Refusal.Cause, r.Error)
	}
	return r.Refusal
}

// giveUp makes a ruling as the refusal says to: from the text of the findings.
func (s *site) giveUp() string {
	var findings struct {
		Refusal struct {
			GiveUp json.RawMessage `json:"give_up"`
		}
	}
	s.check(json.Unmarshal(must(os.ReadFile(filepath.Join(s.dir, audit.FindingsFile))), &findings))
	return s.ruling(`{"give_up": ` + string(findings.Refusal.GiveUp) + "}\n")
}

func (s *site) ruling(text string) string {
	path := filepath.Join(s.TempDir(), "ruling.json")
	s.check(os.WriteFile(path, []byte(text), 0o644))
	return path
}

func (s *site) verify(status int, more ...string) reply {
	s.Helper()
	return s.run(status, append([]string{"verify", "--trust", s.Trust, filepath.Join(s.dir, "certificate")}, more...)...)
}

func (s *site) seed() string { return filepath.Join(s.dir, audit.SeedDir) }

// serve starts a replica from the seed, and has it save a change.
func (s *site) serve() {
	s.Helper()
	s.check(s.ReplaceReplicas(s.Context(), s.seed(), s.newLogKey))
	s.check(s.Wait(s.Context(), s.Replicas...))
	s.check(s.WaitServing(s.Context()))
	s.run(0, "pool", "add", "203.0.113.0/24", "--trust", s.Trust, "--key", s.newPoolKey)
}
