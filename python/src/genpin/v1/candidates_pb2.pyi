from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CandidatesRequest(_message.Message):
    __slots__ = ("item_ids", "weights", "count", "exclude_item_ids", "min_generation", "require_complete", "return_user_vector", "tag", "timeout_ms", "features", "model", "filter", "query_vectors", "like_item_ids", "return_currency", "cap", "min_position", "routing_key", "exclude_bloom", "min_per_vector", "return_item_vectors", "explain_item_id", "cluster_id", "sources", "boosts", "return_attributes", "routing_id", "generation", "return_timing")
    class FeaturesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: Feature
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[Feature, _Mapping]] = ...) -> None: ...
    ITEM_IDS_FIELD_NUMBER: _ClassVar[int]
    WEIGHTS_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    EXCLUDE_ITEM_IDS_FIELD_NUMBER: _ClassVar[int]
    MIN_GENERATION_FIELD_NUMBER: _ClassVar[int]
    REQUIRE_COMPLETE_FIELD_NUMBER: _ClassVar[int]
    RETURN_USER_VECTOR_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    FEATURES_FIELD_NUMBER: _ClassVar[int]
    MODEL_FIELD_NUMBER: _ClassVar[int]
    FILTER_FIELD_NUMBER: _ClassVar[int]
    QUERY_VECTORS_FIELD_NUMBER: _ClassVar[int]
    LIKE_ITEM_IDS_FIELD_NUMBER: _ClassVar[int]
    RETURN_CURRENCY_FIELD_NUMBER: _ClassVar[int]
    CAP_FIELD_NUMBER: _ClassVar[int]
    MIN_POSITION_FIELD_NUMBER: _ClassVar[int]
    ROUTING_KEY_FIELD_NUMBER: _ClassVar[int]
    EXCLUDE_BLOOM_FIELD_NUMBER: _ClassVar[int]
    MIN_PER_VECTOR_FIELD_NUMBER: _ClassVar[int]
    RETURN_ITEM_VECTORS_FIELD_NUMBER: _ClassVar[int]
    EXPLAIN_ITEM_ID_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    SOURCES_FIELD_NUMBER: _ClassVar[int]
    BOOSTS_FIELD_NUMBER: _ClassVar[int]
    RETURN_ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    ROUTING_ID_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    RETURN_TIMING_FIELD_NUMBER: _ClassVar[int]
    item_ids: _containers.RepeatedScalarFieldContainer[int]
    weights: _containers.RepeatedScalarFieldContainer[float]
    count: int
    exclude_item_ids: _containers.RepeatedScalarFieldContainer[int]
    min_generation: int
    require_complete: bool
    return_user_vector: bool
    tag: int
    timeout_ms: int
    features: _containers.MessageMap[str, Feature]
    model: str
    filter: _containers.RepeatedCompositeFieldContainer[Condition]
    query_vectors: _containers.RepeatedCompositeFieldContainer[Vector]
    like_item_ids: _containers.RepeatedScalarFieldContainer[int]
    return_currency: bool
    cap: Cap
    min_position: int
    routing_key: bytes
    exclude_bloom: bytes
    min_per_vector: int
    return_item_vectors: bool
    explain_item_id: int
    cluster_id: str
    sources: _containers.RepeatedCompositeFieldContainer[Source]
    boosts: _containers.RepeatedCompositeFieldContainer[Boost]
    return_attributes: _containers.RepeatedScalarFieldContainer[str]
    routing_id: str
    generation: int
    return_timing: bool
    def __init__(self, item_ids: _Optional[_Iterable[int]] = ..., weights: _Optional[_Iterable[float]] = ..., count: _Optional[int] = ..., exclude_item_ids: _Optional[_Iterable[int]] = ..., min_generation: _Optional[int] = ..., require_complete: _Optional[bool] = ..., return_user_vector: _Optional[bool] = ..., tag: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., features: _Optional[_Mapping[str, Feature]] = ..., model: _Optional[str] = ..., filter: _Optional[_Iterable[_Union[Condition, _Mapping]]] = ..., query_vectors: _Optional[_Iterable[_Union[Vector, _Mapping]]] = ..., like_item_ids: _Optional[_Iterable[int]] = ..., return_currency: _Optional[bool] = ..., cap: _Optional[_Union[Cap, _Mapping]] = ..., min_position: _Optional[int] = ..., routing_key: _Optional[bytes] = ..., exclude_bloom: _Optional[bytes] = ..., min_per_vector: _Optional[int] = ..., return_item_vectors: _Optional[bool] = ..., explain_item_id: _Optional[int] = ..., cluster_id: _Optional[str] = ..., sources: _Optional[_Iterable[_Union[Source, _Mapping]]] = ..., boosts: _Optional[_Iterable[_Union[Boost, _Mapping]]] = ..., return_attributes: _Optional[_Iterable[str]] = ..., routing_id: _Optional[str] = ..., generation: _Optional[int] = ..., return_timing: _Optional[bool] = ...) -> None: ...

