// Package webtest builds the cadastre program with its page, as `make build` does.
package webtest

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// Build returns the path of the program, which it builds in dir. It takes some seconds, so call it once for all tests.
func Build(ctx context.Context, dir string) (string, error) {
	program := filepath.Join(dir, "cadastre")
	root, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "meridian.example/cadastre").Output()
	if err != nil {
		return "", fmt.Errorf("finding the source: %w", err)
	}
	for _, args := range [][]string{
		{"run", "./internal/web/build", dir},
		{"build", "-buildvcs=false", "-overlay", filepath.Join(dir, "overlay.json"), "-o", program, "./cmd/cadastre"},
	} {
		cmd := exec.CommandContext(ctx, "go", args...)
		cmd.Dir = string(root[:len(root)-1])
		if out, err := cmd.CombinedOutput(); err != nil {
			return "", fmt.Errorf("go %v: %w\n%s", args, err, out)
		}
	}
	return program, nil
}
