package consensus

import (
	"errors"
	"slices"
	"time"
)

var errNoHolder = errors.New("no replica with a long enough log has come forward")

// waitsForHolder is how many sessions in a row wait for the longest log before a survey
// leaves its holders out. That log may have the only copy of a pause or a replacement.
const waitsForHolder = 3

// vainWaits are the latest sessions in a row that ended in errNoHolder. The holder of
// the longest log may only be slow, or it may answer surveys and never be able to lead.
type vainWaits struct {
	count   int
	holders []uint64
}

// patience doubles with each, so that an election on slow disks gets the time that it needs.
func (v vainWaits) patience(period time.Duration) time.Duration {
	return patienceTicks * period << min(v.count, waitsForHolder)
}

// leftOut returns the replicas that the next survey treats as down. That is as safe as their being down.
func (v vainWaits) leftOut() []uint64 {
	if v.count < waitsForHolder {
		return nil
	}
	return v.holders
}

// after adds a session that ended with err, and whose floor was the log of holders.
func (v vainWaits) after(err error, holders []uint64) vainWaits {
	if !errors.Is(err, errNoHolder) {
		return vainWaits{}
	}
	all := slices.Concat(v.leftOut(), holders)
	slices.Sort(all)
	return vainWaits{v.count + 1, slices.Compact(all)}
}
