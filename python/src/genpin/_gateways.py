"""Connections to the gateways, and the choice among them."""

import asyncio
import contextlib
import functools
import importlib
import math
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from os import PathLike
from pathlib import Path
from typing import Any

import grpc

from genpin import _forks
from genpin._messages import Refused, decode_error
from genpin._names import Names
from genpin._shares import Share, UsualLatency, next_in_turn
from genpin._tls_files import TlsFiles
from genpin.v1 import candidates_pb2 as pb

REST_SECONDS = 2.0  # between tests of a gateway that failed
REFRESH_SECONDS = 1.0
# A balancer sends only new connections elsewhere, so one that has served nothing for so long is replaced.
LONGEST_IN_VAIN = 3.0
LONGEST_HANDSHAKE = 1.5  # A failure within it says nothing of the connection.
REASONS_KEPT_SECONDS = 30.0
PROBE_TAG = 2**64 - 1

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
    "grpc.use_local_subchannel_pool": 1,  # Else a new channel would share the old one's connection.
    "grpc.dns_min_time_between_resolutions_ms": 1000,
    "grpc.max_receive_message_length": 64 << 20,
    "grpc.initial_reconnect_backoff_ms": 100,
    "grpc.max_reconnect_backoff_ms": 1000,
    # A firewall or a balancer may drop an open connection in silence. Releases differ in the timeout's name.
    "grpc.keepalive_time_ms": 5000,
    "grpc.keepalive_timeout_ms": 3000,
    "grpc.http2.ping_timeout_ms": 3000,
    "grpc.keepalive_permit_without_calls": 1,
    "grpc.http2.max_pings_without_data": 0,
}


_closing: set["asyncio.Future[None]"] = set()  # An event loop does not keep its tasks alive.


@functools.cache
def _adapt_to_gevent() -> None:
    """gRPC sends a stream from a thread. Under gevent that is a greenlet, which runs only if gRPC yields."""
    if (monkey := sys.modules.get("gevent.monkey")) and monkey.is_module_patched("threading"):
        importlib.import_module("grpc.experimental.gevent").init_gevent()


def is_gateways_fault(refusal: Refused) -> bool:
    return refusal.code in GATEWAY_FAULTS and not refusal.reason


def split_addresses(addresses: str | Sequence[str], role: str) -> list[str]:
    listed = addresses.split(",") if isinstance(addresses, str) else addresses
    if not (targets := [target.strip() for target in listed if target.strip()]):
        raise ValueError(f"no {role} given: pass at least one host:port")
    return targets


def open_channel(
    api: Any, target: str, address: str | None, pems: list[bytes], options: dict[str, Any]
) -> Any:
    """To one address of the name `target`, or to all."""
    if address:
        # The environment's rules for proxies go by name, so only its own channel follows them.
        options = options | {"grpc.default_authority": target, "grpc.enable_http_proxy": 0}
        options |= {"grpc.ssl_target_name_override": target} if pems else {}
    if api is grpc:
        _adapt_to_gevent()
    every = list((CHANNEL_OPTIONS | options).items())
    if pems:
        return api.secure_channel(address or target, grpc.ssl_channel_credentials(*pems), every)
    return api.insecure_channel(address or target, every)


class Gateway:
    def __init__(self, api: Any, target: str, address: str | None, pems: list[bytes], reserve: bool) -> None:
        """`api` is the module grpc or grpc.aio, whose channels have the same shape.

        `address` is one of those of the name `target`. A `reserve` is the name itself, which gRPC looks up:
        it serves until the first look-up, and finds a new gateway when all that are known have gone.
        """
        options: dict[str, Any] = {}
        if reserve:
            options["grpc.client_idle_timeout_ms"] = 5000  # which also forgets its addresses
        self.channel = open_channel(api, target, address, pems, options)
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
        self.reserve, self.has_reserve = reserve, address is not None
        self.rest_until = 0.0  # 0 while it is answering
        self._opened, self.failing_since = time.monotonic(), math.inf
        self._last_unmet: dict[str, float] = {}  # by reason
        self.silent = False  # when it last failed
        self.share = Share()
        self._blocking = api is grpc
        self._background: Any = None  # kept, or it would be cancelled

    def rank(self, tried: Sequence["Gateway"], reason: str) -> tuple[bool, int, bool, bool, float]:
        """The lowest is chosen. A reserve that failed aloud dials anew, so it beats a failed address."""
        resting = self.rest_until > 0
        # A caller who can act on a reason should not wait out a silent gateway for it.
        hopeless = self.has_reserve or (self.silent and (self.reserve or reason != ""))
        unmet = self._last_unmet.get(reason, 0.0)
        is_recent = unmet and unmet > time.monotonic() - REASONS_KEPT_SECONDS
        return resting and hopeless, tried.count(self), resting, self.reserve, unmet if is_recent else 0

    def rest(self) -> None:
        now = time.monotonic()
        if now > self._opened + LONGEST_HANDSHAKE:
            self.failing_since = min(self.failing_since, now)
        self.rest_until = now + REST_SECONDS

    def proved_sound(self) -> None:
        self.rest_until, self.failing_since = 0, math.inf

    def could_not_meet(self, reason: str) -> None:
        self._last_unmet[reason] = time.monotonic()

    def probe(self, request: pb.CandidatesRequest) -> None:
        """No caller waits for this. A trial takes it for traffic, so it is a copy of a caller's request."""
        self.rest()
        probe = pb.CandidatesRequest()
        probe.CopyFrom(request)
        probe.tag = PROBE_TAG
        send = self.unary.future if self._blocking else self.unary
        call = send(probe, timeout=REFRESH_SECONDS)
        self._background = call if self._blocking else asyncio.ensure_future(call)
        self._background.add_done_callback(self._on_probed)

    def _on_probed(self, call: Any) -> None:
        if not call.cancelled() and not (
            call.exception() and is_gateways_fault(decode_error(call.exception()))
        ):
            self.proved_sound()

    def close_soon(self) -> None:
        closing = self.channel.close()
        if not self._blocking:
            _closing.add(task := asyncio.ensure_future(closing))
            task.add_done_callback(_closing.discard)


