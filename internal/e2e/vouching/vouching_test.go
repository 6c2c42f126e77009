package vouching

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/drill/populate"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/sitting"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestMain(m *testing.M) { site.Main(m) }

// A board is a registry whose log grows before each sitting.
type board struct {
	*site.Site
	holders int
}

// A reply has the keys of a sitting, a check and a list of bases.
type reply struct {
	Size     uint64
	Base     *trust.SignedBase
	Bases    []row
	Uploaded []trust.BaseID
	Wanted   []trust.BaseID
	Unsigned string
	Wrong    []string
	Alarm    *findings.Alarm
	Disputes []sitting.Dispute
	Age      *sitting.Age `json:"last_sitting"`
}

type row struct {
	trust.KnownBase
	Mirrors []string
	Wanted  bool
}

func newBoard(t *testing.T) *board {
	t.Parallel()
	b := &board{Site: site.FoundSmall(t)}
	b.grow()
	return b
}

// grow returns once a mirror can show that the new entries are saved.
func (b *board) grow() {
	b.holders++
	c := b.Client()
	b.Enrol(c, fmt.Sprint("HOLDER-", b.holders))
	for mirror.AwaitSaved(b.Context(), b.Mirrors[0].URL, c.Head().Number.Size) != nil {
		b.Check(b.Context().Err())
	}
}

// forge saves a change that a stranger signed, and returns its index and the log's size. The replicas must be stopped.
func (b *board) forge(block string) (index, size uint64) {
	in := site.Must(intruder.Break(b.Disk, b.Founding, b.LogKey))
	defer func() { b.Check(in.Close()) }()
	index = in.Size()
	site.Must(in.Log(&entry.AddNumbers{Range: site.Block(block)}, site.Keys{sig.GenerateKey()}))
	return index, b.Save(in).Signed.Size // No mirror is sent the whole note.
}

// sitInTurn has three trustees sit, and returns the first one's head. An idle log grows too, by its seals.
func (b *board) sitInTurn(flags ...string) uint64 {
	b.Helper()
	first := b.sit(0, 0, flags...)
	b.sit(0, 1, flags...)
	b.sit(0, 2, flags...)
	return first.Size
}

func (b *board) run(status int, args ...string) (r reply) {
	b.Helper()
	b.Check(json.Unmarshal(b.JSON(status, append(args, "--trust", b.Trust)...).All, &r))
	return r
}

func (b *board) refuses(words string, args ...string) {
	b.Helper()
	if said, status := b.Text(append(args, "--trust", b.Trust)...); status != 1 || !strings.Contains(said, words) {
		b.Errorf("%v: status %d, and not 1 and %q:\n%s", args, status, words, said)
	}
}

// startUntil returns the rest of a command's standard error, once that has had some words.
func (b *board) startUntil(cmd *exec.Cmd, words string) io.Reader {
	b.Helper()
	says := bufio.NewReader(site.Must(cmd.StderrPipe()))
	b.Check(cmd.Start())
	b.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() }) // unless it has ended
	for said := ""; !strings.Contains(said, words); {
		line, err := says.ReadString('\n')
		if said += line; err != nil || strings.Contains(line, "WARNING: the mirrors") || strings.Contains(line, "is not sent") {
			b.Fatalf("it does not say %q:\n%s", words, said)
		}
	}
	return says
}

// sit has a trustee sit, in an empty directory unless the flags give one.
func (b *board) sit(status, trustee int, flags ...string) reply {
	b.Helper()
	return b.run(status, append([]string{"trustee", "vouch", "--yes", "--key", b.Keys.Trustees[trustee], "--dir", b.TempDir()}, flags...)...)
}

func (b *board) vouched() []row {
	b.Helper()
	return slices.DeleteFunc(b.run(0, "bases").Bases, func(r row) bool { return !r.Vouched })
}

