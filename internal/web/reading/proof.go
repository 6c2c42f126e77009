package reading

import (
	"fmt"
	"time"

	"meridian.example/cadastre/client"
)

type Proof struct {
	Checkpoint string    `json:"checkpoint"`
	Cosigned   time.Time `json:"cosigned"`
	AgeSeconds *int64    `json:"ageSeconds,omitempty"`
	Epoch      uint64    `json:"epoch"`
	Witnesses  Cosigners `json:"witnesses"`
	Mirrors    Cosigners `json:"mirrors"`
	Proven     []string  `json:"proven"`
	NotProven  []string  `json:"notProven"`
}

type Cosigners struct {
	Signed []string `json:"signed"`
	Quorum int      `json:"quorum"`
	Total  int      `json:"total"`
}

// proofOf says what a head proves by itself, and warns if its age is not known.
func proofOf(c *client.Client, head *client.Head) (Proof, []Warning) {
	config, now := c.Chain().Epoch(head.Number.Epoch).Config, time.Now()
	p := Proof{
		Checkpoint: head.Number.String(), Cosigned: head.Time.UTC(), Epoch: head.Number.Epoch,
		Witnesses: Cosigners{append([]string{}, head.Witnesses...), config.Witnesses.Quorum, len(config.Witnesses.Members)},
		Mirrors:   Cosigners{append([]string{}, head.Mirrors...), config.Mirrors.Quorum, len(config.Mirrors.Members)},
		Proven:    []string{"A quorum of the witnesses and mirrors signed this checkpoint, and it is no older than any that this browser had seen."},
		NotProven: []string{},
	}
	if !head.AgeIsKnown(now) {
		return p, []Warning{{Kind: "clock", Title: "The age of this answer is not known",
			Text: fmt.Sprintf("Its checkpoint is dated %s, which is later than this device's clock. Set the clock.", p.Cosigned.Format(time.RFC3339))}}
	}
	age := max(0, head.Age(now)).Round(time.Second)
	p.AgeSeconds = new(int64(age.Seconds()))
	return p, []Warning{}
}
