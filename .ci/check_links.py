"""Checks each relative link and anchor in Markdown, and each page of docs/ that code names."""

import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

ROOT = Path(__file__).resolve().parents[1]
FENCED_CODE = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
INLINE_CODE = re.compile(r"`[^`\n]*`")
LINK = re.compile(r"\]\(([^)\s]+)")
HEADING = re.compile(r"^#+ +(.*)", re.MULTILINE)
PAGE_IN_CODE = r"\bdocs/[a-z/-]+\.(md|yaml)(#[a-z0-9-]+)?"


def git(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], cwd=ROOT, text=True).splitlines()


def prose(page: Path) -> str:
    return FENCED_CODE.sub("", page.read_text(encoding="utf-8"))


@cache
def anchors(page: Path) -> set[str]:
    """The anchors that GitHub gives to a page's headings."""
    headings = HEADING.findall(prose(page))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def resolves(link: str, page: Path) -> bool:
    url = urlsplit(link)
    if url.scheme:
        return True
    target = page.parent / unquote(url.path) if url.path else page
    if not target.exists():
        return False
    return not url.fragment or target.suffix != ".md" or url.fragment in anchors(target)


def broken() -> Iterator[str]:
    for name in git("ls-files", "*.md"):
        for link in LINK.findall(INLINE_CODE.sub("", prose(ROOT / name))):
            if not resolves(link, ROOT / name):
                yield f"{name}: {link}"
    for line in git("grep", "-IoE", PAGE_IN_CODE, "--", ":!*.md"):
        name, link = line.split(":", 1)
        if not resolves(link, ROOT / "README.md"):
            yield f"{name}: {link}"


if __name__ == "__main__":
    if found := list(broken()):
        sys.exit("\n".join(["These links lead nowhere:", *found]))
