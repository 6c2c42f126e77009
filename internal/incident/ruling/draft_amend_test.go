package ruling

import (
	"testing"
	"time"

	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func TestADisputeNeverShortensATheftAndNamesNothingTwice(t *testing.T) {
	early, late, timed := sig.PublicKey{1}, sig.PublicKey{2}, sig.PublicKey{3}
	resolved := rules.Ruling{Stolen: []rules.Theft{{Key: early, From: 10, Except: []uint64{30}}, {Key: late, From: 50}, {Key: timed, From: 5}}}
	d := DraftOf(resolved)
	d.Stolen[2].From, d.Stolen[2].Since = nil, new(time.Unix(1, 0))
	if d.NamesTheSame(resolved) {
		t.Error("a time is taken to mean the index that some audit had")
	}
	added := rules.Ruling{
		Stolen: []rules.Theft{{Key: early, From: 20, Except: []uint64{25}}, {Key: late, From: 20}, {Key: timed, From: 20}},
		Void:   []rules.Void{{Index: 7}},
	}
	want := rules.Ruling{
		Stolen: []rules.Theft{{Key: early, From: 10, Except: []uint64{25, 30}}, {Key: late, From: 20}, {Key: timed, From: 5}},
		Void:   added.Void,
	}
	for range 2 {
		for _, theft := range added.Stolen {
			d.DateBack(theft.Key, theft.From, resolved)
			d.Confirm(theft.Key, theft.Except)
		}
		if d.Disown([]Disowned{{Void: added.Void[0]}}, nil); !d.NamesTheSame(want) || d.NamesTheSame(added) {
			t.Errorf("the draft is %+v", d)
		}
	}
}
