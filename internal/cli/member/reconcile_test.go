package member

import (
	"errors"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/cli/output"
)

func TestAnAlarmHidesNoRefusalOfAReconciliation(t *testing.T) {
	some := []string{"one"}
	for _, c := range []struct {
		run    reconciliation
		status int
	}{
		{reconciliation{Alarms: some}, output.StatusFound},
		{reconciliation{Refused: some}, output.StatusRefused},
		{reconciliation{Alarms: some, Refused: some}, output.StatusRefused},
		{reconciliation{Alarms: some, Waiting: 1}, output.StatusRefused},
	} {
		err, ok := errors.AsType[differenceError](c.run.leftOver())
		if !ok || err.ExitCode() != c.status || strings.Contains(err.Error(), "ALARM") != (c.run.Alarms != nil) {
			t.Errorf("%+v gives %v, want the status %d", c.run, err, c.status)
		}
	}
}
