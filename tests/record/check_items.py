"""Checks the items of one answer against brute force."""

from collections import Counter
from collections.abc import Iterator, Sequence

import attributes
import numpy as np
from attributes import MISSING, Columns
from hashes import Array
from history import History
from reference import UNDERFLOW, capped_list, reserved_list
from wire import Explanation, Message, Row

Findings = Iterator[tuple[str, str]]  # the promise or the kind of lead, and what is wrong
LEAD = "lead"  # breaks no promise, but wants an explanation
DELAY = "delay"  # the same, unless the cores were full


def fenced(row: Row) -> float:
    """What was acknowledged by then binds the answer. A client drops one that comes after a second."""
    return row.received if row.received - row.sent <= 1 else row.sent


def check_means(tally: Counter[str]) -> Findings:
    """Over all that the listings of a record have counted."""
    if tally["items that short lists lack"] > 0.05 * tally["items of short lists"]:
        yield "recall", "short lists have under 95% on average"
    if samples := tally["samples under --mean-recall"]:
        mean = 1 - tally["items that samples lack"] / 200 / samples
        if mean < 0.9 - 4 * 0.3 / samples**0.5:  # With a mean of 0.9, the deviation is at most 0.3.
            yield "recall", f"--mean-recall=0.9 gave {mean:.3f} on {samples} requests like the sample"


