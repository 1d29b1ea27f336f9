"""Connections to the gateways, and the choice among them."""

import asyncio
import contextlib
import itertools
import random
import ssl
import threading
import time
from collections.abc import Sequence
from os import PathLike
from pathlib import Path
from typing import Any

import grpc

from genpin._names import Names
from genpin.v1 import candidates_pb2 as pb

REST_SECONDS = 2.0  # between tests of a gateway that failed
REFRESH_SECONDS = 1.0  # also the longest that a call takes

# The last two are what gRPC makes of a proxy's reset or error page.
# RESOURCE_EXHAUSTED is absent: a retry would feed the overload.
GATEWAY_FAULTS = {
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.DEADLINE_EXCEEDED,
    grpc.StatusCode.CANCELLED,
    grpc.StatusCode.INTERNAL,
    grpc.StatusCode.UNKNOWN,
}

CHANNEL_OPTIONS = {
    "grpc.lb_policy_name": "round_robin",
    "grpc.dns_min_time_between_resolutions_ms": 1000,
    "grpc.max_receive_message_length": 64 << 20,
    "grpc.initial_reconnect_backoff_ms": 100,
    "grpc.max_reconnect_backoff_ms": 1000,
}


def _read_pems(tls_dir: Path) -> list[bytes]:
    identity = ["key.pem", "cert.pem"] if (tls_dir / "cert.pem").exists() else []
    return [(tls_dir / name).read_bytes() for name in ["ca.pem", *identity]]


def _are_usable(tls_dir: Path, pems: list[bytes]) -> bool:
    """Whether `pems`, which were read from `tls_dir`, are whole and their key is the certificate's."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(tls_dir / "ca.pem")
        if len(pems) > 1:
            context.load_cert_chain(tls_dir / "cert.pem", tls_dir / "key.pem", password="")
    except ssl.SSLError:
        return False
    return _read_pems(tls_dir) == pems


class Gateway:
    def __init__(self, api: Any, target: str, address: str | None, pems: list[bytes], reserve: bool) -> None:
        """`api` is the module grpc or grpc.aio, whose channels have the same shape.

        `address` is one of those of the name `target`. A `reserve` is the name itself, which gRPC looks up:
        it serves until the first look-up, and finds a new gateway when all that are known have gone.
        """
        options = dict(CHANNEL_OPTIONS)
        if address:
            # The environment's rules for proxies go by name, so only the reserve follows them.
            options |= {"grpc.default_authority": target, "grpc.enable_http_proxy": 0}
            options |= {"grpc.ssl_target_name_override": target} if pems else {}
        if reserve:
            options["grpc.client_idle_timeout_ms"] = 5000  # which also forgets its addresses
        if pems:
            credentials = grpc.ssl_channel_credentials(*pems)
            self.channel = api.secure_channel(address or target, credentials, list(options.items()))
        else:
            self.channel = api.insecure_channel(address or target, list(options.items()))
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
        self.reserve = reserve
        self.rest_until = 0.0  # 0 while it is answering
        self._blocking = api is grpc
        self._background: Any = None  # kept, or it would be cancelled

    def rest(self) -> None:
        self.rest_until = time.monotonic() + REST_SECONDS

    def probe(self) -> None:
        """It may still be silent, so no caller waits for this."""
        self.rest()
        send = self.unary.future if self._blocking else self.unary
        call = send(pb.CandidatesRequest(count=1), timeout=REFRESH_SECONDS)
        self._background = call if self._blocking else asyncio.ensure_future(call)
        self._background.add_done_callback(self._on_probed)

    def _on_probed(self, call: Any) -> None:
        if not call.cancelled() and (
            call.exception() is None or call.exception().code() not in GATEWAY_FAULTS
        ):
            self.rest_until = 0

    def close_soon(self) -> None:
        closing = self.channel.close()
        self._background = None if self._blocking else asyncio.ensure_future(closing)


class Gateways:
    """Takes the gateways in turn. Threads choose unlocked: a race only skews the turn."""

    def __init__(self, api: Any, addresses: str | Sequence[str], tls_dir: str | PathLike[str] | None) -> None:
        listed = addresses.split(",") if isinstance(addresses, str) else addresses
        self._targets = [target.strip() for target in listed if target.strip()]
        if not self._targets:
            raise ValueError("no gateway given: pass at least one host:port")
        self._api, self._tls_dir = api, None if tls_dir is None else Path(tls_dir)
        self._pems = _read_pems(self._tls_dir) if self._tls_dir else []
        self._names = Names(self._targets)
        self._current: dict[tuple[str, str | None], Gateway] = {}
        self._leaving: list[Gateway] = []
        self._refreshing, self._refreshed, self._closed = threading.Lock(), 0.0, False
        self._turns = itertools.count(random.randrange(1 << 16))
        self._refresh()

    def has_several(self) -> bool:
        return len(self._targets) > 1 or len(self._current) > 2

    def choose(self, tried: Sequence[Gateway]) -> Gateway:
        if time.monotonic() > self._refreshed + REFRESH_SECONDS:
            self._refresh()
        gateways = list(self._current.values())
        ranks = [(tried.count(each), each.rest_until > 0, each.reserve) for each in gateways]
        lowest = min(ranks)
        best = [each for each, rank in zip(gateways, ranks, strict=True) if rank == lowest]
        return best[next(self._turns) % len(best)]

    def close(self) -> list[Any]:
        """Returns the channels, for the caller to close in its own way."""
        self._names.close()
        with self._refreshing:
            self._closed = True
            return [gateway.channel for gateway in [*self._current.values(), *self._leaving]]

    def _refresh(self) -> None:
        """Follows the names and the TLS files, and tests the gateways that have rested."""
        with self._refreshing:
            now = time.monotonic()
            if self._closed or (self._current and now <= self._refreshed + REFRESH_SECONDS):
                return
            self._refreshed = now
            kept = {} if self._reread_pems() else dict(self._current)
            named = self._names.addresses
            current = {
                (target, address): kept.get((target, address))
                or Gateway(self._api, target, address, self._pems, reserve=target in named and not address)
                for target in self._targets
                for address in (None, *named.get(target, ()))
            }
            for gateway in self._leaving:
                gateway.close_soon()
            self._leaving = [old for key, old in self._current.items() if current.get(key) is not old]
            self._current = current
            for gateway in current.values():
                if 0 < gateway.rest_until < now:
                    gateway.probe()

    def _reread_pems(self) -> bool:
        """Whether they have changed. Half a renewal, or the loss of the certificate, is no change."""
        before = self._pems
        if self._tls_dir:
            with contextlib.suppress(OSError):  # They are being replaced.
                pems = _read_pems(self._tls_dir)
                if pems != before and len(pems) >= len(before) and _are_usable(self._tls_dir, pems):
                    self._pems = pems
        return self._pems != before