class Source(_message.Message):
    __slots__ = ("count", "filter", "like_item_ids", "boosts")
    COUNT_FIELD_NUMBER: _ClassVar[int]
    FILTER_FIELD_NUMBER: _ClassVar[int]
    LIKE_ITEM_IDS_FIELD_NUMBER: _ClassVar[int]
    BOOSTS_FIELD_NUMBER: _ClassVar[int]
    count: int
    filter: _containers.RepeatedCompositeFieldContainer[Condition]
    like_item_ids: _containers.RepeatedScalarFieldContainer[int]
    boosts: _containers.RepeatedCompositeFieldContainer[Boost]
    def __init__(self, count: _Optional[int] = ..., filter: _Optional[_Iterable[_Union[Condition, _Mapping]]] = ..., like_item_ids: _Optional[_Iterable[int]] = ..., boosts: _Optional[_Iterable[_Union[Boost, _Mapping]]] = ...) -> None: ...

class Boost(_message.Message):
    __slots__ = ("weight", "when", "attribute", "origin", "half_life")
    WEIGHT_FIELD_NUMBER: _ClassVar[int]
    WHEN_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTE_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    HALF_LIFE_FIELD_NUMBER: _ClassVar[int]
    weight: float
    when: _containers.RepeatedCompositeFieldContainer[Condition]
    attribute: str
    origin: float
    half_life: float
    def __init__(self, weight: _Optional[float] = ..., when: _Optional[_Iterable[_Union[Condition, _Mapping]]] = ..., attribute: _Optional[str] = ..., origin: _Optional[float] = ..., half_life: _Optional[float] = ...) -> None: ...

class Vector(_message.Message):
    __slots__ = ("values", "training_run")
    VALUES_FIELD_NUMBER: _ClassVar[int]
    TRAINING_RUN_FIELD_NUMBER: _ClassVar[int]
    values: _containers.RepeatedScalarFieldContainer[float]
    training_run: str
    def __init__(self, values: _Optional[_Iterable[float]] = ..., training_run: _Optional[str] = ...) -> None: ...

class Condition(_message.Message):
    __slots__ = ("attribute", "any_of", "none_of", "min", "max", "any_of_ints", "none_of_ints", "allow_missing", "either", "min_int", "max_int")
    ATTRIBUTE_FIELD_NUMBER: _ClassVar[int]
    ANY_OF_FIELD_NUMBER: _ClassVar[int]
    NONE_OF_FIELD_NUMBER: _ClassVar[int]
    MIN_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    ANY_OF_INTS_FIELD_NUMBER: _ClassVar[int]
    NONE_OF_INTS_FIELD_NUMBER: _ClassVar[int]
    ALLOW_MISSING_FIELD_NUMBER: _ClassVar[int]
    EITHER_FIELD_NUMBER: _ClassVar[int]
    MIN_INT_FIELD_NUMBER: _ClassVar[int]
    MAX_INT_FIELD_NUMBER: _ClassVar[int]
    attribute: str
    any_of: _containers.RepeatedScalarFieldContainer[str]
    none_of: _containers.RepeatedScalarFieldContainer[str]
    min: float
    max: float
    any_of_ints: _containers.RepeatedScalarFieldContainer[int]
    none_of_ints: _containers.RepeatedScalarFieldContainer[int]
    allow_missing: bool
    either: _containers.RepeatedCompositeFieldContainer[Branch]
    min_int: int
    max_int: int
    def __init__(self, attribute: _Optional[str] = ..., any_of: _Optional[_Iterable[str]] = ..., none_of: _Optional[_Iterable[str]] = ..., min: _Optional[float] = ..., max: _Optional[float] = ..., any_of_ints: _Optional[_Iterable[int]] = ..., none_of_ints: _Optional[_Iterable[int]] = ..., allow_missing: _Optional[bool] = ..., either: _Optional[_Iterable[_Union[Branch, _Mapping]]] = ..., min_int: _Optional[int] = ..., max_int: _Optional[int] = ...) -> None: ...

