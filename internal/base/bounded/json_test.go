package bounded

import (
	"strings"
	"testing"
)

func TestListsAreCountedBeforeTheyAreDecoded(t *testing.T) {
	list := func(item string, n int) string { return "[" + strings.Repeat(item+",", n-1) + item + "]" }
	const many = mostItems + 1
	for name, c := range map[string]struct {
		reply string
		fits  bool
	}{
		"at the limit":            {`{"a":` + list("{}", mostItems) + `}`, true},
		"objects":                 {`{"a":` + list("{}", many) + `}`, false},
		"numbers":                 {list("0", many), false},
		"many short lists":        {list(`{"a":[0,0]}`, mostItems/2), false},
		"a long list":             {`{"long":` + list("0", 2*mostItems) + `}`, true},
		"too long":                {`{"long":` + list("0", 2*mostItems+1) + `}`, false},
		"nested in a long list":   {`{"long":[` + list("0", many) + `]}`, true},
		"inside its items":        {`{"long":[{"a":` + list("0", many) + `}]}`, false},
		"after its name as item":  {`{"a":["long",` + list("0", many) + `]}`, false},
		"commas in a string":      {`["\"` + list("0", many) + `"]`, true},
		"after an escaped escape": {`{"b":"\\","a":` + list("0", many) + `}`, false},
		"after an escaped quote":  {`{"b":"\\\"","a":` + list("0", many) + `}`, false},
		"deep":                    {strings.Repeat("[", 100) + strings.Repeat("]", 100), false},
		"cut short":               {`]},["a\"`, false},
	} {
		var decoded any
		if err := JSON([]byte(c.reply), &decoded, map[string]int{"long": 2 * mostItems}); (err == nil) != c.fits || err != nil && decoded != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
