package sitting

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A waiter is a running `trustee check --wait` or `recover --wait`.
type waiter struct {
	*theft
	cmd                 *exec.Cmd
	says                *bufio.Reader
	dir, record, ruling string
}

func (s *theft) startWaiting() *waiter { return s.startWaitingFor(s.TempDir()) }

func (s *theft) startWaitingFor(mail string) *waiter {
	w := &waiter{theft: s, dir: s.TempDir(), record: filepath.Join(mail, "record"), ruling: filepath.Join(mail, "ruling.json")}
	w.start("trustee", "check", w.record, "--wait", "--trust", s.Trust, "--dir", w.dir, "--ruling", w.ruling, "--key", s.Keys.Trustees[0], "--yes")
	w.await("ready:")
	return w
}

func (w *waiter) start(args ...string) {
	w.cmd = w.Command(args...)
	w.says = bufio.NewReader(site.Must(w.cmd.StdoutPipe()))
	w.cmd.Stderr = w.cmd.Stdout
	w.Check(w.cmd.Start())
	w.Cleanup(func() { _, _ = w.cmd.Process.Kill(), w.cmd.Wait() }) // unless it has ended
}

func (w *waiter) await(words string) (said string) {
	w.Helper()
	for !strings.Contains(said, words) {
		line, err := w.says.ReadString('\n')
		if said += line; err != nil {
			w.Fatalf("it never says %q:\n%s", words, said)
		}
	}
	return said
}

// give hands the trustee a record, and returns all that it goes on to say, and its exit status.
func (w *waiter) give(record *trust.Record) (string, int) {
	w.Check(os.WriteFile(w.record+".part", trust.MarshalDraft(record), 0o644))
	w.Check(os.Rename(w.record+".part", w.record))
	said := site.Must(io.ReadAll(w.says))
	_ = w.cmd.Wait() // the status tells
	return string(said), w.cmd.ProcessState.ExitCode()
}

