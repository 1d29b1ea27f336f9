"""What a feed asks of a sustained run besides latency: no kind of request shed, and uploads served soon."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from harness.export import Export
from harness.feed.users import KINDS, MOST_LISTED
from harness.item_log import NEVER, position_of
from harness.record import read_details, read_events
from harness.timeline import Timeline

MOST_REFUSED = 0.001
LONGEST_DELAY_S = 10  # of 99% of uploads


@dataclass
class FeedFigures:
    refused: dict[str, float]  # the share of each kind's requests
    delays_s: np.ndarray  # of each upload

    @staticmethod
    def of(record: Path, plan: np.ndarray, timeline: Timeline) -> "FeedFigures":
        events, details = read_events(record), read_details(record)
        kinds = {kind: plan["kind"] == kind for kind in KINDS}
        kinds |= {"new users": plan["views"] == 0, "Bloom filters": plan["seen"] > MOST_LISTED}
        sent = np.bincount(details["request"], minlength=len(plan))
        refused = np.bincount(details["request"][events["code"] != 0], minlength=len(plan))
        shares = {kind: float(refused[own].sum() / max(1, sent[own].sum())) for kind, own in kinds.items()}
        return FeedFigures(shares, upload_delays(events, details["position"], timeline))

    @property
    def met(self) -> bool:
        late = np.count_nonzero(self.delays_s > LONGEST_DELAY_S)
        return max(self.refused.values()) <= MOST_REFUSED and bool(late <= 0.01 * len(self.delays_s))

    def __str__(self) -> str:
        text = "refused: " + ", ".join(f"{kind} {share:.2%}" for kind, share in self.refused.items())
        if len(self.delays_s):
            median, p99, worst = np.percentile(self.delays_s, (50, 99, 100), method="higher")
            text += (
                f"\n{len(self.delays_s):,} uploads served in {median:.2f} s, p99 {p99:.2f}, worst {worst:.2f}"
            )
        return text


def upload_delays(events: np.ndarray, positions: np.ndarray, timeline: Timeline) -> np.ndarray:
    """From when an upload was due until no answer's position lacked it any more, or infinity.

    The checker holds answers to their positions. The uploads of the load's last seconds are left out.
    """
    count = max((each.ids[-1] for each in timeline.additions), default=0)
    due_ns, owed_at = np.full(count, NEVER), dict[str, np.ndarray]()
    for each in timeline.additions:
        rows, own = np.array(each.ids) - 1, owed_at.setdefault(each.training_run, np.full(count, NEVER))
        due_ns[rows] = np.minimum(due_ns[rows], each.started_ns)
        own[rows] = np.minimum(own[rows], position_of(each))
    answered = np.flatnonzero(events["code"] == 0)
    answered = answered[np.argsort(events["received_ns"][answered])]
    covered = np.zeros(len(answered), np.int64)  # how many of the first uploads
    for publication in timeline.publications:
        if (run := Export(Path(publication.export)).training_run) in owed_at:
            its = events["generation"][answered] == publication.generation
            reached = positions[answered[its]].astype(np.int64)
            covered[its] = np.maximum.accumulate(owed_at[run]).searchsorted(reached, "right")
    first_ns, last_ns = events["sent_ns"].min(), events["sent_ns"].max() - LONGEST_DELAY_S * 10**9
    rows = np.flatnonzero((due_ns >= first_ns) & (due_ns <= last_ns))
    from_then_on = np.minimum.accumulate(covered[::-1])[::-1]
    served_s = np.append((events["received_ns"][answered] - first_ns) / 1e9, np.inf)
    return np.asarray(
        served_s[np.searchsorted(from_then_on, rows, "right")] - (due_ns[rows] - first_ns) / 1e9
    )
