package giveup

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/backup"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

// A life is a registry that takes writes, upkeeps, recoveries and backups.
type life struct {
	*site.Site
	member    entry.HolderID
	key       *sig.PrivateKey
	registrar string
	founding  string // the first trust file
	// held are the blocks that the member has now, and last is the entry of the latest.
	held    []string
	last    uint64
	serial  int
	backups []copied
}

type copied struct {
	dir  string
	held []string
}

func newLife(t *testing.T) *life {
	testenv.Slow(t)
	t.Parallel()
	l := &life{Site: site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 4, Quorum: 3})}
	l.registrar, l.founding = l.Keys.Registrars[0], l.Trust
	l.member, l.key = l.Enrol(l.Client(), "ACME")
	return l
}

func (l *life) write(count int) {
	c := l.Client()
	for range count {
		l.serial++
		block := fmt.Sprintf("10.200.%d.0/24", l.serial)
		transfer := &entry.Transfer{From: entry.Pool, To: l.member, Range: site.Block(block)}
		l.last = site.Must(c.Do(l.Context(), transfer, site.Keys{l.key, site.Must(sig.ReadKeyFile(l.registrar))})).Index
		l.held = append(l.held, block)
	}
}

// backUp copies the replica, once it has stored the checkpoint of the latest write.
func (l *life) backUp() copied {
	l.Await("a backup has the latest write", func() bool {
		held, err := site.Must(archive.OpenCopy(l.Context(), l.Replicas[0].Dir, nil)).Prove(l.Founding)
		if err != nil || held.Checkpoint.Tree.Size <= l.last {
			return false
		}
		// A replica that began from a seed may not have all of the log yet.
		dir, status := l.makeAndCheck(l.Replicas[0].Dir, l.registrar)
		if status == 0 {
			l.backups = append(l.backups, copied{dir, slices.Clone(l.held)})
		}
		return status == 0
	})
	return l.backups[len(l.backups)-1]
}

// makeAndCheck wants both commands to say the same of a backup. They have the trust file of the founding.
func (l *life) makeAndCheck(from, key string, flags ...string) (dir string, status int) {
	dir = filepath.Join(l.TempDir(), "backup")
	flags = append(flags, "--trust", l.founding, "--memory", l.TempDir(), "--json")
	made, status := l.Text(append([]string{"backup", "--key", key, "--from", from, "--to", dir}, flags...)...)
	checked, again := l.Text(append([]string{"backup", "check", dir}, flags...)...)
	summary := func(out string) (s backup.Summary) {
		_ = json.NewDecoder(strings.NewReader(out[strings.Index(out, "{"):])).Decode(&s)
		return s
	}
	if again != status || summary(made) != summary(checked) {
		l.Fatalf("backup exits %d:\n%s\nand its check %d:\n%s", status, made, again, checked)
	}
	return dir, status
}

// upkeep replaces the last trustee.
func (l *life) upkeep(flags ...string) {
	l.serial++
	file, _, err := l.NewKey(fmt.Sprint("newcomer-", l.serial))
	l.Check(err)
	public := func(file string) string { return site.Must(sig.ReadKeyFile(file)).Public().String() }
	last := len(l.Keys.Trustees) - 1
	roster, _ := l.Text("trust", "roster", l.Trust)
	roster, l.Keys.Trustees[last] = strings.Replace(roster, public(l.Keys.Trustees[last]), public(file), 1), file
	if out, status := l.Upkeep(append(flags, "--roster", l.Ruling(roster))...); status != 0 {
		l.Fatal(out)
	}
}

func (l *life) attempt() {
	l.serial++
	l.NewAttempt(fmt.Sprint("attempt-", l.serial))
}

func (l *life) serve() {
	l.Verify(0)
	l.Trust, l.registrar = filepath.Join(l.AuditDir, "public.trust"), l.NewPoolKey
	l.Check(l.ReplaceReplicas(l.Context(), l.Seed(), l.NewLogKey))
	l.Check(l.Wait(l.Context(), l.Replicas...))
	l.Check(l.WaitServing(l.Context()))
}

func (l *life) recover() {
	l.attempt()
	l.Recover(0, "--source", l.Replicas[0].Dir)
	l.serve()
}

// restore recovers from one backup, by the ways on that the refusals name, and wants all that the backup has.
func (l *life) restore(from copied) {
	l.Check(l.tryToRestore(from))
}

