package keys

import (
	"bufio"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/crypto/ssh"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

func TestMain(m *testing.M) { site.Main(m) }

// A person runs programs with no terminal, and with no agent but one that the test starts.
type person struct {
	*testing.T
	dir string
	env []string
}

func newPerson(t *testing.T) *person {
	dir := t.TempDir()
	return &person{t, dir, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + dir}}
}

func (p *person) command(program string, args ...string) *exec.Cmd {
	if _, err := exec.LookPath(program); err != nil {
		testenv.Lacks(p, "%s is not installed", program)
	}
	cmd := exec.CommandContext(p.Context(), program, args...)
	cmd.Dir, cmd.Env, cmd.SysProcAttr = p.dir, p.env, &syscall.SysProcAttr{Setsid: true}
	return cmd
}

// run fails the test unless the program exits with that status, and prints those words.
func (p *person) run(status int, words, program string, args ...string) string {
	p.Helper()
	cmd := p.command(program, args...)
	out, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != status || !strings.Contains(string(out), words) {
		p.Fatalf("%v: status %d, want %d and %q:\n%s", args, cmd.ProcessState.ExitCode(), status, words, out)
	}
	return strings.TrimSpace(string(out))
}

func (p *person) write(name string, text []byte) string {
	path := filepath.Join(p.dir, name)
	if err := os.WriteFile(path, text, 0o700); err != nil {
		p.Fatal(err)
	}
	return path
}

// startAgent starts an ssh-agent, whose owner declines whatever needs a confirmation.
func (p *person) startAgent(args ...string) {
	dir := site.Must(os.MkdirTemp("", "agent")) //nolint:usetesting // the name of a socket must be short
	p.Cleanup(func() { _ = os.RemoveAll(dir) })
	p.env = append(p.env, "SSH_AUTH_SOCK="+dir+"/socket", "SSH_ASKPASS=false", "SSH_ASKPASS_REQUIRE=force")
	agent := p.command("ssh-agent", append(args, "-D", "-a", dir+"/socket")...)
	listening := site.Must(agent.StdoutPipe())
	if err := agent.Start(); err != nil {
		p.Fatal(err)
	}
	p.Cleanup(func() { _ = agent.Wait() })
	site.Must(bufio.NewReader(listening).ReadString('\n'))
}

// add gives the agent a key, and returns a file that has only its public half.
func (p *person) add(key *sig.PrivateKey, flags ...string) string {
	private := p.write("private", pem.EncodeToMemory(site.Must(ssh.MarshalPrivateKey(key.Signer(), ""))))
	p.run(0, "Identity added", "ssh-add", append(flags, private)...)
	return p.publicFile(key)
}

func (p *person) publicFile(key *sig.PrivateKey) string {
	return p.write(key.Public().String()+".pub", ssh.MarshalAuthorizedKey(site.Must(ssh.NewPublicKey(key.Signer().Public()))))
}

func member(s *site.Site) (key *sig.PrivateKey, create []string) {
	c := s.Client()
	id, key := s.Enrol(c, "ACME")
	s.Allocate(c, id, key, "10.200.0.0/16")
	return key, []string{"record", "create", "10.200.1.0/24", "netname=FIRST", "--trust", s.Trust, "--key"}
}

