"""What the export helper needs to know of an ONNX graph."""

from collections.abc import Iterable, Iterator

import onnx
from onnx import TensorProto

_FLOATS = {TensorProto.FLOAT, TensorProto.DOUBLE, TensorProto.FLOAT16, TensorProto.BFLOAT16}
# ONNX Runtime does these in floating point, whatever their type. genpin is exact, as the trainer was.
_ROUNDED = {"Pow", "ReduceSum", "ReduceMean", "ReduceProd", "ReduceL1", "ReduceSumSquare", "Einsum"}
_LOOK_UPS = {"Gather", "GatherND", "GatherElements"}
# Their results are too small to be rounded.
_SMALL = {"Equal", "Greater", "GreaterOrEqual", "Less", "LessOrEqual", "Shape", "Size", "Sign"}


def _subgraphs(node: onnx.NodeProto) -> Iterator[onnx.GraphProto]:
    for attribute in node.attribute:
        yield from [attribute.g] if attribute.HasField("g") else attribute.graphs


def initializers(graph: onnx.GraphProto) -> Iterator[TensorProto]:
    yield from graph.initializer
    for node in graph.node:
        for inner in _subgraphs(node):
            yield from initializers(inner)


def constants(graph: onnx.GraphProto) -> Iterator[TensorProto]:
    """Its initializers, and the tensors that nodes hold themselves."""
    yield from graph.initializer
    for node in graph.node:
        yield from (attribute.t for attribute in node.attribute if attribute.HasField("t"))
        for inner in _subgraphs(node):
            yield from constants(inner)


def does_sums_on_ids(model: onnx.ModelProto) -> bool:
    """Whether ONNX Runtime alone may round integers that come from `item_ids`, as in a hash of them."""
    functions = {(function.domain, function.name) for function in model.functions}
    from_ids = {"item_ids"}

    def rounds(nodes: Iterable[onnx.NodeProto]) -> bool:
        for node in nodes:
            inputs = node.input[:1] if node.op_type in _LOOK_UPS else node.input
            takes_ids, inner = not from_ids.isdisjoint(inputs), list(_subgraphs(node))
            if takes_ids and (node.op_type in _ROUNDED or inner or (node.domain, node.op_type) in functions):
                return True
            if any(rounds(graph.node) for graph in inner):
                return True
            to_float = node.op_type == "Cast" and any(
                a.name == "to" and a.i in _FLOATS for a in node.attribute
            )
            if takes_ids and not to_float and node.op_type not in _SMALL:
                from_ids.update(node.output)
        return False

    return rounds(model.graph.node)
