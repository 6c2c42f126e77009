package public

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/store/archive/setaside"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
	"meridian.example/cadastre/verdict/verdictindex"
)

func TestEachAffectedHolderGetsANoticeThatProvesItself(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	r.Enrol(r.c, "BYSTANDER")
	_, lostKey := r.Enrol(r.c, "CARE.LESS")
	planted, sold := r.rob()
	bought := r.do(&entry.Transfer{From: r.thief.id, To: r.buyer.id, Range: site.Block("100.71.0.0/17")}, r.thief.key, r.buyer.key, r.Registrar())
	// The registrar's key is stolen from here on, which voids an honest allocation and the record in it.
	block := site.Block("100.73.0.0/16")
	allocated := r.Allocate(r.c, r.buyer.id, r.buyer.key, "100.73.0.0/16").Index
	described := r.do(&entry.RecordOp{
		Action: entry.CodeCreateRecord, Holder: r.buyer.id, Name: entry.Name{Range: block}, Addresses: block, Fields: entry.Fields{}.With("netname", "HONEST"),
	}, r.buyer.key)
	grabbed := r.Allocate(r.c, r.thief.id, r.thief.key, "100.74.0.0/16").Index
	out := r.TempDir()
	r.JSON(1, "notices", "--dir", r.TempDir(), "--out", out)
	r.recover("--ruling", r.Ruling(fmt.Sprintf(`{"stolen": [{"key": "%s", "from": %d}, {"key": "%s", "from": %[2]d}]}`, r.Registrar().Public(), allocated, lostKey.Public())))
	r.JSON(0, "notices", "--dir", r.AuditDir, "--out", out)

	got, files := map[string]string{}, map[string]string{}
	for _, path := range site.Must(filepath.Glob(filepath.Join(out, "*.notice"))) {
		n := decode[notice.Notice](r.JSON(0, "verify", "--trust", r.Trust, path).All)
		if !n.Complete {
			t.Errorf("the notice of %s is not proven complete: %q", n.Handle, n.NotProven)
		}
		files[n.Handle], got[n.Handle] = path, fmt.Sprintf("lost %d keyless %t", len(n.LostKeys), n.Keyless)
		for _, u := range n.Undone {
			got[n.Handle] += fmt.Sprint(", ", u.Index)
			for _, cause := range u.Causes {
				got[n.Handle] += fmt.Sprint(" for ", cause.Index)
			}
			if u.Again {
				got[n.Handle] += " again"
			}
		}
	}
	want := map[string]string{
		"VICTIM":    fmt.Sprintf("lost 0 keyless false, %d, %d for %[1]d", planted, sold),
		"THIEF":     fmt.Sprintf("lost 0 keyless false, %d for %d again, %d for %[2]d again, %[4]d again", sold, planted, bought, grabbed),
		"BUYER":     fmt.Sprintf("lost 0 keyless false, %d for %d again, %d again, %d for %[3]d again", bought, planted, allocated, described),
		"POOL":      fmt.Sprintf("lost 1 keyless false, %d, %d", allocated, grabbed),
		"CARE.LESS": "lost 1 keyless true",
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("the notices say\n%v, want\n%v", got, want)
	}
	r.says(0, []string{"verify", files["BUYER"]}, "cadastre change again", fmt.Sprintf("root cause: entry %d,", planted))

	buyersKey := filepath.Join(r.TempDir(), "key")
	r.Check(sig.WriteKeyFile(buyersKey, r.buyer.key))
	r.says(1, []string{"change", "again", files["VICTIM"], fmt.Sprint(sold), "--key", buyersKey}, "signed by no key that is now this holder's")
	r.says(0, []string{"change", "again", files["BUYER"], fmt.Sprint(allocated), "--key", buyersKey, "--key", r.NewPoolKey})
	r.says(0, []string{"change", "again", files["BUYER"], fmt.Sprint(described), "--key", buyersKey})
	r.says(0, []string{"lookup", "100.73.0.1"}, "BUYER", "HONEST")
	r.says(0, []string{"holdings", "holder:BUYER"}, "held by BUYER")

	victim, buyer := site.Must(os.ReadFile(files["VICTIM"])), decode[notice.File](site.Must(os.ReadFile(files["BUYER"])))
	for name, alter := range map[string]func(*notice.File){
		"another holder":           func(f *notice.File) { f.Holder = r.thief.id },
		"another's keys":           func(f *notice.File) { f.Roster = buyer.Roster },
		"a draft of the theft":     func(f *notice.File) { f.Drafted = []uint64{sold} },
		"a draft of nothing":       func(f *notice.File) { f.Drafted = []uint64{sold + 1000} },
		"another verdict":          func(f *notice.File) { f.Entries[1].Quarantine.Verdicts[0].ReliedOn[0]-- },
		"no verdict":               func(f *notice.File) { f.Entries[0].Quarantine = nil },
		"another entry":            func(f *notice.File) { f.Entries[0].Entry[40]++ },
		"a repeated entry":         func(f *notice.File) { f.Entries = slices.Repeat(f.Entries, 2) },
		"the theft left out":       func(f *notice.File) { f.Entries = f.Entries[:1] },
		"an altered index":         func(f *notice.File) { f.Index[len(f.Index)-1]++ },
		"no index":                 func(f *notice.File) { f.Index = nil },
		"no entry":                 func(f *notice.File) { f.Entries = nil },
		"no certificate":           func(f *notice.File) { f.Certificate = nil },
		"an uncosigned checkpoint": func(f *notice.File) { f.Certificate.Checkpoint = site.Bare(f.Certificate.Checkpoint) },
	} {
		f := decode[notice.File](victim)
		alter(&f)
		if _, err := notice.Verify(r.Founding, site.Must(f.Marshal())); err == nil {
			t.Errorf("a notice with %s is accepted", name)
		}
	}
	unindexed := decode[notice.File](victim)
	unindexed.Format, unindexed.Index, unindexed.Entries = notice.Format, nil, unindexed.Entries[:1]
	r.says(0, []string{"verify", r.file("unindexed", site.Must(unindexed.Marshal()))}, "- That the list of changes is complete.")

	// Every node gives a member the same list, from its own copy of the log.
	q := setaside.Question{Holder: r.victim.id, Limit: 9}
	root := site.Must(trust.ParseRecord(site.Must(os.ReadFile(filepath.Join(r.AuditDir, "record"))))).VerdictIndex
	for _, node := range slices.Concat(r.Mirrors, r.Replicas) {
		r.eventually(node.Name+" proves the victim's verdicts", func() bool {
			proof, _ := r.get(node.URL + q.Target(2))
			indexes, _, err := verdictindex.Verify(root, q.Query(), proof)
			return err == nil && slices.Equal(indexes, []uint64{planted, sold})
		})
	}
}

