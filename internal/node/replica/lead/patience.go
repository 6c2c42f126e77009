package lead

import "time"

const (
	// electionPatience is how long the replicas may lack a leader before writes are refused.
	electionPatience = 2 * time.Second
	// outageAfter is how long without a checkpoint makes an outage, whoever has led meanwhile.
	outageAfter = 5 * time.Second
	// outagePatience is all that a change waits in an outage. The leader that it waits for would refuse it.
	outagePatience = 750 * time.Millisecond
	// callTrips are the round trips that it takes to connect and call.
	callTrips = 4
)

// A Search is a replica's search for a leader that takes a change.
type Search struct {
	// Waited is how long it has lasted.
	Waited time.Duration
	// Quiet is how long this replica has had no checkpoint.
	Quiet time.Duration
	// RoundTrip is the time to a majority of the replicas and back.
	RoundTrip time.Duration
	// Rounds are how long the last two took.
	Rounds RoundTimes
	// Starting means that there is a leader, and it awaits its first quorum.
	Starting bool
	// Stopped means that since the last checkpoint a leader has said that it refuses all changes.
	Stopped bool
	// CutOff means that this replica knows no leader, and that no majority answers it.
	CutOff bool
}

// Left returns how much longer the search may go on before the change is refused.
//
// It counts from the last checkpoint, and not from an election, so that a run of
// short leaderships cannot put a refusal off.
func (s Search) Left() time.Duration {
	call, least := callTrips*s.RoundTrip, outagePatience
	switch usual := min(s.Rounds[0], s.Rounds[1]); {
	case s.Stopped: // however late the last checkpoint came here
		return least - s.Waited
	case usual > 0 && usual < outageAfter/2: // such rounds do not explain an outage, so no time is spent on connecting
		least = max(least, call/2)
	default: // rounds may only be slow, so the leader must get the time to answer
		least = max(least, call)
	}
	left := max(outageAfter-s.Quiet, least-s.Waited)
	if s.Starting {
		return left
	}
	if s.CutOff { // it will not hear of the election, and its client waits for it before taking another's refusal
		return min(left, outagePatience+call-s.Waited)
	}
	return min(left, electionPatience+call-s.Waited)
}
