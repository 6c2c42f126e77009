# A waiting check never got ready for a ruling that gives entries up

In 0.16.0, `trustee check --wait` went on warning that no source gave some entries, though its ruling gave those up as lost. It showed no effect and never said `ready`, so trustees had to sign the fence blind.

It is now ready once all that it lacks is given up.

`TestTrusteesGetReadyThoughEntriesAreLostOrOnlyInTheCommandersReceipt` covers it. Lost entries had been tested only with a check that does not wait.
