package vouching

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// vouchFalsely has three trustees sign a true base's description with another root, and publishes that.
func (b *board) vouchFalsely(chain *trust.Chain, honest trust.BaseID, alter func(*bases.Base)) trust.BaseID {
	b.Helper()
	var lie *bases.Base
	for i := 0; lie == nil; i++ {
		lie, _ = basestore.Remote{URL: b.Mirrors[i].URL}.Base(b.Context(), honest)
	}
	alter(lie)
	vouch := chain.Vouch(chain.Current().Record, lie.ID())
	for _, key := range b.Keys.Trustees[2:] {
		vouch.Sign(site.Must(sig.ReadKeyFile(key)))
	}
	for _, m := range b.Mirrors {
		b.Check(basestore.Remote{URL: m.URL}.AddVouches(b.Context(), vouch))
		b.Check(basestore.Remote{URL: m.URL}.PutBase(b.Context(), lie))
	}
	return lie.ID()
}

// names fails unless a command ends with this status, and names the base and who signed it.
func (b *board) names(lie trust.BaseID, status int, args ...string) {
	b.Helper()
	said, got := b.Text(args...)
	_, named, _ := strings.Cut(said, "the base "+lie.Digest.String())
	named, _, isFalse := strings.Cut(named, "is FALSE")
	if got != status || !isFalse || strings.Count(named, ", ") != 4 || !strings.Contains(named, b.Founding.Current().Config.Trustees[4].Name) {
		b.Errorf("%v: status %d, and not %d with the base %s:\n%s", args, got, status, lie.Digest, said)
	}
}

func TestABaseThatThreeTrusteesFalselySignedIsNamedAndGoesIntoNoRecord(t *testing.T) {
	b, before := newBoard(t), t.TempDir()
	size := b.sit(0, 0).Size
	b.sit(0, 1)
	b.grow()
	// These pass the base before it is vouched, and so have to go back for it.
	b.JSON(0, "audit", "--trust", b.Trust, "--dir", before)
	b.JSON(0, "audit", "--trust", b.Trust, "--dir", b.AuditDir)
	b.sit(0, 2)
	honest := b.newestIs(size, 0, 1, 2)
	var audited struct{ Bases findings.Bases }
	b.Check(json.Unmarshal(b.JSON(0, "audit", "--trust", b.Trust, "--dir", before).All, &audited))
	if got := audited.Bases; got.True == 0 || got.Uncompared > 0 {
		t.Errorf("of the true bases, the audit says %+v", got)
	}
	lie := b.vouchFalsely(b.Founding, honest, func(base *bases.Base) { base.CarryHash[0]++ })
	b.names(lie, findings.FoundStatus, "audit", "--trust", b.Trust, "--dir", before)
	b.names(lie, findings.FoundStatus, "audit", "--trust", b.Trust, "--dir", t.TempDir())
	b.names(lie, findings.FoundStatus, "audit", "--follow", "--trust", b.Trust, "--dir", t.TempDir())

	b.names(lie, 0, b.RecoverArgs()...)
	record := site.Must(trust.ParseRecord(site.Must(os.ReadFile(filepath.Join(b.AuditDir, "record")))))
	lists := func(id trust.BaseID) bool {
		return slices.ContainsFunc(record.Bases, func(listed trust.SignedBase) bool { return listed.BaseID == id })
	}
	if lists(lie) || !lists(honest) {
		t.Errorf("the record lists %v", record.Bases)
	}

	// The certificate is true, and so is its base. Then the trustees lie about one in the new epoch.
	b.Serve()
	verify := []string{"verify", "--trust", b.Trust, filepath.Join(b.AuditDir, "certificate")}
	for _, m := range b.Mirrors {
		verify = append(verify, "--log", m.URL)
	}
	later := b.newestIs(b.sitInTurn(), 0, 1, 2)
	b.JSON(0, verify...)
	chain := site.Must(b.Founding.Extend(record))
	b.names(b.vouchFalsely(chain, later, func(base *bases.Base) { base.StateRoot[0]++ }), 1, verify...)
	b.names(b.vouchFalsely(chain, honest, func(base *bases.Base) { base.CountRoot[0]++ }), 1, verify...)

	// Once that epoch is over, whoever has its trustees' keys could sign such lies. They no longer count against the certificate.
	withLies := t.TempDir()
	b.StopReplicas()
	b.Check(b.Stop(b.Mirrors[0]))
	b.Check(os.CopyFS(withLies, os.DirFS(b.Mirrors[0].Dir)))
	b.Check(b.Start(t.Context(), b.Mirrors[0]))
	b.Check(b.Wait(t.Context(), b.Mirrors[0]))
	b.NewAttempt("second")
	b.Recover(0)
	b.JSON(0, append(verify, "--log", withLies, "--log", b.Seed())...)
}