func TestMembersOperatorsAndTrusteesSignThroughAnAgent(t *testing.T) {
	t.Parallel()
	s, p := site.FoundSmall(t), newPerson(t)
	key, create := member(s)
	create = append(create, p.publicFile(key))
	p.run(1, "SSH_AUTH_SOCK is not set", site.Program, create...)
	p.startAgent()
	p.run(1, "add it with ssh-add", site.Program, create...)

	p.add(key, "-c")
	p.run(1, "did not sign", site.Program, create...)
	p.run(1, "did not sign", site.Program, append(create, "--out", "draft")...)
	if _, err := os.Stat(filepath.Join(p.dir, "draft")); err == nil {
		t.Error("a draft was written without its signature")
	}
	sync := []string{"record", "sync", "ACME", p.write("rows.csv", []byte("range,netname\n10.200.2.0/24,SECOND\n")), "--trust", s.Trust, "--key", p.publicFile(key)}
	p.run(2, "did not sign", site.Program, sync...)
	p.add(key)
	p.run(0, "", site.Program, create...)
	p.run(0, "", site.Program, sync...)

	operator := p.add(site.Must(sig.ReadKeyFile(s.Keys.Operator)))
	replica := fmt.Sprintf("%s@%s", site.Must(sig.ReadKeyFile(s.Replicas[0].Key)).Public(), s.Replicas[0].Peer)
	p.run(0, "", site.Program, "operator", "pause", "--reason", "a test", "--key", operator, "--replica", replica)
	p.run(0, "", site.Program, "backup", "--trust", s.Trust, "--key", operator, "--from", s.Replicas[0].URL, "--to", "backup")
	p.run(1, "cannot stand in", site.Program, "mirror", "--trust", s.Trust, "--dir", "mirror", "--key", operator, "--listen", "127.0.0.1:0")

	s.StopReplicas()
	sit := []string{"trustee", "vouch", "--trust", s.Trust, "--dir", "sitting", "--yes", "--key"}
	p.run(1, "no vouch was kept", site.Program, append(sit, p.add(s.Trustees()[0], "-c"))...)
	for i, trustee := range s.Trustees() {
		s.Keys.Trustees[i] = p.add(trustee)
	}
	p.run(0, "needs 2 more", site.Program, append(sit, s.Keys.Trustees[0])...)
	p.run(0, "", site.Program, s.RecoverArgs("--source", s.Disk)...)
	site.Must(os.Stat(strings.TrimSuffix(s.Keys.Trustees[0], ".pub") + ".ledger"))
	s.Verify(0)
	s.Serve()
	p.run(0, "FIRST", site.Program, "lookup", "10.200.1.1", "--trust", s.Trust)
	p.run(0, "SECOND", site.Program, "lookup", "10.200.2.1", "--trust", s.Trust)
}

func TestAKeyInAHardwareModuleSignsThroughAnAgent(t *testing.T) {
	t.Parallel()
	p := newPerson(t)
	module, err := filepath.EvalSymlinks("/usr/lib/softhsm/libsofthsm2.so")
	if err != nil {
		testenv.Lacks(t, "SoftHSM is not installed")
	}
	var major, minor int
	if _, err := fmt.Sscanf(p.run(0, "", "ssh", "-V"), "OpenSSH_%d.%d", &major, &minor); err != nil || 100*major+minor < 1001 {
		t.Skip("an agent has Ed25519 keys on tokens only from OpenSSH 10.1")
	}
	s := site.FoundSmall(t)
	key, create := member(s)
	p.env = append(p.env, "SOFTHSM2_CONF="+p.write("hsm.conf", []byte("directories.tokendir = "+t.TempDir()+"\n")))
	p.run(0, "", "softhsm2-util", "--init-token", "--free", "--label", "test", "--pin", "123456", "--so-pin", "123456")
	secret := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: site.Must(x509.MarshalPKCS8PrivateKey(key.Signer().(ed25519.PrivateKey)))})
	p.run(0, "", "softhsm2-util", "--import", p.write("secret", secret), "--token", "test", "--label", "member", "--id", "01", "--pin", "123456")
	p.startAgent("-P", module)
	p.env = append(p.env, "SSH_ASKPASS="+p.write("pin", []byte("#!/bin/sh\necho 123456\n")))
	p.run(0, "Card added", "ssh-add", "-s", module)

	p.run(0, "", site.Program, append(create, p.write("token.pub", []byte(p.run(0, "ssh-ed25519", "ssh-add", "-L"))))...)
	p.run(0, "FIRST", site.Program, "lookup", "10.200.1.1", "--trust", s.Trust)
}
