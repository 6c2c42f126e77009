package service

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

const deploy = "../../../deploy/"

func TestMain(m *testing.M) { site.Main(m) }

// A scene is a small registry whose nodes have all their settings in files.
type scene struct {
	*site.Site
	// metrics has the address of each node's own port for them.
	metrics map[cluster.Role]string
}

func newScene(t *testing.T) *scene {
	t.Parallel()
	s, dir := &scene{metrics: map[cluster.Role]string{cluster.Replica: freeAddress(), cluster.Follower: freeAddress()}}, t.TempDir()
	s.Site = site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 4, Quorum: 3, Followers: 1, Prepare: func(n *cluster.Node, cmd *exec.Cmd) {
		file := strings.ReplaceAll(strings.Join(append([]string{""}, cmd.Args[2:]...), " "), " --", "\n")
		if address := s.metrics[n.Role]; address != "" {
			file += "\nmetrics-listen " + address
		}
		path := filepath.Join(dir, n.Name+".conf")
		if err := os.WriteFile(path, []byte(file), 0o644); err != nil {
			t.Error(err)
		}
		cmd.Args = []string{cmd.Args[0], cmd.Args[1], "--config", path, "--dir", n.Dir}
	}})
	return s
}

func (s *scene) eventually(what string, holds func() bool) {
	s.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("it never came true that %s", what)
		}
	}
}

// scrape returns "" if nothing answers.
func scrape(url string) string {
	resp, err := http.Get(url + "/metrics")
	if err != nil {
		return ""
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return string(text)
}

// start runs a server from a settings file in dir, and returns it with the name of its log.
func (s *scene) start(dir, settings string, args ...string) (*exec.Cmd, string) {
	path, log := filepath.Join(dir, "server.conf"), site.Must(os.Create(filepath.Join(dir, "log")))
	defer log.Close()
	s.Check(os.WriteFile(path, []byte(settings), 0o644))
	cmd := s.Command(append(args, "--config", path)...)
	cmd.Stdout, cmd.Stderr = log, log
	s.Check(cmd.Start())
	s.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return cmd, log.Name()
}

// hangUp returns once the process has logged the signal so many times.
func (s *scene) hangUp(pid int, log string, times int) {
	s.Helper()
	s.Check(syscall.Kill(pid, syscall.SIGHUP))
	s.eventually(log+" tells of the SIGHUP", func() bool { return bytes.Count(site.Must(os.ReadFile(log)), []byte("SIGHUP")) == times })
}

func TestServersSurviveAHangupAndHaveEveryMetricOfTheAlerts(t *testing.T) {
	s, address := newScene(t), freeAddress()
	monitor, log := s.start(t.TempDir(), fmt.Sprintf("trust %s\ndir audit\nmetrics-listen %s\n", s.Trust, address), "audit", "--follow")
	checked := regexp.MustCompile(`(?m)^cadastre_monitor_checked_timestamp_seconds [1-9]`)
	s.eventually("the monitor is current", func() bool { return checked.MatchString(scrape("http://" + address)) })

	s.hangUp(monitor.Process.Pid, log, 1)
	for _, n := range []*cluster.Node{s.Replicas[0], s.Witnesses[0], s.Mirrors[0], s.Followers[0]} {
		s.hangUp(n.PID, n.Log, 1)
	}
	s.Enrol(s.Client(), "AFTER")
	size := site.Must(s.Client().Refresh(t.Context())).Number.Size
	all := scrape(s.Witnesses[0].URL) + scrape(s.Mirrors[0].URL) + scrape("http://"+s.metrics[cluster.Replica])
	for name, at := range map[string]string{"monitor": address, "follower": s.metrics[cluster.Follower]} {
		s.eventually("the "+name+" has checked the change", func() bool {
			return strings.Contains(scrape("http://"+at), fmt.Sprintf("\ncadastre_%s_checked_entries %d\n", name, size))
		})
		all += scrape("http://" + at)
	}
	for _, name := range regexp.MustCompile(`cadastre_\w+`).FindAllString(string(site.Must(os.ReadFile(deploy+"alerts.yml"))), -1) {
		if !strings.Contains(all, "\n"+name+" ") {
			t.Errorf("an alert rests on %s, which no server has", name)
		}
	}
}

func (s *scene) writeCertificate(dir string, serial int64, lasts time.Duration) {
	public, private, err := ed25519.GenerateKey(nil)
	s.Check(err)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial), NotAfter: time.Now().Add(lasts)}
	for name, block := range map[string]*pem.Block{
		"cert.pem": {Type: "CERTIFICATE", Bytes: site.Must(x509.CreateCertificate(rand.Reader, template, template, public, private))},
		"key.pem":  {Type: "PRIVATE KEY", Bytes: site.Must(x509.MarshalPKCS8PrivateKey(private))},
	} {
		s.Check(os.WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(block), 0o600))
	}
}

// serialAt returns that of the certificate which a server shows, or 0.
func serialAt(address string) int64 {
	conn, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true})
	if err != nil {
		return 0
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0].SerialNumber.Int64()
}

