package cluster

import "testing"

func TestPortsAreNotHandedOutTwiceBeforeTheyAreUsed(t *testing.T) {
	taken := map[string]bool{}
	for range 40 {
		addresses, err := FreePorts(60)
		if err != nil || len(addresses) != 60 {
			t.Fatal(len(addresses), err)
		}
		for _, address := range addresses {
			if taken[address] {
				t.Fatal(address, "was handed out twice")
			}
			taken[address] = true
		}
	}
}