class Gateways:
    """Chooses among the gateways. Thread-safe. Before the first call it starts nothing, and may fork."""

    def __init__(self, api: Any, addresses: str | Sequence[str], tls_dir: str | PathLike[str] | None) -> None:
        self._targets = split_addresses(addresses, "gateway")
        self._api, self._tls = api, None if tls_dir is None else TlsFiles(Path(tls_dir))
        self._names = Names(self._targets)
        self._named: dict[str, frozenset[str]] | None = None  # as of the last refresh
        self._current: dict[tuple[str, str | None], Gateway] = {}
        self._leaving: list[Gateway] = []
        self._calls: list[Gateway] = []  # once for each open call
        self._lock, self._refreshed, self._closed = threading.Lock(), 0.0, False
        self._usual = UsualLatency()

    def has_several(self) -> bool:
        return len(self._targets) > 1 or len(self._current) > 2

    def has_calls(self) -> bool:
        return bool(self._calls)

    @contextlib.contextmanager
    def borrow(
        self, tried: Sequence[Gateway], reason: str = "", request: pb.CandidatesRequest | None = None
    ) -> Iterator[Gateway]:
        """Chooses the gateway for a call, and keeps its channel open meanwhile.

        `reason` is that of the call's last refusal. Gateways that have rested are tested with `request`.
        """
        _forks.claim_grpc()
        with self._lock:
            if self._closed:
                raise Refused(grpc.StatusCode.CANCELLED, "the client was closed")
            if (
                self._names.addresses is not self._named
                or time.monotonic() > self._refreshed + REFRESH_SECONDS
            ):
                self._refresh()
            for gateway in self._current.values():
                if request is not None and 0 < gateway.rest_until < time.monotonic():
                    gateway.probe(request)
            ranks = {each: each.rank(tried, reason) for each in self._current.values()}
            lowest = min(ranks.values())
            best = [each for each, rank in ranks.items() if rank == lowest]
            turn = next_in_turn([each.share for each in best], time.monotonic())
            self._calls.append(chosen := best[turn])
            chosen.share.owed += 1
        try:
            yield chosen
        finally:
            self._calls.remove(chosen)
            chosen.share.owed = self._calls.count(chosen)

    def took(self, gateway: Gateway, seconds: float) -> None:
        gateway.share.answered(seconds, self._usual.observe(seconds), time.monotonic())

    def failed(self, gateway: Gateway, silent: bool = False) -> None:
        gateway.rest()
        gateway.silent = silent
        self._names.hurry()

    def close(self) -> list[Any]:
        """Returns the channels, for the caller to close in its own way."""
        if _forks.was_forked():
            return []
        self._names.close()
        with self._lock:
            gateways = [*self._current.values(), *self._leaving]
            self._closed, self._current, self._leaving = True, {}, []
        return [gateway.channel for gateway in gateways]

    def _refresh(self) -> None:
        """Follows the names and the TLS files, and dials anew where calls keep failing."""
        self._refreshed = now = time.monotonic()
        self._names.start()
        kept = {} if self._tls and self._tls.reread() else self._current
        pems = self._tls.pems if self._tls else []
        self._named = named = self._names.addresses

        def gateway_for(target: str, address: str | None) -> Gateway:
            old = kept.get((target, address))
            if old and now < old.failing_since + LONGEST_IN_VAIN:
                return old
            new = Gateway(self._api, target, address, pems, reserve=target in named and not address)
            if old:
                new.rest_until, new.silent = now, old.silent
            return new

        current = {
            (target, address): gateway_for(target, address)
            for target in self._targets
            for address in (None, *named.get(target, ()))
        }
        self._leaving += [old for key, old in self._current.items() if current.get(key) is not old]
        self._current = current
        for gateway in [each for each in self._leaving if each not in self._calls]:
            self._leaving.remove(gateway)
            gateway.close_soon()