// newestIs requires the newest vouched base to have this size and these signers, and a quorum of mirrors to have it.
func (b *board) newestIs(size uint64, trustees ...int) trust.BaseID {
	b.Helper()
	var names []string
	for _, i := range trustees {
		key := site.Must(sig.ReadKeyFile(b.Keys.Trustees[i])).Public()
		at := slices.IndexFunc(b.Founding.Current().Config.Trustees, func(t trust.Trustee) bool { return t.Key == key })
		names = append(names, b.Founding.Current().Config.Trustees[max(at, 0)].Name)
	}
	slices.Sort(names)
	all := b.vouched()
	if n := len(all) - 1; n < 0 || all[n].Size != size || all[n].Wanted || len(all[n].Mirrors) < 2 || !slices.Equal(slices.Sorted(slices.Values(all[n].Signers)), names) {
		b.Fatalf("want the base at %d by %v, with its pieces, and the vouched are %+v", size, names, all)
	}
	return all[len(all)-1].BaseID
}

func (b *board) startsAt(r reply, size uint64) {
	b.Helper()
	if r.Base == nil && size > 0 || r.Base != nil && r.Base.Size != size {
		b.Fatalf("it started from %+v, and not at %d", r.Base, size)
	}
}

func TestThreeSittingsInTurnGiveABaseThatLaterOnesStartFrom(t *testing.T) {
	b := newBoard(t)
	b.refuses("is not a trustee's", "trustee", "vouch", "--yes", "--key", b.Keys.Operator, "--dir", t.TempDir())
	own := t.TempDir()
	b.refuses("the answer was not yes", "trustee", "vouch", "--key", b.Keys.Trustees[0], "--dir", own)
	if listed := b.run(0, "bases").Bases; listed == nil || len(listed) > 0 {
		t.Fatalf("before any signature, the bases are %v", listed)
	}
	first := b.sit(0, 0, "--dir", own)
	b.grow()
	second := b.sit(0, 1)
	b.grow()
	if len(b.vouched()) > 0 || len(second.Bases) != 2 {
		t.Fatalf("after two sittings: %+v", second.Bases)
	}
	if age := b.run(0, "bases").Age; age != nil {
		t.Errorf("before a quorum has sat: %s", age)
	}
	b.Check(b.Stop(b.Mirrors[2])) // A quorum will do.
	third := b.sit(0, 2)
	if id := b.newestIs(first.Size, 0, 1, 2); !slices.Equal(third.Uploaded, []trust.BaseID{id}) {
		t.Errorf("the third uploaded %v", third.Uploaded)
	}
	b.startsAt(third, 0)
	// A reader gives the witnesses only a few seconds, so a busy machine may leave it undated.
	if age := b.run(0, "bases").Age; age == nil || age.Size != first.Size || age.Days != 0 || age.Overdue {
		t.Errorf("the sitting at %d, which the log has just left behind: %+v", first.Size, age)
	}
	b.Check(b.Start(t.Context(), b.Mirrors[2]))

	// The first sits again where it sat before, and the fourth where an audit has run, whose progress it must not take.
	b.grow()
	b.StopReplicas()
	b.sit(0, 0, "--dir", own)
	b.newestIs(second.Size, 0, 1, 2)
	audited := t.TempDir()
	b.JSON(0, "audit", "--trust", b.Trust, "--dir", audited)
	fourth := b.sit(0, 3, "--dir", audited)
	b.startsAt(fourth, first.Size) // so as to sign the second base too
	b.newestIs(third.Size, 0, 2, 3)
	b.startsAt(b.sit(0, 4, "--from-start"), 0)

	// Nothing has been logged since the newest base.
	b.newestIs(fourth.Size, 0, 3, 4)
	if idle := b.sit(0, 0); len(idle.Bases) > 0 {
		t.Errorf("a trustee signs %+v, which it did not compute", idle.Bases)
	}
}

func TestVouchesTravelInAFolderAndFromAnOfflineKey(t *testing.T) {
	b, folder, online := newBoard(t), filepath.Join(t.TempDir(), "stick"), t.TempDir()
	first := b.sit(0, 0, "--out", folder)
	b.grow()
	b.sit(0, 1, "--out", folder)
	if listed := b.run(0, "bases").Bases; len(listed) > 0 {
		t.Fatalf("--out has published %v", listed)
	}
	b.run(0, "bases", "publish", folder)
	unsigned := b.run(0, "trustee", "vouch", "--dir", online).Unsigned
	sign := []string{"bases", "sign", "--key", b.Keys.Trustees[2], "--out", folder}
	b.refuses("the answer was not mine", append(sign, unsigned)...)
	b.refuses("is signed already", append(sign, "--yes", site.Must(filepath.Glob(folder + "/vouches/*"))[0])...)
	b.run(0, append(sign, "--yes", unsigned)...)
	if published := b.run(0, "bases", "publish", folder); len(published.Wanted) != 1 || !b.vouched()[0].Wanted {
		t.Fatalf("with no pieces at hand: %+v", published)
	}
	b.refuses("has no vouch", "bases", "publish", t.TempDir())
	b.run(0, "bases", "publish", "--dir", online)
	b.newestIs(first.Size, 0, 1, 2)
}

