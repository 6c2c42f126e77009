package worker

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/replay/stage"
)

func TestEveryFieldOfAPlanReachesTheWorkers(t *testing.T) {
	// Earlier is fetched apart, only the holdings read SeenBy, and each shard has a CostLimit of its own.
	// A replay with OnlyAuthority or LeavesClosed is never spread.
	apart := []string{"Earlier", "SeenBy", "OnlyAuthority", "LeavesClosed", "CostLimit"}
	for field := range reflect.TypeFor[stage.Plan]().Fields() {
		_, sent := reflect.TypeFor[plan]().FieldByName(field.Name)
		if field.IsExported() && !sent && !slices.Contains(apart, field.Name) {
			t.Errorf("workers are not told the plan's %s", field.Name)
		}
	}
}

func TestKeeperGoesOnToDiskWhenMemoryIsFull(t *testing.T) {
	k := &keeper{dir: t.TempDir(), room: 10}
	defer k.close()
	all := [][]byte{[]byte("in memory"), []byte("on disk"), {}, []byte("there too")}
	var places []kept
	for _, b := range all {
		place, err := k.keep(b)
		if err != nil {
			t.Fatal(err)
		}
		places = append(places, place)
	}
	for i, place := range places {
		if b, err := place.read(); err != nil || !bytes.Equal(b, all[i]) {
			t.Errorf("%q came back as %q: %v", all[i], b, err)
		}
	}
	if places[0].file != nil || places[1].file == nil {
		t.Error("the limit on memory was not kept to")
	}
}
