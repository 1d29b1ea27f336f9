from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class AddItemsRequest(_message.Message):
    __slots__ = ("training_run", "item_ids", "vectors", "tags", "unsealed", "attributes", "attempt")
    TRAINING_RUN_FIELD_NUMBER: _ClassVar[int]
    ITEM_IDS_FIELD_NUMBER: _ClassVar[int]
    VECTORS_FIELD_NUMBER: _ClassVar[int]
    TAGS_FIELD_NUMBER: _ClassVar[int]
    UNSEALED_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    training_run: str
    item_ids: _containers.RepeatedScalarFieldContainer[int]
    vectors: _containers.RepeatedScalarFieldContainer[float]
    tags: _containers.RepeatedScalarFieldContainer[int]
    unsealed: bool
    attributes: _containers.RepeatedCompositeFieldContainer[AttributeColumn]
    attempt: Attempt
    def __init__(self, training_run: _Optional[str] = ..., item_ids: _Optional[_Iterable[int]] = ..., vectors: _Optional[_Iterable[float]] = ..., tags: _Optional[_Iterable[int]] = ..., unsealed: _Optional[bool] = ..., attributes: _Optional[_Iterable[_Union[AttributeColumn, _Mapping]]] = ..., attempt: _Optional[_Union[Attempt, _Mapping]] = ...) -> None: ...

class SetAttributesRequest(_message.Message):
    __slots__ = ("item_ids", "attributes", "attempt")
    ITEM_IDS_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    item_ids: _containers.RepeatedScalarFieldContainer[int]
    attributes: _containers.RepeatedCompositeFieldContainer[AttributeColumn]
    attempt: Attempt
    def __init__(self, item_ids: _Optional[_Iterable[int]] = ..., attributes: _Optional[_Iterable[_Union[AttributeColumn, _Mapping]]] = ..., attempt: _Optional[_Union[Attempt, _Mapping]] = ...) -> None: ...

class Attempt(_message.Message):
    __slots__ = ("position", "unix_micros")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    UNIX_MICROS_FIELD_NUMBER: _ClassVar[int]
    position: int
    unix_micros: int
    def __init__(self, position: _Optional[int] = ..., unix_micros: _Optional[int] = ...) -> None: ...

class AttributeColumn(_message.Message):
    __slots__ = ("name", "values")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    name: str
    values: _containers.RepeatedCompositeFieldContainer[AttributeValue]
    def __init__(self, name: _Optional[str] = ..., values: _Optional[_Iterable[_Union[AttributeValue, _Mapping]]] = ...) -> None: ...

class AttributeValue(_message.Message):
    __slots__ = ("strings", "ints", "floats", "fixed_type", "list")
    STRINGS_FIELD_NUMBER: _ClassVar[int]
    INTS_FIELD_NUMBER: _ClassVar[int]
    FLOATS_FIELD_NUMBER: _ClassVar[int]
    FIXED_TYPE_FIELD_NUMBER: _ClassVar[int]
    LIST_FIELD_NUMBER: _ClassVar[int]
    strings: _containers.RepeatedScalarFieldContainer[str]
    ints: _containers.RepeatedScalarFieldContainer[int]
    floats: _containers.RepeatedScalarFieldContainer[float]
    fixed_type: bool
    list: bool
    def __init__(self, strings: _Optional[_Iterable[str]] = ..., ints: _Optional[_Iterable[int]] = ..., floats: _Optional[_Iterable[float]] = ..., fixed_type: _Optional[bool] = ..., list: _Optional[bool] = ...) -> None: ...

class GetStateRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ItemLogState(_message.Message):
    __slots__ = ("position", "runs", "cluster_id", "ignored_ids", "unchecked_ids", "warnings")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    RUNS_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    IGNORED_IDS_FIELD_NUMBER: _ClassVar[int]
    UNCHECKED_IDS_FIELD_NUMBER: _ClassVar[int]
    WARNINGS_FIELD_NUMBER: _ClassVar[int]
    position: int
    runs: _containers.RepeatedCompositeFieldContainer[TrainingRun]
    cluster_id: str
    ignored_ids: _containers.RepeatedScalarFieldContainer[int]
    unchecked_ids: _containers.RepeatedScalarFieldContainer[int]
    warnings: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, position: _Optional[int] = ..., runs: _Optional[_Iterable[_Union[TrainingRun, _Mapping]]] = ..., cluster_id: _Optional[str] = ..., ignored_ids: _Optional[_Iterable[int]] = ..., unchecked_ids: _Optional[_Iterable[int]] = ..., warnings: _Optional[_Iterable[str]] = ...) -> None: ...

class TrainingRun(_message.Message):
    __slots__ = ("name", "serving", "staged", "dim", "checkpoint", "steps")
    NAME_FIELD_NUMBER: _ClassVar[int]
    SERVING_FIELD_NUMBER: _ClassVar[int]
    STAGED_FIELD_NUMBER: _ClassVar[int]
    DIM_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    name: str
    serving: bool
    staged: bool
    dim: int
    checkpoint: str
    steps: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, name: _Optional[str] = ..., serving: _Optional[bool] = ..., staged: _Optional[bool] = ..., dim: _Optional[int] = ..., checkpoint: _Optional[str] = ..., steps: _Optional[_Iterable[str]] = ...) -> None: ...

class ListMissingRequest(_message.Message):
    __slots__ = ("training_run", "from_run")
    TRAINING_RUN_FIELD_NUMBER: _ClassVar[int]
    FROM_RUN_FIELD_NUMBER: _ClassVar[int]
    training_run: str
    from_run: str
    def __init__(self, training_run: _Optional[str] = ..., from_run: _Optional[str] = ...) -> None: ...

class ItemIds(_message.Message):
    __slots__ = ("item_ids",)
    ITEM_IDS_FIELD_NUMBER: _ClassVar[int]
    item_ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, item_ids: _Optional[_Iterable[int]] = ...) -> None: ...

class TakeDownRequest(_message.Message):
    __slots__ = ("item_ids",)
    ITEM_IDS_FIELD_NUMBER: _ClassVar[int]
    item_ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, item_ids: _Optional[_Iterable[int]] = ...) -> None: ...

class TakeDownResponse(_message.Message):
    __slots__ = ("takedown_version", "cluster_id")
    TAKEDOWN_VERSION_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    takedown_version: int
    cluster_id: str
    def __init__(self, takedown_version: _Optional[int] = ..., cluster_id: _Optional[str] = ...) -> None: ...
