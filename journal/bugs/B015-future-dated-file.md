# B15: one file dated in the future made the clean-up delete a running publish's files

**Found by** a model reading the project's records.

**How it showed**. Every reservation looked six hours old. So did other sweeps' notices, and markers that a listing might still need.

**Cause**. The clean-up took the newest date in the store for the present time.

**Fix**. A controller takes a reservation, a notice or a marker to be as old as it has known it, on its boot clock. Unfinished uploads have only
dates, so none is dropped while a reservation lasts.

**Test**. `Sweep.NoDateInTheStoreEndsAReservationOrANoticeOrSettlesAMarker` fails if ages come from dates.

**Cost**. Things expire up to ten minutes later, and a restarted controller counts from the start.

**What failed**. Writing an object to read the store's clock was not built: it fails in a full store, and a clock that jumps during an upload still
ends the reservation.
