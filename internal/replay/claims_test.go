package replay

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/rules"
)

// coveredTracks ends in a state that shows none of its claims to be false, and each honest one to be stale.
const coveredTracks = `
	registrar add 10/8
	registrar add AS1-AS9
	a+registrar enrol alpha a
	b+registrar enrol beta b
	c+registrar enrol gamma c
	a set alpha country=KE
	registrar+a transfer pool alpha 10.0/13
	registrar+a transfer pool alpha AS1-AS9
	a+registrar create alpha own:10.1/16 status=LEGACY
	a create alpha 10.1.0/24 status=LEGACY created=1985-01-01
	a create alpha AS1 country=KE
	sold: a create alpha 10.2.0/24 status=LEGACY
	restated: a create alpha 10.3.0/24 status=LEGACY
	abroad: a create alpha AS2 country=US
	a+b+registrar transfer alpha beta 10.1.128/17
	rest: a create alpha 10.1.0/17 status=LEGACY created=1985-01-01
	moved: a set alpha country=US
	a+registrar create alpha own:10.3/16 status=LEGACY
	draft early registrar+c transfer pool gamma 10.10/16
	unseen: c set gamma country=US
	send early
	c+b+registrar transfer gamma beta 10.10/16
	a+b+registrar transfer alpha beta 10.0.0.0-10.1.127.255 keep
	a+b+registrar transfer alpha beta 10.2.0.0-10.7.255.255 keep
	a+b+registrar transfer alpha beta AS1-AS9 keep
	pass 1`

var falseClaims = map[string]string{
	"sold": "false-claim", "restated": "false-claim", "abroad": "false-claim", "rest": "false-claim", "moved": "false-claim", "unseen": "false-claim",
}

func TestAFalseClaimIsListedWhateverFollowsAndWhereverAReplayPauses(t *testing.T) {
	parseSpaced(t, coveredTracks, true).checkEveryWay(rules.Ruling{}, falseClaims)
	s := parseScript(t, coveredTracks)
	var followed *Result
	for size := range s.size() {
		job := s.job(size + 1)
		job.From, job.CheckSeals = followed, true
		followed = s.run(job)
	}
	if got := s.remarksOf(followed); !maps.Equal(got, falseClaims) {
		t.Errorf("entry by entry, the remarks are %v", got)
	}
}

func TestTheReplayWithoutARulingKnowsTheFactsFromBeforeIt(t *testing.T) {
	const honest = "\ta create alpha 10.1.0/24"
	s := parseScript(t, strings.Replace(coveredTracks, honest, fmt.Sprintf("pass %d\nfirst: b details beta b\nstolen b first\n%s", ChunkSize, honest), 1))
	job := s.job(s.size())
	job.Pending, job.Second = s.ruling, &ample
	if got := s.remarksOf(s.run(job).TakeFork().result); !maps.Equal(got, falseClaims) {
		t.Errorf("the remarks are %v", got)
	}
}

func TestProgressWithUnjudgedClaimsHidesNoFalseOne(t *testing.T) {
	s := parseScript(t, coveredTracks)
	// This is what release 0.10.0 saved.
	old, unmarked := s.run(s.job(s.size()-1)), spill.InMemory()
	for remark := range old.Remarks(0) {
		remark.FalseClaim = false
		unmarked.Add(remark.Index, append(remark.Append(nil), remark.action...))
	}
	old.remarks = unmarked
	job := s.job(s.size())
	job.From = s.ofRelease11(old)
	resumed := s.run(job)
	if got := s.remarksOf(resumed); !maps.Equal(got, falseClaims) {
		t.Errorf("the remarks are %v", got)
	}
	if !must(job.newRun()).fits(must(Load(bytes.NewReader(s.saved(resumed))))) {
		t.Error("the next replay starts again too")
	}
}

func TestACountryThatWasRemovedBeforeTheFirstTransferIsNoFalseClaim(t *testing.T) {
	parseScript(t, `
		registrar add 10/8
		a+registrar enrol alpha a
		a set alpha descr=new
		draft early registrar+a transfer pool alpha 10.1/16
		a set alpha country=NL
		a set alpha country=
		a set alpha descr=
		send early`).checkEveryWay(rules.Ruling{}, map[string]string{})
}
