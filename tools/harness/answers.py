"""Judges whole responses of one generation against its reference."""

from dataclasses import dataclass

import numpy as np

from harness.record import Exchange
from harness.reference import Query, Reference
from harness.verdict import Promise, Verdict

RECALL_FLOOR = 0.95
_VECTOR_TOLERANCE = 1e-3  # of the user vector's length
_SCORE_TOLERANCE = 0.005  # of |user| x |item|
_TIE_TOLERANCE = 1e-5  # of the last exact score


class _BrokenError(Exception):
    def __init__(self, promise: Promise, how: str) -> None:
        self.promise, self.how = promise, how


def _require(holds: object, promise: Promise, how: str) -> None:
    if not holds:
        raise _BrokenError(promise, how)


@dataclass
class TakenDown:
    """Rows that a response must not hold, and those that it may lack while a takedown takes effect."""

    surely: np.ndarray
    possibly: np.ndarray


def from_tower(reference: Reference, exchange: Exchange) -> bool:
    """Whether the response carries the user vector that this generation's tower gives."""
    return _same_vector(exchange.response.user_vector, reference.tower.embed(exchange.request))


def _same_vector(given: np.ndarray, exact: np.ndarray) -> bool:
    limit = _VECTOR_TOLERANCE * np.linalg.norm(exact)
    return given.shape == exact.shape and bool(np.linalg.norm(given - exact) <= limit)


def judge(reference: Reference, exchanges: list[Exchange], down: TakenDown, verdict: Verdict) -> None:
    """Reports the first broken promise of each response. Those that break none are judged on recall."""
    searches = []
    for exchange in exchanges:
        try:
            _check_form(exchange)
            user, rows, exact = _check_generation(reference, exchange)
            excluded = reference.known_rows(exchange.request.excluded)
            _check_eligibility(reference, exchange, rows, excluded, down)
        except _BrokenError as error:
            verdict.fail(error.promise, f"line {exchange.line}: {error.how}")
            continue
        if len(rows) < exchange.request.count:
            _note_recall(exchange, 1.0, verdict)  # It holds every eligible item.
        else:
            query = Query(user, len(rows), exact.min(), excluded, exchange.response.missing_shards)
            searches.append((exchange, exact, query))
    last_scores = reference.last_scores([query for _, _, query in searches], down.possibly)
    for (exchange, exact, _), last in zip(searches, last_scores):
        _note_recall(exchange, float(np.mean(exact >= last - _TIE_TOLERANCE * abs(last))), verdict)


def _note_recall(exchange: Exchange, recall: float, verdict: Verdict) -> None:
    verdict.recalls.append(recall)
    if recall < RECALL_FLOOR:
        verdict.fail("recall", f"line {exchange.line}: recall is {recall:.3f}")


def _check_form(exchange: Exchange) -> None:
    request, response = exchange.request, exchange.response
    _require(response.tag == request.tag, "form", "the tag is not the request's")
    _require(len(response.scores) == len(response.item_ids), "form", "ids and scores differ in number")
    _require(np.all(np.diff(response.scores) <= 0), "form", "scores are not best first")
    _require(len(np.unique(response.item_ids)) == len(response.item_ids), "form", "an item appears twice")
    _require(response.generation >= request.min_generation, "cutover", "older than min_generation")
    _require(not (response.partial and request.require_complete), "coverage", "partial, against the request")


def _check_generation(reference: Reference, exchange: Exchange) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Returns the exact user vector, and the returned items' rows and exact scores."""
    response, named = exchange.response, f"generation {exchange.response.generation}"
    user = reference.tower.embed(exchange.request)
    if exchange.request.return_user_vector:
        _require(_same_vector(response.user_vector, user), "one generation", f"not {named}'s user vector")
    rows = reference.rows(response.item_ids)
    _require(np.all(rows >= 0), "one generation", f"an item is not in {named}")
    vectors = reference.vectors(rows)
    exact = vectors @ user
    limits = _SCORE_TOLERANCE * np.linalg.norm(user) * np.linalg.norm(vectors, axis=1)
    wrong = np.count_nonzero(~(np.abs(response.scores - exact) <= limits))
    _require(wrong == 0, "one generation", f"{wrong} scores are not {named}'s")
    return user, rows, exact


def _among(rows: np.ndarray, sorted_rows: np.ndarray) -> np.ndarray:
    return np.asarray(np.searchsorted(sorted_rows, rows, "right") > np.searchsorted(sorted_rows, rows))


def _check_eligibility(
    reference: Reference, exchange: Exchange, rows: np.ndarray, excluded: np.ndarray, down: TakenDown
) -> None:
    missing, count = exchange.response.missing_shards, exchange.request.count
    _require(len(set(missing)) == len(missing), "coverage", "a missing shard is listed twice")
    from_missing = missing and np.isin(reference.shard_of_row[rows], missing).any()
    _require(not from_missing, "coverage", "an item comes from a missing shard")
    _require(not _among(rows, excluded).any(), "eligibility", "an item was excluded")
    _require(not _among(rows, down.surely).any(), "eligibility", "an item was taken down")
    _require(len(rows) <= count, "length", f"{len(rows)} items for a count of {count}")
    if len(rows) < count:
        owed = ~np.isin(reference.shard_of_row, missing)
        owed[np.concatenate([rows, excluded, down.possibly])] = False
        _require(not owed.any(), "length", f"{len(rows)} items of {count}, with {owed.sum()} more eligible")