class Listing:
    """An answer's items, or one source's after the `earlier` ones' ids.

    `queries` are the vectors that it should have searched with.
    """

    def __init__(
        self,
        history: History,
        row: Row,
        request: Message,
        response: Message,
        queries: Array,
        exact: Array,
        earlier: Sequence[int] = (),
    ) -> None:
        self._history, self._row, self._request, self._response = history, row, request, response
        self._generation = generation = history.generation(response.generation)
        self._places = generation.place[history.world.rows(response.item_ids)]
        self._earlier = history.world.rows(earlier)
        self._sizes = np.linalg.norm(queries.astype(float), axis=1)
        self._count = request.count or 200
        self._values = history.values(fenced(row), row.received, response.position)
        # By item: whether its boost is the same in every state, and how far that lets its score be off.
        self._steady, self._leeway = (
            np.broadcast_to(True, exact.shape[1]),
            np.broadcast_to(0.0, exact.shape[1]),
        )
        if request.boosts:
            exact = exact + self._boosts(exact.max(axis=0))
        self._exact, self._best = exact, exact.max(axis=0) if len(exact) > 1 else exact[0]
        self._conditions = list(map(attributes.judge_of, request.filter))
        self._excluded = np.zeros(history.world.size + 1, bool)
        self._excluded[history.world.rows([*request.exclude_item_ids, *request.like_item_ids])] = True
        self._down, self._up = history.taken_down(row.sent, row.received, fenced(row))

    def _boosts(self, products: Array) -> Array:
        """One that is changing has the amount that its score in the answer comes nearest to."""
        rows, places = self._generation.rows, self._places
        each = np.array([attributes.amounts_of(boost, self._values, rows) for boost in self._request.boosts])
        sums = each.sum(axis=0)
        self._steady, self._leeway = (
            (sums == sums[0]).all(axis=0),
            1e-5 * np.abs(each).sum(axis=0).max(axis=0) + UNDERFLOW,
        )
        if len(places) == len(self._response.scores):
            errors = np.abs(products[places] + sums[:, places] - self._response.scores[:])
            sums[0, places] = sums[errors.argmin(axis=0), places]
        return np.asarray(sums[0])

    def findings(self, numbers: list[int], tally: Counter[str]) -> Findings:
        """`numbers` are those by which `vector_index` knows the queries."""
        scores, places = np.array(self._response.scores[:]), self._places
        if (places < 0).any() or (self._generation.allowed_since[places] > self._row.received).any():
            yield "own-items", "an item is neither in the catalog nor added to this run"
        elif (
            len(scores) != len(places) or len(set(places.tolist())) < len(places) or len(places) > self._count
        ):
            yield "length", "too many items, or one twice"
        else:
            yield from self._check_scores(scores, numbers)
            yield from self._check_eligibility()
            yield from self._check_omissions(tally)
            if self._request.HasField("explain_item_id"):
                yield from self._check_explanation(tally)

    def _check_scores(self, scores: Array, numbers: list[int]) -> Findings:
        response, places = self._response, self._places
        lengths = self._generation.lengths[places]
        slack = 0.005 * self._sizes.max() * lengths + self._leeway[places]
        if not (np.abs(self._best[places] - scores) <= slack).all():
            yield "scores", "a score is not this generation's"
        if (np.diff(scores) > 0).any():
            yield "scores", "not best first"
        if len(numbers) > 1 or response.vector_index:
            lines = [numbers.index(number) for number in response.vector_index if number in numbers]
            if len(lines) != len(places) or (np.abs(self._exact[lines, places] - scores) > slack).any():
                yield "vector-index", "it does not name the vector that gave the score"
        given = np.array(response.item_vectors[:])
        wanted = self._generation.vectors[places if self._request.return_item_vectors else []]
        if given.size != wanted.size or (
            given.size
            and (
                np.abs(given.reshape(wanted.shape) - wanted).max(axis=1)
                > np.abs(wanted).max(axis=1) * (1.01 / 32767)
            ).any()
        ):
            yield "item-vectors", "they are not this generation's, or not as asked"

    def _passes(self, rows: Array, states: list[Columns] | None = None) -> Array:
        """A line for each state that the attributes may be in."""
        states = states or self._values
        passes = np.ones((len(states), len(rows)), bool)
        for line, values in zip(passes, states):
            for judge in self._conditions:
                line &= judge(values, rows)
        return passes

    def _cap_values(self, rows: Array) -> tuple[Array, Array]:
        """The values that the items may have, and whether each is certain."""
        values = np.array([columns[self._request.cap.attribute][rows] for columns in self._values])
        return values, (values == values[0]).all(axis=0)

    def _check_eligibility(self) -> Findings:
        request, rows = self._request, self._generation.rows[self._places]
        if set(self._generation.shard[self._places].tolist()) & set(self._response.missing_shards):
            yield "coverage", "an item of a missing shard"
        if self._excluded[rows].any():
            yield "exclusions", "an excluded or a liked item"
        if self._row.seen is not None and self._history.seen(self._row.seen)[rows].any():
            yield "seen-lists", "an item that is in the Bloom filter"
        groups = self._history.takedown_group[rows]
        if self._down[groups].any():
            yield "takedowns", f"items of the groups {set(groups[self._down[groups]].tolist())}"
        version = self._response.currency.takedown_version
        if version and np.isin(groups, self._history.listed(version, self._row.received)).any():
            yield "takedowns", f"items that version {version} of the list has"
        lasts = self._row.sent + self._response.currency.current_ms / 1000
        if lasts > self._row.received and self._history.taken_down(lasts, lasts, lasts)[0][groups].any():
            yield "currency", "a takedown of its items was acknowledged within its current_ms"
        if len(failing := rows[~self._passes(rows).any(axis=0)]):
            changed = np.isin(failing, np.concatenate(self._history.world.change_groups)).all()
            yield (
                "old-values" if changed else "filters",
                f"{len(failing)} items fail the filter, as row {failing[0]}",
            )
        if request.HasField("cap"):
            values, certain = self._cap_values(np.concatenate([self._earlier, rows]))
            if np.bincount(values[0][certain & (values[0] != MISSING)]).max(initial=0) > request.cap.most:
                yield "caps", f"over {request.cap.most} of one {request.cap.attribute}"

    def _owed(self, places: Array) -> Array:
        """Which of these items are eligible, whatever has become of the changes under way."""
        generation, history = self._generation, self._history
        rows = generation.rows[places]
        owed = (generation.owed_from[places] <= self._response.position) & ~self._excluded[rows]
        owed &= self._up[history.takedown_group[rows]] & self._passes(rows).all(axis=0) & self._steady[places]
        if self._response.missing_shards:
            owed &= ~np.isin(generation.shard[places], self._response.missing_shards[:])
        if self._row.seen is not None:
            owed &= ~history.seen(self._row.seen)[rows]
        if self._request.HasField("cap"):
            # Nothing is owed of a value whose places may have gone to items that were changing.
            shown, settled = self._cap_values(np.concatenate([self._earlier, generation.rows[self._places]]))
            full = [
                v
                for v in np.unique(shown[:, ~settled])
                if (shown == v).any(axis=0).sum() >= self._request.cap.most
            ]
            values, certain = self._cap_values(rows)
            owed &= certain & ~np.isin(values[0], full)
        return np.asarray(owed)

    def _exact_list(self) -> Array:
        """Of the owed items and the answer's own. Those win the ties."""
        request, places, generation = self._request, self._places, self._generation
        rivals = np.ones(len(self._best), bool)
        if len(places) == self._count and not request.min_per_vector:
            rivals = self._best > self._best[places].min()
        rivals[places] = False
        others = np.flatnonzero(rivals)
        for judge in reversed(self._conditions):  # Only for speed: `_owed` would drop these too.
            others = others[judge(self._values[0], generation.rows.take(others))]
        field = np.concatenate([places, others[self._owed(others)]])

        def favoured(scores: Array) -> Array:
            own = (scores := scores.astype(float))[..., : len(places)]
            own += 1e-5 * np.abs(own) + 1e-6 * self._sizes.max() * generation.lengths[places] + UNDERFLOW
            return scores

        scores = favoured(self._best[field])
        if request.HasField("cap"):
            values, certain = self._cap_values(np.concatenate([self._earlier, generation.rows[field]]))
            before = len(self._earlier)
            scores = np.concatenate([np.full(before, np.inf), scores])
            listed = capped_list(
                scores, before + self._count, np.where(certain, values[0], MISSING), request.cap.most
            )
            return np.asarray(field[listed[listed >= before][: self._count] - before])
        each = request.min_per_vector
        reserved = favoured(self._exact[np.flatnonzero(self._sizes * each)][:, field])
        boosts = self._exact[np.flatnonzero((self._sizes == 0) * len(request.boosts) * each)][:, field]
        return np.asarray(field[reserved_list(scores, self._count, reserved, each, boosts, len(places))])

    def _reasons(self, place: int) -> Iterator[tuple[int, object, object]]:
        """Those of an explanation in the order of the manual, and whether each may and must apply."""
        request, response, generation = self._request, self._response, self._generation
        yield Explanation.RETURNED, place in self._places, place in self._places
        known = place >= 0 and generation.owed_from[place] <= response.position
        absent = place < 0 or generation.allowed_since[place] > self._row.received
        # The item is looked up apart from the search, and a silent shard is given up only late.
        late = self._row.received - self._row.sent > 0.5 * (request.timeout_ms or 1000) / 1000
        hidden = late or (
            response.partial and (not known or generation.shard[place] in response.missing_shards)
        )
        yield Explanation.UNKNOWN, not known, absent and not hidden
        rows = self._history.world.rows([request.explain_item_id])
        group, passes = self._history.takedown_group[rows[0]], self._passes(rows)
        yield Explanation.TAKEN_DOWN, not self._up[group], self._down[group]
        seen = self._row.seen is not None and self._history.seen(self._row.seen)[rows[0]]
        excluded = seen or self._excluded[rows[0]]
        yield Explanation.EXCLUDED, excluded, excluded
        yield Explanation.FILTERED_OUT, not passes.all(), not (passes.any() or hidden)
        yield Explanation.MISSING_SHARD, hidden, False
        lead = self._best[place] - (response.scores[-1] if len(self._places) == self._count else -np.inf)
        slack = 0.005 * self._sizes.max() * generation.lengths[place] + 2 * self._leeway[place]
        # Reserved items may score lower than one that has no place.
        yield Explanation.OUTSCORED, lead <= slack or request.min_per_vector, False
        yield Explanation.CAPPED, request.HasField("cap") and lead >= -slack, False
        # If the search has missed others too, one that beats the answer's last may be beyond the exact list.
        beats = lead > slack and not (request.HasField("cap") or request.min_per_vector)
        owed = self._owed(np.array([place]))[0]
        yield Explanation.MISSED, beats or place in self._exact_list() or not owed, True

    def _check_rank(self, place: int) -> Findings:
        """It ignores caps and reserved places, and counts the items that the search missed."""
        told, generation, history = self._response.explanation, self._generation, self._history
        lead, slack = self._best - self._best[place], 1e-4 * self._sizes.max() * generation.lengths.max()
        slack += 2 * self._leeway[place]
        rivals = np.flatnonzero((lead >= -slack) | ~self._steady)
        rows = generation.rows[rivals]
        possible = (generation.allowed_since[rivals] <= self._row.received) & ~self._excluded[rows]
        if self._row.seen is not None:
            possible &= ~history.seen(self._row.seen)[rows]
        groups, certain = history.takedown_group[rows], np.isin(rivals, self._places) & self._steady[rivals]
        if told.rank_is == Explanation.ABOUT:
            # A replica may have had any version of the takedown list, and been behind the answer's position.
            passes = self._passes(rows, history.values(fenced(self._row), self._row.received, 0))
            _, never_down = history.taken_down(-np.inf, self._row.received, -np.inf)
            counted = self._owed(rivals) & passes.all(axis=0) & never_down[groups] & ~generation.added[rivals]
            # The count need not have the answer's items, so each is a bound of its own.
            certain = max(certain, counted, key=lambda some: (some & (lead[rivals] > slack)).sum())
            possible &= passes.any(axis=0)
        else:
            certain |= self._owed(rivals) & (told.rank_is == Explanation.COUNTED)
            possible &= self._passes(rows).any(axis=0) & ~self._down[groups]
        least, most = 1 + (certain & (lead[rivals] > slack)).sum(), 1 + (possible & (rivals != place)).sum()
        if not least <= told.rank <= most:
            yield "explanations", f"rank {told.rank} in place of {least} to {most}"

    def _check_explanation(self, tally: Counter[str]) -> Findings:
        told, generation = self._response.explanation, self._generation
        place = generation.place[self._history.world.rows([self._request.explain_item_id])[0]]
        name, true = Explanation.Reason.Name(told.reason), []
        if place >= 0 and not self._steady[place]:
            return
        tally[f"explained as {name}"] += 1
        for reason, may, must in self._reasons(place):
            true += [Explanation.Reason.Name(reason)] * bool(may)
            if must:
                break
        if name not in true:
            yield "explanations", f"{name} in place of {true}: {told.message}"
        if place >= 0 and (told.rank or name == "RETURNED"):
            tally[f"ranked as {Explanation.Precision.Name(told.rank_is)}"] += 1
            yield from self._check_rank(place)
        if name != "RETURNED" and told.HasField("shard") and place >= 0:
            row = generation.rows[place]
            failing = [
                [n for n, judge in enumerate(self._conditions) if not judge(v, np.array([row]))[0]]
                for v in self._values
            ]
            if list(told.failed_conditions) not in failing:
                yield "explanations", f"failed_conditions {told.failed_conditions} in place of {failing}"
        if place >= 0 and told.HasField("shard") and told.shard != generation.shard[place]:
            yield "explanations", f"shard {told.shard} in place of {generation.shard[place]}"
        slack = 0.005 * self._sizes.max() * generation.lengths[place] + 2 * self._leeway[place]
        if told.HasField("score") and (place < 0 or abs(told.score - self._best[place]) > slack):
            yield "explanations", "the score is not this generation's"

    def _check_omissions(self, tally: Counter[str]) -> Findings:
        generation, wanted = self._generation, self._exact_list()
        lacking = np.array(list(set(wanted.tolist()) - set(self._places.tolist())), int)
        what = f"it lacks {len(lacking)} of {len(wanted)}, as rows {generation.rows[lacking[:4]].tolist()}"
        tally["holding added items"] += bool(generation.added[self._places].any())
        tally["of every eligible item"] += len(self._places) < self._count
        if len(self._places) < len(wanted):
            yield "length", what
        if "--mean-recall=0.9" in generation.export["flags"]:
            if len(lacking) > 0.6 * len(wanted) and len(wanted) >= 100:
                tally["under 40% recall with --mean-recall"] += 1
            if self._row.kind == "sample":
                tally.update({"samples under --mean-recall": 1, "items that samples lack": len(lacking)})
            return
        tally["lacking any exact item"] += bool(len(lacking))
        if self._count < 200:
            tally.update({"items of short lists": len(wanted), "items that short lists lack": len(lacking)})
        elif len(lacking):
            whose = "a feed's lists" if self._row.kind == "feed" else "other lists"
            tally[f"of {whose} with a recall from {100 * (len(wanted) - len(lacking)) // len(wanted)}%"] += 1
        if len(lacking) > (0.05 * len(wanted) if self._count >= 200 else 10):
            yield "recall", what
        elif len(lacking) and "--exact" in generation.export["flags"]:
            yield "recall", f"despite --exact, {what}"
        elif len(lacking) and generation.export["dealing"] == "runs":
            yield LEAD, f"despite strict bars, {what}"
        # The search loses an added item a few times in a billion, so any loss has another cause.
        if generation.added[lacking].any():
            yield "additions", f"at position {self._response.position}, {what}"
