# A settings file's quotes became part of the path

**Found** by a model acting as attacker. 0.17.0 has it.

**How it showed.** With `dir "/data"`, `dir = /data`, `dir ~/data` or `dir $STATE_DIRECTORY`, a witness made a directory of just that name beside the file, and cosigned from an empty disk. And `recover --replica-config` took a file with a misspelt key, which no new replica would then start with.

**Cause.** A value was all the rest of its line. `recover` had a reader of its own, for two keys.

**Fix.** Such a value is refused, with its line. To read it as it was meant would move the directory of a server that already runs so. `recover` reads the file with the replica's own flags, before the fence.

**Tests.** `TestAFaultInAConfigFileIsNamedWithItsLine` and `TestTheCommandsOfARecoveryKeepAReplicasOtherSettings`.
