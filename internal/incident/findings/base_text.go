package findings

import (
	"fmt"
	"strings"

	"meridian.example/cadastre/bases"
)

// DescribeBase says on whose word the entries before the Base were taken, and what that leaves out. There must be one.
func (s *Summary) DescribeBase() string {
	var later string
	for _, b := range s.Stretches {
		first, end := bases.StretchOf(b.Size)
		later += fmt.Sprintf("The entries from %d up to %d were replayed here, and that their signatures hold is taken on the word of %s, in epoch %d. ",
			max(s.Base.Size, first*bases.ChunkSize), end*bases.ChunkSize, strings.Join(b.Signers, ", "), b.Epoch)
	}
	return fmt.Sprintf("The state and the verdicts of the first %d entries are taken on the word of %s, who vouched for them in epoch %d. "+
		"Not examined before entry %[1]d: signatures, seals, dates, lapsed transfers, changes that swell answers, and which of the registrar's actions to review. "+
		"%[4]s`cadastre trustee check --from-start` takes nothing on others' word.", s.Base.Size, strings.Join(s.Base.Signers, ", "), s.Base.Epoch, later)
}
