package sources

import (
	"strings"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAnotherRegistrysCopyIsNotCalledARewriteOfThisOne(t *testing.T) {
	t.Parallel()
	r := found(t)
	r.sealUpTo(10)
	other := trusttest.Found(t, trusttest.Founding(5, 4, 0)).Current().Record
	a := must(archive.Open(t.TempDir(), archive.Options{}))
	ok(a.Log.Append(certificate.Entries(other)))
	ok(archive.PutRecord(a.Dir, 1, other.Marshal()))
	ok(a.Close())
	if text := r.audit(from(r.copy(), a.Dir)).Sources[1].Describe(); !strings.Contains(text, "another registry") || strings.Contains(text, "DEPARTS") {
		t.Error(text)
	}
}
