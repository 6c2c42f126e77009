package public

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

// noticed returns the handles for which the notices command writes one.
func (r *scene) noticed() (handles []string) {
	out := r.TempDir()
	r.JSON(0, "notices", "--dir", r.AuditDir, "--out", out)
	for _, path := range site.Must(filepath.Glob(filepath.Join(out, "*.notice"))) {
		handle, _, _ := strings.Cut(filepath.Base(path), "-")
		handles = append(handles, handle)
	}
	return handles
}

func TestACertificatePassesNoAnswerThatItsRecoveryUndid(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	r.rob()
	forged := r.do(&entry.SetFields{Holder: r.buyer.id, Fields: entry.Fields{}.With("descr", "forged")}, r.buyer.key)
	r.do(&entry.SetFields{Holder: r.buyer.id, Fields: entry.Fields{}.With("remarks", "later")}, r.buyer.key)
	covered := r.file("answer", site.Must(r.c.Find(t.Context(), "holder:BUYER")).Receipt().Marshal())
	var stolen [][]byte
	r.eventually("the replica shows the theft", func() bool {
		stolen = r.readings(r.Replicas[0])[1:]
		return strings.Contains(string(stolen[0]), "THIEF")
	})
	r.recover("--ruling", r.Ruling(fmt.Sprintf(`{"void": [{"index": %d}]}`, forged)))
	certificate := filepath.Join(r.AuditDir, "certificate")
	r.says(3, []string{"verify", "--certificate", certificate, covered}, "UNDECIDED")
	for _, answer := range stolen {
		r.says(4, []string{"verify", "--certificate", certificate, r.file("answer", answer)}, "QUARANTINED")
	}
}

func TestAnEarlierRecoveryNeitherUnmarksAHistoryNorIsToldAgain(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	r.rob()
	forged := r.do(&entry.SetFields{Holder: r.buyer.id, Fields: entry.Fields{}.With("descr", "forged")}, r.buyer.key)
	r.recover()
	first := r.file("certificate", site.Must(os.ReadFile(filepath.Join(r.AuditDir, "certificate"))))
	registrar := site.Must(sig.ReadKeyFile(r.NewPoolKey)).Public()
	r.NewAttempt("second")
	r.StopReplicas()
	ruling := r.Ruling(fmt.Sprintf(`{"void": [{"index": %d}], "stolen": [{"key": "%s", "from": 1}]}`, forged, registrar))
	r.Recover(0, "--ruling", ruling, "--source", r.Replicas[0].Dir)
	r.Serve()

	saved := filepath.Join(r.TempDir(), "history")
	r.eventually("a replica shows the verdict", func() bool {
		out, _ := r.Text("history", "BUYER", "--trust", r.Trust, "--save", saved)
		return strings.Contains(out, "SET ASIDE")
	})
	r.says(0, []string{"verify", "--certificate", first, saved}, "SET ASIDE")

	before := r.noticed()
	r.says(0, []string{"audit", "--dir", r.AuditDir})
	if after, want := r.noticed(), []string{"BUYER", "POOL"}; !slices.Equal(before, want) || !slices.Equal(after, want) {
		t.Errorf("notices went to %v, and after another audit to %v", before, after)
	}
}

func TestVictimsOfARecoveryThatWasOvertakenGetTheirNotices(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	_, sold := r.rob()
	r.StopReplicas()
	args := []string{"--source", r.Disk, "--ruling", r.Ruling(fmt.Sprintf(`{"stolen": [{"key": "%s", "from": %d}]}`, r.buyer.key.Public(), sold))}
	// The mirrors fail between the draft and its signatures, so the record's epoch never opens.
	apart := append([]string{"recover", "--trust", r.Trust, "--dir", r.AuditDir, "--log-key", r.NewLogKey, "--pool-key", r.NewPoolKey}, args...)
	r.JSON(3, apart...)
	for _, key := range r.Keys.Trustees[:3] {
		r.JSON(0, "trustee", "sign", filepath.Join(r.AuditDir, "fence"), "--trust", r.Trust, "--key", key, "--yes")
	}
	r.JSON(3, apart...)
	r.Check(r.Stop(r.Mirrors[1:]...))
	r.Recover(2, args...)
	seed := filepath.Join(r.AuditDir, "seed.partial")
	r.Check(r.Start(t.Context(), r.Mirrors[1:]...))
	r.NewAttempt("second")
	r.Recover(0, "--source", seed)
	if got, want := r.noticed(), []string{"BUYER", "THIEF", "VICTIM"}; !slices.Equal(got, want) {
		t.Errorf("notices went to %v, want %v", got, want)
	}
	if listed, _ := r.Text("explain", "--dir", r.AuditDir, "holder:", "--all"); !strings.Contains(listed, "VICTIM") {
		t.Errorf("the victim is not among those to write to:\n%s", listed)
	}
}
