package certificates

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

var must = logtest.Must

// A recovered registry has a certificate with one verdict and a cosigned head.
type recovered struct {
	t     *testing.T
	chain *trust.Chain
	c     *certificate.Certificate
}

func recoverOne(t *testing.T) recovered {
	founded := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	log := merkle.NewPyramid(0, 0, []merkle.Hash{{1}, {2}, {3}}, nil)
	root, err := merkle.Root(log, 3)
	must(t, err)
	list := verdict.List{{Index: 1, Class: verdict.Unauthorized, Fault: rules.NoAuthority}}
	record := trusttest.Recovery(founded.Current(), checkpoint.Tree{Size: 3, Root: root})
	record.QuarantineRoot = list.Root()
	chain := trusttest.Extend(t, founded, record)
	c, err := certificate.New(chain, log, list)
	must(t, err)
	opening, err := certificate.Opening(record, c.Edge)
	must(t, err)
	cosign := func(e *trust.Epoch, tree checkpoint.Tree) *checkpoint.Signed {
		return trusttest.Cosign(trusttest.Sign(e, tree), time.Unix(1e9, 0), e.Config.Cosigners()...)
	}
	c.Cosigned, c.Checkpoint = cosign(founded.Current(), record.Head), cosign(chain.Current(), opening)
	return recovered{t, chain, c}
}

// file returns the certificate as nodes send it, after an edit.
func (r recovered) file(edit func(*certificate.Certificate)) []byte {
	file, err := Apart(r.c)
	must(r.t, err)
	c, err := certificate.Parse(file)
	must(r.t, err)
	edit(c)
	file, err = c.Marshal()
	must(r.t, err)
	return file
}

func unchanged(*certificate.Certificate)    {}
func miscounted(c *certificate.Certificate) { c.Unlisted = 5000 }
func stripped(c *certificate.Certificate)   { c.Cosigned = nil }

func (r recovered) keepVerdicts(dir string) {
	must(r.t, archive.WriteQuarantine(archive.KeptQuarantinePath(dir, r.c.Quarantine.Root()), r.c.Quarantine))
}

func (r recovered) served(dir string) string {
	w := httptest.NewRecorder()
	Handler(dir, func() *trust.Chain { return r.chain }).ServeHTTP(w, httptest.NewRequest(http.MethodGet, Path+"2", nil))
	if w.Code != http.StatusOK {
		return ""
	}
	return w.Body.String()
}

// awaitTrue runs Keep until dir serves the true certificate.
func (r recovered) awaitTrue(dir string, peers ...string) {
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	var keeping sync.WaitGroup
	defer keeping.Wait()
	defer cancel()
	keeping.Go(func() {
		Keep(ctx, dir, func() *trust.Chain { return r.chain }, func() []string { return peers }, slog.New(slog.DiscardHandler))
	})
	for want := string(r.file(unchanged)); r.served(dir) != want; time.Sleep(5 * time.Millisecond) {
		if ctx.Err() != nil {
			r.t.Fatalf("it serves %.80q", r.served(dir))
		}
	}
}

func (r recovered) peer(serve func() []byte) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(serve()) }))
	r.t.Cleanup(server.Close)
	return server.URL
}

func TestUploadCannotSpoilAStoredCertificate(t *testing.T) {
	r, dir := recoverOne(t), t.TempDir()
	r.keepVerdicts(dir)
	for i, edit := range []func(*certificate.Certificate){miscounted, unchanged, miscounted, stripped} {
		must(t, Put(dir, r.chain, r.file(edit)))
		if r.served(dir) != string(r.file(unchanged)) {
			t.Fatalf("after upload %d it serves another certificate than the true one", i)
		}
	}
}

func TestCountIsNotServedUntilItIsChecked(t *testing.T) {
	r, dir := recoverOne(t), t.TempDir()
	must(t, Put(dir, r.chain, r.file(miscounted)))
	if r.served(dir) != "" {
		t.Fatal("it serves a count that it could not check")
	}
	r.keepVerdicts(dir)
	r.awaitTrue(dir)
}

func TestFalseCountOnDiskIsMended(t *testing.T) {
	r, dir := recoverOne(t), t.TempDir()
	r.keepVerdicts(dir)
	must(t, durable.WriteFile(pathOf(dir, 2), r.file(miscounted), 0o644))
	r.awaitTrue(dir)
}

func TestQuickestPeerCannotWeakenTheCertificate(t *testing.T) {
	testenv.Slow(t)
	r, dir := recoverOne(t), t.TempDir()
	r.keepVerdicts(dir)
	liar := r.peer(func() []byte { return r.file(stripped) })
	late := r.peer(func() []byte {
		if r.served(dir) == "" {
			return nil
		}
		return r.file(unchanged)
	})
	r.awaitTrue(dir, liar, late)
}

func TestJunkCertificateIsRefusedUnparsed(t *testing.T) {
	r := recoverOne(t)
	junk := []byte(`{"format": "cadastre certificate 1", "prefixes": [` + strings.Repeat("{},", 1<<20) + "{}]}")
	for _, file := range [][]byte{junk, slices.Repeat([]byte(" "), 8<<20)} {
		_, _, err := Fetch(t.Context(), r.chain, 2, []string{r.peer(func() []byte { return file })})
		if err == nil || !strings.Contains(err.Error(), "over the limit") && !strings.Contains(err.Error(), "too large") {
			t.Errorf("got %v", err)
		}
	}
}

func TestTheSameCertificateIsVerifiedOnce(t *testing.T) {
	r := recoverOne(t)
	_, first, err := check(r.chain, r.file(unchanged))
	must(t, err)
	if _, again, _ := check(r.chain, r.file(unchanged)); again != first {
		t.Error("it was verified again")
	}
	if _, _, err := check(trusttest.Found(t, trusttest.Founding(5, 4, 1)), r.file(unchanged)); err == nil {
		t.Error("it passed for another registry's too")
	}
}