func TestTheMonitorSendsABaseThatItHasLongPassed(t *testing.T) {
	b, folder := newBoard(t), t.TempDir()
	size := b.sitInTurn("--out", folder)
	b.sit(0, 3, "--out", folder) // or the fifth would start before the base, so as to sign it
	b.grow()
	dir := t.TempDir()
	b.JSON(0, "audit", "--trust", b.Trust, "--dir", dir)
	b.run(0, "bases", "publish", folder)
	b.startUntil(b.Command("audit", "--follow", "--trust", b.Trust, "--dir", dir), "the mirrors now have the base")
	b.newestIs(size, 0, 1, 2, 3)
	b.startsAt(b.sit(0, 4), size)
}

func TestASittingRaisesTheAlarmAtAColleaguesFalseBase(t *testing.T) {
	b, folder := newBoard(t), t.TempDir()
	honest := b.sit(0, 0).Bases[0].BaseID
	lie := b.Founding.Vouch(b.Founding.Current().Record, trust.BaseID{Size: honest.Size, Digest: trust.Hash{1}})
	for _, key := range b.Keys.Trustees[3:] {
		lie.Sign(site.Must(sig.ReadKeyFile(key)))
	}
	b.Check(basestore.Folder(folder).AddVouches(lie))
	b.run(0, "bases", "publish", folder)
	b.grow()
	for _, trustee := range []int{1, 2} {
		if got := b.sit(findings.FoundStatus, trustee).Disputes; len(got) != 1 || got[0].BaseID != lie.Base || got[0].Computed != honest.Digest || len(got[0].Signers) != 2 {
			t.Fatalf("the disputes are %+v", got)
		}
	}
	if b.newestIs(honest.Size, 0, 1, 2) != honest || len(b.vouched()) != 1 {
		t.Errorf("the vouched are %+v", b.vouched())
	}
}

// draftRecovery fences the registry. It returns the record's path, and what opens the epoch once that is signed.
func (b *board) draftRecovery() (record string, open func()) {
	recovery := []string{"recover", "--trust", b.Trust, "--dir", b.AuditDir, "--log-key", b.NewLogKey, "--pool-key", b.NewPoolKey}
	b.JSON(3, recovery...)
	for _, key := range b.Keys.Trustees[:3] {
		b.run(0, "trustee", "sign", filepath.Join(b.AuditDir, "fence"), "--key", key, "--yes")
	}
	b.JSON(3, recovery...)
	return filepath.Join(b.AuditDir, "record"), func() {
		b.JSON(0, recovery...)
		b.Serve()
	}
}

func TestWithNoVouchedBaseARecoveryMakesNone(t *testing.T) {
	b, dir := newBoard(t), t.TempDir()
	b.sit(0, 0)
	b.StopReplicas()
	record, open := b.draftRecovery()
	for _, key := range b.Keys.Trustees[:3] {
		b.run(0, "trustee", "check", record, "--key", key, "--yes", "--dir", dir)
	}
	open()
	if _, err := os.Stat(filepath.Join(dir, sitting.ComputedFile)); err == nil {
		t.Error("a check has computed a base")
	}
	if listed := b.run(0, "bases").Bases; len(listed) > 0 {
		t.Errorf("the bases are %+v", listed)
	}
}

