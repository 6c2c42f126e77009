package follower

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
)

// The log and the state are stored only now and then, and upstreams may be behind what they once
// showed. So each checkpoint is stored by itself before any reader sees it, as a floor for the next start.

func (d *store) shownPath() string { return filepath.Join(d.archive.Dir, "shown") }

// loadShown returns the newest checkpoint that an earlier run may have shown, or none.
func (d *store) loadShown() cosigned {
	shown, err := d.readShown()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.log.Warn("the last checkpoint that was served is not known", "file", d.shownPath(), "cause", err)
	}
	return shown
}

func (d *store) readShown() (cosigned, error) {
	file, err := os.ReadFile(d.shownPath())
	if err != nil {
		return cosigned{}, err
	}
	note, err := checkpoint.Parse(file)
	if err != nil {
		return cosigned{}, err
	}
	return verified(d.archive.Chain(), note)
}

// noteShown stores the legitimate checkpoint. On a full disk readers get it all the same, for stale routes are worse.
func (c *checker) noteShown() {
	if c.sealed.number != c.legitimate.number { // a replay to the legitimate checkpoint would pass the sealed one by
		c.disk.save(&c.standing, snapshotEvery)
	}
	if !c.shown.number.Less(c.legitimate.number) {
		return
	}
	c.shown = c.legitimate.cosigned
	if err := durable.WriteFile(c.disk.shownPath(), c.shown.note.Bytes(), 0o644); err != nil {
		c.log.Warn("cannot store the checkpoint, so answers may go back after a crash", "cause", err)
	}
}
