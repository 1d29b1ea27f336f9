"""Judges whole responses of one generation against its reference."""

from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from itertools import islice

import numpy as np

from harness.boosts import Boosting
from harness.cap import RowCap
from harness.eligibility import Rule, TakenDown, cap_of, in_force_for, owed, rules_of
from harness.record import Exchange
from harness.reference import Best, Query, Reference
from harness.sources import parts_of
from harness.verdict import BrokenError, Verdict, require

RECALL_FLOOR = 0.95
LEAST_COUNT = 200  # A shorter answer is the head of one this long.
_VECTOR_TOLERANCE = 1e-3  # of the user vector's length
_SCORE_TOLERANCE = 0.005  # of |user| x |item|
_ITEM_VECTOR_TOLERANCE = 0.005  # of the item's length
_TIE_TOLERANCE = 1e-5  # of the last exact score


def from_tower(reference: Reference, exchange: Exchange) -> bool:
    """Whether the response carries the user vector that this generation's tower gives."""
    return _same_vector(exchange.response.user_vector, reference.searched_with(exchange.request))


def _same_vector(given: np.ndarray, exact: np.ndarray) -> bool:
    limit = _VECTOR_TOLERANCE * np.linalg.norm(exact)
    return given.size == exact.size and bool(np.linalg.norm(given - exact.ravel()) <= limit)


def judge(reference: Reference, sample: list[tuple[Exchange, TakenDown]], cores: int = 0) -> Verdict:
    """Reports the first broken promise of each response. Those that break none are judged on recall."""
    verdict, searches = Verdict(), []
    for exchange, down in _source_by_source(reference, sample, verdict):
        try:
            _check_form(exchange)
            boosting = Boosting(reference, exchange)
            user, rows, exact = _check_generation(reference, exchange, boosting)
            rules, cap = rules_of(reference, exchange, down) + boosting.rules(), cap_of(reference, exchange)
            _check_eligibility(rows, rules, cap)
            _check_length(reference, rows, exchange.request.count, rules, cap)
            _check_explanation(reference, exchange, user, rules, boosting)
        except BrokenError as error:
            verdict.fail(error.promise, f"line {exchange.line}: {error.how}")
            continue
        if len(rows) < (1 if cap else exchange.request.count):
            _note_recall(exchange, 1.0, 0, verdict)  # It holds every eligible item.
        else:
            added = boosting.added if exchange.request.boosts else None
            queries = [Query(user, len(rows), exact.min(), partial(_counts, rules, rows), cap, added)]
            if each := exchange.request.min_per_vector:
                bars = np.sort(_scores(reference, queries[0], rows), axis=0)[-each]
                queries += [
                    replace(queries[0], vectors=own[None], count=each, bar=bar)
                    for own, bar in zip(user, bars)
                ]
            searches.append((exchange, rows, exact, queries))
    found = iter(reference.best([query for *_, queries in searches for query in queries], cores))
    for exchange, rows, exact, queries in searches:
        bests = list(islice(found, len(queries)))
        if each := exchange.request.min_per_vector:
            rivals = np.setdiff1d(np.concatenate([best.rows for best in bests]), rows)
            scores = _scores(reference, queries[0], np.concatenate([rows, rivals]))
            counted = _counted_with_own_best(scores, len(rows), each)
        else:
            counted = _counted(rows, exact, bests[0], queries[0].cap)
        _note_recall(exchange, float(np.mean(counted)), int(np.sum(~counted)), verdict)
    return verdict


def _scores(reference: Reference, query: Query, rows: np.ndarray) -> np.ndarray:
    """As [rows, vectors]."""
    products = reference.vectors(rows) @ query.vectors.T
    return np.asarray(products + query.added(rows)[:, None] if query.added else products, np.float32)


def _source_by_source(
    reference: Reference, sample: list[tuple[Exchange, TakenDown]], verdict: Verdict
) -> Iterator[tuple[Exchange, TakenDown]]:
    for exchange, down in sample:
        try:
            _check_attributes(reference, exchange)
            if not exchange.request.sources:
                yield exchange, down
                continue
            _check_whole(exchange)
            own = not exchange.request.return_user_vector or from_tower(reference, exchange)
            require(own, "one generation", f"not generation {exchange.response.generation}'s user vector")
            yield from [(part, down) for part in parts_of(reference, exchange)]
        except BrokenError as error:
            verdict.fail(error.promise, f"line {exchange.line}: {error.how}")


