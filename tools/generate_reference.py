#!/usr/bin/env python3
"""Write docs/reference/flags.md from the program's own --help."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator

from harness.program import ROOT, genpin

PAGE = ROOT / "docs/reference/flags.md"
HEAD = """# Flags

<!-- Written by tools/generate_reference.py. Change the help texts in src/commands/cli/, and run it. -->

Flags that several commands take are listed once, at the end.
"""
TEXT_COLUMN = 30  # Where --help puts the descriptions.
IN_A_GROUP = " " * 12  # Such flags are indented by two more.


def entries(text: str, start: str) -> Iterator[tuple[str, str]]:
    """The names and the descriptions of the entries whose first line matches `start`."""
    for first, more in re.findall(rf"^({start}.*)((?:\n {{{TEXT_COLUMN}}}.*)*)", text, re.MULTILINE):
        only_a_name = first.endswith(" ") or "Excludes:" in first
        split = len(first) if only_a_name else TEXT_COLUMN + 2 * first.startswith(IN_A_GROUP)
        split = max(split, first.find("REQUIRED") + len("REQUIRED"))  # An argument's name may overrun.
        yield first[:split].strip(), " ".join((first[split:] + more).split())


def row(name: str, description: str) -> str:
    notes = [" (required)"] * ("REQUIRED" in name)
    notes += [f" (default {value})" for value in re.findall(r"(?<! in) \[(\S+)\]", name)]
    notes += [f" ({choices.replace(',', ' or ')})" for choices in re.findall(r"\{(\S+)\}", name)]
    return f"- `{name.split()[0]}`: {description}{''.join(notes)}\n"


def commands(*words: str) -> Iterator[tuple[str, list[str]]]:
    text = genpin(*words, "--help").stdout
    if below := list(entries(text.partition("SUBCOMMANDS:")[2], "  [a-z]")):
        for name, _ in below:
            yield from commands(*words, name)
    else:
        yield " ".join(words), [row(*entry) for entry in entries(text, "(?: {10,12}--|  [a-z])")]


def heading(takers: tuple[str, ...], everything: Iterable[str]) -> str:
    """Names the commands, with `items` standing for all of `items add`, `items set` and so on."""
    divided = {command.split()[0] for command in everything if command not in takers}
    names = [command if command.split()[0] in divided else command.split()[0] for command in takers]
    return ", ".join(f"`{name}`" for name in dict.fromkeys(names))


def page() -> str:
    flags = dict(commands())
    takers = defaultdict(list)
    for command, rows in flags.items():
        for line in rows:
            takers[line].append(command)
    sections: dict[tuple[str, ...], str] = defaultdict(str)
    for line, names in takers.items():
        sections[tuple(names)] += line
    own = [f"\n## `{names[0]}`\n\n{text}" for names, text in sections.items() if len(names) == 1]
    shared = [f"\nFor {heading(names, flags)}:\n\n{text}" for names, text in sections.items() if names[1:]]
    return "".join([HEAD, *own, "\n## Shared flags\n", *shared])


if __name__ == "__main__":
    PAGE.write_text(page())
