# L41: import marker tied to name

**Found by** a model that tested the operator's tools. **State:** open. No fix has been tried.

**How it shows.** The marker of an unfinished import is tied to a name. After `rejoin` it can lock a live volume, which the advised import erases. `delete` beside `import` leaves a blank, ready volume.

**Cause,** from reading the code. The marker is a second volume, `NAME.importing`, which the catalog's merge and `volume delete` treat on its own.

**Next step.** Store the state in the volume's catalog entry. That also fixes L84.

**Test.** The expected failure `L41-import-marker-after-forced-promotion.py` in `test/knownbugs/scripts`.