def _counted(rows: np.ndarray, exact: np.ndarray, best: Best, cap: RowCap | None) -> np.ndarray:
    """Which of a response's items are in the exact answer, or tie with it."""
    # A creator's fourth best, in place of a lost one of three, may well outscore the answer's last.
    last = np.maximum(best.last, cap.bars(rows, best.rows, best.scores) if cap else best.last)
    # Near a score of 0, two sums for one item can differ by more than the tolerance.
    return np.asarray(np.isin(rows, best.rows) | (exact >= last - _TIE_TOLERANCE * abs(last)))


def _counted_with_own_best(scores: np.ndarray, count: int, each: int) -> np.ndarray:
    """The same under `min_per_vector`. `scores` are [items, vectors], and the response's items come first."""
    held = np.arange(len(scores)) < count
    scores = scores + _TIE_TOLERANCE * abs(scores) * held[:, None]
    highest = scores.max(1)
    due = np.zeros(len(scores), bool)
    for own in filter(np.any, scores.T):  # Any items are the best of a vector of zeros.
        due[np.lexsort((highest, ~held, -own))[:each]] = True
    due[np.lexsort((~held, -highest, ~due))[:count]] = True
    return due[:count]


def _counts(rules: list[Rule], held: np.ndarray, rows: np.ndarray) -> np.ndarray:
    """An item that a response was free to lack, and holds, competes with those that it owes."""
    return np.asarray(owed(rules, rows) | np.isin(rows, held))


def _note_recall(exchange: Exchange, recall: float, lacking: int, verdict: Verdict) -> None:
    verdict.recalls.append(recall)
    short = exchange.request.count < LEAST_COUNT
    if short:
        verdict.short_recalls.append(recall)
    if (1 - lacking / LEAST_COUNT if short else recall) < RECALL_FLOOR:
        verdict.fail("recall", f"line {exchange.line}: recall is {recall:.3f}")


def judge_mean(verdict: Verdict) -> None:
    """Call once, when all responses have been judged."""
    if verdict.short_recalls and (mean := np.mean(verdict.short_recalls)) < RECALL_FLOOR:
        verdict.fail("recall", f"answers to a count under {LEAST_COUNT} have a mean recall of {mean:.3f}")


def _check_form(exchange: Exchange) -> None:
    _check_whole(exchange)
    require(np.all(np.diff(exchange.response.scores) <= 0), "form", "scores are not best first")
    require(not exchange.response.source_index, "form", "source_index is given without sources")


def _check_whole(exchange: Exchange) -> None:
    """What holds with sources too."""
    request, response = exchange.request, exchange.response
    require(response.tag == request.tag, "form", "the tag is not the request's")
    require(response.applied_fields == request.to_confirm, "form", "applied_fields are not the request's")
    require(len(response.scores) == len(response.item_ids), "form", "ids and scores differ in number")
    require(len(np.unique(response.item_ids)) == len(response.item_ids), "form", "an item appears twice")
    require(response.generation >= request.min_generation, "cutover", "older than min_generation")
    require(response.position >= request.min_position, "coverage", "behind min_position")
    require(not (response.partial and request.require_complete), "coverage", "partial, against the request")
    missing = response.missing_shards
    require(len(set(missing)) == len(missing), "coverage", "a missing shard is listed twice")


def _check_attributes(reference: Reference, exchange: Exchange) -> None:
    columns, rows = exchange.response.attributes, reference.rows(exchange.response.item_ids)
    names = [column.name for column in columns]
    require(names == exchange.request.return_attributes, "form", "attributes are not those asked for")
    for column in columns:
        require(len(column.counts) == len(rows), "form", f"{column.name} has a wrong number of values")
        right = reference.attributes[column.name].may_have(rows, column, in_force_for(reference, exchange))
        require(np.all(right | (rows < 0)), "eligibility", f"a value of {column.name} is stale or wrong")


