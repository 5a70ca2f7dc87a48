#!/usr/bin/env python3
"""Sizes the test that replaces an add_known_bug test whose schedules have shifted.

The limits come from a simulator from before the shift, never from the change that is judged. The
range grows until they hold by chance 997 times in 1,000, and catch every rate that the old test
caught 19 times in 20. See journal/directed-schedules.md.
"""

import argparse
import re
import subprocess
from itertools import count
from math import exp, lgamma, log

FALSE_ALARMS = 0.003
MISSES = 0.05


def chance_of_at_most(most: int, seeds: int, rate: float) -> float:
    return sum(exp(lgamma(seeds + 1) - lgamma(k + 1) - lgamma(seeds - k + 1) + k * log(rate)
                   + (seeds - k) * log(1 - rate)) for k in range(min(most, seeds) + 1))


def caught_rate(most: int, seeds: int) -> float:
    low, high = 0.0, 1.0
    for _ in range(30):
        rate = (low + high) / 2
        low, high = (rate, high) if chance_of_at_most(most, seeds, rate) > MISSES else (low, rate)
    return high


def limit(seen: int, seeds: int) -> int:
    rate = (seen + 0.5) / (seeds + 1)
    return next(most for most in count(seen)
                if chance_of_at_most(most, seeds, rate) >= 1 - FALSE_ALARMS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("simulate", help="from before the shift")
    parser.add_argument("suite")
    for name in ("first", "count", "most"):
        parser.add_argument(name, type=int, help="of the old test")
    parser.add_argument("known", help="its pattern")
    parser.add_argument("options", nargs=argparse.REMAINDER, help="of the simulator")
    old = parser.parse_args()
    violations: list[str] = []
    for seeds in count(old.count, old.count):
        command = [old.simulate, old.suite, "--first", str(old.first + seeds - old.count),
                   "--count", str(old.count), "--stop-after", str(old.count), *old.options]
        output = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
        violations += re.findall("^VIOLATION (.*)", output, re.MULTILINE)
        others = [text for text in violations if not re.match(old.known, text)]
        known = len(violations) - len(others)
        most, most_others = limit(known, seeds), limit(len(others), seeds)
        if (caught_rate(most, seeds) <= caught_rate(old.most, old.count)
                and caught_rate(most_others, seeds) <= caught_rate(0, old.count)):
            break
        if seeds >= 100 * old.count:
            raise SystemExit(f"Of {seeds}, {known} and {len(others)} fail: the old test was lucky.")
    print(*others, sep="\n")
    print(f"Of {seeds} seeds, {known} show the bug and {len(others)} fail otherwise. "
          f"Caught: {caught_rate(most, seeds):.2%} and {caught_rate(most_others, seeds):.2%}, "
          f"before {caught_rate(old.most, old.count):.2%} and {caught_rate(0, old.count):.2%}.")
    print(f"Allow {most}, and {most_others if others else 0} of the other kinds above.")


if __name__ == "__main__":
    main()
