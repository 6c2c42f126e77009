package upkeep

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/publishing"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func chainOf(s *site.Site) *trust.Chain {
	return site.Must(trust.Parse(site.Must(os.ReadFile(s.Trust))))
}

// sit has the last three trustees hold their sittings, and returns the size of the base that they vouch for.
func sit(s *site.Site) uint64 {
	for _, key := range s.Keys.Trustees[2:] {
		s.JSON(0, "trustee", "vouch", "--yes", "--trust", s.Trust, "--key", key, "--dir", s.TempDir())
	}
	chain := chainOf(s)
	vouches := site.Must(publishing.Mirrors{Chain: chain}.Vouches(s.Context()))
	return chain.Bases(vouches, trust.NewestToSigners(chain.Current()), rules.Ruling{})[0].Size
}

// vouchFalsely has them sign for made-up bases.
func vouchFalsely(s *site.Site, sizes ...uint64) {
	chain := chainOf(s)
	for _, size := range sizes {
		v := chain.Vouch(chain.Current().Record, trusttest.Base(size))
		for _, file := range s.Keys.Trustees[2:] {
			v.Sign(site.Must(sig.ReadKeyFile(file)))
		}
		s.Check(publishing.Mirrors{Chain: chain}.Send(s.Context(), []*trust.Vouch{v}))
	}
}

func wantListed(s *site.Site, r *trust.Record, want ...uint64) {
	s.Helper()
	var sizes []uint64
	for _, b := range r.Bases {
		sizes = append(sizes, b.Size)
	}
	if r.Version() != 3 || !slices.Equal(sizes, want) {
		s.Fatalf("the record of epoch %d is of version %d and lists %v, want %v", r.Epoch, r.Version(), sizes, want)
	}
}

// upkeepApart has the trustees sign offline. The draft loses its vouches on the way, and must be mended.
func upkeepApart(s *site.Site, flags ...string) *trust.Record {
	dir := s.TempDir()
	run := func(want int, words string, args ...string) {
		s.Helper()
		if out, status := s.Text(args...); status != want || !strings.Contains(out, words) {
			s.Fatalf("%v: status %d, want %d and %q: %s", args[:2], status, want, words, out)
		}
	}
	sign := func(want int, words, file string) {
		s.Helper()
		for _, key := range s.Keys.Trustees[:3] {
			run(want, words, "trustee", "sign", filepath.Join(dir, file), "--trust", s.Trust, "--key", key, "--yes")
		}
	}
	upkeep, draft := s.UpkeepArgs(dir, flags...), filepath.Join(dir, "record")
	run(3, "of version 3", upkeep...)
	sign(0, "FENCE", "fence")
	run(3, "", upkeep...)
	s.Check(os.WriteFile(draft, bytes.ReplaceAll(site.Must(os.ReadFile(draft)), []byte("#vouches "), []byte("# ")), 0o644))
	sign(1, "it lists the base", "record")
	run(3, "", upkeep...)
	sign(0, "vouched in epoch 1 by", "record")
	run(0, "", upkeep...)
	s.Trust = filepath.Join(dir, "trust")
	return chainOf(s).Current().Record
}

func TestBasesAreCarriedAcrossAChangeOfTrusteesAndARecovery(t *testing.T) {
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 4, Quorum: 3})
	s.Enrol(s.Client(), "BEFORE")
	sat := sit(s)
	s.Enrol(s.Client(), "AFTER")
	vouchFalsely(s, 40, sat+1)
	roster, _ := s.Text("trust", "roster", s.Trust)
	for _, file := range s.Keys.Trustees[3:] {
		roster = strings.Replace(roster, site.Must(sig.ReadKeyFile(file)).Public().String(), sig.GenerateKey().Public().String(), 1)
	}
	newBoard := filepath.Join(t.TempDir(), "roster")
	s.Check(os.WriteFile(newBoard, []byte(roster+"\n"), 0o644))

	s.Check(s.Stop(s.Mirrors[2]))
	if out, status := s.Upkeep("--roster", newBoard); status == 0 || !strings.Contains(out, "nothing was fenced") || !strings.Contains(out, "--drop-base all") {
		t.Fatalf("with a mirror that is not known to read version 3: %s", out)
	}
	s.Check(s.Start(t.Context(), s.Mirrors[2]))
	s.Check(s.Wait(t.Context(), s.Mirrors[2]))
	wantListed(s, upkeepApart(s, "--roster", newBoard), 40, sat, sat+1)
	s.Enrol(s.Client(), "BETWEEN")
	if out, status := s.Upkeep("--newest-record"); status == 0 || !strings.Contains(out, "nothing would change") {
		t.Fatalf("a second changeover: %s", out)
	}
	if out, status := s.Upkeep("--drop-base", trusttest.Base(sat+1).Digest.String()); status != 0 {
		t.Fatal(out)
	}
	wantListed(s, chainOf(s).Current().Record, 40, sat)

	if out, _ := s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir); !strings.Contains(out, "--drop-base "+trusttest.Base(40).Digest.String()) {
		t.Fatalf("the audit does not name the false base that is left: %s", out)
	}
	// Version 3 needs no more than a quorum from here on.
	s.Check(s.Stop(s.Mirrors[2], s.Witnesses[0]))
	s.StopReplicas()
	s.Recover(0)
	wantListed(s, site.Must(trust.ParseRecord(site.Must(os.ReadFile(filepath.Join(s.AuditDir, "record"))))), sat)
	s.Verify(0)
	s.Serve()
}
