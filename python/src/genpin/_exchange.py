"""Deadlines and retries for a group of requests. No I/O, so both clients share it."""

import time
from collections.abc import Iterator
from typing import NamedTuple

import grpc

from genpin._gateways import GATEWAY_FAULTS, Gateway, Gateways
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
PATIENCE = 0.5  # seconds after which a silent gateway is given up for another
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


class Exchange:
    """For each of `attempts()`, send the pending requests and report what comes back."""

    def __init__(self, gateways: Gateways, requests: list[Prepared], timeout: float) -> None:
        self._gateways = gateways
        self._tried: list[Gateway] = []
        self._has_answered = False  # the last of them
        self._pending = {tag: each for tag, each in enumerate(requests) if not isinstance(each, Refused)}
        for tag, message in self._pending.items():
            message.tag = tag
        unanswered = Refused(grpc.StatusCode.DEADLINE_EXCEEDED, f"no answer within {timeout} s")
        self.outcomes: list[Outcome] = [
            each if isinstance(each, Refused) else unanswered for each in requests
        ]
        self.currencies: dict[int, Currency] = {}  # of the answers among them
        self._began = now()
        self._deadline = self._began + timeout

    def attempts(self) -> Iterator[tuple[Gateway, float]]:
        """Yields where to send, and the seconds to allow."""
        while self._pending and len(self._tried) < MAX_ATTEMPTS and (left := self._deadline - now()) > 0:
            with self._gateways.borrow(self._tried) as gateway:
                self._tried.append(gateway)
                self._has_answered = False
                has_fallback = len(self._tried) < MAX_ATTEMPTS and self._gateways.has_several()
                yield gateway, min(left, PATIENCE) if has_fallback else left

    def batches(self) -> list[pb.RequestBatch]:
        batches: list[pb.RequestBatch] = []
        room = 0
        for message in self._pending.values():
            size = message.ByteSize()
            if size > room or len(batches[-1].requests) == REQUESTS_PER_MESSAGE:
                batches.append(pb.RequestBatch())
                room = MESSAGE_BYTES
            batches[-1].requests.append(message)
            room -= size
        return batches

    def only_request(self) -> pb.CandidatesRequest:
        return self._pending[0]

    def only_answer(self) -> Candidates:
        if isinstance(self.outcomes[0], Refused):
            raise self.outcomes[0]
        return self.outcomes[0]

    def receive(self, response: pb.CandidatesResponse) -> None:
        request = self._pending.get(response.tag)
        if request is not None and (refusal := ignored_field(request, response)):
            self._refuse([response.tag], refusal)
        answer = decode(response)
        # gRPC checked the deadline too, but this process may have been paused since.
        if now() <= self._deadline and self._pending.pop(response.tag, None) is not None:
            self.outcomes[response.tag] = answer
            self.currencies[response.tag] = _currency_of(response, self._began)
            self._tried[-1].rest_until = 0
            self._has_answered = True
            if len(self.outcomes) == len(self._tried) == 1:
                self._gateways.took(self._tried[0], now() - self._began)

    def receive_batch(self, batch: pb.ResponseBatch) -> None:
        for response in batch.responses:
            self.receive(response)
        for refusal in batch.refusals:
            self._refuse([refusal.tag], decode_refusal(refusal))

    def fail(self, error: grpc.RpcError) -> None:
        """The call as a whole ended in `error`."""
        self._refuse(list(self._pending), decode_error(error))

    def _refuse(self, tags: list[int], refusal: Refused) -> None:
        late = refusal.code == grpc.StatusCode.DEADLINE_EXCEEDED
        # One that has answered some of the requests was busy, and not silent.
        if refusal.code in GATEWAY_FAULTS and not refusal.reason and not (late and self._has_answered):
            self._gateways.failed(self._tried[-1], silent=late)
        for tag in tags & self._pending.keys():
            self.outcomes[tag] = refusal
            if refusal.code not in GATEWAY_FAULTS:
                del self._pending[tag]
