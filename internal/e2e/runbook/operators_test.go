package runbook

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

func TestNewNodesRefuseTheOldBareOperatorKey(t *testing.T) {
	testenv.Slow(t)
	r := small(t)
	keys, replica := r.path("keys-2"), r.Replicas[0]
	old := site.Must(sig.ReadKeyFile(r.Keys.Operator)).Public()
	r.says(1, "was in use before", r.withNewKeys(keys, "--document-key", r.Keys.Operator, "--operator", old.String())...)
	if r.has("fence") {
		t.Fatal("the old key was refused only after the fence")
	}
	r.JSON(0, r.withNewKeys(keys)...)
	made := site.Must(sig.ReadKeyFile(filepath.Join(keys, "operator.key"))).Public()
	if named := r.record().Operators; !slices.Equal(named, []sig.PublicKey{made}) {
		t.Fatalf("the record names the operators %v", named)
	}
	r.NewLogKey, r.NewPoolKey = filepath.Join(keys, "log.key"), filepath.Join(keys, "registrar-1.key")
	r.Serve()
	report := func(key string) int {
		address := site.Must(sig.ReadKeyFile(replica.Key)).Public().String() + "@" + replica.Peer
		_, status := r.Text("operator", "report", "--key", key, "--replica", address)
		return status
	}
	retired := filepath.Join(filepath.Dir(r.Keys.Operator), "operator.1.key")
	if report(filepath.Join(keys, "operator.key")) != 0 || report(r.Keys.Operator) != 0 || report(retired) == 0 {
		t.Fatal("the drill's new replica does not have the recovery's operator alone")
	}

	// Somebody sets the replica up again, on an empty disk and with the flag from before.
	r.Check(r.Stop(replica))
	r.Check(os.RemoveAll(replica.Dir))
	r.Check(os.Rename(retired, r.Keys.Operator))
	r.Check(r.Start(t.Context(), replica))
	r.Check(r.Wait(t.Context(), replica))
	if site.Must(sig.ReadKeyFile(r.Keys.Operator)).Public() != old || report(r.Keys.Operator) == 0 {
		t.Error("the old key has its powers at a new replica")
	}
}
