"""A restore gives an array no other values than were saved."""

import re

from harness import BIN, SKIPPED, LaunchTest, main


class FormsTest(LaunchTest):
    def check(self, program, refused, restored):
        text = self.succeeds(self.launch("", BIN / program))
        self.assertEqual(re.findall(r"(\w+) is refused", text), refused.split(), text)
        self.assertEqual(re.findall(r"(\w+) is restored", text), restored.split(), text)
        return text


class Types(FormsTest):
    def test_other_numbers_are_refused(self):
        text = self.check("typed_rank", "single counts", "pairs triples bytes")
        self.assertIn("passes 32-bit floats as array 1 of 1, but saved 64-bit floats", text)


class Shapes(FormsTest):
    def test_only_joined_or_split_dimensions_pass(self):
        self.check("shaped_rank", "turned single counts", "flat layered bytes")

    def test_wide_kinds_of_one_size_are_told_apart(self):
        if self.launch("", BIN / "wide_rank").finish() == SKIPPED:
            self.skipTest("the compiler lacks these kinds")
        self.check("wide_rank", "quadruple counts", "pair")


if __name__ == "__main__":
    main()
