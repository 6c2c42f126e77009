package sources

import (
	"errors"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/registry/exporter"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

func from(locations ...string) provenlog.Sources {
	return provenlog.Sources{Locations: locations, SkipMirrors: emptyMirror}
}

func refusalOf(t *testing.T, err error) *findings.Refusal {
	t.Helper()
	refusal, refused := errors.AsType[*findings.Refusal](err)
	if !refused || refusal.Cause != findings.MissingVerdicts || !strings.Contains(refusal.WayOn, "--certificate") {
		t.Fatalf("not refused for want of the verdicts: %v", err)
	}
	return refusal
}

func TestAThirdRecoveryDoesNotReleaseAQuarantinedTheft(t *testing.T) {
	t.Parallel()
	r, _, second := twoRecoveries(t)
	doctored := r.copy()
	ok(archive.PutQuarantine(doctored, verdict.List{}))
	a := r.auditor(from(doctored))
	_, err := a.Run(t.Context())
	_ = refusalOf(t, err)

	r.dir = a.Dir // the runbook has the recovery reuse the monitor's directory
	_, _, err = r.recover(from(doctored), ruling.Draft{})
	_ = refusalOf(t, err)
	sources := from(doctored)
	sources.Certificates = []*certificate.Certificate{second}
	third, holder, err := r.recover(sources, ruling.Draft{})
	ok(err)
	wantVictim(t, holder)

	verified := must(third.Verify(r.chain))
	if _, err := recheck.Recompute(t.Context(), "", nil, verified, from(doctored), nil); err == nil || !strings.Contains(err.Error(), "NOT PROVEN") {
		t.Errorf("recomputing it without the earlier verdicts: %v", err)
	}
	must(recheck.Recompute(t.Context(), "", nil, verified, sources, nil))
}

func TestAnOlderListIsEnoughToWorkOutTheLatest(t *testing.T) {
	t.Parallel()
	r, first, _ := twoRecoveries(t)
	sources := from(r.copy())
	sources.Certificates = []*certificate.Certificate{first}
	a := r.auditor(sources)
	wantVictim(t, holderOf(must(a.Run(t.Context())).Replay.State))

	a.Sources.Certificates = nil // its directory now keeps the list
	wantVictim(t, holderOf(must(a.Run(t.Context())).Replay.State))
}

func TestAnExportKeepsWhatARecoveryQuarantined(t *testing.T) {
	t.Parallel()
	r, _, second := twoRecoveries(t)
	dir := r.copy()
	export := func(location string) (exporter.View, error) {
		_, view, err := must(exporter.Open(t.Context(), r.chain, []string{location}, nil)).Export(t.Context(), checkpoint.Number{})
		return view, err
	}
	if _, err := export(dir); err == nil || !strings.Contains(err.Error(), "quarantined") {
		t.Errorf("an export without the verdicts: %v", err)
	}

	ok(archive.PutQuarantine(dir, second.Quarantine))
	held := must(archive.Open(dir, archive.Options{}))
	defer held.Close()
	node := httptest.NewServer(held.Handler(func(sig.PublicKey) bool { return false }))
	defer node.Close()
	for _, location := range []string{dir, node.URL} {
		wantVictim(t, holderOf(must(export(location)).State))
	}
}

// adoption returns the ruling that the refusal of an audit of dir offers.
func (r *registry) adoption(dir string) ruling.Draft {
	a := r.auditor(from(dir))
	_, err := a.Run(r.Context())
	line := regexp.MustCompile(`"adopt_quarantine": "\w+"`).FindString(refusalOf(r.T, err).WayOn)
	return must(ruling.ParseDraft([]byte("{" + line + "}")))
}

func TestTrusteesAdoptARecomputedListOnlyInPublic(t *testing.T) {
	t.Parallel()
	r, first, second := twoRecoveries(t)
	dir := r.copy()
	ruling := r.adoption(dir)
	third, _, err := r.recover(from(dir), ruling)
	ok(err)
	verified := must(third.Verify(r.chain))
	if verified.Record.Adopted != ruling.AdoptQuarantine || !strings.Contains(strings.Join(verified.NotProven(), "\n"), "ADOPTED") {
		t.Fatalf("the certificate does not own up: %q", verified.NotProven())
	}
	// The record stands for one state, whichever lists turn up later.
	for _, found := range [][]*certificate.Certificate{nil, {first}, {first, second}} {
		must(recheck.Recompute(t.Context(), "", nil, verified, provenlog.Sources{Locations: []string{dir}, Certificates: found}, nil))
	}
}

func TestProgressMadeWithAnotherQuarantineIsNotExtended(t *testing.T) {
	t.Parallel()
	r, _, second := twoRecoveries(t)
	dir := r.copy()
	a := r.auditor(from(dir))
	a.Draft = r.adoption(dir)
	if holder := holderOf(must(a.Run(t.Context())).Replay.State); holder != "THIEF" {
		t.Fatalf("the adopted list gives the block to %s, so this proves nothing", holder)
	}
	a.Draft, a.Sources.Certificates = ruling.Draft{}, []*certificate.Certificate{second}
	result := must(a.Run(t.Context()))
	wantVictim(t, holderOf(result.Replay.State))
	if result.Findings.Resumed == 0 {
		t.Error("the signatures were checked again")
	}
}

// Release 0.3.0 signed such a record: the roots of a shrunken list, and no word of it.
func TestACertificateThatSilentlyReleasedATheftFailsWithTheReason(t *testing.T) {
	t.Parallel()
	r, _, second := twoRecoveries(t)
	dir, before := r.copy(), r.chain
	third, _, err := r.recover(from(dir), r.adoption(dir))
	ok(err)
	silent := *must(third.Verify(r.chain))
	record := *silent.Record
	record.Adopted, record.Signatures = [32]byte{}, nil
	silent.Record, silent.Chain = &record, must(before.Extend(trusttest.Approve(&record)))

	for reason, given := range map[string][]*certificate.Certificate{"NOT PROVEN": nil, "WRONG: it releases": {second}} {
		_, err := recheck.Recompute(t.Context(), "", nil, &silent, provenlog.Sources{Locations: []string{dir}, Certificates: given}, nil)
		if err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("want %q, got: %v", reason, err)
		}
	}
}
