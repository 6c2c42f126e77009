package lead

import "meridian.example/cadastre/api"

// A Doubt is set once an attempt at a change has had no known outcome.
//
// From then on no leader can refuse the change. The round that holds it may lie
// on the disk of a replica that nobody hears. If the others lose their disks,
// that replica can lead again, and save it.
type Doubt bool

// Weigh returns what an attempt's outcome is worth, after the attempts before it.
func (d *Doubt) Weigh(outcome api.Outcome) api.Outcome {
	if outcome == api.Unknown {
		*d = true
	}
	if bool(*d) && outcome == api.Refused {
		return api.Unknown
	}
	return outcome
}
