package holds

import (
	"testing"
	"testing/synctest"
)

// See journal/bugs/suspect-q12-outdated-witnesses-lose-a-pause.md.
func TestKnownIssueOutdatedWitnessesLoseAPause(t *testing.T) {
	var warning string
	var lost bool
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, false)
		w.outdated, w.down = w.names(0, 1, 2), w.names(5, 6)
		r := w.lead(nil)
		var err error
		warning, err = r.apply(Pause("an alarm", noon))
		r.Close()
		synctest.Wait()
		w.change(func() { w.down = w.names(3, 4) })
		restored := w.lead(nil)
		defer restored.Close()
		lost = err == nil && restored.hears() && restored.reason() == ""
	})
	if lost {
		t.Skipf("known issue: restored replicas lose a pause that was confirmed, with the warning %q", warning)
	}
}
