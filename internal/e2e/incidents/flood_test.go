package incidents

import (
	"bytes"
	bin "encoding/binary"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

var (
	floodSize = flag.Uint64("flood", verdict.MaxListed+10_000, "how many entries to flood the log with")
	floodKind = flag.String("flood.kind", "junk", "junk, large junk, or forged edits, contacts or records")
)

// flotsam is the nth entry of a flood.
func flotsam(n uint64) []byte {
	address := number.Number{Hi: 0x20010db8 << 32, Lo: n}
	name := entry.Name{Kind: entry.KindAssignment, Range: number.Range{Family: number.IPv6, First: address, Last: address}}
	record := &entry.RecordOp{Action: entry.CodeEditRecord, Holder: entry.Pool, Name: name, Addresses: name.Range, Fields: entry.Fields{}.With("descr", "forged")}
	change := &entry.Change{Stamp: entry.Stamp{Seq: n}, Op: record}
	switch *floodKind {
	case "large":
		return bin.AppendUvarint(bytes.Repeat([]byte("junk"), 1024), n)
	case "edits":
	case "records":
		record.Action = entry.CodeCreateRecord
	case "contacts":
		var key sig.PublicKey
		bin.BigEndian.PutUint64(key[:], n)
		change.Op = &entry.AddContact{Holder: entry.Pool, Contact: entry.Contact{Key: key, Roles: entry.AllRoles}}
	default:
		return bin.AppendUvarint([]byte("junk"), n)
	}
	return change.Bytes()
}

// preload gives the mirrors the replica's log, which would take minutes to push.
func (s *incident) preload() {
	s.Check(s.Stop(s.Mirrors...))
	for _, m := range s.Mirrors {
		log := archive.LogDir(m.Dir)
		s.Check(errors.Join(os.RemoveAll(log), os.Rename(archive.LogDir(s.Clone(s.Disk)), log)))
	}
	s.Check(s.Start(s.Context(), s.Mirrors...))
	s.Check(s.Wait(s.Context(), s.Mirrors...))
}

// To measure, run it with -v, -flood and -flood.kind. The peak memory logged for
// a command is never less than the test's own.
func TestAFloodNeitherBlocksARecoveryNorHidesAForgery(t *testing.T) {
	s := breakIn(t)
	mole, block := sig.KeyFromSeed([32]byte{1}), must(number.Parse("203.0.113.0/24"))
	var contact, added intruder.Planted
	s.Forge(s.Disk, false, func(in *intruder.Intruder) {
		for first := uint64(0); first < *floodSize; first += 1 << 16 {
			var entries [][]byte
			for n := first; n < min(first+1<<16, *floodSize); n++ {
				entries = append(entries, flotsam(n))
			}
			s.Check(in.Raw(entries...))
		}
	})
	s.preload()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		contact = must(in.Log(&entry.AddContact{Holder: entry.Pool, Contact: entry.Contact{Key: mole.Public(), Roles: entry.AllRoles}}, []*sig.PrivateKey{mole}))
		added = must(in.Log(&entry.AddNumbers{Range: block}, []*sig.PrivateKey{mole}))
	})
	total := int(*floodSize) + 2
	if r := s.Recover(0, "--source", s.Disk); r.Quarantined != total || r.Unlisted != total-verdict.MaxListed {
		t.Fatalf("%d verdicts, %d of them unlisted", r.Quarantined, r.Unlisted)
	}
	for _, name := range []string{"certificate", "certificate.verdicts", workdir.FindingsFile, workdir.VerdictsFile} {
		t.Logf("%s: %d bytes", name, must(os.Stat(filepath.Join(s.AuditDir, name))).Size())
	}
	if report := must(os.ReadFile(filepath.Join(s.AuditDir, "report.html"))); !bytes.Contains(report, []byte("flooded")) || !bytes.Contains(report, []byte(block.String())) {
		t.Error("the report does not show both the flood and the forgery")
	}
	if r := s.JSON(0, "explain", "--dir", s.AuditDir, fmt.Sprint(contact.Index-2)); !bytes.Contains(r.Changes, []byte(`"unauthorized"`)) {
		t.Errorf("the last of the flood: %s", r.Changes)
	}
	if r := s.JSON(0, "explain", "--dir", s.AuditDir, added.ID.String()); !bytes.Contains(r.Changes, []byte(contact.ID.String())) {
		t.Errorf("what relied on the forged contact: %s", r.Changes)
	}
	if v := s.Verify(0); v.Quarantined != total {
		t.Errorf("verify: %+v", v)
	}
	if !s.Verify(0, "--log", s.Disk).Recomputed {
		t.Error("nothing was recomputed")
	}
	s.Serve()
	// A new replica has histories once it has read the verdicts and indexed the log.
	start := time.Now()
	for s.Command("history", block.String(), "--trust", s.Trust).Run() != nil && time.Since(start) < 5*time.Minute {
		time.Sleep(time.Second)
	}
	t.Logf("the first history took %.0f s", time.Since(start).Seconds())
	if out := s.JSON(0, "history", block.String(), "--trust", s.Trust); !bytes.Contains(out.All, []byte(`"dependent"`)) {
		t.Errorf("the replica does not prove what was set aside: %s", out.All)
	}

	// The seed's list is the same file, so it is replaced and not edited.
	list := filepath.Join(s.AuditDir, "certificate.verdicts")
	file := must(os.ReadFile(list))
	s.Check(os.Remove(list))
	if v := s.Verify(1); !strings.Contains(v.Error, "certificate.verdicts") {
		t.Errorf("without the verdicts: %+v", v)
	}
	file[len(file)-20] ^= 1
	s.Check(os.WriteFile(list, file, 0o644))
	s.Verify(1)

	// The next recovery keeps the flood, and lists what is new.
	s.Check(s.Stop(s.Replicas...))
	s.Founding = must(s.Founding.Extend(must(trust.ParseRecord(must(os.ReadFile(filepath.Join(s.AuditDir, "record")))))))
	s.LogKey, s.Disk = must(sig.ReadKeyFile(s.NewLogKey)), s.Replicas[0].Dir
	s.Forge(s.Disk, true, func(in *intruder.Intruder) { s.Check(in.Raw(flotsam(0))) })
	first := s.Mirrors[0].Dir
	s.NewAttempt("second")
	if r := s.Recover(0, "--source", s.Disk, "--source", first); r.Quarantined != total+1 || s.Verify(0).Quarantined != total+1 {
		t.Errorf("the second recovery has %d verdicts", r.Quarantined)
	}
}
