# A check called a healthy mirror's last entries unwitnessed

In 0.16.0, a waiting check, a sitting and a running registry's audit could say that a mirror was "true to the head, then 2 unwitnessed entries". The first two also said that their head had "the last checkpoints of 0 witnesses". Those entries were witnessed. The check had stopped on purpose at the last fully cosigned checkpoint, which is a round behind. No verdict depended on it.

The check now says that its head is that checkpoint, and calls such entries "later".

`TestARulingThatChangesIsShownAgainAndARevivedForgeryNeedsEachTrusteesWord` covers it.