def _check_generation(
    reference: Reference, exchange: Exchange, boosting: Boosting
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Returns the exact user vectors, and the returned items' rows and exact scores."""
    response, named = exchange.response, f"generation {exchange.response.generation}"
    if response.training_run:
        require(response.training_run == reference.training_run, "one generation", f"not {named}'s run")
    user = reference.searched_with(exchange.request)
    require(len(user), "one generation", f"the request has no vector for {named}")
    if exchange.request.return_user_vector:
        require(_same_vector(response.user_vector, user), "one generation", f"not {named}'s user vector")
    rows = reference.rows(response.item_ids)
    require(np.all(rows >= 0), "one generation", f"an item is not in {named}")
    vectors = reference.vectors(rows)
    _check_item_vectors(exchange, vectors)
    runs = [each.training_run for each in exchange.request.query_vectors]
    places = [place for place, run in enumerate(runs) if run == reference.training_run] or range(len(user))
    require(set(response.vector_index) <= set(places), "form", "vector_index names no vector that was used")
    index = np.searchsorted(places, response.vector_index)
    require(len(index) == (len(rows) if len(user) > 1 else 0), "form", "vector_index has a wrong length")
    index = index if len(user) > 1 else np.zeros(len(rows), int)
    scores = vectors @ user.T
    exact = scores.max(1)
    limits = _SCORE_TOLERANCE * np.linalg.norm(user, axis=1)[index] * np.linalg.norm(vectors, axis=1)
    boosting.settle(rows, response.scores - exact)
    whole = exact + boosting.added(rows)
    limits = limits + boosting.slack(rows)
    wrong = np.count_nonzero(~(np.abs(response.scores - whole) <= limits))
    require(wrong == 0, "one generation", f"{wrong} scores are not {named}'s")
    named_scores = scores[np.arange(len(rows)), index]
    require(np.all(exact - named_scores <= limits), "form", "vector_index is not that of the highest score")
    return user, rows, whole.astype(np.float32)


def _check_item_vectors(exchange: Exchange, exact: np.ndarray) -> None:
    given = exchange.response.item_vectors
    require(
        given.size == exact.size * exchange.request.return_item_vectors,
        "form",
        "item_vectors has a wrong length",
    )
    if given.size:
        errors = np.linalg.norm(given.reshape(exact.shape) - exact, axis=1)
        close = errors <= _ITEM_VECTOR_TOLERANCE * np.linalg.norm(exact, axis=1)
        require(close.all(), "one generation", "item_vectors are not the items' own")


def _check_eligibility(rows: np.ndarray, rules: list[Rule], cap: RowCap | None) -> None:
    for rule in rules:
        require(not rule.bars(rows).any(), rule.promise, rule.fault)
    require(cap is None or cap.keeps(rows).all(), "eligibility", "a value has more items than the cap")


def _check_explanation(
    reference: Reference, exchange: Exchange, user: np.ndarray, rules: list[Rule], boosting: Boosting
) -> None:
    item, told = exchange.request.explained, exchange.response.explanation
    require((item is None) == (told is None), "form", "an explanation is lacking, or was not asked for")
    if item is None or told is None:
        return
    row = reference.known_rows(np.array([item]))
    reasons = set()
    if item in exchange.response.item_ids:
        reasons = {"RETURNED"}
    elif len(row) and not any(rule.bars(row).any() for rule in rules):
        reasons = {"OUTSCORED", "CAPPED", "MISSED"}
    if "RETURNED" not in reasons and not owed(rules, row).any():
        reasons |= {"UNKNOWN", "TAKEN_DOWN", "EXCLUDED", "FILTERED_OUT", "MISSING_SHARD"}
    require(told["reason"] in reasons, "eligibility", f"the explanation {told['reason']} is untrue")
    if len(row) and "score" in told:
        (vector,) = reference.vectors(row)
        limit = _SCORE_TOLERANCE * np.linalg.norm(user, axis=1).max() * np.linalg.norm(vector)
        error = abs(told["score"] - (user @ vector).max() - boosting.versions(row)).min()
        require(error <= limit + boosting.slack(row)[0], "one generation", "a wrong score is explained")


def _check_length(
    reference: Reference, rows: np.ndarray, count: int, rules: list[Rule], cap: RowCap | None
) -> None:
    require(len(rows) <= count, "length", f"{len(rows)} items for a count of {count}")
    if len(rows) < count:
        more = owed(rules, np.arange(len(reference.shard_of_row)))
        more[rows] = False
        if cap:
            more = cap.keeps(np.concatenate([rows, np.flatnonzero(more)]))[len(rows) :]
        require(not more.any(), "length", f"{len(rows)} items of {count}, with {more.sum()} more eligible")
