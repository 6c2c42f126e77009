package api

import (
	"errors"
	"fmt"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/codec"
)

// PathRounds is the call by which followers are fed. GET ?after=&cosigned=: Rounds.
const PathRounds = "/v1/rounds"

// Rounds hold at most so many entries, of so many bytes in all.
const (
	MaxRoundsEntries = 1 << 16
	MaxRoundsBytes   = 16 << 20
)

const roundsVersion = 1

// Rounds are a server's newest checkpoint, and the entries that lead to it from the size that was asked for.
type Rounds struct {
	Checkpoint []byte
	// Entries is empty if there are too many. They are then read from the log's tiles.
	Entries [][]byte
}

// Marshal returns the binary form.
func (r Rounds) Marshal() []byte {
	b := codec.AppendBytes([]byte{roundsVersion}, r.Checkpoint)
	for _, e := range r.Entries {
		b = codec.AppendBytes(b, e)
	}
	return b
}

// ParseRounds is the inverse of Marshal. The result shares b, and nothing in it is verified.
func ParseRounds(b []byte) (Rounds, error) {
	in := codec.NewReader(b)
	if in.Byte() != roundsVersion {
		return Rounds{}, errors.New("the rounds are of an unknown version")
	}
	r := Rounds{Checkpoint: in.Bytes()}
	for in.Len() > 0 && len(r.Entries) < MaxRoundsEntries {
		r.Entries = append(r.Entries, in.Bytes())
	}
	return r, in.Finish()
}

// HeaderAlarm is on a follower's reply to a lookup or a history while it is held at an alarm.
// Its value is the Index of the Alarm.
const HeaderAlarm = "Cadastre-Alarm"

// HealthAlarm is then the reply to PathHealth.
const HealthAlarm = "alarm\n"

// An Alarm is the first change or seal that a follower found to fail the rules. It is not proven.
type Alarm struct {
	// Kind is "forgery", "irregular", "wrong-seal", "unsealed" or "fork".
	Kind   string `json:"kind"`
	Index  uint64 `json:"index"`
	Reason string `json:"reason"`
}

// AlarmWarning is what a reader is told of an answer that is held at the alarm with this index.
func AlarmWarning(index uint64) string {
	return fmt.Sprintf("This follower has raised an alarm at entry %d of the log, and answers from before that entry "+
		"until the registry is recovered. Replicas may serve forgeries. No proof covers this warning.", index)
}

// RoleReadOnly is the Role in a follower's Status. "follower" is that of a replica which does not lead.
const RoleReadOnly = "read-only"

// Checked is the part of the log that a follower has checked for itself.
type Checked struct {
	// ChangesFrom and SealsFrom are the first entries from which it has checked every change, and every seal.
	ChangesFrom uint64 `json:"changes_from"`
	SealsFrom   uint64 `json:"seals_from"`
	// Through goes on past an alarm.
	Through checkpoint.Number `json:"through"`
}
