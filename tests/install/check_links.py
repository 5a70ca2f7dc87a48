#!/usr/bin/env python3
"""Checks that each link and anchor of the manual leads somewhere. Usage: check_links.py FOLDER"""
import collections
import re
import sys
from pathlib import Path


def prose(page):
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text())


def anchors(page):
    """The names that GitHub gives to a page's headings."""
    seen = collections.Counter()
    for heading in re.findall(r"(?m)^#+ (.*)", prose(page)):
        name = re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
        yield f"{name}-{seen[name]}" if seen[name] else name
        seen[name] += 1


def broken_links(root):
    for page in [root / "README.md", root / "CHANGELOG.md", *sorted(root.glob("docs/*.md"))]:
        for link in re.findall(r"\]\(([^)]*)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
            if "://" in link:
                continue
            path, _, anchor = link.partition("#")
            target = (page.parent / path).resolve() if path else page
            if not (target.exists() and target.is_relative_to(root)
                    and (not anchor or anchor in anchors(target))):
                yield f"{page.relative_to(root)}: {link}"


if __name__ == "__main__":
    broken = list(broken_links(Path(sys.argv[1]).resolve()))
    if broken:
        sys.exit("These links lead nowhere:\n" + "\n".join(broken))
