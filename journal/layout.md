# How the sources and the manual are divided

## The problem

At 769a8c3 five folders held 51 to 67 files each, and their listings told nothing of their parts. The tower lay in
`search/`, with which it shares no code. The simulations lay in `rollout/`, and so that folder depended on the roles.

## Sub-folders

| Option | For | Against |
|---|---|---|
| Each sub-folder is a library | The build checks every include between them | The parts of a gateway and of a node include each other: `metrics` needs `admission`, and `intake` needs `metrics`. That takes new interfaces, which is more than a move. It also makes some 25 more test programs to link, three times over. |
| **A sub-folder is a part of its module** | A pure move, with one change to the build | Includes between the parts are not checked |

The rules that matter lie between modules, and the build checks those as before.

## The manual

`rollout.md` mixed a command reference, the protocol and a list of thresholds in 3,300 words. It and the other long pages were
cut at their headings into tasks, concepts and reference, and a tutorial and a page of terms were added.
The guarantees, the limits, the runbook and the search stay at the top of `docs/`, since readers go to them directly, and links to
them from earlier releases keep working.

The list of flags is written from `--help`, and a test fails when it is stale. A second formatter inside the program would
have been sturdier than reading its text, but would ship code that only the manual needs.

## The checker

Exclusions, takedowns and missing shards were each written out three times: for the items that an answer holds, for its
length, and in the exact search. A filter would have been a fourth reason in all three places. They are now one list of rules in
`tools/harness/eligibility.py`. The checker also used to skip any field that it did not know, so it would have passed a gateway that
ignored a new field. It now refuses such a record.