// explains fails unless explain, in the recovery's directory, prints all the words.
func (r *scene) explains(question string, words ...string) string {
	r.Helper()
	out, status := r.Text("explain", "--dir", r.AuditDir, question)
	if status != 0 || slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(out, word) }) {
		r.Fatalf("explain %s exited with %d, and should say %q:\n%s", question, status, words, out)
	}
	return out
}

func TestExplainAndTheNoticesOfferTheSameChangesAndNeverAForgers(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	var planted uint64
	r.StopReplicas()
	r.Forge(r.Disk, true, func(in *intruder.Intruder) {
		planted = in.AddMole(r.victim.id, r.mole.Public(), site.Keys{r.thief.key, r.Registrar()}).Index
	})
	r.StartReplicas()
	grabbed := r.Allocate(r.c, r.thief.id, r.thief.key, "100.74.0.0/16").Index
	allocated, block := r.Allocate(r.c, r.buyer.id, r.buyer.key, "100.73.0.0/16").Index, site.Block("100.73.0.0/16")
	described := r.do(&entry.RecordOp{
		Action: entry.CodeCreateRecord, Holder: r.buyer.id, Name: entry.Name{Range: block}, Addresses: block, Fields: entry.Fields{}.With("netname", "HONEST"),
	}, r.buyer.key)
	bought := r.do(&entry.Transfer{From: r.victim.id, To: r.buyer.id, Range: site.Block("100.71.0.0/17")}, r.mole, r.buyer.key, r.Registrar())
	// The ruling names the forgery too, whose class is then only voided.
	ruling := r.Ruling(fmt.Sprintf(`{"stolen": [{"key": "%s", "from": %d}], "void": [{"index": %[2]d}]}`, r.Registrar().Public(), planted))

	want := map[string]map[uint64]bool{"THIEF": {grabbed: false}, "BUYER": {allocated: true, described: true, bought: false}}
	checkExplain := func(when string) {
		for handle, offered := range want {
			answer := decode[explain.Answer](r.JSON(0, "explain", "--dir", r.AuditDir, handle).All)
			got := map[uint64]bool{}
			for _, u := range answer.Holders[0].Undone {
				got[u.Index] = u.Remedy == explain.SignAgain
			}
			if !maps.Equal(got, offered) {
				t.Errorf("%s, explain offers %s %v, want %v", when, handle, got, offered)
			}
		}
		if out := r.explains("BUYER", "They relied on a change that fell"); strings.Contains(out, "Forged") || strings.Contains(out, "too few") {
			t.Errorf("%s, an innocent purchase is blamed:\n%s", when, out)
		}
		r.explains("key:holder:BUYER", `(a key of "BUYER")`)
		r.explains("key:VICTIM", `(a key of "VICTIM")`)
	}
	r.JSON(4, "audit", "--trust", r.Trust, "--dir", r.AuditDir, "--ruling", ruling)
	checkExplain("after an audit")
	r.recover("--ruling", ruling)
	r.Check(os.Remove(filepath.Join(r.AuditDir, "progress"))) // so that the state is the seed's
	checkExplain("after the recovery")
	// The seed has the new registrar's key alone, which has signed nothing.
	if out, _ := r.Text("explain", "--dir", r.AuditDir, "key:registrar"); !strings.Contains(out, r.Registrar().Public().String()) {
		t.Errorf("the registrar's key is not that of the audited epoch:\n%s", out)
	}

	out := r.TempDir()
	r.JSON(0, "notices", "--dir", r.AuditDir, "--out", out)
	for handle := range want {
		path := site.Must(filepath.Glob(filepath.Join(out, handle+"-*.notice")))[0]
		if text := r.says(0, []string{"verify", path}, "by a recovery: voided]"); strings.Contains(text, "why: too few") {
			t.Errorf("the notice blames its holder's signature:\n%s", text)
		}
	}
	r.says(0, []string{"audit", "--dir", t.TempDir()}, "which a recovery has since replaced")
}

