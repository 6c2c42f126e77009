package runbook

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestAnExportNeverGivesTheStateBeforeARecovery(t *testing.T) {
	r := small(t)
	r.Enrol(r.Client(), "MEMBER")
	r.Check(r.Wait(t.Context(), r.Mirrors...))
	r.Recover(0)
	export := []string{"export", "--trust", r.Trust, "--format", "jsonl", "--out", r.path("export")}
	const refusal = "epoch 2"
	r.says(1, refusal, export...)
	r.says(1, refusal, append(export, "--source", r.Replicas[0].Dir, "--source", r.Mirrors[0].Dir, "--source", r.Mirrors[1].Dir)...)
	r.says(0, "at checkpoint 2:", append(export, "--source", r.Seed(), "--source", r.Replicas[0].Dir)...)

	// The old replica still answers, and only the witnesses know better.
	r.Check(r.Stop(r.Mirrors...))
	r.says(1, refusal, export...)
	r.Check(r.Start(t.Context(), r.Mirrors...))
	r.Serve()
	r.says(0, "at checkpoint 2:", export...)
}

func TestARecoveryThatLostEveryCopyOfItsOpeningSaysThatTheEpochIsOpen(t *testing.T) {
	r := small(t)
	r.Recover(0)
	r.Serve()
	r.StopReplicas()
	r.Check(r.Stop(r.Mirrors...))
	for _, m := range r.Mirrors {
		r.Check(os.RemoveAll(filepath.Join(m.Dir, "certificate-2")))
	}
	r.Check(r.Start(t.Context(), r.Mirrors...))
	r.Check(r.Wait(t.Context(), r.Mirrors...))
	r.Check(os.Remove(r.file("certificate")))
	r.Check(os.RemoveAll(r.Seed()))
	refusal := r.Refused(findings.EpochOpen, []string{"epoch 2 is open"}, "--timeout", "3s")
	if strings.Contains(refusal.Reason+refusal.WayOn, "online") {
		t.Errorf("with every cosigner up, it says: %v", &refusal)
	}

	// The way on that it names.
	r.NewAttempt("second")
	r.Recover(0)
	r.Verify(0)
}

func TestADocumentErasedInTheNewEpochIsNotMissing(t *testing.T) {
	r := small(t)
	holder, _, doc := r.Person(r.Client())
	r.Check(r.Wait(t.Context(), r.Mirrors...))
	r.StopReplicas()
	r.Recover(0)
	r.Serve()
	site.Must(r.Client().Do(t.Context(), &entry.Erase{Holder: holder, Index: doc.Index, Document: doc.Hash}, r.Trustees()))
	r.awaitErasure(doc)

	// This is what a run leaves that is killed once it has said that replicas can start.
	f := site.Must(findings.Read(r.AuditDir))
	f.DocumentsPending = true
	r.Check(f.Write(r.AuditDir))
	r.Check(os.WriteFile(r.file("documents.pending"), nil, 0o644))
	r.Recover(0, "--document-key", r.Keys.Trustees[0])
	f = site.Must(findings.Read(r.AuditDir))
	if f.DocumentsPending || f.DocumentsMissing+f.DocumentsUnread > 0 {
		t.Errorf("the findings on documents are %+v", f.Documents)
	}
	for _, source := range f.Sources {
		if source.BadDocuments > 0 {
			t.Errorf("%s is blamed", source.Name)
		}
	}
}

func TestAnUpkeepDropsAnAddressThatALearntEpochReplaced(t *testing.T) {
	r := small(t)
	mirror := r.Founding.Current().Config.Mirrors.Members[0]
	upkeep := func(trustFile string, chain *trust.Chain, edits ...string) *trust.Chain {
		dir := t.TempDir()
		r.Check(os.WriteFile(r.path("roster"), []byte(strings.NewReplacer(edits...).Replace(found.PresentRoster(chain))), 0o644))
		replica := site.Must(sig.ReadKeyFile(r.Replicas[0].Key)).Public().String() + "@" + r.Replicas[0].Peer
		args := []string{"operator", "upkeep", "--trust", trustFile, "--dir", dir, "--roster", r.path("roster"), "--key", r.Keys.Operator, "--replica", replica}
		for _, key := range r.Keys.Trustees[:3] {
			args = append(args, "--trustee-key", key)
		}
		r.says(0, "is open", args...)
		return site.Must(trust.Parse(site.Must(os.ReadFile(filepath.Join(dir, "trust")))))
	}
	var edits []string
	for _, url := range []string{mirror.URL, r.Founding.Current().Config.Replicas[0]} {
		edits = append(edits, url, strings.Replace(url, "127.0.0.1", "localhost", 1))
	}
	second := upkeep(r.Trust, r.Founding, edits...)
	r.move(trust.Addresses{Replicas: []string{"http://127.0.0.1:1"}, Cosigners: map[string]string{mirror.Name: "http://127.0.0.1:1"}})
	third := upkeep(r.Trust, second, second.Current().Config.Trustees[4].Key.String(), sig.GenerateKey().Public().String())
	if got := third.Addresses(); len(got.Replicas)+len(got.Cosigners) > 0 {
		t.Errorf("it publishes the addresses %v", got)
	}
}

// awaitErasure returns once no mirror has a document.
func (r *rehearsal) awaitErasure(doc document.Key) {
	for _, m := range r.Mirrors {
		for {
			if _, err := document.NewDir(archive.DocumentDir(m.Dir)).Get(doc); err != nil {
				break
			}
			if !sleep.For(r.Context(), 20*time.Millisecond) {
				r.Fatalf("%s keeps the document", m.Dir)
			}
		}
	}
}

func TestAnExportNeverGoesBehindAnEarlierOne(t *testing.T) {
	r := small(t)
	export := []string{"export", "--trust", r.Trust, "--format", "jsonl", "--out", r.path("export")}
	enrolled := 0
	r.Await("the mirror has a checkpoint with its cosignatures", func() bool {
		enrolled++
		r.Enrol(r.Client(), fmt.Sprint("EARLIER-", enrolled))
		_, status := r.Text(append(export, "--source", r.Mirrors[2].URL)...)
		return status == 0
	})
	r.Check(r.Stop(r.Mirrors[2]))
	r.Enrol(r.Client(), "MEMBER")
	r.says(0, "at checkpoint 1:", export...)

	r.StopReplicas()
	r.Check(r.Stop(slices.Concat(r.Mirrors[:2], r.Witnesses)...))
	r.Check(r.Start(t.Context(), r.Mirrors[2]))
	r.AwaitListening(r.Mirrors[2], strings.TrimPrefix(r.Mirrors[2].URL, "http://")) // It is never ready, with no witness to ask.
	r.says(1, "this client has seen checkpoint", export...)
}

func TestAnExportNeverGoesBehindAMarkedCheckpoint(t *testing.T) {
	r := small(t)
	export := []string{"export", "--trust", r.Trust, "--format", "jsonl", "--out", r.path("export")}
	r.Enrol(r.Client(), "MEMBER")
	r.says(0, "at checkpoint 1:", export...)
	c := site.Must(client.New(r.Founding, client.Options{Dir: filepath.Join(r.Dir, "memory")}))
	defer c.Close()
	r.Check(os.WriteFile(filepath.Join(c.Dir(), "seen-1-9999"), nil, 0o600)) // as a run with a full disk leaves it
	r.says(1, "this client has seen checkpoint 1:9999", export...)
}
