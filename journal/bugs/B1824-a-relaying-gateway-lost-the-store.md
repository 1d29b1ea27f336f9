# B1824: a gateway that passed takedowns on, and then lost the store, refused all requests (open)

**Found by** a record of clients under faults, made by a model that had not written the code.

**How it shows.** Two of three gateways lost the store for 20 s. One missed a version of the takedown list, and refused 844 requests in the 6 s until the store was back (`tests/record/run.py`, seed 3105). No answer was wrong.

**Likely cause.** The leader still named it as a source. In `takedown_relay.cc` a source reads the store with no deadline, which blocked for 14 s, and it never fetches from another source. Once it is two versions behind, no peer can catch it up.

**Fix.** None yet. `Share` needs a deadline, and a source that has not read the offered version should fetch it from the others.

**Still open.** `test_takedowns_stop_no_gateway_of_a_zone_without_the_store` shows what remains, and is expected to fail.