class Branch(_message.Message):
    __slots__ = ("all",)
    ALL_FIELD_NUMBER: _ClassVar[int]
    all: _containers.RepeatedCompositeFieldContainer[Condition]
    def __init__(self, all: _Optional[_Iterable[_Union[Condition, _Mapping]]] = ...) -> None: ...

class Cap(_message.Message):
    __slots__ = ("attribute", "most")
    ATTRIBUTE_FIELD_NUMBER: _ClassVar[int]
    MOST_FIELD_NUMBER: _ClassVar[int]
    attribute: str
    most: int
    def __init__(self, attribute: _Optional[str] = ..., most: _Optional[int] = ...) -> None: ...

class Feature(_message.Message):
    __slots__ = ("ints", "floats", "strings", "doubles")
    INTS_FIELD_NUMBER: _ClassVar[int]
    FLOATS_FIELD_NUMBER: _ClassVar[int]
    STRINGS_FIELD_NUMBER: _ClassVar[int]
    DOUBLES_FIELD_NUMBER: _ClassVar[int]
    ints: _containers.RepeatedScalarFieldContainer[int]
    floats: _containers.RepeatedScalarFieldContainer[float]
    strings: _containers.RepeatedScalarFieldContainer[str]
    doubles: _containers.RepeatedScalarFieldContainer[float]
    def __init__(self, ints: _Optional[_Iterable[int]] = ..., floats: _Optional[_Iterable[float]] = ..., strings: _Optional[_Iterable[str]] = ..., doubles: _Optional[_Iterable[float]] = ...) -> None: ...

class CandidatesResponse(_message.Message):
    __slots__ = ("generation", "item_ids", "scores", "partial", "missing_shards", "user_vector", "tag", "training_run", "currency", "position", "model", "vector_index", "item_vectors", "applied_fields", "explanation", "cluster_id", "source_index", "attributes", "timing")
    class AttributeColumn(_message.Message):
        __slots__ = ("name", "values")
        NAME_FIELD_NUMBER: _ClassVar[int]
        VALUES_FIELD_NUMBER: _ClassVar[int]
        name: str
        values: _containers.RepeatedCompositeFieldContainer[CandidatesResponse.AttributeValue]
        def __init__(self, name: _Optional[str] = ..., values: _Optional[_Iterable[_Union[CandidatesResponse.AttributeValue, _Mapping]]] = ...) -> None: ...
    class AttributeValue(_message.Message):
        __slots__ = ("strings", "ints", "floats", "list")
        STRINGS_FIELD_NUMBER: _ClassVar[int]
        INTS_FIELD_NUMBER: _ClassVar[int]
        FLOATS_FIELD_NUMBER: _ClassVar[int]
        LIST_FIELD_NUMBER: _ClassVar[int]
        strings: _containers.RepeatedScalarFieldContainer[str]
        ints: _containers.RepeatedScalarFieldContainer[int]
        floats: _containers.RepeatedScalarFieldContainer[float]
        list: bool
        def __init__(self, strings: _Optional[_Iterable[str]] = ..., ints: _Optional[_Iterable[int]] = ..., floats: _Optional[_Iterable[float]] = ..., list: _Optional[bool] = ...) -> None: ...
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    ITEM_IDS_FIELD_NUMBER: _ClassVar[int]
    SCORES_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    MISSING_SHARDS_FIELD_NUMBER: _ClassVar[int]
    USER_VECTOR_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    TRAINING_RUN_FIELD_NUMBER: _ClassVar[int]
    CURRENCY_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    MODEL_FIELD_NUMBER: _ClassVar[int]
    VECTOR_INDEX_FIELD_NUMBER: _ClassVar[int]
    ITEM_VECTORS_FIELD_NUMBER: _ClassVar[int]
    APPLIED_FIELDS_FIELD_NUMBER: _ClassVar[int]
    EXPLANATION_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    SOURCE_INDEX_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    TIMING_FIELD_NUMBER: _ClassVar[int]
    generation: int
    item_ids: _containers.RepeatedScalarFieldContainer[int]
    scores: _containers.RepeatedScalarFieldContainer[float]
    partial: bool
    missing_shards: _containers.RepeatedScalarFieldContainer[int]
    user_vector: _containers.RepeatedScalarFieldContainer[float]
    tag: int
    training_run: str
    currency: Currency
    position: int
    model: str
    vector_index: _containers.RepeatedScalarFieldContainer[int]
    item_vectors: _containers.RepeatedScalarFieldContainer[float]
    applied_fields: _containers.RepeatedScalarFieldContainer[int]
    explanation: Explanation
    cluster_id: str
    source_index: _containers.RepeatedScalarFieldContainer[int]
    attributes: _containers.RepeatedCompositeFieldContainer[CandidatesResponse.AttributeColumn]
    timing: Timing
    def __init__(self, generation: _Optional[int] = ..., item_ids: _Optional[_Iterable[int]] = ..., scores: _Optional[_Iterable[float]] = ..., partial: _Optional[bool] = ..., missing_shards: _Optional[_Iterable[int]] = ..., user_vector: _Optional[_Iterable[float]] = ..., tag: _Optional[int] = ..., training_run: _Optional[str] = ..., currency: _Optional[_Union[Currency, _Mapping]] = ..., position: _Optional[int] = ..., model: _Optional[str] = ..., vector_index: _Optional[_Iterable[int]] = ..., item_vectors: _Optional[_Iterable[float]] = ..., applied_fields: _Optional[_Iterable[int]] = ..., explanation: _Optional[_Union[Explanation, _Mapping]] = ..., cluster_id: _Optional[str] = ..., source_index: _Optional[_Iterable[int]] = ..., attributes: _Optional[_Iterable[_Union[CandidatesResponse.AttributeColumn, _Mapping]]] = ..., timing: _Optional[_Union[Timing, _Mapping]] = ...) -> None: ...

