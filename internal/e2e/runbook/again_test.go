package runbook

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// These tests run the same command again, in a directory that something has happened to.

func small(t *testing.T) *rehearsal {
	return &rehearsal{Site: site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 4, Quorum: 3})}
}

func (r *rehearsal) file(name string) string { return filepath.Join(r.AuditDir, name) }

func (r *rehearsal) has(name string) bool {
	_, err := os.Stat(r.file(name))
	return err == nil
}

func (r *rehearsal) record() *trust.Record {
	return site.Must(trust.ParseRecord(site.Must(os.ReadFile(r.file("record")))))
}

func (r *rehearsal) flip(name string, at int) {
	data := site.Must(os.ReadFile(r.file(name)))
	data[(at+len(data))%len(data)] ^= 1
	r.Check(os.WriteFile(r.file(name), data, 0o644))
}

// apart is the command of a recovery whose trustees sign apart.
func (r *rehearsal) apart(more ...string) []string {
	return append([]string{"recover", "--trust", r.Trust, "--dir", r.AuditDir, "--log-key", r.NewLogKey, "--pool-key", r.NewPoolKey}, more...)
}

// withNewKeys is the command of a recovery that makes its keys in dir, with trustees at hand.
func (r *rehearsal) withNewKeys(dir string, more ...string) []string {
	args := []string{"recover", "--trust", r.Trust, "--dir", r.AuditDir, "--new-keys", dir}
	for _, key := range r.Keys.Trustees[:3] {
		args = append(args, "--trustee-key", key)
	}
	return append(args, more...)
}

// sendBack has trustees put their signed copies of a file in the inbox.
func (r *rehearsal) sendBack(name string, trustees []string, more ...string) {
	r.Helper()
	for _, key := range trustees {
		out := r.file(filepath.Join("signed", name+"-"+filepath.Base(key)))
		r.JSON(0, append([]string{"trustee", "sign", r.file(name), "--trust", r.Trust, "--key", key, "--out", out, "--yes"}, more...)...)
	}
}

// draft takes a recovery as far as its unsigned record.
func (r *rehearsal) draft(args []string) {
	r.Helper()
	r.JSON(3, args...)
	r.sendBack("fence", r.Keys.Trustees[:3])
	r.JSON(3, args...)
}

func (r *rehearsal) memberKey() []string {
	r.Enrol(r.Client(), "MEMBER")
	return []string{"--member-key", "MEMBER=" + sig.GenerateKey().Public().String()}
}

func (r *rehearsal) orderSigners() (keys []sig.PublicKey) {
	for _, s := range site.Must(client.ParseChange(site.Must(os.ReadFile(r.file("member-keys.change"))))).Signatures {
		keys = append(keys, s.Key)
	}
	return keys
}

func TestARecordWithCopiesInTheInboxIsNotDraftedAgain(t *testing.T) {
	r := small(t)
	r.draft(r.apart())
	signed := r.record().Digest()
	r.sendBack("record", r.Keys.Trustees[:1])
	r.says(1, "has been signed", r.apart("--replica", "http://127.0.0.1:1")...)
	r.sendBack("record", r.Keys.Trustees[1:3])
	r.says(1, "has been signed", r.apart("--replica", "http://127.0.0.1:1")...)
	r.JSON(0, r.apart()...)
	if r.record().Digest() != signed {
		t.Fatal("another record than the signed one was used")
	}
	// The first incident's copies are still in the inbox.
	dir := r.AuditDir
	r.NewAttempt("second")
	r.AuditDir = dir
	r.Recover(0)
}

func TestADamagedRulingOrProgressDoesNotBlockASignedRecord(t *testing.T) {
	r := small(t)
	args := r.apart(r.memberKey()...)
	r.draft(args)
	r.flip("progress", -40)
	r.JSON(3, args...)
	r.sendBack("record", r.Keys.Trustees[:3])
	r.flip("record.ruling", 0)
	r.flip(fmt.Sprintf("drafts/%s.ruling", r.record().Digest()), 0)
	r.JSON(0, args...)
}