// tryToRestore fails if the refusals name no way on, or one that loses some of the backup.
func (l *life) tryToRestore(from copied) error {
	l.attempt()
	cut, ruling := "", map[string]any{"revive_untried": true}
	for tries := 0; ; tries++ {
		args := l.RecoverArgs("--source", from.dir, "--fence-anyway", "--ruling", l.Ruling(string(site.Must(json.Marshal(ruling)))))
		out, status := l.Text(append(args, strings.Fields(cut)...)...)
		if status == 0 {
			break
		}
		if status != 2 || tries == 3 {
			l.Fatalf("status %d: %s", status, out)
		}
		switch r := site.Must(findings.Read(l.AuditDir)).Refusal; {
		case len(r.Cuts) > 0:
			cut = "--cut-at=" + settle.CutName(r.Cuts[len(r.Cuts)-1].Tree)
		case r.GiveUp != nil:
			ruling["give_up"] = r.GiveUp
		case r.Cause == findings.MissingVerdicts:
			ruling["adopt_quarantine"] = regexp.MustCompile(`"adopt_quarantine": *"(\w+)"`).FindStringSubmatch(r.WayOn)[1]
		default:
			return fmt.Errorf("there is no way on: %s", r.Reason)
		}
	}
	l.Verify(0, "--log", l.Seed(), "--log", from.dir)
	l.serve()
	c := l.Client()
	for _, block := range l.held {
		if now := l.HolderOf(c, block); (now == "ACME") != slices.Contains(from.held, block) {
			return fmt.Errorf("%s is held by %q, and the backup has %v", block, now, from.held)
		}
	}
	l.held = slices.Clone(from.held)
	return nil
}

// wantAllWell has the registry take a write, and pass an audit that starts from nothing.
func (l *life) wantAllWell() {
	l.write(1)
	l.backUp()
	l.JSON(0, "audit", "--trust", l.Trust, "--dir", l.TempDir(), "--source", l.Replicas[0].Dir)
}

func TestARecoveryKeepsAllOfABackupFromAfterTheLatestRecord(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l, dice := newLife(t), rand.New(rand.NewPCG(seed, 0))
			for range 3 {
				l.write(1 + dice.IntN(6))
				[]func(){func() {}, func() { l.upkeep() }, func() { l.upkeep("--newest-record") }, l.recover}[dice.IntN(4)]()
			}
			l.write(1)
			from := l.backUp()
			l.write(1 + dice.IntN(3))
			loseEveryNodesDisk(l.Site)
			l.restore(from)
			l.wantAllWell()
		})
	}
}

func TestBothCommandsKnowABackupOfAClosedEpochAndOneByARetiredKey(t *testing.T) {
	l := newLife(t)
	l.write(1)
	before, retired := l.backUp().dir, l.registrar
	l.recover()
	l.write(1)
	l.backUp()
	for name, c := range map[string]struct {
		from, key string
		flags     []string
	}{
		"a closed epoch":              {before, l.registrar, nil},
		"the replicas have moved too": {before, l.Keys.Trustees[0], []string{"--replica", l.Witnesses[0].URL, "--timeout", "2s"}},
		"a retired key":               {l.Replicas[0].Dir, retired, nil},
	} {
		if _, status := l.makeAndCheck(c.from, c.key, c.flags...); status != 4 {
			t.Errorf("%s: status %d", name, status)
		}
	}
	l.JSON(4, "backup", "check", before, "--trust", l.Trust)
}

func TestABackupWithADamagedTailStillGivesAllThatItHolds(t *testing.T) {
	l := newLife(t)
	l.write(6)
	from := l.backUp()
	l.write(1)
	logtest.Flip(t, filepath.Join(archive.LogDir(from.dir), "0000000.tail"), 0.5)
	loseEveryNodesDisk(l.Site)
	l.restore(from)
	l.wantAllWell()
}

func TestARecoveryLeavesAFoundingsSeedAlone(t *testing.T) {
	l := newLife(t)
	l.write(1)
	l.Check(os.CopyFS(l.Seed(), os.DirFS(l.Replicas[0].Seed)))
	if r := l.Recover(1); !strings.Contains(r.Error, "another --dir") {
		t.Error(r.Error)
	}
	l.write(1) // so nothing was fenced
}

func TestAReceiptFromBeforeACutIsShownToStand(t *testing.T) {
	l := newLife(t)
	save := func(block string) string {
		file := filepath.Join(t.TempDir(), "receipt")
		l.JSON(0, "pool", "add", block, "--trust", l.Trust, "--key", l.registrar, "--receipt", file)
		return file
	}
	kept := save("198.18.0.0/24")
	l.write(2)
	from := l.backUp()
	lost := save("198.18.1.0/24")
	loseEveryNodesDisk(l.Site)
	l.restore(from)
	for file, status := range map[string]int{kept: 0, lost: 4} {
		l.JSON(status, "verify", file, "--trust", l.founding, "--certificate", filepath.Join(l.AuditDir, "certificate"))
	}
}

func TestKnownIssueAnUpkeepAfterTheLastBackupLosesThatBackup(t *testing.T) {
	restoreFromBeforeAnUpkeep(newLife(t), "--newest-record")
}

func TestKnownIssueARecordOfVersion2LeavesNoCutForAnEarlierBackup(t *testing.T) {
	restoreFromBeforeAnUpkeep(newLife(t))
}

func restoreFromBeforeAnUpkeep(l *life, flags ...string) {
	l.write(3)
	from := l.backUp()
	l.write(40) // so that one hash of the record's edge covers the backup's end and more
	l.upkeep(flags...)
	loseEveryNodesDisk(l.Site)
	if err := l.tryToRestore(from); err != nil {
		l.Skipf("known issue: %v", err)
	}
	l.wantAllWell()
}
