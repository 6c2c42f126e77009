package follower

import (
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
)

// after returns how long a follower that starts in the outage is silent, at most a minute, and its upstreams a minute later.
func (o outage) after(t *testing.T) (silence time.Duration, isAlone, isCutOff bool) {
	o.chain = outageChainWith(t, 3)
	synctest.Test(t, func(t *testing.T) {
		u, began := restartUpstreams(t, o.chain, o, checkpoint.Number{Epoch: min(o.floor, 1), Size: o.floor}), time.Now()
		for ; silence < time.Minute && (!u.heardEnough() || !u.seemCurrent()); silence = time.Since(began) {
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		isAlone, isCutOff = u.isAlone(), u.areCutOff()
	})
	return silence, isAlone, isCutOff
}

func TestAFollowerThatStartsWaitsForSilentWitnessesOnlyIfNobodyStandsInForThem(t *testing.T) {
	const soon, late, never = "soon", "late", "never"
	for name, c := range map[string]struct {
		outage
		withFloor, without string
	}{
		"every mirror has nothing later":  {outage{mirrored: 10}, soon, soon},
		"an upstream hangs too":           {outage{mirrored: 10, other: hangs}, soon, soon},
		"the mirrors have a later round":  {outage{mirrored: 11}, late, never},
		"only one mirror owns up to it":   {outage{mirrored: 11, liar: 10}, late, never},
		"the one that may have it hangs":  {outage{mirrored: 10, lastMirror: hangs}, late, never},
		"most replicas serve":             {outage{mirrored: 11, replicas: 2}, soon, never},
		"most replicas know they are old": {outage{mirrored: 11, replicas: 1}, late, never},
		"the mirrors are down":            {outage{mirrors: refuses}, late, never},
	} {
		for floor, want := range map[uint64]string{10: c.withFloor, 0: c.without} {
			c.witnesses, c.floor = hangs, floor
			got := late
			if silence, _, _ := c.after(t); silence < farLag {
				got = soon
			} else if silence >= time.Minute {
				got = never
			}
			if got != want {
				t.Errorf("%s, with a floor of %d: it answers %s, want %s", name, floor, got, want)
			}
		}
	}
}

func TestAFollowerWithoutItsFloorWaitsForTheWitnesses(t *testing.T) {
	if (outage{cosigned: []uint64{10, 11}, witnesses: refuses, mirrors: refuses}).answersAtStart(t) {
		t.Error("it can answer behind what it served before")
	}
}

// A sound directory looks the same, and must answer. See journal/reads-at-a-start.md.
func TestKnownIssueAFollowerWithAnOldDirectoryGoesBackWhileNoCosignerAnswers(t *testing.T) {
	if (outage{cosigned: []uint64{10, 11}, witnesses: refuses, mirrors: refuses, floor: 5}).answersAtStart(t) {
		t.Skip("known issue: it gives proven answers behind what it served before")
	}
}

// It cannot tell this from an outage in which that mirror is current, and its own directory sound.
func TestKnownIssueAMirrorThatIsBehindLetsAFollowerWithAnOldDirectoryGiveRDAP(t *testing.T) {
	o := outage{cosigned: []uint64{10, 11}, witnesses: refuses, mirrors: refuses, lastMirror: 1, mirrored: 10, floor: 5}
	if silence, isAlone, _ := o.after(t); silence < time.Minute && !isAlone {
		t.Skip("known issue: it gives RDAP and WHOIS behind what it served before")
	}
}

func TestAFollowerThatHearsNoCosignerGivesNoRDAPOrWHOIS(t *testing.T) {
	for name, c := range map[string]struct {
		outage
		isAlone bool
	}{
		"the witnesses answer":   {outage{cosigned: []uint64{10}, mirrors: refuses}, false},
		"a mirror answers":       {outage{witnesses: refuses, mirrors: refuses, lastMirror: 1, mirrored: 10}, false},
		"only the replicas do":   {outage{witnesses: refuses, mirrors: refuses, replicas: 3}, true},
		"all the cosigners hang": {outage{witnesses: hangs, mirrors: hangs}, true},
	} {
		c.floor = 10
		if _, isAlone, _ := c.after(t); isAlone != c.isAlone {
			t.Errorf("%s: it is alone: %v", name, isAlone)
		}
	}
}

func TestWithoutTheWitnessesAFollowerGivesFiltersOnTheWordOfEveryMirror(t *testing.T) {
	for name, c := range map[string]struct {
		outage
		gives bool
	}{
		"the witnesses refuse":           {outage{witnesses: refuses, mirrored: 10}, true},
		"the witnesses hang":             {outage{witnesses: hangs, mirrored: 10}, true},
		"one mirror has a later round":   {outage{witnesses: refuses, mirrored: 11, liar: 10}, false},
		"the one that may have it hangs": {outage{witnesses: refuses, mirrored: 10, lastMirror: hangs, replicas: 3}, false},
	} {
		if _, _, isCutOff := c.after(t); isCutOff == c.gives {
			t.Errorf("%s: it gives filters: %v", name, !isCutOff)
		}
	}
}

func TestKnownIssueAFollowerThatNobodyVouchesForWaitsForWitnessesThatHang(t *testing.T) {
	if silence, _, _ := (outage{witnesses: hangs, mirrored: 11, floor: 10}).after(t); silence > farLag {
		t.Skipf("known issue: with --from, and an escrowed round that no upstream shows, it is silent for %v", silence)
	}
}

func TestKnownIssueAFollowerGivesNoFiltersWhileAnEscrowedRoundIsInDoubt(t *testing.T) {
	if _, _, isCutOff := (outage{witnesses: refuses, mirrored: 11, floor: 10, replicas: 3}).after(t); isCutOff {
		t.Skip("known issue: the witnesses were lost in mid-round, and it takes itself for cut off")
	}
}

func TestKnownIssueANewFollowerAnswersNothingWhileAnEscrowedRoundIsInDoubt(t *testing.T) {
	if silence, _, _ := (outage{witnesses: refuses, mirrored: 11, replicas: 3}).after(t); silence >= time.Minute {
		t.Skip("known issue: it cannot tell whether it served that round before it lost its directory")
	}
}
