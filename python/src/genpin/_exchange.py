"""Deadlines and retries for a group of requests. It never waits, so both clients share it."""

import time
from contextlib import ExitStack
from dataclasses import dataclass
from typing import Any, NamedTuple

import grpc

from genpin._gateways import GATEWAY_FAULTS, Gateway, Gateways, is_gateways_fault
from genpin._messages import (
    Candidates,
    Outcome,
    Refused,
    Request,
    decode,
    decode_error,
    decode_refusal,
    encode,
    ignored_field,
)
from genpin.v1 import candidates_pb2 as pb

# A cutover is acknowledged only after a request this old has run out. So a client that keeps to it
# never receives a retired generation.
MAX_TIMEOUT = 1.0
MAX_ATTEMPTS = 3
PATIENCE = 0.5  # seconds after which a silent gateway is joined by another
REQUESTS_PER_MESSAGE = 16
MESSAGE_BYTES = 4_000_000  # One over gRPC's 4 MiB would end the stream for the other requests too.


def now() -> float:
    """Linux's monotonic clock stops while a machine is suspended. Other systems have only that one."""
    return time.clock_gettime(time.CLOCK_BOOTTIME) if hasattr(time, "CLOCK_BOOTTIME") else time.monotonic()


class Basis(NamedTuple):
    """All that an answer went by, and that an operator's command can retire."""

    cluster_id: str
    model: str
    generation: int
    canary: int
    routes_version: int
    takedown_version: int


class Currency(NamedTuple):
    basis: Basis
    until: float  # The basis is not retired before this.


def _currency_of(response: pb.CandidatesResponse, sent: float) -> Currency:
    told = response.currency
    basis = Basis(
        response.cluster_id,
        response.model,
        response.generation,
        told.canary,
        told.routes_version,
        told.takedown_version,
    )
    return Currency(basis, sent + (told.current_ms / 1000 if response.HasField("currency") else MAX_TIMEOUT))


# A request as it is sent, or why it cannot be.
Prepared = pb.CandidatesRequest | Refused


def prepare(request: Request) -> Prepared:
    try:
        message = encode(request)
    except ValueError as error:
        return Refused(grpc.StatusCode.INVALID_ARGUMENT, str(error))
    if message.ByteSize() > MESSAGE_BYTES:
        return Refused(grpc.StatusCode.INVALID_ARGUMENT, "the request is over 4 MB")
    message.return_currency = True
    return message


@dataclass(eq=False)
class Attempt:
    """One call to one gateway."""

    gateway: Gateway
    requests: list[pb.CandidatesRequest]
    began: float
    seconds: float  # to allow
    may_be_joined: bool  # by another attempt, before it ends
    joins_another: bool
    has_answered: bool = False

    def stream(self) -> Any:
        return self.gateway.stream(iter(self._batches()), timeout=self.seconds)

    def _batches(self) -> list[pb.RequestBatch]:
        batches: list[pb.RequestBatch] = []
        room = 0
        for message in self.requests:
            size = message.ByteSize()
            if size > room or len(batches[-1].requests) == REQUESTS_PER_MESSAGE:
                batches.append(pb.RequestBatch())
                room = MESSAGE_BYTES
            batches[-1].requests.append(message)
            room -= size
        return batches


# What a call yields. An error or None is its end.
News = tuple[Attempt, pb.CandidatesResponse | pb.ResponseBatch | Exception | None]


