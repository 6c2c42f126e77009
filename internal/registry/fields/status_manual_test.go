package fields

import (
	"os"
	"regexp"
	"testing"
)

func TestTheManualListsTheStatusesThatNeedTheRegistrar(t *testing.T) {
	page, err := os.ReadFile("../../../docs/fields.md")
	if err != nil {
		t.Fatal(err)
	}
	listed := map[string]bool{"ASSIGNED": false, "DIRECT ALLOCATION": false, "DIRECT ASSIGNMENT": false}
	for _, match := range regexp.MustCompile("`([A-Z -]+)`").FindAllSubmatch(regexp.MustCompile("These statuses say.*").Find(page), -1) {
		listed[string(match[1])] = true
	}
	for status, want := range listed {
		if givenByRegistry(status) != want {
			t.Errorf("%s: listed is %v, and the leader disagrees", status, want)
		}
	}
}
