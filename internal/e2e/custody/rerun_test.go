package custody

import (
	"regexp"
	"strings"
	"testing"
)

// Whoever lost the first run's output has only the second's.
func TestARecoveryThatIsRunAgainStillAsksForAnAppointment(t *testing.T) {
	s := newScene(t)
	s.run(0, "holder claim ALPHA --key member.key"+custodian+registrar)
	claim := regexp.MustCompile(`\ncontact .*entry (\d+)`).FindStringSubmatch(s.run(0, "lookup ALPHA"))[1]
	s.run(0, "key new second.key")
	s.run(0, "custodian bind second.key"+trustees)
	s.StopReplicas()
	recovery := strings.Join(s.RecoverArgs("--ruling", s.Ruling(`{"void": [{"index": `+claim+`}]}`)), " ")
	s.run(0, recovery)
	s.run(0, recovery, "had already opened", "cadastre custodian bind --out")
}
