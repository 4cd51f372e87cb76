#!/usr/bin/env python3
"""Copies this tree, changes the copy as the next release might, and prints its `allot`.

The copy has a new level, with a new message, a new stored field and a new option for tasks. Its
edits go by the names of records and calls, so they outlast changes to the lines around them.
"""

import argparse
import re
import shutil
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
NOT_SOURCES = shutil.ignore_patterns(".git", "out", "target", "node_modules", ".*_cache")
NULLABLE = "org.jspecify.annotations.Nullable"


@dataclass(frozen=True)
class Source:
    path: Path

    def find(self, pattern: str) -> re.Match[str]:
        found = re.search(pattern, self.path.read_text())
        if not found:
            raise SystemExit(f"{self.path.name} no longer has /{pattern}/; update {__file__}")
        return found

    def replace(self, pattern: str, template: str) -> None:
        found = self.find(pattern)
        self._splice(found.start(), found.end(), found.expand(template))

    def append(self, opening: str, item: str) -> None:
        """Adds to the list in the parentheses that `opening` ends by opening."""
        end = self._closing(opening)
        self._splice(end, end, f", {item}")

    def add_component(self, name: str, level: int) -> None:
        """Adds a text to the file's record. Those who make one as before leave it null."""
        record = self.path.stem
        header = self.find(rf"record {record}\(")
        end = self._closing(header.re.pattern)
        old = re.sub(r"@Since\(\d+\)", "", header.string[header.end() : end])
        names = re.findall(r"(\w+)\s*(?:,(?![^<]*>)|$)", old)
        body = header.string.index("{", end) + 1
        self._splice(body, body, f"\npublic {record}({old}) {{ this({', '.join(names)}, null); }}")
        self._splice(end, end, f", @dev.allot.api.Since({level}) @Nullable String {name}")
        if NULLABLE not in header.string:
            self.replace(r"(?m)^package .*;", rf"\g<0>\nimport {NULLABLE};")

    def _closing(self, opening: str) -> int:
        found = self.find(opening)
        depth = 1
        for at in range(found.end(), len(found.string)):
            depth += {"(": 1, ")": -1}.get(found.string[at], 0)
            if depth == 0:
                return at
        raise SystemExit(f"{self.path.name} never closes /{opening}/")

    def _splice(self, start: int, end: int, text: str) -> None:
        whole = self.path.read_text()
        self.path.write_text(whole[:start] + text + whole[end:])


def java(tree: Path, name: str) -> Source:
    (path,) = tree.glob(f"allot-*/src/main/java/**/{name}.java")
    return Source(path)


def open_level(tree: Path) -> int:
    release = java(tree, "Release")
    level = int(release.find(r"HIGHEST_LEVEL = (\d+)")[1]) + 1
    release.replace(r"HIGHEST_LEVEL = \d+", f"HIGHEST_LEVEL = {level}")
    release.replace(r"LOWEST_LEVEL = \d+", f"LOWEST_LEVEL = {level - 1}")
    own_version = r"(<artifactId>allot</artifactId>\s*<version>)([^<]+)"
    version = Source(tree / "pom.xml").find(own_version)[2]
    for pom in [tree / "pom.xml", *tree.glob("allot-*/pom.xml")]:
        Source(pom).replace(own_version, r"\1\2-next")
    unreleased = f"\n## Unreleased\n\nLevel {level}.\n\n## {version}"
    Source(tree / "CHANGELOG.md").replace(r"\n## .*", unreleased)
    return level


def add_message(tree: Path, level: int) -> None:
    """Neighbours wave, and log it."""
    wave = f"@dev.allot.api.Since({level}) record Wave() implements ClockMessage {{}}"
    java(tree, "ClockMessage").replace(r"\}\s*$", f"{wave}\n}}\n")
    clock = java(tree, "PoolClock")
    heard = 'case ClockMessage.Wave _ -> context.trace().log(from + " waves");'
    clock.replace(r"switch \(message\) \{", rf"\g<0>\n{heard}")
    send = "context.send(neighbour.address(), neighbour.id(), new ClockMessage.Wave());"
    clock.replace(
        r"context\.send\(\s*neighbour", rf"if (known.level() >= {level}) {{ {send} }}\n\g<0>"
    )


def add_stored_field(tree: Path, level: int) -> None:
    """Each decree, which voters store, names the release that drafted it."""
    java(tree, "Decree").add_component("draftedBy", level)
    name = f"base.level() >= {level} ? dev.allot.env.Release.OWN.name() : null"
    java(tree, "ViewDraft").append(r"decree =\s*new Decree\(", name)


def add_option(tree: Path, level: int) -> None:
    """A task's `greeting` reaches its command as ALLOT_GREETING."""
    java(tree, "TaskRequest").add_component("greeting", level)
    process = java(tree, "ProcessSpec")
    process.append(r"of\(TaskRequest task\) \{\s*return new ProcessSpec\(", "task.greeting()")
    process.add_component("greeting", level)
    process.replace(r"void copyTo\([^)]*\) \{", r"\g<0>\nrequest.greeting(greeting);")
    digested = 'putIfSet("greeting", task.process().greeting());'
    java(tree, "TaskDigest").replace(r"void putLaterFields\([^)]*\) \{", rf"\g<0>\n{digested}")
    greeting = "launch.process().greeting()"
    passed = f'if ({greeting} != null) {{ environment.put("ALLOT_GREETING", {greeting}); }}'
    java(tree, "Command").replace(r'environment\.put\("ALLOT_TASK_ID"', rf"{passed}\n\g<0>")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="an empty or new one, outside this tree")
    tree: Path = parser.parse_args().folder.resolve()
    if tree.is_relative_to(ROOT) or (tree.exists() and any(tree.iterdir())):
        parser.error(f"{tree} must be empty, and outside {ROOT}")
    shutil.copytree(ROOT, tree, ignore=NOT_SOURCES, dirs_exist_ok=True)
    level = open_level(tree)
    for change in (add_message, add_stored_field, add_option):
        change(tree, level)
    print(tree / "allot")


if __name__ == "__main__":
    main()
