package holds

import (
	"bytes"
	"testing"

	"meridian.example/cadastre/api"
)

func FuzzACopySurvivesItsCommand(f *testing.F) {
	f.Add((&Copy{Pause: &api.Pause{Epoch: 1, Reason: "an alarm"}, Lasting: true, Holds: []api.Hold{{Reason: "a dispute"}}}).Marshal())
	f.Add([]byte("null"))
	f.Fuzz(func(t *testing.T, command []byte) {
		c, err := ParseCopy(command)
		if err != nil {
			return
		}
		if again, err := ParseCopy(c.Marshal()); err != nil || !bytes.Equal(again.In(1).marshal(), c.In(1).marshal()) {
			t.Errorf("%s came back as %s: %v", c.Marshal(), again.Marshal(), err)
		}
	})
}
