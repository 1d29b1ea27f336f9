"""The columns of an answer's attributes as lists of plain values."""

from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

from genpin.v1 import candidates_pb2 as pb

AttributeValue = int | float | str | list[int] | list[str] | None


def _merged_column_type() -> Any:
    """A column whose `values` is not repeated. Protobuf merges them as it reads, and so joins their members.

    That takes a sixth of the time of visiting each value from Python (journal/feature-costs.md).
    """
    values = pb.CandidatesResponse.AttributeColumn.DESCRIPTOR.fields_by_name["values"]
    file = descriptor_pb2.FileDescriptorProto(
        name="genpin/python/merged.proto", package="genpin.python", dependency=[pb.DESCRIPTOR.name]
    )
    file.message_type.add(name="MergedColumn").field.add(
        name=values.name,
        number=values.number,
        label=descriptor_pb2.FieldDescriptorProto.LABEL_OPTIONAL,
        type=descriptor_pb2.FieldDescriptorProto.TYPE_MESSAGE,
        type_name=f".{pb.CandidatesResponse.AttributeValue.DESCRIPTOR.full_name}",
    )
    added = descriptor_pool.Default().AddSerializedFile(file.SerializeToString())
    return message_factory.GetMessageClass(added.message_types_by_name["MergedColumn"])


_MergedColumn = _merged_column_type()


def _members(value: pb.CandidatesResponse.AttributeValue) -> Any:
    return value.strings or value.ints or value.floats


def _decode_value(value: pb.CandidatesResponse.AttributeValue) -> AttributeValue:
    members = _members(value)
    return members[:] if value.list else members[0] if members else None


def decode_column(column: pb.CandidatesResponse.AttributeColumn) -> list[AttributeValue]:
    merged = _MergedColumn.FromString(column.SerializeToString()).values
    if not merged.list and len(members := _members(merged)) == len(column.values):  # Each item has one.
        return list(members[:])
    return list(map(_decode_value, column.values))
