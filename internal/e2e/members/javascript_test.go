package members

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/testenv"
)

// node runs Node in the example's folder, and returns what it prints.
func node(t *testing.T, args ...string) string {
	t.Helper()
	if _, err := exec.LookPath("node"); err != nil {
		testenv.Lacks(t, "the JavaScript client needs Node 20 or later")
	}
	cmd := exec.CommandContext(t.Context(), "node", args...)
	cmd.Dir = "../../../examples/javascript"
	cmd.Env = append(os.Environ(), "CADASTRE_MEMORY="+t.TempDir())
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return string(out)
}

func TestJavaScriptSignsTheVectorsAlike(t *testing.T) {
	expect(t, "vectors", node(t, "check.mjs", "vectors", "../../api/vectors.json"), "16 vectors match")
}

func TestJavaScriptSignsNoSlipWithAnotherMeaning(t *testing.T) {
	expect(t, "malformed", node(t, "check.mjs", "malformed"), "is refused")
}

func testJavaScript(t *testing.T, c *cluster.Cluster) {
	chain, err := c.Chain()
	if err != nil {
		t.Fatal(err)
	}
	policy := filepath.Join(t.TempDir(), "policy")
	if err := os.WriteFile(policy, chain.Current().Policy(), 0o600); err != nil {
		t.Fatal(err)
	}
	expect(t, "live", node(t, "check.mjs", "live", c.Replicas[0].URL, policy, c.Keys.Registrars[0]), "checks out")
}
