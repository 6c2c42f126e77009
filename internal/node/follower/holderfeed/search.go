package holderfeed

import (
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/history"
)

const (
	pageSize = 100
	// mostLogged bounds the bytes of the entries that are gathered for a page.
	mostLogged = 4 << 20
	// longestSearch is within what a feed reader waits.
	longestSearch = 20 * time.Second
)

var errSlowSearch = &api.Error{Code: api.CodeBusy, Message: "this follower could not search its log in time; try again in a minute"}

// A found is the newest of a holder's entries below some index.
type found struct {
	entries []history.Logged
	// overflows says that the last of them is one too many for the page.
	overflows bool
	// unsearched is the index below which there may be more.
	unsearched uint64
}

// gather searches below an index until a page overflows, or has all but the entries that are old. One search
// will not do: it also ends by the clock, so on a busy follower it may have found nothing yet.
func gather(before uint64, search func(before uint64, limit int) (*history.Page, error), isOld func(index uint64) bool) (found, error) {
	f, size := found{unsearched: before}, 0
	for began := time.Now(); time.Since(began) < longestSearch; {
		page, err := search(f.unsearched, pageSize+1-len(f.entries))
		if err != nil {
			return f, err
		}
		f.entries, f.unsearched = append(f.entries, page.Entries...), page.Next
		for _, l := range page.Entries {
			size += len(l.Entry) + l.Quarantine.ListBytes()
		}
		f.overflows = len(f.entries) > pageSize || len(f.entries) > 1 && size > mostLogged
		if f.overflows || f.unsearched == 0 || isOld(f.unsearched-1) {
			return f, nil
		}
	}
	return f, errSlowSearch
}
