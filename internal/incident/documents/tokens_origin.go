package documents

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"meridian.example/cadastre/internal/incident/workdir"
)

// A copy of the tokens' file may have nonces that the original has since disclosed. So it is used only
// while it is the very file that was written, which is told by what no copy or restore brings along.

const originFile = workdir.TokensFile + ".origin"

type origin struct {
	Inode uint64 `json:"inode"`
	// Changed is the inode's change time, which a program cannot set.
	Changed int64 `json:"changed"`
	// Boot tells a machine that was started from an image of its disk, which has both. Only Linux gives it.
	Boot string `json:"boot"`
}

func originOfTokens(dir string) (origin, error) {
	var stat unix.Stat_t
	err := unix.Stat(filepath.Join(dir, workdir.TokensFile), &stat)
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // elsewhere the other two must do
	return origin{stat.Ino, stat.Ctim.Nano(), string(boot)}, err
}

func noteOriginal(dir string) error {
	now, err := originOfTokens(dir)
	if err != nil {
		return err
	}
	return workdir.WriteJSON(dir, originFile, now, 0o600)
}

func isOriginal(dir string) bool {
	var noted origin
	now, err := originOfTokens(dir)
	return err == nil && workdir.ReadJSON(dir, originFile, &noted) == nil && now == noted
}