func TestTheLastCheckSendsALargeBaseOnlyOnceTheEpochIsOpen(t *testing.T) {
	t.Parallel()
	manifest := filepath.Join(t.TempDir(), "manifest")
	if err := site.Must(populate.Manifest(90_000, 500, 1)).Save(manifest); err != nil {
		t.Fatal(err)
	}
	b := &board{Site: site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 4, Quorum: 3, Imports: []string{manifest}})}
	b.sitInTurn()
	b.grow()
	b.StopReplicas()
	record, open := b.draftRecovery()
	for _, key := range b.Keys.Trustees[:2] {
		b.run(0, "trustee", "check", record, "--key", key, "--yes")
	}
	last := b.Command("trustee", "check", record, "--trust", b.Trust, "--key", b.Keys.Trustees[2])
	last.Stdin = strings.NewReader("yes\n")
	says := b.startUntil(last, "send the record back now")
	open()
	if rest := string(site.Must(io.ReadAll(says))); last.Wait() != nil || !strings.Contains(rest, "sending the base") {
		t.Fatalf("it goes on to say:\n%s", rest)
	}
	b.newestIs(site.Must(trust.ParseRecord(site.Must(os.ReadFile(record)))).Head.Size, 0, 1, 2)
}

func TestAForgeryIsNotLaunderedAndTheRecoveryVouchesForItsHead(t *testing.T) {
	b := newBoard(t)
	b.StopReplicas()
	forged, size := b.forge("198.51.100.0/24")
	for trustee := range 5 { // The last has signed nothing and starts from the base, so only the carry can tell it.
		r := b.sit(findings.FoundStatus, trustee)
		if r.Alarm == nil || r.Alarm.Index != forged || (r.Base != nil) != (trustee == 4) {
			t.Fatalf("sitting %d starts from %v, with the alarm %+v", trustee, r.Base, r.Alarm)
		}
	}
	b.newestIs(size, 0, 1, 2, 3)
	_, head := b.forge("192.0.2.0/24")

	record, open := b.draftRecovery()
	offline, stick := t.TempDir(), t.TempDir()
	for _, key := range b.Keys.Trustees[:2] {
		b.startsAt(b.run(0, "trustee", "check", record, "--key", key, "--yes"), size)
	}
	b.run(0, "trustee", "check", record, "--dir", offline)
	b.run(0, "trustee", "sign", record, "--key", b.Keys.Trustees[2], "--yes")
	b.run(0, "bases", "sign", filepath.Join(offline, sitting.ComputedFile), "--key", b.Keys.Trustees[2], "--out", stick, "--yes")
	open()
	if slices.ContainsFunc(b.vouched(), func(r row) bool { return r.Size == head }) {
		t.Fatal("a signature on the record counts as a vouch")
	}
	b.run(0, "bases", "publish", stick, "--dir", offline)
	b.newestIs(head, 0, 1, 2)
	b.startsAt(b.sit(0, 0), head)
	b.startsAt(b.sit(0, 3), size) // so as to sign it too
	b.startsAt(b.sit(0, 4), head)
}

func TestANewTrusteeSitsFromItsPredecessorsBase(t *testing.T) {
	b := newBoard(t)
	size := b.sitInTurn()
	public := func(file string) string { return site.Must(sig.ReadKeyFile(file)).Public().String() }
	retired, roster := b.Keys.Trustees[0], filepath.Join(t.TempDir(), "roster")
	successor, _, err := b.NewKey("successor")
	b.Check(err)
	b.Check(os.WriteFile(roster, []byte(strings.Replace(found.PresentRoster(b.Founding), public(retired), public(successor), 1)), 0o644))
	if said, status := b.Upkeep("--roster", roster); status != 0 {
		t.Fatal(said)
	}
	b.grow()
	b.refuses("is not a trustee's in epoch 2", "trustee", "vouch", "--yes", "--key", retired, "--dir", t.TempDir())
	b.Keys.Trustees[0] = successor
	newcomer := b.sit(0, 0)
	b.startsAt(newcomer, size)
	b.sit(0, 3)
	b.sit(0, 4)
	if newest := b.vouched(); newest[len(newest)-1].Size != newcomer.Size || newest[len(newest)-1].Epoch != 2 {
		t.Errorf("the vouched are %+v", newest)
	}
}

func TestOnceEveryTrusteeHasSatABaseOutlastsAnyOneKey(t *testing.T) {
	b := newBoard(t)
	var last reply
	for trustee := range 5 {
		b.grow()
		last = b.sit(0, trustee)
	}
	listed := b.run(0, "bases").Bases
	if last.Base == nil || !slices.ContainsFunc(listed, func(r row) bool { return r.Vouched && len(r.Signers) > 3 }) {
		t.Errorf("the last sitting started from %+v, and the bases are %+v", last.Base, listed)
	}
}
