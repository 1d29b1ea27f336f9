"""Deadlines and retries for a group of requests. No I/O, so both clients share it."""

import itertools
import time
from collections.abc import Iterable, Iterator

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
)
from genpin.v1 import candidates_pb2 as pb

# A cutover is acknowledged only after a request this old has run out. So a client that keeps to it
# never receives a retired generation.
MAX_TIMEOUT = 1.0
MAX_ATTEMPTS = 3
PATIENCE = 0.5  # seconds after which a silent gateway is given up for another
REQUESTS_PER_EXCHANGE = 256
REQUESTS_PER_MESSAGE = 16  # keeps the largest requests under gRPC's usual 4 MiB

# Linux's monotonic clock stops while a machine is suspended. macOS has only that one, and it runs on.
CLOCK = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


def now() -> float:
    return time.clock_gettime(CLOCK)


def groups(requests: Iterable[Request]) -> Iterator[list[Request]]:
    remaining = iter(requests)
    while group := list(itertools.islice(remaining, REQUESTS_PER_EXCHANGE)):
        yield group


class Exchange:
    """For each of `attempts()`, send the pending requests and report what comes back."""

    def __init__(self, gateways: Gateways, requests: list[Request], timeout: float) -> None:
        self._gateways = gateways
        self._pending = dict(enumerate(map(encode, requests)))
        for tag, message in self._pending.items():
            message.tag = tag
        self._tried: list[Gateway] = []
        self._deadline = now() + timeout
        unanswered = Refused(grpc.StatusCode.DEADLINE_EXCEEDED, f"no answer within {timeout} s")
        self.outcomes: list[Outcome] = [unanswered] * len(requests)

    def attempts(self) -> Iterator[tuple[Gateway, float]]:
        """Yields where to send, and the seconds to allow."""
        while self._pending and len(self._tried) < MAX_ATTEMPTS and (left := self._deadline - now()) > 0:
            self._tried.append(self._gateways.choose(self._tried))
            has_fallback = len(self._tried) < MAX_ATTEMPTS and self._gateways.has_several()
            yield self._tried[-1], min(left, PATIENCE) if has_fallback else left

    def batches(self) -> list[pb.RequestBatch]:
        pending = list(self._pending.values())
        firsts = range(0, len(pending), REQUESTS_PER_MESSAGE)
        return [pb.RequestBatch(requests=pending[first : first + REQUESTS_PER_MESSAGE]) for first in firsts]

    def only_request(self) -> pb.CandidatesRequest:
        return self._pending[0]

    def only_answer(self) -> Candidates:
        if isinstance(self.outcomes[0], Refused):
            raise self.outcomes[0]
        return self.outcomes[0]

    def receive(self, response: pb.CandidatesResponse) -> None:
        answer = decode(response)
        # gRPC checked the deadline too, but this process may have been paused since.
        if now() <= self._deadline and self._pending.pop(response.tag, None) is not None:
            self.outcomes[response.tag] = answer
            self._tried[-1].rest_until = 0

    def receive_batch(self, batch: pb.ResponseBatch) -> None:
        for response in batch.responses:
            self.receive(response)
        for refusal in batch.refusals:
            self._refuse([refusal.tag], decode_refusal(refusal))

    def fail(self, error: grpc.RpcError) -> None:
        """The call as a whole ended in `error`."""
        self._refuse(list(self._pending), decode_error(error))

    def _refuse(self, tags: list[int], refusal: Refused) -> None:
        if refusal.code in GATEWAY_FAULTS and not refusal.reason:
            self._tried[-1].rest()
        for tag in tags & self._pending.keys():
            self.outcomes[tag] = refusal
            if refusal.code not in GATEWAY_FAULTS:
                del self._pending[tag]
