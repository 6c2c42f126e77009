package public

import (
	"fmt"
	"net/http"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

func TestReplicaThatARecoveryLeftBehindDropsItsOperators(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	_, _, doc := r.Person(r.c)
	replica, operator := r.Replicas[0], site.Must(sig.ReadKeyFile(r.Keys.Operator))
	read := func() int {
		status, _ := r.SignedRequest(replica.URL, operator, http.MethodGet, fmt.Sprintf("%s/%d/%s", archive.DocumentsPath, doc.Index, doc.Hash), nil)
		return status
	}
	r.operator(replica, "report")
	r.eventually("the operator reads", func() bool { return read() == http.StatusOK })
	r.Recover(0, "--source", r.Mirrors[0].URL)
	r.eventually("the operator is refused", func() bool { return read() == http.StatusForbidden })
	address := fmt.Sprintf("%s@%s", site.Must(sig.ReadKeyFile(replica.Key)).Public(), replica.Peer)
	if text, status := r.Text("operator", "report", "--key", r.Keys.Operator, "--replica", address); status == 0 {
		t.Errorf("the old key gets a report: %s", text)
	}
}