func TestAWaitingTrusteeSignsTheTrueRecordAndRefusesAnAlteredOne(t *testing.T) {
	testenv.Slow(t)
	s := newTheft(t)
	trustees, ruling := []*waiter{s.startWaiting(), s.startWaiting()}, s.rule()
	for _, w := range trustees {
		s.Check(os.WriteFile(w.ruling, []byte("{"), 0o644))
		w.await("bad ruling")
		s.Check(os.WriteFile(w.ruling, site.Must(os.ReadFile(ruling)), 0o644))
		said := w.await("under the ruling")
		for _, words := range []string{
			"Victims (1):\n  \"ALICE\": 1 change undone; gets back 256 IPv4 addresses", "voided change (1):\n  \"SHELL\"",
			fmt.Sprintf("1 key stolen:\n  %.16s, a key of \"ALICE\", from entry %d", s.key.Public().String(), s.sale),
		} {
			if strings.Count(said, words) != 1 {
				t.Errorf("a trustee who is ready has not been told %q once:\n%s", words, said)
			}
		}
	}
	s.Enrol(s.Client(), "LATER")
	commands := s.next(3, "recover", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", ruling, "--new-keys", s.TempDir())
	s.relay(commands[0])
	s.next(3, commands[1]...)
	path := filepath.Join(s.AuditDir, "record")
	record := site.Must(trust.ParseRecord(site.Must(os.ReadFile(path))))

	altered := *record
	altered.Ruling.Stolen = nil
	if said, status := trustees[0].give(&altered); status != findings.FoundStatus || !strings.Contains(said, "not the one that you got ready for") {
		t.Errorf("a record without its ruling gets status %d:\n%s", status, said)
	}
	said, status := trustees[1].give(record)
	effect, roots := strings.Index(said, `"ALICE": 1 change undone`), strings.Index(said, "State root:")
	if status != 0 || effect < 0 || effect > roots || !strings.Contains(said, "and not again") || strings.Contains(said, "WARNING") || strings.Contains(said, "Witnesses:") {
		t.Errorf("the true record gets status %d:\n%s", status, said)
	}
	s.says(0, []string{"trustee", "show", trustees[1].record, "--trust", s.Trust}, "1 of the 3 needed")
	s.says(1, []string{"trustee", "check", path, "--trust", s.Trust, "--dir", s.AuditDir}, "the drafter's word")
}

func TestATrusteeIsReadyUnderANewRulingOnlyAtTheNewestHead(t *testing.T) {
	testenv.Slow(t)
	s := newTheft(t)
	ruling := site.Must(os.ReadFile(s.rule()))
	// A trustee goes by the mirrors' checkpoint, which lags. This writes until that is past all the entries so far.
	grow := func(handle string) (saved uint64) {
		for n, head := 0, site.Must(findings.Read(s.AuditDir)).Head.Size; saved <= head; n++ {
			s.Enrol(s.Client(), fmt.Sprint(handle, n))
			s.JSON(0, "audit", "--trust", s.Trust, "--dir", s.AuditDir)
			saved = site.Must(findings.Read(s.AuditDir)).Saved
		}
		return saved
	}
	grow("EARLIER")
	w := s.startWaiting()
	newest := grow("LATER")
	s.Check(os.WriteFile(w.ruling+".part", ruling, 0o644))
	s.Check(os.Rename(w.ruling+".part", w.ruling))
	said := w.await("under the ruling")
	var size uint64
	site.Must(fmt.Sscanf(said[strings.LastIndex(said, "ready:"):], "ready: %d", &size))
	if size < newest || strings.Contains(said, "WARNING") {
		t.Errorf("it is ready before entry %d, or warns:\n%s", newest, said)
	}
}

func TestACheckThatBeginsAfterTheRecordCameStillComparesTheRuling(t *testing.T) {
	testenv.Slow(t)
	s := newTheft(t)
	drafted := s.rule()
	commands := s.next(3, "recover", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", drafted, "--new-keys", s.TempDir())
	s.relay(commands[0])
	s.next(3, commands[1]...)
	same, file := string(site.Must(os.ReadFile(drafted))), filepath.Join(s.TempDir(), "ruling.json")
	for agreed, differs := range map[string]bool{
		same: false, strings.Replace(same, "{", `{"irregular": "void",`, 1): false,
		"{}": true, `{"irregular": "void"}`: true, "{": true, `{"void": [{"index": 99999}]}`: true,
	} {
		s.Check(os.WriteFile(file, []byte(agreed), 0o644))
		said, err := s.Command("trustee", "check", filepath.Join(s.AuditDir, "record"), "--wait", "--trust", s.Trust, "--ruling", file).CombinedOutput()
		if err != nil || strings.Contains(string(said), "the one that you got ready for") != differs {
			t.Errorf("under %s it ends with %v:\n%s", agreed, err, said)
		}
	}
}

func TestARecordWithNoRulingOnAForgingRegistrarIsWarnedOf(t *testing.T) {
	testenv.Slow(t)
	s := newTheft(t)
	own := t.TempDir()
	s.JSON(0, "audit", "--trust", s.Trust, "--dir", own)
	s.Rob()
	s.Recover(0)
	s.says(0, []string{"verify", "--trust", s.Trust, filepath.Join(s.AuditDir, "certificate"), "--log", s.Disk, "--dir", own}, "resuming", "Recomputed")
	s.says(0, []string{"trustee", "check", filepath.Join(s.AuditDir, "record"), "--trust", s.Trust, "--dir", own},
		"does not rule it stolen", "on the registrar's word alone")
}

func TestAWaitingTrusteeDoesNotTakeTheLastIncidentsRecordForTheNext(t *testing.T) {
	testenv.Slow(t)
	s := newTheft(t)
	s.Recover(0)
	mail := t.TempDir()
	s.Check(os.Link(filepath.Join(s.AuditDir, "record"), filepath.Join(mail, "record")))
	w := s.startWaitingFor(mail) // which fails unless it gets ready
	s.Check(w.cmd.Process.Signal(os.Interrupt))
	said := site.Must(io.ReadAll(w.says))
	if err := w.cmd.Wait(); err == nil || !strings.Contains(string(said), "nothing was checked") {
		t.Errorf("it ends with %v:\n%s", err, said)
	}
}

// startRecovering returns once the fence waits for signatures.
func (s *theft) startRecovering(flags ...string) *waiter {
	w := &waiter{theft: s}
	w.start(append([]string{"recover", "--wait", "--trust", s.Trust, "--dir", s.AuditDir}, flags...)...)
	w.await("goes on by itself")
	return w
}

func (w *waiter) signFence() {
	w.relay([]string{"trustee", "sign", "fence", "--trust", "", "--key", ""})
}

func (w *waiter) awaitRecord() *trust.Record {
	w.await("The record that opens")
	return site.Must(trust.ParseRecord(site.Must(os.ReadFile(filepath.Join(w.AuditDir, "record")))))
}

func TestAWaitingRecoveryDraftsUnderTheRulingAsItIsAmended(t *testing.T) {
	testenv.Slow(t)
	s := newTheft(t)
	amended, ruling := s.rule(), s.Ruling(fmt.Sprintf(`{"void": [{"index": %d}]}`, s.genuine))
	s.NewAttempt("waiting") // where the amendment has not been tried
	flags, void := []string{"--ruling", ruling, "--new-keys", s.TempDir()}, fmt.Sprint("void:", s.genuine)
	w := s.startRecovering(flags...)
	s.Check(os.Rename(s.Ruling(`{}`), ruling))
	w.await("--take-back " + void)
	said := site.Must(io.ReadAll(w.says))
	if _ = w.cmd.Wait(); w.cmd.ProcessState.ExitCode() != 1 {
		t.Fatalf("an edit that drops a decision ends it with %v:\n%s", w.cmd.ProcessState, said)
	}

	w = s.startRecovering(append(flags, "--take-back", void)...)
	s.Check(os.Rename(amended, ruling))
	w.signFence()
	if record := w.awaitRecord(); len(record.Ruling.Stolen) != 1 || len(record.Ruling.Void) != 0 {
		t.Errorf("the record has the ruling %+v", record.Ruling)
	}
}

func TestAWaitingRecoveryOutlastsTheAbsenceOfAQuorumAndOfItsReplica(t *testing.T) {
	testenv.Slow(t)
	s := newTheft(t)
	keys, free, replicaKey := s.TempDir(), site.Must(net.Listen("tcp", "127.0.0.1:0")), sig.GenerateKey()
	s.Check(free.Close())
	w := s.startRecovering("--new-keys", keys, "--deliver", fmt.Sprint(replicaKey.Public(), "@", free.Addr()))
	s.Check(s.Kill(s.Mirrors...))
	w.signFence()
	w.await("tries again by itself")
	s.Check(s.Start(t.Context(), s.Mirrors...))
	w.awaitRecord()
	w.relay([]string{"trustee", "check", "record", "--trust", "", "--key", ""})
	w.await("writes resume once most replicas have the seed")
	receiver := delivery.Receiver{
		Seed: filepath.Join(s.TempDir(), "seed"), Key: replicaKey, LogKey: site.Must(sig.ReadKeyFile(filepath.Join(keys, "log.key"))), Logger: slog.New(slog.DiscardHandler),
	}
	site.Must(receiver.Await(t.Context(), site.Must(net.Listen("tcp", free.Addr().String()))))
	w.await("delivered the seed")
}

func (s *theft) firstReplica() string {
	return site.Must(sig.ReadKeyFile(s.Replicas[0].Key)).Public().String() + "@" + s.Replicas[0].Peer
}

func TestAWaitingRecoveryDraftsItsFenceAgainAfterAnUpkeep(t *testing.T) {
	testenv.Slow(t)
	s := newTheft(t)
	w, logKey := s.startRecovering("--new-keys", s.TempDir()), sig.GenerateKey()
	s.Check(sig.WriteKeyFile(s.NextLogKey(), logKey))
	s.JSON(0, "operator", "upkeep", "--trust", s.Trust, "--dir", s.TempDir(), "--log-key", logKey.Public().String(), "--key", s.Keys.Operator,
		"--replica", s.firstReplica(), "--trustee-key", s.Keys.Trustees[0], "--trustee-key", s.Keys.Trustees[1], "--trustee-key", s.Keys.Trustees[2])
	w.await("The order to fence epoch 2 is drafted")
	s.Trust = filepath.Join(s.AuditDir, "fenced.trust")
	w.signFence()
	if record := w.awaitRecord(); record.Epoch != 3 {
		t.Errorf("the record opens epoch %d", record.Epoch)
	}
}

func TestAReplicaThatStartsWhileTheFenceWaitsHasTheStateBeforeWritesStop(t *testing.T) {
	testenv.Slow(t)
	s := newTheft(t)
	keys, late, replicaKey := s.TempDir(), site.Must(net.Listen("tcp", "127.0.0.1:0")), sig.GenerateKey()
	defer late.Close()
	w := &waiter{theft: s}
	w.start("recover", "--wait", "--trust", s.Trust, "--dir", s.AuditDir, "--new-keys", keys, "--deliver", fmt.Sprint(replicaKey.Public(), "@", late.Addr()))
	if said := w.await("is not waiting for this seed"); !strings.Contains(said, "goes on by itself") {
		w.await("goes on by itself")
	}
	receiver := delivery.Receiver{
		Seed: filepath.Join(s.TempDir(), "seed"), Key: replicaKey, LogKey: site.Must(sig.ReadKeyFile(filepath.Join(keys, "log.key"))), Logger: slog.New(slog.DiscardHandler),
	}
	var receiving sync.WaitGroup
	t.Cleanup(receiving.Wait)
	receiving.Go(func() { _, _ = receiver.Await(t.Context(), late) }) // it ends with the test
	w.signFence()
	if said := w.await("writes stop now"); !strings.Contains(said, "sent the state to the waiting replicas") {
		t.Errorf("the replica has no state yet:\n%s", said)
	}
}

func TestAWaitingTrusteeIsToldWhatItsDraftLeavesOpen(t *testing.T) {
	testenv.Slow(t)
	s := newTheft(t)
	s.StopReplicas()
	squatter := sig.GenerateKey()
	enrol := site.Enrolment("alice", squatter, entry.Hash{}, false)
	enrol.Fields = entry.NewFields(map[string]string{entry.FieldHandle: "alice", "name": "A\n   9.99s  ready: forged"})
	var twin uint64
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		twin = in.Size()
		site.Must(in.Log(enrol, []*sig.PrivateKey{squatter, s.Registrar()}))
	})
	// No mirror is shown the forged round's cosignatures, so a check takes it only where an audit has.
	s.JSON(findings.FoundStatus, "audit", "--trust", s.Trust, "--dir", s.AuditDir)
	w := &waiter{theft: s, ruling: filepath.Join(s.TempDir(), "ruling.json")}
	w.start("trustee", "check", filepath.Join(s.TempDir(), "record"), "--wait", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", w.ruling)
	w.await("; waiting for the record")
	const refused = "WARNING: `cadastre recover` would refuse"
	for _, c := range []struct {
		draft     string
		isRefused bool
		words     string
	}{
		{`{"irregular": "keep"}`, false, "0 voided, 1 kept, 0 undecided"},
		{fmt.Sprintf(`{"void": [{"index": %d}]}`, s.genuine), true, fmt.Sprintf("nobody has decided on them: entries %d (taken-handle)", twin)},
		{`{"irregular": "void"}`, false, "1 voided, 0 kept, 0 undecided"},
		{`{"irregular": "keep", "keep": [1]}`, true, "keeps entry 1,"},
	} {
		s.Check(os.WriteFile(w.ruling+".part", []byte(c.draft), 0o644))
		s.Check(os.Rename(w.ruling+".part", w.ruling))
		said := w.await("under the ruling; waiting")
		if !strings.Contains(said, c.words) || strings.Contains(said, refused) != c.isRefused || strings.Contains(said, "\n   9.99s  ready: forged") {
			t.Errorf("under %s, want %q, a refusal %v, and no line of the squatter's:\n%s", c.draft, c.words, c.isRefused, said)
		}
	}
}
