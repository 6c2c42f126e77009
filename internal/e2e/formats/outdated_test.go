package formats

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestOneUpkeepGivesAnOutdatedRegistryItsWritesBack(t *testing.T) {
	eachOutdated(t, func(r *outdated) {
		r.checkKeptAll()
		r.checkRefusesWrites()
		upkeep := fmt.Sprintf("operator upkeep --dir upkeep --trustee-key trustee.key --key %s --replica %s@%s",
			r.Keys.Operator, r.publicKey("replica"), r.Replicas[0].Peer)
		if len(r.Mirrors) > 0 {
			r.run(upkeep + " --newest-rules")
		} else {
			r.run(upkeep + " --roster " + r.addMirror())
		}
		r.Trust = filepath.Join(r.files, "upkeep", "trust")
		r.checkKeptAll()
		r.run("change submit late-change") // which the open round may have saved already
		r.checkTakesWrites()
	})
}

func TestARecoveryGivesAnOutdatedRegistryItsWritesBack(t *testing.T) {
	eachOutdated(t, func(r *outdated) {
		check(r, r.Stop(r.Replicas...))
		recovery := "recover --dir recovery --trustee-key trustee.key --log-key new-log.key --source replica"
		r.run("key new new-registrar.key")
		r.run("key new new-log.key")
		if len(r.Mirrors) > 0 {
			r.run(recovery + " --pool-key new-registrar.key")
		} else {
			if _, errs, err := r.try(recovery + " --pool-key new-registrar.key"); err == nil || !strings.Contains(errs, "no mirror is listed") {
				r.Fatalf("with no mirror: %v\n%s", err, errs)
			}
			if _, err := os.Stat(filepath.Join(r.files, "recovery", "fence")); err == nil {
				r.Fatal("a fence was drafted, though no record could follow")
			}
			r.run(recovery + " --roster " + r.addMirror(r.publicKey("log"), r.publicKey("new-log")+"\nregistrar "+r.publicKey("new-registrar")))
		}
		r.run("trust add " + r.Trust + " recovery/record")
		check(r, r.ReplaceReplicas(r.Context(), filepath.Join(r.files, "recovery", "seed"), filepath.Join(r.files, "new-log.key")))
		check(r, r.WaitServing(r.Context()))
		r.checkKeptAll()
		r.checkTakesWrites()
	})
}

// An outdated is a registry of an earlier release, whose nodes now run this one.
type outdated struct {
	*testing.T
	*cluster.Cluster
	files string
}

// quickSets are of an epoch of the old kind, of one with no mirrors, and of old rules alone.
var quickSets = map[string]bool{"v0.7.0-unmirrored": true, "v0.14.0-no-mirrors": true, "v0.11.0-unwitnessed": true}

func eachOutdated(t *testing.T, scene func(*outdated)) {
	for _, path := range must(filepath.Glob("testdata/outdated/*.zip")) {
		name, path := strings.TrimSuffix(filepath.Base(path), ".zip"), must(filepath.Abs(path))
		t.Run(name, func(t *testing.T) {
			if !quickSets[name] {
				testenv.Slow(t)
			}
			t.Parallel()
			scene(startOutdated(t, path))
		})
	}
}

func startOutdated(t *testing.T, set string) *outdated {
	files, packed := t.TempDir(), must(zip.OpenReader(set))
	defer packed.Close()
	check(t, os.CopyFS(files, packed))
	key := func(name string) *sig.PrivateKey {
		path := filepath.Join(files, name+".key")
		check(t, os.Chmod(path, 0o600))
		return must(sig.ReadKeyFile(path))
	}
	from := cluster.Existing{
		Chain: must(trust.Parse(must(os.ReadFile(filepath.Join(files, "trust"))))), LogKey: key("log"),
		Trustees: []*sig.PrivateKey{key("trustee")}, Registrars: []*sig.PrivateKey{key("registrar")},
		ReplicaDirs: []string{filepath.Join(files, "replica")},
	}
	key("member")
	for _, w := range from.Chain.Current().Config.Witnesses.Members {
		from.Witnesses, from.WitnessDirs = append(from.Witnesses, key(w.Name)), append(from.WitnessDirs, filepath.Join(files, w.Name))
	}
	for _, m := range from.Chain.Current().Config.Mirrors.Members {
		from.Mirrors, from.MirrorDirs = append(from.Mirrors, key(m.Name)), append(from.MirrorDirs, filepath.Join(files, m.Name))
	}
	c := must(cluster.Adopt(cluster.Options{Dir: t.TempDir(), Binary: binary, Replicas: 1}, from))
	key("replica")
	c.Replicas[0].Key = filepath.Join(files, "replica.key")
	t.Cleanup(func() { check(t, c.Kill(c.Nodes()...)) })
	check(t, c.Start(t.Context(), c.Nodes()...))
	check(t, c.Wait(t.Context(), c.Nodes()...))
	return &outdated{t, c, files}
}

