package feed

import (
	"testing"
	"time"
)

func TestAFeedWarnsOfSilenceThoughTheClockIsBehind(t *testing.T) {
	warnings, longAgo := 0, time.Now().Add(-2*QuietAfter)
	f := &Feed{config: Config{Trouble: func(error) { warnings++ }}, cosigned: time.Now().Add(time.Hour), renewed: longAgo, complained: longAgo}
	f.WarnIfBlind(nil)
	if warnings != 1 {
		t.Errorf("after a minute with no new checkpoint, it warned %d times", warnings)
	}
}
