package promises

import (
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
)

const (
	// Notice is how long the replicas may take to find that the quorum is gone.
	Notice = 5 * time.Second
	// Quickly is how soon they must refuse a new change after that.
	Quickly = 2 * time.Second
)

// firstSent says when each change was first given to a client.
func (c *checker) firstSent() map[entry.ID]int64 {
	first := map[entry.ID]int64{}
	for _, w := range c.Writes {
		if at, known := first[idOf(w.Entry)]; !known || w.Began < at {
			first[idOf(w.Entry)] = w.Began
		}
	}
	return first
}

func (c *checker) checkOutages() {
	first := c.firstSent()
	for _, o := range c.Outages {
		during := "in the outage from " + clock(o.Began) + " to " + clock(o.Ended)
		for _, w := range c.Writes {
			if w.Result.Outcome == api.Saved && w.within(o.Span) && first[idOf(w.Entry)] >= o.Began {
				c.broke(P4, "entry %d was sent and acknowledged %s", w.Result.Index, during)
			}
		}
		noticed := Span{o.Began + int64(Notice), o.Ended - int64(Quickly)}
		for _, s := range c.Submissions {
			if s.Began < o.Began || s.Began > o.Ended || first[idOf(s.Entry)] < o.Began {
				continue
			}
			took := time.Duration(s.Ended - s.Began)
			if s.Result.Outcome == api.Saved && s.Ended <= o.Ended {
				c.badReply(P4, s.Replica, "took and acknowledged entry %d %s", s.Result.Index, during)
			} else if o.Alone && first[idOf(s.Entry)] >= noticed.Began && s.Began <= noticed.Ended && (s.Result.Outcome != api.Refused || took > Quickly) {
				c.broke(P4, "%s did not refuse a new change quickly at %s, %s: it said %s after %s%s",
					s.Replica, clock(s.Began), during, s.Result.Outcome, took, c.stallsDuring(s.Span))
			}
		}
		for _, r := range c.Recoveries {
			if r.Complete && r.within(o.Span) {
				c.broke(P4, "a recovery completed %s", during)
			}
		}
		c.checkReadsDuring(o, during)
	}
}

func (c *checker) checkReadsDuring(o Outage, during string) {
	answered := 0
	for _, r := range c.Reads {
		switch {
		case !r.within(o.Span):
		case r.Failure == "":
			// Cosignatures count whole seconds, and clocks differ a little.
			answered++
			if o.Alone && r.Cosigned > o.Began+int64(time.Second) {
				c.broke(P4, "%s was shown an answer as fresh as %s, %s", r.Client, clock(r.Cosigned), during)
			}
		case o.Alone:
			c.broke(P4, "%s could not read at %s, %s: %s%s", r.Client, clock(r.Ended), during, r.Failure, c.stallsDuring(r.Span))
		}
	}
	if o.Alone && answered == 0 {
		c.broke(P4, "nothing was read %s%s", during, c.stallsDuring(o.Span))
	}
}

func (c *checker) checkCalms() {
	first := c.firstSent()
	for _, calm := range c.Calms {
		if !slices.ContainsFunc(c.Writes, func(w Write) bool {
			return w.Result.Outcome == api.Saved && w.within(calm) && first[idOf(w.Entry)] >= calm.Began
		}) {
			c.broke(Progress, "no new change was saved from %s to %s, with no fault in force%s", clock(calm.Began), clock(calm.Ended), c.stallsDuring(calm))
		}
	}
}

// checkEnds finds witnesses that are shut out, which a quorum of the rest would hide.
func (c *checker) checkEnds() {
	for _, e := range c.Ends {
		if e.Reached.Less(e.Goal) {
			c.broke(Progress, "%s was left behind at checkpoint %s, and never cosigned %s", e.Node, e.Reached, e.Goal)
		}
	}
}