func TestALateSignatureDoesNotChangeTheOpeningThatWasCosigned(t *testing.T) {
	r := small(t)
	args := r.apart("--timeout", "3s")
	r.draft(args)
	r.sendBack("record", r.Keys.Trustees[:3])
	r.Check(r.Stop(r.Mirrors[:2]...))
	r.JSON(2, args...)
	r.Check(os.Remove(r.file("certificate.partial"))) // as after a kill, or a full disk
	late := r.record()
	late.Sign(site.Must(sig.ReadKeyFile(r.Keys.Trustees[3])))
	r.Check(os.WriteFile(r.file("record"), trust.MarshalDraft(late), 0o644))
	r.Check(r.Start(t.Context(), r.Mirrors[:2]...))
	r.Check(r.Wait(t.Context(), r.Mirrors[:2]...))
	r.JSON(0, r.apart()...)
	if offered := site.Must(trust.Parse(site.Must(os.ReadFile(r.file("public.trust"))))).Current().Record; len(offered.Signatures) != 3 {
		t.Fatalf("the record in the log has %d signatures, and was first offered with 3", len(offered.Signatures))
	}
}

func TestTheOrdersSignaturesOutliveARefusedRun(t *testing.T) {
	r := small(t)
	args := r.apart(r.memberKey()...)
	r.draft(args)
	r.says(0, "LOSES ALL the keys", "trustee", "show", r.file("record"), "--trust", r.Trust)
	r.sendBack("record", r.Keys.Trustees[:3], "--member-keys")
	r.Check(r.Stop(r.Mirrors[:2]...))
	r.JSON(2, append(args, "--timeout", "1s")...)
	r.Check(r.Start(t.Context(), r.Mirrors[:2]...))
	r.Check(r.Wait(t.Context(), r.Mirrors[:2]...))
	r.JSON(0, args...)
	if signers := r.orderSigners(); len(signers) != 3 {
		t.Fatalf("the order has %d of the 3 signatures that came back", len(signers))
	}
}

func TestALostCertificateIsMadeAgainWhileTheEpochServes(t *testing.T) {
	r := small(t)
	r.Recover(0)
	want := site.Must(os.ReadFile(r.file("seed/checkpoint")))
	r.Serve()
	r.Check(os.Remove(r.file("certificate")))
	r.Recover(0, "--timeout", "5s")
	r.Verify(0)
	// With the seed gone too, the mirrors have it.
	r.JSON(0, "certificate", "publish", r.file("certificate"), "--trust", r.Trust, "--log-key", r.NewLogKey)
	r.Check(os.Remove(r.file("certificate")))
	r.Check(os.RemoveAll(r.Seed()))
	r.Recover(0, "--timeout", "10s")
	r.Verify(0)
	if !bytes.Equal(site.Must(os.ReadFile(r.file("seed/checkpoint"))), want) {
		t.Fatal("the seed has another checkpoint")
	}
}

func TestTheSameCommandWorksAfterKeysAreHandedOverAndAnAuditHasRun(t *testing.T) {
	r := small(t)
	keys := r.path("keys-2")
	args := r.withNewKeys(keys, r.memberKey()...)
	r.JSON(0, args...)
	r.NewLogKey, r.NewPoolKey = filepath.Join(keys, "log.key"), filepath.Join(keys, "registrar-1.key")
	r.Serve()
	r.JSON(0, "audit", "--trust", r.Trust, "--dir", r.AuditDir)
	r.JSON(0, args...)

	operator := site.Must(sig.ReadKeyFile(filepath.Join(keys, "operator.key"))).Public()
	handed := []string{r.NewPoolKey, filepath.Join(keys, "operator.key")}
	for _, path := range handed {
		r.Check(os.Remove(path))
	}
	r.Check(os.RemoveAll(r.Seed()))
	r.says(0, operator.String(), args...)
	for _, path := range handed {
		if _, err := os.Stat(path); err == nil {
			t.Errorf("a false %s was made", path)
		}
	}
	if !r.has("seed") {
		t.Error("the seed was not written again")
	}
}