class Timing(_message.Message):
    __slots__ = ("total_micros", "steps", "rounds", "slowest_replica", "slowest_replica_micros", "in_replica_micros", "gateway")
    class Step(_message.Message):
        __slots__ = ("name", "micros")
        NAME_FIELD_NUMBER: _ClassVar[int]
        MICROS_FIELD_NUMBER: _ClassVar[int]
        name: str
        micros: int
        def __init__(self, name: _Optional[str] = ..., micros: _Optional[int] = ...) -> None: ...
    TOTAL_MICROS_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    ROUNDS_FIELD_NUMBER: _ClassVar[int]
    SLOWEST_REPLICA_FIELD_NUMBER: _ClassVar[int]
    SLOWEST_REPLICA_MICROS_FIELD_NUMBER: _ClassVar[int]
    IN_REPLICA_MICROS_FIELD_NUMBER: _ClassVar[int]
    GATEWAY_FIELD_NUMBER: _ClassVar[int]
    total_micros: int
    steps: _containers.RepeatedCompositeFieldContainer[Timing.Step]
    rounds: int
    slowest_replica: str
    slowest_replica_micros: int
    in_replica_micros: int
    gateway: str
    def __init__(self, total_micros: _Optional[int] = ..., steps: _Optional[_Iterable[_Union[Timing.Step, _Mapping]]] = ..., rounds: _Optional[int] = ..., slowest_replica: _Optional[str] = ..., slowest_replica_micros: _Optional[int] = ..., in_replica_micros: _Optional[int] = ..., gateway: _Optional[str] = ...) -> None: ...