func TestEveryNodeServesEachCertificate(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	founding, out := r.file("trust", site.Must(os.ReadFile(r.Trust))), filepath.Join(r.TempDir(), "certificate")
	r.says(1, []string{"certificate", "get", "--out", out}, "no certificate")
	r.rob()
	r.Check(r.Stop(r.Mirrors[2]))
	r.recover()
	first := site.Must(os.ReadFile(filepath.Join(r.AuditDir, "certificate")))
	r.Check(r.Start(t.Context(), r.Mirrors[2]))

	stolen := site.Must(sig.ReadKeyFile(r.NewPoolKey)).Public()
	r.NewAttempt("second")
	r.StopReplicas()
	r.Recover(0, "--source", r.Replicas[0].Dir, "--ruling", r.Ruling(fmt.Sprintf(`{"stolen": [{"key": "%s", "from": 1}]}`, stolen)))
	r.Serve()
	latest := filepath.Join(r.AuditDir, "certificate")
	for want, more := range map[string][]string{string(first): {"--epoch", "2"}, string(site.Must(os.ReadFile(latest))): nil} {
		r.JSON(0, append([]string{"certificate", "get", "--trust", founding, "--out", out}, more...)...)
		if !bytes.Equal(site.Must(os.ReadFile(out)), []byte(want)) {
			t.Errorf("with %v, the file is not the one that the recovery wrote", more)
		}
	}
	for _, node := range slices.Concat(r.Mirrors, r.Replicas) {
		for _, epoch := range []string{"2", "3"} {
			for _, suffix := range []string{"", ".verdicts"} {
				r.eventually(node.Name+" serves "+epoch+suffix, func() bool {
					body, status := r.get(node.URL + "/certificates/" + epoch + suffix)
					r.Check(os.WriteFile(out+suffix, body, 0o600))
					return status == http.StatusOK
				})
			}
			r.JSON(0, "verify", "--trust", founding, out)
		}
	}
	liar := r.Mock("127.0.0.1:0", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(first) })
	r.says(0, []string{"certificate", "get", "--out", out, "--from", liar}, "epoch 3")
	r.says(1, []string{"certificate", "publish", latest, "--log-key", r.NewPoolKey}, "no mirror took")
	r.says(0, []string{"certificate", "publish", latest, "--log-key", r.NewLogKey})
}

func TestAFloodsCertificateComesWithItsFileOfVerdicts(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	r.rob()
	r.StopReplicas()
	r.Forge(r.Disk, true, func(in *intruder.Intruder) {
		r.Check(in.Raw(slices.Repeat([][]byte{[]byte("junk")}, verdict.MaxListed)...))
	})
	r.Recover(0, "--source", r.Disk)
	out := filepath.Join(r.TempDir(), "certificate")
	r.says(0, []string{"certificate", "get", "--out", out}, "certificate.verdicts")
	for _, suffix := range []string{"", ".verdicts"} {
		if !bytes.Equal(site.Must(os.ReadFile(out+suffix)), site.Must(os.ReadFile(filepath.Join(r.AuditDir, "certificate"+suffix)))) {
			t.Errorf("certificate%s is not the file that the recovery wrote", suffix)
		}
	}
	written := decode[struct{ Count int }](r.JSON(0, "notices", "--dir", r.AuditDir, "--out", r.TempDir()).All)
	if written.Count != 2 {
		t.Errorf("%d notices, want the victim's and the thief's", written.Count)
	}
}