func TestTheFinalFindingsSayWhichVoidedChangesWereIrregular(t *testing.T) {
	r := small(t)
	r.Enrol(r.Client(), "MEMBER")
	r.StopReplicas()
	r.Forge(r.Disk, true, func(in *intruder.Intruder) {
		key := sig.GenerateKey()
		site.Must(in.Log(site.Enrolment("SQUATTER", key, entry.Hash{}, true), site.Keys{key}))
	})
	args := r.apart("--irregular", "void", "--source", r.Disk)
	r.draft(args)
	r.sendBack("record", r.Keys.Trustees[:3])
	r.JSON(0, args...)
	if f := site.Must(findings.Read(r.AuditDir)); f.Irregulars.Voided != 1 || len(f.Irregular) != 1 {
		t.Fatalf("the findings have %+v", f.Irregulars)
	}
}

func TestExplainDoesNotAnswerFromTheSeedOfAnEarlierAudit(t *testing.T) {
	r := small(t)
	r.Recover(0)
	r.Serve()
	r.JSON(0, "audit", "--trust", r.Trust, "--dir", r.AuditDir)
	r.Check(os.Remove(r.file("outline")))
	r.flip("progress", -40)
	r.says(1, "run the audit again", "explain", "--dir", r.AuditDir, "203.0.113.0/24")
}

func TestASecondRecoveryLeavesTheSeedInPlaceUntilItsFenceIsSigned(t *testing.T) {
	r := small(t)
	r.Recover(0)
	first, dir := site.Must(os.ReadFile(r.file("seed/checkpoint"))), r.AuditDir
	r.NewAttempt("second")
	r.AuditDir = dir
	r.says(1, "is not a directory", r.apart("--source", r.path("mistyped"))...)
	if !r.has("seed") || !r.has("certificate") {
		t.Fatal("a mistyped source cleared the directory")
	}
	r.says(1, filepath.Join("epoch-2", "seed"), r.apart("--source", r.Seed())...)
	r.JSON(3, r.apart()...)
	if !r.has("seed") {
		t.Fatal("the seed is gone while its epoch takes writes")
	}
	r.Recover(0)
	if !bytes.Equal(site.Must(os.ReadFile(r.file("epoch-2/seed/checkpoint"))), first) || bytes.Equal(site.Must(os.ReadFile(r.file("seed/checkpoint"))), first) {
		t.Fatal("the two seeds are not each in their place")
	}
}

func TestAResumedAuditJudgesEachSourcesDocumentsAsTheyAreNow(t *testing.T) {
	r := small(t)
	r.Person(r.Client())
	r.StopReplicas()
	disk := r.Clone(r.Disk)
	badIn := func(status int, source string) uint64 {
		var f struct{ Sources []findings.Source }
		r.Check(json.Unmarshal(r.JSON(status, "audit", "--trust", r.Trust, "--dir", r.AuditDir, "--source", source, "--document-key", r.Keys.Trustees[0]).All, &f))
		return f.Sources[slices.IndexFunc(f.Sources, func(s findings.Source) bool { return strings.HasSuffix(source, s.Name) })].BadDocuments
	}
	documents, aside := filepath.Join(disk, "documents"), r.path("documents")
	lose := func() {
		r.Check(os.Rename(documents, aside))
		r.Check(os.Mkdir(documents, 0o700))
	}
	badIn(0, r.Disk)
	lose()
	if badIn(4, disk) == 0 {
		t.Error("a new source's documents were not read")
	}
	r.Check(os.RemoveAll(documents))
	r.Check(os.Rename(aside, documents))
	if badIn(0, disk) != 0 {
		t.Error("a clean disk is blamed for an earlier one")
	}
	lose()
	if badIn(4, disk) == 0 {
		t.Error("a source that was clean before was not read again")
	}
}

// A kill just after the draft leaves no progress, and an audit replaces it.
func TestAMembersKeyCanBeAddedToADraftWhoseStateIsGone(t *testing.T) {
	r := small(t)
	args := r.apart(r.memberKey()...)
	r.draft(r.apart())
	drafted := r.record().Digest()
	r.Check(os.Remove(r.file("progress")))
	r.JSON(3, args...)
	r.sendBack("record", r.Keys.Trustees[:3], "--member-keys")
	r.JSON(0, args...)
	if signers := r.orderSigners(); len(signers) != 3 || r.record().Digest() != drafted {
		t.Fatalf("the order has %d signatures, and the record was %s and is %s", len(signers), drafted, r.record().Digest())
	}
}