class Explanation(_message.Message):
    __slots__ = ("reason", "message", "failed_conditions", "score", "vector_index", "shard", "rank", "rank_is", "source_index", "boost")
    class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        REASON_UNSPECIFIED: _ClassVar[Explanation.Reason]
        RETURNED: _ClassVar[Explanation.Reason]
        UNKNOWN: _ClassVar[Explanation.Reason]
        TAKEN_DOWN: _ClassVar[Explanation.Reason]
        EXCLUDED: _ClassVar[Explanation.Reason]
        FILTERED_OUT: _ClassVar[Explanation.Reason]
        MISSING_SHARD: _ClassVar[Explanation.Reason]
        OUTSCORED: _ClassVar[Explanation.Reason]
        CAPPED: _ClassVar[Explanation.Reason]
        MISSED: _ClassVar[Explanation.Reason]
        NO_VECTOR: _ClassVar[Explanation.Reason]
    REASON_UNSPECIFIED: Explanation.Reason
    RETURNED: Explanation.Reason
    UNKNOWN: Explanation.Reason
    TAKEN_DOWN: Explanation.Reason
    EXCLUDED: Explanation.Reason
    FILTERED_OUT: Explanation.Reason
    MISSING_SHARD: Explanation.Reason
    OUTSCORED: Explanation.Reason
    CAPPED: Explanation.Reason
    MISSED: Explanation.Reason
    NO_VECTOR: Explanation.Reason
    class Precision(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        PRECISION_UNSPECIFIED: _ClassVar[Explanation.Precision]
        COUNTED: _ClassVar[Explanation.Precision]
        ABOUT: _ClassVar[Explanation.Precision]
        BEYOND: _ClassVar[Explanation.Precision]
    PRECISION_UNSPECIFIED: Explanation.Precision
    COUNTED: Explanation.Precision
    ABOUT: Explanation.Precision
    BEYOND: Explanation.Precision
    REASON_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    FAILED_CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    SCORE_FIELD_NUMBER: _ClassVar[int]
    VECTOR_INDEX_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    RANK_FIELD_NUMBER: _ClassVar[int]
    RANK_IS_FIELD_NUMBER: _ClassVar[int]
    SOURCE_INDEX_FIELD_NUMBER: _ClassVar[int]
    BOOST_FIELD_NUMBER: _ClassVar[int]
    reason: Explanation.Reason
    message: str
    failed_conditions: _containers.RepeatedScalarFieldContainer[int]
    score: float
    vector_index: int
    shard: int
    rank: int
    rank_is: Explanation.Precision
    source_index: int
    boost: float
    def __init__(self, reason: _Optional[_Union[Explanation.Reason, str]] = ..., message: _Optional[str] = ..., failed_conditions: _Optional[_Iterable[int]] = ..., score: _Optional[float] = ..., vector_index: _Optional[int] = ..., shard: _Optional[int] = ..., rank: _Optional[int] = ..., rank_is: _Optional[_Union[Explanation.Precision, str]] = ..., source_index: _Optional[int] = ..., boost: _Optional[float] = ...) -> None: ...

class Currency(_message.Message):
    __slots__ = ("current_ms", "takedown_version", "routes_version", "canary")
    CURRENT_MS_FIELD_NUMBER: _ClassVar[int]
    TAKEDOWN_VERSION_FIELD_NUMBER: _ClassVar[int]
    ROUTES_VERSION_FIELD_NUMBER: _ClassVar[int]
    CANARY_FIELD_NUMBER: _ClassVar[int]
    current_ms: int
    takedown_version: int
    routes_version: int
    canary: int
    def __init__(self, current_ms: _Optional[int] = ..., takedown_version: _Optional[int] = ..., routes_version: _Optional[int] = ..., canary: _Optional[int] = ...) -> None: ...

class Refusal(_message.Message):
    __slots__ = ("tag", "code", "message", "reason")
    class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        REASON_UNSPECIFIED: _ClassVar[Refusal.Reason]
        MIN_GENERATION: _ClassVar[Refusal.Reason]
        REQUIRE_COMPLETE: _ClassVar[Refusal.Reason]
        MIN_POSITION: _ClassVar[Refusal.Reason]
        LIKE_ITEM_IDS: _ClassVar[Refusal.Reason]
        MODEL: _ClassVar[Refusal.Reason]
    REASON_UNSPECIFIED: Refusal.Reason
    MIN_GENERATION: Refusal.Reason
    REQUIRE_COMPLETE: Refusal.Reason
    MIN_POSITION: Refusal.Reason
    LIKE_ITEM_IDS: Refusal.Reason
    MODEL: Refusal.Reason
    TAG_FIELD_NUMBER: _ClassVar[int]
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    tag: int
    code: int
    message: str
    reason: Refusal.Reason
    def __init__(self, tag: _Optional[int] = ..., code: _Optional[int] = ..., message: _Optional[str] = ..., reason: _Optional[_Union[Refusal.Reason, str]] = ...) -> None: ...

class RequestBatch(_message.Message):
    __slots__ = ("requests",)
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[CandidatesRequest]
    def __init__(self, requests: _Optional[_Iterable[_Union[CandidatesRequest, _Mapping]]] = ...) -> None: ...

class ResponseBatch(_message.Message):
    __slots__ = ("responses", "refusals")
    RESPONSES_FIELD_NUMBER: _ClassVar[int]
    REFUSALS_FIELD_NUMBER: _ClassVar[int]
    responses: _containers.RepeatedCompositeFieldContainer[CandidatesResponse]
    refusals: _containers.RepeatedCompositeFieldContainer[Refusal]
    def __init__(self, responses: _Optional[_Iterable[_Union[CandidatesResponse, _Mapping]]] = ..., refusals: _Optional[_Iterable[_Union[Refusal, _Mapping]]] = ...) -> None: ...
