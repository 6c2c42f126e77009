package codec

import (
	"bytes"
	"encoding/json"
	"testing"
)

func TestALongListIsWrittenAsPackageJSONWould(t *testing.T) {
	for _, n := range []int{0, 1, 2048, 200_001} {
		list := make([]int, n)
		for i := range list {
			list[i] = i
		}
		var got bytes.Buffer
		if err := WriteJSONWithLists(&got, map[string]string{"a": "<"}, ListOf("list", list), ListOf("more", list)); err != nil {
			t.Fatal(err)
		}
		if want, _ := json.Marshal(map[string]any{"a": "<", "list": list, "more": list}); got.String() != string(want)+"\n" {
			t.Errorf("%d items gave %.80s", n, &got)
		}
	}
}
