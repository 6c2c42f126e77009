# An import made a route that its dump marked invalid the holder's own

**Found by** a model that compared the product with outside programs and standards. Release 0.14.0 has it.

**How it showed.** A route with `rpki-ov-state: invalid`, from another source, became an assertion in the SLURM feed.

**Cause.** Only `origin` and `max-length` were read.

**Fix.** A route that is marked invalid, or whose source has none of the imported numbers, stops the import, and is left out with consent. It counts as absent, so `reconcile` withdraws it.

**Test.** `TestNoRouteCountsThatItsHolderMayNeverHaveSeen`.
