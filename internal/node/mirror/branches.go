package mirror

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
)

const (
	// maxBranches bounds the dead branches of one epoch, each of which takes a copy
	// of the log's tail. An honest leader leaves one for a recovery or a lost round.
	// None is ever deleted, since it may be the last copy of saved entries.
	maxBranches = 64

	branchFormat     = "%03d-before-epoch-%d"
	unfinishedBranch = ".new"
)

var errTooManyBranches = gate.Refuse(http.StatusInsufficientStorage,
	"this epoch has left %d dead branches here, which is the limit: the mirror's operator must move them away", maxBranches)

// setAside clones the archive into a new directory under branches, and returns that.
func (m *Mirror) setAside() (string, error) {
	dir := filepath.Join(m.config.Dir, branchesDir)
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	last, inEpoch, err := countBranches(dir, m.epoch.Number)
	if err != nil {
		return "", err
	}
	if inEpoch >= maxBranches {
		m.complain.Do(func() {
			m.config.Logger.Error("cannot keep another dead branch in this epoch: audit those that are kept, and move them elsewhere", "dir", dir)
		})
		return "", errTooManyBranches
	}
	branch := filepath.Join(dir, fmt.Sprintf(branchFormat, last+1, m.epoch.Number))
	unfinished := filepath.Join(dir, unfinishedBranch)
	if err := m.cloneLog(unfinished); err != nil {
		return "", fmt.Errorf("keeping the dead branch: %w", errors.Join(err, os.RemoveAll(unfinished)))
	}
	return branch, durable.Rename(unfinished, branch)
}

// countBranches returns the highest number of a branch in dir, and how many an epoch has left there.
func countBranches(dir string, epoch uint64) (last, inEpoch int, err error) {
	files, err := os.ReadDir(dir)
	for _, f := range files {
		var number int
		var leftIn uint64
		if _, err := fmt.Sscanf(f.Name(), "%d-before-epoch-%d", &number, &leftIn); err != nil {
			continue
		}
		last = max(last, number)
		if leftIn == epoch {
			inEpoch++
		}
	}
	return last, inEpoch, err
}

func (m *Mirror) cloneLog(to string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	if err := m.archive.Log.Seal(); err != nil { // The log's files then hold still.
		return err
	}
	if err := archive.Clone(m.config.Dir, to); err != nil {
		return err
	}
	// Its documents are the mirror's own. A second link would outlive an order to erase one.
	return os.RemoveAll(archive.DocumentDir(to))
}

// discardBranch removes what setAside has just made, if anything. A crash leaves no part of it under its name.
func discardBranch(branch string) error {
	if branch == "" {
		return nil
	}
	unfinished := filepath.Join(filepath.Dir(branch), unfinishedBranch)
	if err := durable.Rename(branch, unfinished); err != nil {
		return err
	}
	return os.RemoveAll(unfinished)
}
