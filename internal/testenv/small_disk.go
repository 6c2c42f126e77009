package testenv

import (
	"os/exec"
	"testing"
)

// MountSmallDisk puts a tmpfs of a size such as "64m" on dir, until the test ends. That takes root.
func MountSmallDisk(t testing.TB, dir, size string) {
	if out, err := exec.Command("mount", "-t", "tmpfs", "-o", "size="+size, "tmpfs", dir).CombinedOutput(); err != nil {
		Lacks(t, "a tmpfs cannot be mounted here: %v: %s", err, out)
	}
	t.Cleanup(func() {
		if out, err := exec.Command("umount", "--lazy", dir).CombinedOutput(); err != nil {
			t.Errorf("unmounting %s: %v: %s", dir, err, out)
		}
	})
}
