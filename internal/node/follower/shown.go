package follower

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/trust"
)

// The log and the state are stored only now and then, and upstreams may be behind what they once
// showed. So each checkpoint is stored by itself before any reader sees it, as a floor for the next start.

func (d *store) shownPath() string { return filepath.Join(d.archive.Dir, "shown") }

// A floor is the newest checkpoint that readers may have seen. The zero value is none. It counts even
// if its note does not verify, as when an epoch's record is damaged, since a false floor only delays answers.
type floor struct {
	number checkpoint.Number
	note   *checkpoint.Signed
}

// verifiedBy returns the zero value unless chain verifies the floor's note.
func (f floor) verifiedBy(chain *trust.Chain) (c cosigned) {
	if f.note != nil {
		c, _ = verified(chain, f.note)
	}
	return c
}

// loadShown returns the floor that an earlier run left.
func (d *store) loadShown() floor {
	var note *checkpoint.Signed
	file, err := os.ReadFile(d.shownPath())
	if err == nil {
		note, err = checkpoint.Parse(file)
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			d.log.Warn("the last checkpoint that was served is not known", "file", d.shownPath(), "cause", err)
		}
		return floor{}
	}
	shown := floor{trust.NumberOf(note.Checkpoint), note}
	if _, err := verified(d.archive.Chain(), note); err != nil {
		d.log.Warn("the last checkpoint that was served does not verify, and no earlier one will be served: if the registry has never reached it, delete the file and restart",
			"checkpoint", shown.number, "file", d.shownPath(), "cause", err)
	}
	return shown
}

// noteShown raises the floor to all that is about to be shown. On a full disk readers get that all the same, for stale routes are worse.
func (c *checker) noteShown() {
	if c.sealed.number != c.legitimate.number { // a replay to the legitimate checkpoint would pass the sealed one by
		c.disk.save(&c.standing, snapshotEvery)
	}
	newest := c.legitimate
	if newest.number.Less(c.sealed.number) { // as when seekTrueSeal has overtaken the replay
		newest = c.sealed
	}
	if !c.shown.number.Less(newest.number) {
		return
	}
	c.shown = floor{newest.number, newest.note}
	if err := durable.WriteFile(c.disk.shownPath(), newest.note.Bytes(), 0o644); err != nil {
		c.log.Warn("cannot store the checkpoint, so answers may go back after a crash", "cause", err)
	}
}

// shownOr returns what readers were last shown, if the replay has yet to reach that, and otherwise o, which may be nil.
// A later checkpoint may seal nothing true. The mirrors hold the shown one's entries, unless a recovery gave them up.
func (c *checker) shownOr(o *offer) *offer {
	if !c.legitimate.number.Less(c.shown.number) {
		return o
	}
	shown := c.shown.verifiedBy(c.archive.Chain())
	if shown.note == nil && o != nil {
		shown = c.shown.verifiedBy(o.chain)
	}
	if shown.note == nil || o != nil && o.recoveredSince(shown) {
		return o
	}
	return &offer{cosigned: shown}
}