// try runs a command among the set's files, and returns its two outputs.
func (r *outdated) try(line string) (stdout, stderr string, _ error) {
	var out, errs bytes.Buffer
	cmd := exec.CommandContext(r.Context(), must(r.Binary(r.Context())), strings.Fields(line)...)
	cmd.Dir, cmd.Env = r.files, append(os.Environ(), "CADASTRE_TRUST="+r.Trust, "CADASTRE_MEMORY=memory")
	cmd.Stdout, cmd.Stderr = &out, &errs
	err := cmd.Run()
	return out.String(), errs.String(), err
}

func (r *outdated) run(line string, want ...string) string {
	r.Helper()
	out, errs, err := r.try(line)
	if err != nil {
		r.Fatalf("%s: %v\n%s%s", line, err, out, errs)
	}
	for _, text := range want {
		if !strings.Contains(out, text) {
			r.Errorf("%s: no %q in\n%s", line, text, out)
		}
	}
	return out
}

// addMirror starts an empty mirror, and returns a roster that lists it, with these pairs of old and new words.
func (r *outdated) addMirror(edits ...string) (roster string) {
	check(r, r.AddMirror(r.Context()))
	m := r.Mirrors[0]
	text := r.run("trust roster "+r.Trust) + fmt.Sprintf("mirror %s %s %s\n", m.Name, must(sig.ReadKeyFile(m.Key)).Public(), m.URL)
	text = strings.NewReplacer(edits...).Replace(text)
	check(r, os.WriteFile(filepath.Join(r.files, "roster"), []byte(text), 0o644))
	return "roster"
}

func (r *outdated) publicKey(name string) string {
	return must(sig.ReadKeyFile(filepath.Join(r.files, name+".key"))).Public().String()
}

// checkKeptAll reads back what the earlier release saved.
func (r *outdated) checkKeptAll() {
	r.Helper()
	r.run("lookup 192.0.2.1", "IMPORTED")
	r.run("lookup 198.51.100.1", "MEMBER", "KEPT")
	r.run("lookup AS64497", "MEMBER")
	r.run("verify receipt", "198.51.100.0/25")
	if must(r.Chain()).Epoch(1).Record.V2 { // earlier releases had no routes
		r.run("export --format vrp --source "+r.Replicas[0].URL, "198.51.100.0/25")
		r.run("route as-set show AS64497:AS-KEPT", "AS64500", "AS64501")
	}
	var receipt struct{ Index uint64 }
	check(r, json.Unmarshal([]byte(r.run("verify receipt --json")), &receipt))
	evidence := filepath.Join(r.TempDir(), "evidence")
	r.run(fmt.Sprintf("document get %d --key member.key --out %s", receipt.Index, evidence))
	if got := string(must(os.ReadFile(evidence))); got != contract {
		r.Errorf("the evidence is %q", got)
	}
	r.run("audit --document-key trustee.key --source " + r.Replicas[0].Dir + " --dir " + r.TempDir())
}

func (r *outdated) checkRefusesWrites() {
	r.Helper()
	want := "cadastre operator upkeep --newest-rules"
	if len(r.Mirrors) == 0 {
		want = "cadastre operator upkeep --roster"
	}
	if out, errs, err := r.try("record create 198.51.100.32/28 netname=EARLY --key member.key"); err == nil || !strings.Contains(errs, want) {
		r.Errorf("a change ends with %v, and no %q in\n%s%s", err, want, out, errs)
	}
	if out, _, _ := r.try("status"); !strings.Contains(out, want) {
		r.Errorf("the status has no %q:\n%s", want, out)
	}
}

func (r *outdated) checkTakesWrites() {
	r.Helper()
	if e := must(r.Chain()).Current(); e.Number != 2 || !e.Escrows() || e.Config.Rules != rules.Version {
		r.Errorf("epoch %d is under rules %d; it escrows: %t", e.Number, e.Config.Rules, e.Escrows())
	}
	r.run("record create 198.51.100.16/28 netname=LATER --key member.key")
	r.run("lookup 198.51.100.17", "LATER")
	r.run("audit --document-key trustee.key --source " + r.Replicas[0].Dir + " --dir " + r.TempDir())
}
