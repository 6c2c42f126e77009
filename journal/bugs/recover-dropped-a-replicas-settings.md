# The commands that `recover` printed left WHOIS and RDAP down

They had only the flags that a recovery knows. An operator who ran them got healthy replicas with no RDAP, WHOIS or metrics, and no word of that.

The missing fact is the replica's own settings. They cannot be read from its disk, which the intruder had. So every server now takes `--config`, and `recover --replica-config` names a clean copy. The printed command adds only what a recovery replaces, and a repeatable flag replaces the file's whole list, so no old peer, log key or operator comes along. Without the file, `recover` says what its commands lack.

`TestTheCommandsOfARecoveryKeepAReplicasOtherSettings` runs the printed command, and asks its WHOIS.
