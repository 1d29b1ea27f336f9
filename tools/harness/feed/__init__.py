"""The feed workload: what the users of a short-video app ask for, and the writes beside them."""
