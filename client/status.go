package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client/internal/transport"
	"meridian.example/cadastre/trust"
)

// Status is a registry's health. The checkpoint and its age are verified, and
// the rest is what the replicas say.
type Status struct {
	Registry   string            `json:"registry"`
	Checkpoint checkpoint.Number `json:"checkpoint"`
	AgeSeconds float64           `json:"age_seconds"`
	Leader     string            `json:"leader"`
	// LeaderUnknown says that only `cadastre follow` answered, which knows of no leader.
	LeaderUnknown bool   `json:"leader_unknown,omitempty"`
	Witnesses     Margin `json:"witnesses"`
	Mirrors       Margin `json:"mirrors"`
	Nodes         []Node `json:"nodes"`
	// Paused is set while the operators hold transfers back.
	Paused *api.Pause `json:"paused,omitempty"`
	// Holds are those that the leader says are in force, or if none answers, the replica that is furthest on.
	Holds []api.Hold `json:"holds,omitempty"`
	// Groups says that every replica which answered heeds Change.Group.
	Groups bool `json:"-"`
	// Problem says why the registry cannot be read or written, if it cannot.
	Problem string `json:"problem,omitempty"`
}

// A Margin is how far a group of cosigners is from losing its quorum.
type Margin struct {
	Signing int `json:"signing"`
	Total   int `json:"total"`
	Quorum  int `json:"quorum"`
	// Stock counts those signing that cannot answer a fence. They count for writes, and not for a hold or a recovery.
	Stock int `json:"stock,omitempty"`
}

func (m Margin) String() string {
	if m.Total == 0 {
		return "unknown, since no leader answered"
	}
	text := fmt.Sprintf("%d of %d signing, %s", m.Signing, m.Total, describeSpare(m.Signing-m.Quorum))
	if m.Stock > 0 {
		text += fmt.Sprintf(" for writes; %s for a hold or a recovery, since %d are stock", describeSpare(m.Signing-m.Stock-m.Quorum), m.Stock)
	}
	return text
}

func describeSpare(spare int) string {
	if spare < 0 {
		return fmt.Sprint(-spare, " too few")
	}
	return fmt.Sprint(spare, " to spare")
}

// A Node is a replica, a witness or a mirror.
type Node struct {
	Kind  string `json:"kind"`
	Name  string `json:"name"`
	URL   string `json:"url"`
	Up    bool   `json:"up"`
	State string `json:"state"`
	// Lag is how many entries it is behind the checkpoint, if that is known.
	Lag  *uint64 `json:"lag"`
	Note string  `json:"note,omitempty"`
}

// Status asks every replica how it is doing.
func (c *Client) Status(ctx context.Context) *Status {
	s := &Status{Registry: c.heads.trusted.Name()}
	began := time.Now()
	head, err := c.Refresh(ctx)
	if err == nil {
		s.Checkpoint = head.Number
		s.AgeSeconds = max(0, head.Age(time.Now())).Round(time.Second).Seconds()
	}
	// Reports get longer where the read was slow.
	ctx, cancel := context.WithTimeout(ctx, min(max(readAttempt, 2*time.Since(began)), c.options.Timeout))
	defer cancel()
	replicas := *c.replicas.list.Load()
	reports := make([]api.Status, len(replicas))
	failures := make([]error, len(replicas))
	var wg sync.WaitGroup
	for i, e := range replicas {
		wg.Go(func() { failures[i] = e.GetJSON(ctx, api.PathStatus, &reports[i]) })
	}
	wg.Wait()

	var leader, newest *api.Status
	s.Groups = slices.ContainsFunc(reports, func(r api.Status) bool { return r.Groups })
	for i := range reports {
		report := &reports[i]
		s.Groups = s.Groups && (report.Groups || failures[i] != nil || report.Role == api.RoleReadOnly)
		node := Node{Kind: "replica", Name: report.Name, URL: replicas[i].URL, Up: true, State: report.Role, Note: report.Problem}
		if failures[i] != nil {
			node.Up = false
			node.State = "down"
			node.Note = failures[i].Error()
		} else if report.Serving && report.Checkpoint.Epoch == s.Checkpoint.Epoch {
			node.Lag = s.lag(report.Checkpoint.Size)
		}
		s.Nodes = append(s.Nodes, node)
		if failures[i] == nil && report.Checkpoint.Epoch >= s.Checkpoint.Epoch && (newest == nil || report.Checkpoint.Size > newest.Checkpoint.Size) {
			newest = report
		}
		// A leader that has been cut off may not know yet that it is replaced.
		if report.Role == "leader" && report.Checkpoint.Epoch >= s.Checkpoint.Epoch && (leader == nil || report.Term > leader.Term) {
			leader = report
		}
	}
	if leader != nil {
		config := c.Chain().Current().Config
		s.Leader, s.Paused, s.Holds = leader.Name, leader.Paused, leader.Holds
		s.Mirrors = s.addGroup("mirror", config.Mirrors, leader.Mirrors)
		s.Witnesses = s.addGroup("witness", config.Witnesses, leader.Witnesses)
	} else if newest != nil {
		s.Paused, s.Holds = newest.Paused, newest.Holds
	}
	s.LeaderUnknown = onlyFollowers(reports)
	fresh := err == nil && head.Age(began) <= quorumLasts
	// A witness's slow clock makes a new checkpoint look old, and replicas of earlier releases do not say whether they take writes.
	writes := slices.ContainsFunc(reports, func(r api.Status) bool { return r.Writes && r.Checkpoint.Epoch >= s.Checkpoint.Epoch })
	if leader == nil && (fresh || writes) {
		s.Leader = namedLeader(reports, s.Checkpoint.Epoch)
	}
	switch refusal := c.refusalOfAll(leader, reports); {
	case err != nil:
		s.Problem = err.Error()
	case refusal != "":
		s.Problem = "reads work, but writes are refused: " + transport.Printable(refusal)
	case leader == nil && s.Leader != "": // its margins are unknown
	case s.LeaderUnknown && fresh:
	case s.LeaderUnknown:
		s.Problem = "reads work, but only followers answered and their checkpoint is old, so writes may be refused: ask a replica"
	case leader == nil:
		s.Problem = "reads work, but no replica leads, so writes are refused"
	case s.Witnesses.Signing < s.Witnesses.Quorum || s.Mirrors.Signing < s.Mirrors.Quorum:
		s.Problem = "reads work, but too few witnesses or mirrors are signing, so no write can be saved"
	}
	return s
}

