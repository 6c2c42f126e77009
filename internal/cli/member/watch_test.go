package member

import (
	"strings"
	"testing"
)

func TestAFlagThatHasNoEffectPutsNoLineAmongTheEvents(t *testing.T) {
	var events, warnings strings.Builder
	cmd := watchCommand()
	cmd.SetOut(&events)
	cmd.SetErr(&warnings)
	cmd.SetArgs([]string{"ALPHA", "--believe-history", "--from", "nowhere"})
	cmd.SilenceUsage = true
	if err := cmd.Execute(); err == nil || events.Len() > 0 || !strings.Contains(warnings.String(), "--believe-history has no effect") {
		t.Errorf("it prints %q, warns %q, and ends with %v", &events, &warnings, err)
	}
}
