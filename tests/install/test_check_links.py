#!/usr/bin/env python3
"""That check_links.py finds each kind of broken link, and no other."""
import tempfile
import unittest
from pathlib import Path

from check_links import broken_links

PAGE = """# Title
## `--port`, and P4.
## Limits
## Limits
```sh
# comment
table[0](argument)
```
`table[0](argument)`
"""
SOUND = ["docs/page.md", "docs", "docs/page.md#--port-and-p4", "docs/page.md#limits-1", "#top"]
BROKEN = ["docs/gone.md", "docs/page.md#gone", "docs/page.md#comment", "docs/page.md#limits-2",
          "#title", "../outside.md"]


class Links(unittest.TestCase):
    def test_only_the_broken_are_found(self):
        with tempfile.TemporaryDirectory() as folder:
            root = Path(folder).resolve() / "manual"
            (root / "docs").mkdir(parents=True)
            (root / "../outside.md").touch()
            (root / "CHANGELOG.md").touch()
            (root / "docs/page.md").write_text(PAGE)
            (root / "README.md").write_text(
                "# Top\n" + "".join(f"[`a` link]({link})\n" for link in SOUND + BROKEN))
            self.assertEqual(list(broken_links(root)), [f"README.md: {link}" for link in BROKEN])


if __name__ == "__main__":
    unittest.main()
