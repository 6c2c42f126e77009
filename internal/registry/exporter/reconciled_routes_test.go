package exporter

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// numbered repeats a format for each number from 1 to count.
func numbered(format string, count int) string {
	var text strings.Builder
	for n := 1; n <= count; n++ {
		fmt.Fprintf(&text, format, n)
	}
	return text.String()
}

func TestLeavingOutTheFileOfOneSmallClassIsALargeLoss(t *testing.T) {
	classes := []string{"route", "route6", "domain", "as-set", "inet6num"}
	files := []string{
		numbered("route: 10.0.%d.0/24\norigin: AS1\n\n", 3),
		numbered("route6: 2001:db8:%d::/48\norigin: AS1\n\n", 3),
		numbered("domain: %d.0.10.in-addr.arpa\nnserver: ns.example.net\n\n", 3),
		numbered("as-set: AS1:AS-SET%d\nmembers: AS2\n\n", 1) + "as-set: AS2:AS-SET\nmembers: AS1\n",
		numbered("inet6num: 2001:db8:%d::/64\nnetname: SIX\n\n", 3),
		numbered("inetnum: 10.0.%d.0/25\nnetname: FOUR\n\n", 200),
		"2|example|1|3|||+0000\nexample|KE|asn|1|2||allocated|A\nexample|KE|ipv4|10.0.0.0|65536||allocated|A\nexample|KE|ipv6|2001:db8::|32||allocated|A\n",
	}
	r := newCustodial(t, files...)
	for i, class := range classes {
		if err := r.plan(slices.Concat(files[:i], files[i+1:])...).Losses.Check(); err == nil || !strings.Contains(err.Error(), class+" records") {
			t.Errorf("without %s: %v", class, err)
		}
	}
}
