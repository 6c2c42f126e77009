package cluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const program = "meridian.example/cadastre/cmd/cadastre"

// FindBinary returns the cadastre program that lies beside this one, or else the
// one on PATH. Failing both, and inside the module, it builds one in dir. A test
// or a `go run` builds first, so that it runs the code at hand.
func FindBinary(ctx context.Context, dir string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), "cadastre")); err == nil {
		return path, nil
	}
	onPath, missing := exec.LookPath("cadastre")
	if missing == nil && !strings.Contains(self, "go-build") {
		return onPath, nil
	}
	built, err := filepath.Abs(filepath.Join(dir, "cadastre"))
	if err != nil {
		return "", err
	}
	out, err := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", built, program).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("the cadastre program is not beside %s, and building it failed: install both programs together (%w)\n%s", self, err, out)
	}
	return built, nil
}

// Binary returns the cadastre program that the nodes run.
func (c *Cluster) Binary(ctx context.Context) (path string, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.options.Binary == "" {
		c.options.Binary, err = FindBinary(ctx, filepath.Join(c.Dir, "bin"))
	}
	return c.options.Binary, err
}
