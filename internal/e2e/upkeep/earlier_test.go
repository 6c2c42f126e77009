package upkeep

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Releases up to 0.3.0 drafted and signed such a record.
func TestAuditFindsAnEarlierUpkeepThatDroppedSavedUpdates(t *testing.T) {
	s := site.FoundOldKind(t)
	rewritten, claimed := rewrite(s)
	// Their mirrors forgot at each record what was saved. Ours would refuse to leave it.
	s.Check(s.Stop(s.Mirrors...))
	for _, m := range s.Mirrors {
		s.Check(os.RemoveAll(filepath.Join(m.Dir, "checkpoint")))
	}
	s.Check(s.Start(t.Context(), s.Mirrors...))
	s.Check(s.Wait(t.Context(), s.Mirrors...))
	epoch, next, client := s.Founding.Current(), sig.GenerateKey(), cosign.NewClient(nil)
	defer client.Close()
	approve := func(statement trust.Statement) {
		for _, key := range s.Trustees() {
			statement.Sign(key)
		}
	}
	order := epoch.Fence("upkeep")
	approve(order)
	fencing := cosigners.Fence(t.Context(), client, s.Founding, order, nil)
	fencing.Hear(true)
	record := epoch.Draft(trust.Upkeep, claimed, order, fencing.Answers())
	record.Config.LogKey = next.Public()
	approve(record)
	s.Check(archive.PutRecord(rewritten, record.Epoch, record.Marshal()))
	in := site.Must(intruder.Break(rewritten, site.Must(s.Founding.Extend(record)), next))
	s.Check(in.Raw(entry.EpochParts(record.Marshal())...))
	site.Must(in.CosignEverywhere(t.Context(), site.Must(in.Seal())))
	s.Check(in.Close())

	s.Refused(findings.BadUpkeep, []string{"the upkeep that opened epoch 2"}, "--source", rewritten)
	s.Recover(0, "--source", rewritten, s.Cut())
	verified := s.Verify(0, "--log", s.Seed())
	if !verified.GivesUp || !slices.ContainsFunc(verified.NotProven, func(line string) bool { return strings.Contains(line, "GAVE IT UP") }) {
		t.Errorf("the certificate is silent about the loss: %q", verified.NotProven)
	}
}
