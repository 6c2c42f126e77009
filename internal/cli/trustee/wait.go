package trustee

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/trust"
)

// followUntilFile keeps an audit up to date until there is a whole statement at path, other than an earlier incident's record.
func followUntilFile(ctx context.Context, standby *recheck.Standby, path string) error {
	current := standby.Auditor.Chain.Current().Number
	if checkArrived(path, current) == nil {
		return nil
	}
	waiting, arrived := context.WithCancel(ctx)
	defer arrived()
	log := standby.Auditor.Log
	go func() {
		defer arrived()
		awaitStatement(ctx, path, current, log)
	}()
	return cmp.Or(standby.Follow(ctx, waiting), ctx.Err())
}

// checkArrived says why path is not what a trustee waits for who began in the current epoch.
func checkArrived(path string, current uint64) error {
	s, err := input.ReadStatement(path)
	if record, ok := s.(*trust.Record); err == nil && ok && record.Epoch <= current {
		return fmt.Errorf("%s is for epoch %d, which has opened already: save the next record over it, or leave out --wait to check this one", path, record.Epoch)
	}
	return err
}

// awaitStatement returns once the file has stopped growing and can be parsed, since it may be copied into place.
func awaitStatement(ctx context.Context, path string, current uint64, log *progress.Log) {
	const lookEvery = 50 * time.Millisecond
	var last, refused fs.FileInfo
	for sleep.For(ctx, lookEvery) {
		now, _ := os.Stat(path) // then it is not there yet
		if input.IsUnchanged(now, last) && !input.IsUnchanged(now, refused) {
			err := checkArrived(path, current)
			if err == nil {
				return
			}
			log.Printf("WARNING: still waiting, since %v", err)
			refused = now
		}
		last = now
	}
}

// readRuling reads the file of --ruling, which may not have been written yet.
func (f *checkFlags) readRuling() (ruling.Draft, error) {
	draft, err := input.ReadText(f.ruling, input.MaxEvidence, ruling.ParseDraft)
	if errors.Is(err, fs.ErrNotExist) {
		return ruling.Draft{}, nil
	}
	return draft, err
}

// awaitsRuling reports whether --ruling names a file that has yet to be written.
func (f *checkFlags) awaitsRuling() bool {
	_, err := os.Stat(f.ruling)
	return f.ruling != "" && errors.Is(err, fs.ErrNotExist)
}
