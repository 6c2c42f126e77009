package state

import "testing"

func TestMalformedNumbersAreNotTakenForAHandle(t *testing.T) {
	for _, text := range []string{`"10.8.0.1"`, "10.8.0.1,", "10.8.0.1;", "10.8.0.l", "1O.8.0.1", "10.8.0.*", "\u200b10.8.0.1", "10.8.0.1\u200e", "10.8.0.1\tALPHA", "AS64500,", "１０.8.0.1"} {
		if q, err := ParseQuery(text); err == nil {
			t.Errorf("%+q was read as %s", text, q)
		}
	}
	for text, want := range map[string]string{"\ufeff10.8.0.1": "10.8.0.1", "ORG-A1.b_c": "holder:ORG-A1.b_c", "holder:odd, id": "holder:odd, id"} {
		if q, err := ParseQuery(text); err != nil || q.String() != want {
			t.Errorf("%+q: got %s, %v; want %s", text, q, err, want)
		}
	}
}
