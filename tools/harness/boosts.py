"""What a request's boosts add to the items' scores, by the values that its response may have gone by."""

import numpy as np

from harness.eligibility import Rule, condition_rule, in_force_for
from harness.record import Boost, Exchange
from harness.reference import Reference

_LARGEST = 1e37  # of one boost
_TOLERANCE = 1e-5  # of the boosts' sizes


class Boosting:
    """An item whose boost is changing is not owed. If it is in the answer, its score tells which it had."""

    def __init__(self, reference: Reference, exchange: Exchange) -> None:
        self._reference, self._boosts = reference, exchange.request.boosts
        self._moments = in_force_for(reference, exchange)
        self._held, self._held_boosts = np.zeros(0, int), np.zeros(0)

    def settle(self, rows: np.ndarray, shown: np.ndarray) -> None:
        """Takes for each of the answer's rows the boost that is nearest to the one that it has `shown`."""
        versions = self.versions(rows)
        nearest = versions[np.abs(versions - shown).argmin(0), np.arange(len(rows))]
        order = np.argsort(rows)
        self._held, self._held_boosts = rows[order], nearest[order]

    def added(self, rows: np.ndarray) -> np.ndarray:
        boosts = self._terms(rows, self._moments[0]).sum(0)
        held = np.isin(rows, self._held)
        boosts[held] = self._held_boosts[np.searchsorted(self._held, rows[held])]
        return np.asarray(boosts)

    def versions(self, rows: np.ndarray) -> np.ndarray:
        """As [moments, rows]."""
        return np.array([self._terms(rows, moment).sum(0) for moment in self._moments])

    def slack(self, rows: np.ndarray) -> np.ndarray:
        """How much further a score may be off."""
        sizes = [np.abs(self._terms(rows, moment)).sum(0) for moment in self._moments]
        return np.asarray(_TOLERANCE * np.max(sizes, axis=0))

    def rules(self) -> list[Rule]:
        def changing(rows: np.ndarray) -> np.ndarray:
            return np.asarray(np.ptp(self.versions(rows), axis=0) > 0)

        if not self._boosts or len(self._moments) == 1:
            return []
        return [Rule("eligibility", "", lambda rows: np.zeros(len(rows), bool), changing)]

    def _terms(self, rows: np.ndarray, moment: int) -> np.ndarray:
        terms = [self._term(boost, rows, range(moment, moment + 1)) for boost in self._boosts]
        return np.reshape(terms, (len(terms), len(rows)))

    def _term(self, boost: Boost, rows: np.ndarray, moment: range) -> np.ndarray:
        attributes, factors = self._reference.attributes, np.ones(len(rows))
        if boost.attribute:
            factors = attributes[boost.attribute].numbers(rows, moment[0])
        if boost.half_life:
            factors = 0.5 ** (np.abs(factors - boost.origin) / boost.half_life)
        for condition in boost.when:
            factors[condition_rule(condition, attributes, moment).bars(rows)] = np.nan
        return np.asarray(np.nan_to_num(boost.weight * factors).clip(-_LARGEST, _LARGEST))
