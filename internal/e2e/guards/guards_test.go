package guards

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/sig"
)

func TestMain(m *testing.M) { site.Main(m) }

// This is the record of who may call what.
func TestOnlyTheRightKeysAreAdmitted(t *testing.T) {
	s := site.Found(t)
	c := s.Client()
	acme, owner, doc := s.Person(c)
	_, neighbour := s.Enrol(c, "OTHER")
	gone, roleless := sig.GenerateKey(), sig.GenerateKey()
	for _, op := range []entry.Op{
		&entry.AddContact{Holder: acme, Contact: entry.Contact{Key: gone.Public(), Roles: entry.RoleEdit}},
		&entry.RemoveContact{Holder: acme, Key: gone.Public()},
		&entry.AddContact{Holder: acme, Contact: entry.Contact{Key: roleless.Public()}},
	} {
		site.Must(c.Do(t.Context(), op, site.Keys{owner}))
	}
	read := func(file string) *sig.PrivateKey { return site.Must(sig.ReadKeyFile(file)) }
	who := map[string]*sig.PrivateKey{
		"stranger": sig.GenerateKey(), "party": owner, "other-holder": neighbour, "removed": gone, "no-role": roleless, "registrar": s.Registrar(),
		"witness": read(s.Witnesses[0].Key), "mirror": read(s.Mirrors[1].Key), "trustee": s.Trustees()[0], "log": s.LogKey,
		"operator": read(s.Keys.Operator), "replica": read(s.Replicas[0].Key),
	}
	checks := 0
	expect := func(what, allowed string, try func(*sig.PrivateKey) bool) {
		for name, key := range who {
			checks++
			if got := try(key); got != strings.Contains(" "+allowed+" ", " "+name+" ") {
				t.Errorf("%s: %s admitted: %v", what, name, got)
			}
		}
	}
	replica, mirror, witness := s.Replicas[0], s.Mirrors[0], s.Witnesses[0]
	leaks := func(_ int, body []byte) bool { return bytes.Contains(body, []byte(site.PersonalData)) }
	expect("/v1/document", "party registrar trustee", func(k *sig.PrivateKey) bool {
		return leaks(site.Post(replica.URL+api.PathDocument, s.DocumentRequest(doc, k, time.Now())))
	})
	expect("/v1/document, ten minutes old", "", func(k *sig.PrivateKey) bool {
		return leaks(site.Post(replica.URL+api.PathDocument, s.DocumentRequest(doc, k, time.Now().Add(-10*time.Minute))))
	})
	for _, path := range []string{site.AllDocuments, fmt.Sprintf("/archive/documents/%d/%s", doc.Index, doc.Hash)} {
		expect("replica "+path, "mirror trustee log operator", func(k *sig.PrivateKey) bool { return leaks(s.SignedRequest(replica.URL, k, "GET", path, nil)) })
		expect("mirror "+path, "mirror trustee log operator", func(k *sig.PrivateKey) bool { return leaks(s.SignedRequest(mirror.URL, k, "GET", path, nil)) })
	}
	for _, path := range []string{"/add-documents", "/rewind"} {
		expect("mirror "+path, "log", func(k *sig.PrivateKey) bool {
			status, _ := s.SignedRequest(mirror.URL, k, "POST", path, []byte("x"))
			return status != 401 && status != 403
		})
	}
	for role, allowed := range map[mailbox.Role]string{mailbox.Commander: "trustee operator", mailbox.Trustee: "trustee"} {
		expect("mailbox, as "+string(role), allowed, func(k *sig.PrivateKey) bool {
			box, err := mailbox.Open(s.Founding, role, k)
			if err != nil {
				return false
			}
			defer box.Close()
			_, unread := box.Read(t.Context())
			return box.Post(t.Context(), nil) == nil || unread == nil
		})
	}
	e := s.Founding.Current()
	if status, _ := s.SignedRequest(mirror.URL, s.LogKey, "POST", "/rewind", []byte(e.Origin+"\n1\n")); status != 403 {
		t.Errorf("rewinding what was cosigned: %d", status)
	}
	for _, base := range []string{replica.URL, mirror.URL} {
		for _, path := range []string{site.AllDocuments, "/log/../documents/", "/archive/epochs/..%2fdocuments", "/log/tile/entries/000.p/80", "/v1/history?q=holder:" + acme.String(), "/v1/lookup?format=json&q=holder:ACME"} {
			if checks++; leaks(s.SignedRequest(base, nil, "GET", path, nil)) {
				t.Errorf("%s gives personal data without a key", path)
			}
		}
	}
	if bytes.Contains(site.Get(replica.RDAP+"/entity/ACME"), []byte(site.PersonalData)) {
		t.Error("RDAP gives personal data")
	}
	private := func(to peer.Member, path string) func(*sig.PrivateKey) bool {
		return func(k *sig.PrivateKey) bool {
			calls := site.Must(peer.NewClient(k, to))
			defer calls.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := calls.Call(ctx, path, nil)
			s.Check(ctx.Err()) // silence is no refusal
			return err == nil
		}
	}
	self := peer.Member{Key: who["replica"].Public(), Addr: replica.Peer}
	expect("peer /operator/report", "operator replica", private(self, "/operator/report"))
	for _, path := range []string{"/replica/state", "/replica/newest", "/raft/survey", "/archive/epochs/1"} {
		expect("peer "+path, "", private(self, path)) // only the other replicas may, and there are none
	}
	calls := cosign.NewClient(nil)
	defer calls.Close()
	head := site.Must(c.Refresh(t.Context()))
	for _, to := range []int{0, 40} {
		cosigner := e.Config.Cosigners()[to]
		expect("fence signed by one key, at "+cosigner.Name, "", func(k *sig.PrivateKey) bool {
			order := e.Fence("test")
			order.Sign(k)
			order.Sign(s.Trustees()[1])
			status, _ := site.Post(cosigner.URL+"/fence", order.Marshal())
			return status != 403
		})
		expect("add-checkpoint at "+cosigner.Name, "log", func(k *sig.PrivateKey) bool {
			status, _ := site.Post(cosigner.URL+"/add-checkpoint", gate.Request{Old: head.Tree.Size, Signed: checkpoint.NewSigner(e.Origin, k).Sign(head.Tree)}.Marshal())
			return status != 403
		})
	}
	expect("a later term", "log", func(k *sig.PrivateKey) bool {
		status, _ := site.Post(witness.URL+"/add-checkpoint"+gate.NewTerm(1<<40+uint64(checks), e.Origin, who["witness"].Public(), k).Query(), gate.Request{Old: head.Tree.Size, Signed: site.Bare(head.Signed)}.Marshal())
		return status != 403
	})

	address := site.Must(cluster.FreePorts(1))[0]
	file, key, err := s.NewKey("worker")
	s.Check(err)
	worker := s.Command("worker", "--key", file, "--listen", address, "--auditor", who["operator"].Public().String(), "--memory", "64")
	s.Check(worker.Start())
	defer func() { _ = worker.Process.Kill(); _ = worker.Wait() }()
	hello := private(peer.Member{Key: key.Public(), Addr: address}, "/worker/v12/hello")
	for deadline := time.Now().Add(time.Minute); !hello(who["operator"]); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the worker never greets its auditor")
		}
	}
	expect("worker hello", "operator", hello)
	t.Log(checks, "checks")
}
