"""Scenarios on two cards, of which one node's first fails. That alone is no fault."""

import time
from collections.abc import Callable
from functools import partial

from driver import network
from driver.trial import Trial

# What the switch drops of that card's packets.
TROUBLES = {"dead": "", "lossy": "numgen random mod 2 == 0", "narrow": "ip length > 1000"}
# Longer than any silence that a job outlives.
TROUBLE_SECONDS = 6


def start_with_trouble(trouble: str, trial: Trial) -> None:
    trial.use_namespaces()
    trial.setup.cards, trial.setup.split_trains = 2, True
    trial.start()
    network.spoil_first_card(trial.node, TROUBLES[trouble])


def bad_card(trouble: str, trial: Trial) -> None:
    start_with_trouble(trouble, trial)
    time.sleep(TROUBLE_SECONDS)
    trial.finish_in_order()


def beside_dead_card(kind: str, trial: Trial) -> None:
    start_with_trouble("dead", trial)
    time.sleep(trial.random.uniform(0, 1))
    trial.hit(kind, trial.random.choice([trial.node, trial.other_node()]))
    trial.finish()


SCENARIOS: dict[str, Callable[[Trial], None]] = {
    **{f"{trouble}_card": partial(bad_card, trouble) for trouble in TROUBLES},
    **{
        f"{kind}_beside_dead_card": partial(beside_dead_card, kind)
        for kind in ("kill_rank", "stop_rank")
    },
}