// refusalOfAll returns why every change is refused, by the leader's own word, the epoch's record, or else the word of all who follow a leader.
func (c *Client) refusalOfAll(leader *api.Status, reports []api.Status) (why string) {
	if leader != nil {
		return leader.Problem
	}
	if err := c.Chain().Current().Record.CheckWritable(); err != nil {
		return err.Error()
	}
	for _, report := range reports {
		if report.Serving && report.Leader != "" {
			if why = report.Problem; why == "" {
				break
			}
		}
	}
	return why
}

// quorumLasts is the age of a checkpoint at which its leader no longer counts as having a quorum.
// An idle leader renews the cosignatures every 2 s, they take up to 2 s, and times are whole seconds.
const quorumLasts = 5 * time.Second

// onlyFollowers reports whether some nodes answered, and all of them are read-only.
func onlyFollowers(reports []api.Status) bool {
	answered := slices.DeleteFunc(slices.Clone(reports), func(r api.Status) bool { return r.Role == "" })
	return len(answered) > 0 && !slices.ContainsFunc(answered, func(r api.Status) bool { return r.Role != api.RoleReadOnly })
}

// namedLeader returns the leader that the follower with the latest term names, or "".
func namedLeader(reports []api.Status, epoch uint64) string {
	var latest api.Status
	for _, report := range reports {
		if report.Serving && report.Checkpoint.Epoch >= epoch && (report.Term > latest.Term || report.Term == latest.Term && latest.Leader == "") {
			latest = report
		}
	}
	for _, report := range reports {
		if report.Name == latest.Leader { // it answered, and does not lead
			return ""
		}
	}
	return transport.Printable(latest.Leader)
}

func (s *Status) lag(size uint64) *uint64 {
	return new(s.Checkpoint.Size - min(size, s.Checkpoint.Size))
}

func (s *Status) addGroup(kind string, group trust.Group, reports []api.Cosigner) Margin {
	margin := Margin{Total: len(group.Members), Quorum: group.Quorum}
	byName := map[string]api.Cosigner{}
	for _, report := range reports {
		byName[report.Name] = report
	}
	for _, member := range group.Members {
		report := byName[member.Name]
		node := Node{Kind: kind, Name: member.Name, URL: member.URL, Up: report.Signing, State: "not signing", Note: report.Error}
		if report.Size > 0 {
			node.Lag = s.lag(uint64(report.Size))
		}
		if report.Signing {
			node.State = "signing"
			margin.Signing++
			if member.Stock {
				margin.Stock++
			}
		}
		s.Nodes = append(s.Nodes, node)
	}
	return margin
}
