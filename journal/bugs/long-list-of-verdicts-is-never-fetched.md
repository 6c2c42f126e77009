# A true list of verdicts could be too long to fetch, and a false one was held in memory

**Found by** a model reading the code, and reproduced in Go tests by a model following that lead.

**How it showed.** 1,500 verdicts of 1,500 ranges each are 74 MB. Every node that sent them was cut off, and called malformed. At a mirror, an upload of
one false verdict of 35 MB allocated 169 MB.

**Cause.** A download had room for 64 MiB and 256 bytes an entry. A verdict's links alone can take more, and its ranges have no such bound.
`/add-verdicts` stored each verdict before it hashed the list.

**Fix.** The first limit has room for all links. If two nodes both pass it, all are asked again under four times the limit, and so on. A quorum of mirrors has
the true list, and one liar still cannot send for ever. Two can, but only while no node that answers has the list. A mirror hashes an upload first.

An upload may still have any length. It is streamed to disk, and needs the log key, which can fill that disk with entries too.

**Test.** `TestATrueListOfVerdictsIsFetchedHoweverManyItsRanges`, `TestAFalseVerdictThatIsUploadedIsNeverHeld`.
