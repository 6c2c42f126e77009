package api

import (
	"fmt"
	"time"

	"meridian.example/cadastre/checkpoint"
)

// Status is a replica's own account of its health. Nothing in it is proven.
type Status struct {
	// Name is this replica's name and Leader the leader's, if it knows one.
	Name   string `json:"name"`
	Leader string `json:"leader"`
	// Role is "leader", "follower", "candidate", "catching up" or RoleReadOnly.
	Role string `json:"role"`
	Term uint64 `json:"term"`
	// LogSize counts the entries held, cosigned or not.
	LogSize int64 `json:"log_size"`
	// Pending counts the changes that are waiting to be saved.
	Pending int `json:"pending"`
	// Problem says why writes are being refused, if they are.
	Problem string `json:"problem,omitempty"`
	// Writes is set if PathHealth with the query HealthWrites would say "ok". Releases up to 0.18.0 leave it out.
	Writes bool `json:"writes,omitempty"`
	// Paused is set while the operators hold transfers back.
	Paused *Pause `json:"paused,omitempty"`
	// Holds are those in force.
	Holds []Hold `json:"holds,omitempty"`
	// Groups says that the replica heeds Submission.Group.
	Groups bool `json:"groups,omitempty"`

	// Serving tells whether the replica answers reads. If so, it answers at
	// Checkpoint, which a quorum had cosigned by Cosigned.
	Serving    bool              `json:"serving"`
	Checkpoint checkpoint.Number `json:"checkpoint"`
	Cosigned   time.Time         `json:"cosigned,omitzero"`

	// Only a follower sets these.
	Checked *Checked `json:"checked,omitempty"`
	Alarm   *Alarm   `json:"alarm,omitempty"`

	// Only the leader knows how the cosigners are doing.
	Witnesses []Cosigner `json:"witnesses,omitempty"`
	Mirrors   []Cosigner `json:"mirrors,omitempty"`
}

// A Cosigner is a witness or a mirror, as the leader sees it.
type Cosigner struct {
	Name string `json:"name"`
	// Signing tells whether it answered its latest request with a good
	// cosignature, in time for the round or not. A witness that the round
	// cannot ask yet counts if it says that it is well.
	Signing bool `json:"signing"`
	// Size is the largest tree that it has cosigned.
	Size  int64  `json:"size"`
	Error string `json:"error,omitempty"`
}

// A Pause is the operators' hold on transfers. It lasts until they resume, or until a recovery.
type Pause struct {
	Epoch  uint64    `json:"epoch"`
	Since  time.Time `json:"since"`
	Reason string    `json:"reason,omitempty"`
}

func (p *Pause) String() string {
	text := saysPause + p.Since.UTC().Format(time.RFC3339)
	if p.Reason != "" {
		text += fmt.Sprintf(" (%.200q)", p.Reason)
	}
	return text
}