class Exchange:
    """Within `with`, and until it `is_over`: start each `due_attempt`, and let it `hear` what comes back."""

    def __init__(self, gateways: Gateways, requests: list[Prepared], timeout: float) -> None:
        self._gateways, self._borrowed = gateways, ExitStack()
        self._tried: list[Gateway] = []
        self._open: list[Attempt] = []
        self._reason = ""  # the last that a gateway gave
        self._pending = {tag: each for tag, each in enumerate(requests) if not isinstance(each, Refused)}
        self._shed: dict[int, pb.CandidatesRequest] = {}  # Not sent again, but an open attempt may answer.
        for tag, message in self._pending.items():
            message.tag = tag
        unanswered = Refused(grpc.StatusCode.DEADLINE_EXCEEDED, f"no answer within {timeout} s")
        self.outcomes: list[Outcome] = [
            each if isinstance(each, Refused) else unanswered for each in requests
        ]
        self.currencies: dict[int, Currency] = {}  # of the answers among them
        self._began = now()
        self._deadline = self._began + timeout

    def __enter__(self) -> None:
        pass

    def __exit__(self, *_: object) -> None:
        for attempt in self._open:
            if not attempt.has_answered and now() > attempt.began + PATIENCE:
                self._gateways.failed(attempt.gateway, silent=True)
        self._borrowed.close()

    def is_over(self) -> bool:
        if self._pending or self._shed:
            return not self._open and not self._may_try()
        return not any(attempt.has_answered for attempt in self._open)  # Those end without being cancelled.

    def patience(self) -> float | None:
        """For how long to wait for news. None means until some comes."""
        if not self._open:
            return 0
        latest = self._open[-1]
        return max(0, latest.began + PATIENCE - now()) if latest.may_be_joined and self._may_try() else None

    def due_attempt(self) -> Attempt | None:
        if self.patience() != 0 or not self._may_try():
            return None
        requests, began = list(self._pending.values()), now()
        gateway = self._borrowed.enter_context(self._gateways.borrow(self._tried, self._reason, requests[0]))
        self._tried.append(gateway)
        left = self._deadline - began
        may_be_joined = left > PATIENCE and self._may_try() and self._gateways.has_several()
        self._open.append(Attempt(gateway, requests, began, left, may_be_joined, bool(self._open)))
        return self._open[-1]

    def hear(self, news: News) -> None:
        attempt, told = news
        if isinstance(told, pb.CandidatesResponse):
            self._receive(attempt, told)
        elif isinstance(told, pb.ResponseBatch):
            for response in told.responses:
                self._receive(attempt, response)
            for refusal in told.refusals:
                self._refuse(attempt, [refusal.tag], decode_refusal(refusal))
        else:
            self._open.remove(attempt)
            if isinstance(told, grpc.RpcError):
                self._refuse(attempt, list(self._pending), decode_error(told))
            elif told:
                raise told

    def only_answer(self) -> Candidates:
        if isinstance(self.outcomes[0], Refused):
            raise self.outcomes[0]
        return self.outcomes[0]

    def _may_try(self) -> bool:
        return bool(self._pending) and len(self._tried) < MAX_ATTEMPTS and now() < self._deadline

    def _receive(self, attempt: Attempt, response: pb.CandidatesResponse) -> None:
        waiting = self._shed if response.tag in self._shed else self._pending
        request = waiting.get(response.tag)
        if request is not None and (refusal := ignored_field(request, response)):
            self._refuse(attempt, [response.tag], refusal)
            self._shed.pop(response.tag, None)
        answer = decode(response)
        # gRPC checked the deadline too, but this process may have been paused since.
        if now() <= self._deadline and waiting.pop(response.tag, None) is not None:
            self.outcomes[response.tag] = answer
            self.currencies[response.tag] = _currency_of(response, self._began)
            attempt.gateway.proved_sound()
            if not attempt.has_answered:
                self._gateways.took(attempt.gateway, now() - attempt.began)
            attempt.has_answered = True

    def _refuse(self, attempt: Attempt, tags: list[int], refusal: Refused) -> None:
        late = refusal.code == grpc.StatusCode.DEADLINE_EXCEEDED
        # One that has answered some of the requests was busy, and not silent.
        if is_gateways_fault(refusal) and not (late and attempt.has_answered):
            self._gateways.failed(attempt.gateway, silent=late)
        if refusal.reason:
            self._reason = refusal.reason
            attempt.gateway.could_not_meet(refusal.reason)
        for tag in tags & self._pending.keys():
            # A caller can act on a reason, so another gateway's fault must not hide it.
            earlier = self.outcomes[tag]
            if not (is_gateways_fault(refusal) and isinstance(earlier, Refused) and earlier.reason):
                self.outcomes[tag] = refusal
            if refusal.code not in GATEWAY_FAULTS:
                request = self._pending.pop(tag)
                if refusal.code == grpc.StatusCode.RESOURCE_EXHAUSTED and set(self._open) - {attempt}:
                    self._shed[tag] = request
