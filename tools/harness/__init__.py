"""Drives a local genpin cluster and judges its answers. Shares no code with the server."""
