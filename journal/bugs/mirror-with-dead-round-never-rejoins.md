# A mirror that held a long unsaved round never rejoined the log

**Found by** a model acting as tester of the fixes to mirrors, seeds, backups and erasure.

**How it showed.** A mirror took a round of 40 changes that was never saved, and was down while a recovery opened the next epoch. Once back, it refused every push. With one more mirror down, no change was saved.

**Cause.** The leader sends the last saved checkpoint before it uploads. The mirror refused, with 422, one that ended within its log and was not in it. But the end of its log was the dead round, which only that upload could replace.

**Fix.** The mirror refuses a checkpoint only if it ends within what the mirror has cosigned in this epoch. Any other waits in memory, and counts once the log holds it. The same stall followed an upkeep, and a lost round within one epoch.

**Test.** `TestMirrorWithALongDeadRoundRejoinsALogThatWentOnWithoutIt`.