func TestAHangupBringsInARenewedCertificateAndNeverABrokenOne(t *testing.T) {
	s := newScene(t)
	for server, more := range map[string]string{"follow": "", "witness": "key own.key\n", "mirror": "key own.key\n"} {
		dir, address := t.TempDir(), freeAddress()
		s.Check(sig.WriteKeyFile(filepath.Join(dir, "own.key"), sig.GenerateKey()))
		s.writeCertificate(dir, 1, time.Hour)
		cmd, log := s.start(dir, fmt.Sprintf("trust %s\ndir data\nlisten %s\ntls-cert cert.pem\ntls-key key.pem\n%s", s.Trust, address, more), server)
		s.eventually(server+" serves", func() bool { return serialAt(address) == 1 })

		s.writeCertificate(dir, 2, time.Hour)
		s.hangUp(cmd.Process.Pid, log, 1)
		renewed := serialAt(address)
		s.Check(os.Truncate(filepath.Join(dir, "cert.pem"), 100))
		s.hangUp(cmd.Process.Pid, log, 2)
		if kept := serialAt(address); renewed != 2 || kept != 2 {
			t.Errorf("%s showed certificate %d after the renewal, and %d after the damage", server, renewed, kept)
		}

		s.writeCertificate(dir, 3, -time.Hour)
		s.hangUp(cmd.Process.Pid, log, 3)
		s.writeCertificate(dir, 4, time.Hour)
		leaf := site.Must(os.ReadFile(filepath.Join(dir, "cert.pem")))
		s.Check(os.WriteFile(filepath.Join(dir, "cert.pem"), append(leaf, leaf[:100]...), 0o600))
		s.hangUp(cmd.Process.Pid, log, 4)
		if kept := serialAt(address); kept != 2 {
			t.Errorf("%s took certificate %d, though 3 has expired and 4 has half an issuer", server, kept)
		}
	}
}

func TestTheCommandsOfARecoveryKeepAReplicasOtherSettings(t *testing.T) {
	s := newScene(t)
	old, config := s.Replicas[0], filepath.Join(t.TempDir(), "replica.conf")
	s.Check(os.WriteFile(config, fmt.Appendf(nil, "key %s\nlog-key %s\ndir %s\npeer %s@%s\nlisten %s\npeer-listen %s\nwhois %s\n",
		old.Key, s.Keys.Log, old.Dir, sig.GenerateKey().Public(), old.Peer, old.Address(), old.Peer, old.WHOIS), 0o644))
	args := []string{"recover", "--trust", s.Trust, "--dir", s.AuditDir, "--new-keys", t.TempDir(), "--replica-config", config}
	for _, key := range s.Keys.Trustees[:3] {
		args = append(args, "--trustee-key", key)
	}
	typo := filepath.Join(t.TempDir(), "typo.conf")
	s.Check(os.WriteFile(typo, append(site.Must(os.ReadFile(config)), "rdpa :1\n"...), 0o644))
	if out, status := s.Text(append(args, "--replica-config", typo)...); status != 1 || !strings.Contains(out, `typo.conf:8: unknown setting "rdpa"`) {
		t.Fatalf("status %d for a file that no replica would start with:\n%s", status, out)
	}
	out, status := s.Text(args...)
	printed := regexp.MustCompile(`cadastre (replica --trust .*)`).FindStringSubmatch(out)
	if status != 0 || printed == nil {
		t.Fatalf("status %d:\n%s", status, out)
	}
	s.StopReplicas()
	replica := s.Command(strings.Fields(printed[1])...)
	replica.Dir, replica.Stderr = t.TempDir(), t.Output()
	s.Check(replica.Start())
	defer func() { _, _ = replica.Process.Kill(), replica.Wait() }()
	s.eventually("the new replica serves epoch 2", func() bool {
		status, err := old.Status(t.Context())
		return err == nil && status.Serving && status.Checkpoint.Epoch == 2
	})
	conn := site.Must(net.Dial("tcp", old.WHOIS))
	defer conn.Close()
	site.Must(fmt.Fprint(conn, "10.1.0.1\r\n"))
	if answer := site.Must(io.ReadAll(conn)); !bytes.Contains(answer, []byte("inetnum")) {
		t.Errorf("WHOIS says:\n%s", answer)
	}
}

func check(t *testing.T, program string, args ...string) string {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		testenv.Lacks(t, "%v", err)
	}
	out, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", program, err, out)
	}
	return string(out)
}

func TestPrometheusTakesTheAlertRules(t *testing.T) {
	check(t, "promtool", "check", "rules", deploy+"alerts.yml")
	check(t, "promtool", "test", "rules", "testdata/alerts_test.yml")
}

func TestSystemdTakesTheUnits(t *testing.T) {
	dir := t.TempDir()
	for file, unit := range map[string]string{"cadastre@.service": "cadastre@mirror.service", "cadastre-monitor.service": "cadastre-monitor.service"} {
		// It wants the programs to be installed.
		text := strings.NewReplacer("/usr/local/bin/cadastre", site.Must(os.Executable()), "/bin/kill", site.Must(os.Executable())).Replace(string(site.Must(os.ReadFile(deploy + file))))
		if err := os.WriteFile(filepath.Join(dir, file), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		if out := check(t, "systemd-analyze", "verify", "--man=no", filepath.Join(dir, unit)); strings.Contains(out, "cadastre") {
			t.Errorf("%s: %s", file, out)
		}
	}
}

func freeAddress() string { return site.Must(cluster.FreePorts(1))[0] }
