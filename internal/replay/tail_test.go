package replay

import "testing"

func TestATailGivesTheSameStateWhetherOrNotItsRecordsAreOpenedAhead(t *testing.T) {
	const records = 1500 // more than the openers lead by
	s := parseScript(t, twoHolders+wholeBlock+eachAddress("a create alpha", records, 1)+eachAddress("a delete alpha", records, 2))
	want := s.run(s.job(s.size()))
	for _, workers := range []int{1, 4} {
		job := s.job(s.size())
		job.From, job.Workers = s.run(s.job(s.size()-records)), workers
		if got := s.run(job); got.State.Root() != want.State.Root() || got.Ledger.Root() != want.Ledger.Root() || got.State.Root() == job.From.State.Root() {
			t.Errorf("on %d cores, the tail gives another result than a replay from the start, or changes nothing", workers)
		}
	}
}
