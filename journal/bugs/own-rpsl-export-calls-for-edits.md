# A registry of rows differed from its own RPSL export

**Found by** a model fixing `reconcile`.

**How it showed.** Given its own export, a registry that was founded from a delegated file planned an edit of every row and holder.

**Cause.** An export makes up a `source` for each object, and an organisation for each holder. Only the alarms knew that.

**Fix.** `withoutMadeUp` decides it for alarms and edits alike. An object that differs in nothing else is left alone.

**Test.** `TestARegistryOfRowsAgreesWithItsOwnRPSL`, and the seeded `TestNeitherSpoiltObjectsNorItsOwnExportChangeARegistry`, which now allows no step. Both were seen failing. AFRINIC's real file gives none either.
