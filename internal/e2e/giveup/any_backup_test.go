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
func (l *life) restore(from copied, flags ...string) {
	l.attempt()
	cut, ruling := "", map[string]any{"revive_untried": true}
	for tries := 0; ; tries++ {
		args := l.RecoverArgs("--source", from.dir, "--fence-anyway", "--ruling", l.Ruling(string(site.Must(json.Marshal(ruling)))))
		out, status := l.Text(slices.Concat(args, flags, strings.Fields(cut))...)
		if status == 0 {
			break
		}
		if status != 2 || tries == 3 {
			l.Fatalf("status %d: %s", status, out)
		}
		switch r := site.Must(findings.Read(l.AuditDir)).Refusal; {
		case len(r.Cuts) > 0:
			best := r.Cuts[0]
			if best.RewindsTo == 0 {
				best = r.Cuts[len(r.Cuts)-1]
			}
			cut = "--cut-at=" + settle.CutName(best.Tree)
		case r.GiveUp != nil:
			ruling["give_up"] = r.GiveUp
		case r.Cause == findings.MissingVerdicts:
			ruling["adopt_quarantine"] = regexp.MustCompile(`"adopt_quarantine": *"(\w+)"`).FindStringSubmatch(r.WayOn)[1]
		default:
			l.Fatal(out)
		}
	}
	l.Verify(0, "--log", l.Seed(), "--log", from.dir)
	l.serve()
	c := l.Client()
	for _, block := range l.held {
		if now := l.HolderOf(c, block); (now == "ACME") != slices.Contains(from.held, block) {
			l.Errorf("%s is held by %q, and the backup has %v", block, now, from.held)
		}
	}
	l.held = slices.Clone(from.held)
}

// wantAllWell has the registry take a write, and pass an audit that starts from nothing.
func (l *life) wantAllWell() {
	l.write(1)
	l.backUp()
	l.JSON(0, "audit", "--trust", l.Trust, "--dir", l.TempDir(), "--source", l.Replicas[0].Dir)
}

func TestARecoveryKeepsAllThatAnyOneBackupHolds(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l, dice := newLife(t), rand.New(rand.NewPCG(seed, 0))
			for range 3 {
				l.write(1 + dice.IntN(6))
				l.backUp()
				l.write(dice.IntN(3))
				[]func(){func() {}, func() { l.upkeep() }, func() { l.upkeep("--newest-record") }, l.recover}[dice.IntN(4)]()
			}
			from := l.backups[dice.IntN(len(l.backups))]
			loseEveryNodesDisk(l.Site)
			l.restore(from)
			l.wantAllWell()
		})
	}
}

func TestTheSameBackupServesASecondDisaster(t *testing.T) {
	l := newLife(t)
	l.write(3)
	from := l.backUp()
	l.write(9)
	l.upkeep()
	for range 2 {
		loseEveryNodesDisk(l.Site)
		l.restore(from)
		l.wantAllWell()
	}
}

