package api

// GroupNumbers gives each run of neighbours with one Submission.Group a number of its own. Two runs
// with one number would otherwise join, once the change between them has been decided and is left out.
type GroupNumbers struct{ given, runs uint32 }

// Next takes the Group of the next submission, and returns its new one.
func (g *GroupNumbers) Next(group uint32) uint32 {
	if group != g.given {
		g.given, g.runs = group, g.runs+1
	}
	if group == 0 {
		return 0
	}
	return g.runs
}
