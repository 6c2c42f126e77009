# Two appointments could leave a holder both custodians' keys for good

**Found by** a model that read 0.14.0.

**How it showed.** After an order that added the new key to a holder which had the old one, `custodian bind` found nothing left to do.

**Cause.** It passed over any holder that had the present key.

**Fix.** It replaces the contacts of a holder that also has a former key.

**Test.** `TestAnAppointmentRemovesAFormerKeyThatAnOverlappingOneLeft`, seen failing.
