"""A gateway whose answers a test decides."""

from concurrent.futures import ThreadPoolExecutor

import grpc
from grpc import StatusCode

from genpin.v1 import candidates_pb2 as pb


class ScriptedGateway:
    """Echoes each history as its candidates, unless `refuse(request)` gives a status code."""

    def __init__(self, refuse=lambda request: None, host="127.0.0.1", port=0):
        self.refuse, self.seen, self.deadlines = refuse, [], []
        self.generation, self.takedown_version, self.current_ms = 7, 0, 4000  # None before 0.5
        self.peers = set()
        self.amend = lambda request, response: None
        methods = {
            "GetCandidates": grpc.unary_unary_rpc_method_handler(
                self.unary, pb.CandidatesRequest.FromString, pb.CandidatesResponse.SerializeToString
            ),
            "StreamCandidates": grpc.stream_stream_rpc_method_handler(
                self.stream, pb.RequestBatch.FromString, pb.ResponseBatch.SerializeToString
            ),
        }
        handler = grpc.method_handlers_generic_handler("genpin.v1.Candidates", methods)
        self.server = grpc.server(ThreadPoolExecutor(4), [handler])
        self.address = f"{host}:{self.server.add_insecure_port(f'{host}:{port}')}"
        self.server.start()

    def answer(self, requests, context):
        self.peers.add(context.peer())
        self.deadlines.append(context.time_remaining())
        batch = pb.ResponseBatch()
        for request in reversed(requests):
            self.seen.append(request)
            if request.min_generation > 7:
                batch.refusals.add(tag=request.tag, code=14, reason="MIN_GENERATION")
            elif code := self.refuse(request):
                batch.refusals.add(tag=request.tag, code=code.value[0], message="scripted")
            else:
                response = batch.responses.add(
                    tag=request.tag, generation=self.generation, item_ids=request.item_ids
                )
                if request.return_currency and self.current_ms is not None:
                    response.currency.current_ms = self.current_ms
                    response.currency.takedown_version = self.takedown_version
                self.amend(request, response)
        return batch

    def unary(self, request, context):
        batch = self.answer([request], context)
        if request.min_generation > 7:
            context.set_trailing_metadata([("genpin-reason", "MIN_GENERATION")])
            context.abort(StatusCode.UNAVAILABLE, "scripted")
        if batch.refusals:
            context.abort(self.refuse(request), "scripted")
        return batch.responses[0]

    def stream(self, batches, context):
        return (self.answer(batch.requests, context) for batch in batches)