func TestAMirrorThatKeptItsDiskFollowsARewind(t *testing.T) {
	l := newLife(t)
	l.write(3)
	from := l.backUp()
	l.write(9)
	l.upkeep()
	l.write(1)
	absent := l.Mirrors[2]
	l.StopReplicas()
	l.Check(l.Stop(absent))
	disk := l.Clone(absent.Dir)
	loseEveryNodesDisk(l.Site)
	l.restore(from)
	l.Check(l.Stop(absent, l.Mirrors[0]))
	l.Check(os.RemoveAll(absent.Dir))
	l.Check(os.Rename(disk, absent.Dir))
	l.Check(l.Start(l.Context(), absent))
	l.write(1) // which takes that mirror's cosignature
	l.Check(l.Start(l.Context(), l.Mirrors[0]))
	l.wantAllWell()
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

func TestATrusteeSignsARewindOnlyIfItHasNothingLater(t *testing.T) {
	l := newLife(t)
	l.write(3)
	older := l.backUp()
	l.write(4)
	newer := l.backUp()
	l.write(1)
	l.upkeep()
	l.StopReplicas()
	whole := l.Clone(l.Replicas[0].Dir)
	loseEveryNodesDisk(l.Site)
	flags := []string{"--source", older.dir, "--fence-anyway"}
	l.Refused(findings.MissingEntries, []string{"it keeps the first"}, flags...)
	cut := l.Cut()
	l.Refused(findings.MissingEntries, nil, append(flags, cut)...)
	args := l.RecoverArgs(append(flags, cut, "--ruling", l.GiveUp())...)
	first := slices.Index(args, "--trustee-key")
	l.JSON(3, slices.Delete(args, first, first+6)...)

	record := filepath.Join(l.AuditDir, "record")
	for source, passes := range map[string]bool{older.dir: true, newer.dir: false, whole: false} {
		out, status := l.Text("trustee", "check", record, "--trust", l.Trust, "--dir", l.TempDir(), "--source", older.dir, "--source", source, cut)
		if (status == 0) != passes || !passes && !strings.Contains(out, "run recover again") {
			t.Errorf("with %s, the check exits %d:\n%s", source, status, out)
		}
	}
	out, status := l.Text("trustee", "sign", record, "--trust", l.Trust, "--key", l.Keys.Trustees[0], "--yes", cut)
	if status != 0 || strings.Count(out, "REWINDS") != 1 || !strings.Contains(out, "witnesses in office") {
		t.Errorf("status %d:\n%s", status, out)
	}
	bare := l.Ruling(regexp.MustCompile(`(?m)^#cosigned .*\n`).ReplaceAllString(string(site.Must(os.ReadFile(record))), ""))
	if out, status := l.Text("trustee", "sign", bare, "--trust", l.Trust, "--key", l.Keys.Trustees[1], "--yes", cut); status == 0 || !strings.Contains(out, "nothing in this copy") {
		t.Errorf("with no evidence, status %d:\n%s", status, out)
	}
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

func TestAReceiptFromBeforeACutIsShownToStand(t *testing.T) {
	for name, between := range map[string]func(*life){"a cut": func(*life) {}, "a rewind": func(l *life) { l.upkeep() }} {
		t.Run(name, func(t *testing.T) {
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
			between(l)
			loseEveryNodesDisk(l.Site)
			l.restore(from)
			for file, status := range map[string]int{kept: 0, lost: 4} {
				l.JSON(status, "verify", file, "--trust", l.founding, "--certificate", filepath.Join(l.AuditDir, "certificate"))
			}
		})
	}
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

// The receipt proves the very head that the witnesses have, with a hole that takes in the backup.
func TestALateReceiptDoesNotHideTheRewind(t *testing.T) {
	l := newLife(t)
	l.write(3)
	from := l.backUp()
	l.write(1)
	l.upkeep()
	receipt := filepath.Join(t.TempDir(), "receipt")
	l.JSON(0, "pool", "add", "198.18.0.0/24", "--trust", l.Trust, "--key", l.registrar, "--receipt", receipt)
	loseEveryNodesDisk(l.Site)
	l.restore(from, "--receipt", receipt)
}

func TestARewindRevivesNothingThatARecoveryInBetweenVoided(t *testing.T) {
	l := newLife(t)
	l.write(2)
	voided := l.Allocate(l.Client(), l.member, l.key, "10.201.0.0/24")
	l.write(1)
	from := l.backUp()
	l.write(2)
	l.attempt()
	void := fmt.Sprintf(`{"void": [{"index": %d, "id": %q}]}`, voided.Index, site.Must(entry.ParseChange(voided.Entry)).ID())
	l.Recover(0, "--source", l.Replicas[0].Dir, "--ruling", l.Ruling(void))
	l.serve()
	l.write(1)
	l.upkeep()
	loseEveryNodesDisk(l.Site)
	l.restore(from)
	if holder := l.HolderOf(l.Client(), "10.201.0.0/24"); holder == "ACME" {
		t.Error("the voided allocation stands again")
	}
	l.wantAllWell()
}

func TestARecoverysSeedServesAsABackupAfterAnUpkeep(t *testing.T) {
	l := newLife(t)
	l.write(3)
	l.recover()
	seed := copied{l.Seed(), slices.Clone(l.held)}
	l.write(2)
	l.upkeep()
	loseEveryNodesDisk(l.Site)
	l.restore(seed)
}

func TestABackupWhoseNoteWasStrippedIsKeptOnTheWitnessesWord(t *testing.T) {
	l := newLife(t)
	l.write(3)
	from := l.backUp()
	time.Sleep(time.Second) // A witness retains only the last checkpoint of each second.
	l.write(9)
	l.upkeep()
	note := filepath.Join(from.dir, "checkpoint")
	l.Check(os.WriteFile(note, regexp.MustCompile(`(?m)^— \S*(witness|mirror)-\d.*\n`).ReplaceAll(site.Must(os.ReadFile(note)), nil), 0o600))
	loseEveryNodesDisk(l.Site)
	l.Refused(findings.MissingEntries, []string{"the draft cannot carry that word"}, "--source", from.dir, "--fence-anyway")
	l.restore(from)
}

func TestACertificateSaysThatTheLogWasRewoundAndItsNoticesVerify(t *testing.T) {
	l := newLife(t)
	l.write(3)
	from := l.backUp()
	l.write(9)
	l.upkeep()
	loseEveryNodesDisk(l.Site)
	l.restore(from)
	out, _ := l.Text("verify", filepath.Join(l.AuditDir, "certificate"), "--trust", l.founding)
	for words, want := range map[string]int{"the log was REWOUND to ": 1, "REWOUND the log and GAVE": 1, "witnesses in office": 1, "Witnessed:": 0} {
		if strings.Count(out, words) != want {
			t.Errorf("want %q %d times in:\n%s", words, want, out)
		}
	}
	dir := filepath.Join(t.TempDir(), "notices")
	l.JSON(0, "notices", "--dir", l.AuditDir, "--out", dir)
	notices := site.Must(filepath.Glob(filepath.Join(dir, "*.notice")))
	for _, notice := range notices {
		if out, status := l.Text("verify", notice, "--trust", l.founding); status != 0 && status != 4 {
			t.Errorf("status %d:\n%s", status, out)
		}
	}
	if len(notices) == 0 {
		t.Error("there is no notice")
	}
}

func TestWithNoCopyAtAllNoCutHelps(t *testing.T) {
	l := newLife(t)
	l.write(3)
	l.upkeep()
	loseEveryNodesDisk(l.Site)
	for _, m := range l.Mirrors {
		l.Check(l.Stop(m))
	}
	l.Refused(findings.MissingEntries, []string{"No cut helps without those hashes", "--certificate"}, "--fence-anyway")
}

func TestABackupFromAfterARewindServesTheNext(t *testing.T) {
	l := newLife(t)
	for range 2 {
		l.write(3)
		from := l.backUp()
		l.write(9)
		l.upkeep()
		loseEveryNodesDisk(l.Site)
		l.restore(from)
	}
	l.wantAllWell()
}
