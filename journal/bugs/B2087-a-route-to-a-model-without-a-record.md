# B2087: `route set` admitted a model that had no record

**Found by** a model testing canaries and models.

**How it showed.** A model was created while no controller ran, and was given half of a route. Those users were refused.

**Cause.** The check walked the models that have a record.

**Fix.** It walks the route's arms.

**Test.** `test_route_set_refuses_a_model_that_has_no_record_yet`.

**Cost.** None.
