"""Connections to the gateways, and the choice among them."""

import itertools
import random
import time
from collections.abc import Sequence
from os import PathLike
from pathlib import Path
from typing import Any

import grpc

from genpin.v1 import candidates_pb2 as pb

REST_SECONDS = 2.0  # how long a gateway that failed is passed over

CHANNEL_OPTIONS = [
    ("grpc.lb_policy_name", "round_robin"),  # for a DNS name with several addresses
    ("grpc.max_receive_message_length", 64 << 20),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
]


def _credentials(tls_dir: Path) -> grpc.ChannelCredentials:
    identity = ["key.pem", "cert.pem"] if (tls_dir / "cert.pem").exists() else []
    return grpc.ssl_channel_credentials(*((tls_dir / name).read_bytes() for name in ["ca.pem", *identity]))


class Gateway:
    def __init__(self, api: Any, address: str, tls_dir: str | PathLike[str] | None) -> None:
        """`api` is the module grpc or grpc.aio, whose channels have the same shape."""
        if tls_dir is None:
            self.channel = api.insecure_channel(address, CHANNEL_OPTIONS)
        else:
            self.channel = api.secure_channel(address, _credentials(Path(tls_dir)), CHANNEL_OPTIONS)
        self.unary = self.channel.unary_unary(
            "/genpin.v1.Candidates/GetCandidates",
            pb.CandidatesRequest.SerializeToString,
            pb.CandidatesResponse.FromString,
        )
        self.stream = self.channel.stream_stream(
            "/genpin.v1.Candidates/StreamCandidates",
            pb.RequestBatch.SerializeToString,
            pb.ResponseBatch.FromString,
        )
        self.rest_until = 0.0  # 0 while it is answering

    def rest(self) -> None:
        self.rest_until = time.monotonic() + REST_SECONDS


class Gateways:
    """Takes the gateways in turn. Threads share it unlocked: a race only skews the turn."""

    def __init__(self, api: Any, addresses: str | Sequence[str], tls_dir: str | PathLike[str] | None) -> None:
        listed = addresses.split(",") if isinstance(addresses, str) else addresses
        self.all = [Gateway(api, address.strip(), tls_dir) for address in listed if address.strip()]
        if not self.all:
            raise ValueError("no gateway given: pass at least one host:port")
        self._turns = itertools.count(random.randrange(len(self.all)))

    def choose(self, tried: Sequence[Gateway]) -> Gateway:
        first, now = next(self._turns) % len(self.all), time.monotonic()
        in_turn = self.all[first:] + self.all[:first]
        chosen = min(in_turn, key=lambda gateway: (tried.count(gateway), gateway.rest_until > now))
        if chosen.rest_until:
            chosen.rest()  # this one call finds out whether it is back
        return chosen
