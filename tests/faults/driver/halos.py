"""Other scenarios' faults, while the ranks run halos and few collectives."""

from collections.abc import Callable
from functools import partial

from driver import fatal, harmless
from driver.trial import Trial

ORIGINALS = fatal.SCENARIOS | harmless.SCENARIOS
FAULTS = [
    "kill_rank",
    "stop_rank",
    "kill_engine",
    "cut_node",
    "cut_link",
    "drop_large_node",
    "wake_rank_late",
    "wake_node_while_settling",
    "pause_rank_2s",
    "cut_2s",
]


def in_halos(scenario: Callable[[Trial], None], trial: Trial) -> None:
    trial.setup.workload["mix"] = "halos"
    scenario(trial)


def hostile(trial: Trial) -> None:
    trial.setup.profile = "hostile"
    harmless.play("halos", trial)


SCENARIOS: dict[str, Callable[[Trial], None]] = {
    **{f"halo_{name}": partial(in_halos, ORIGINALS[name]) for name in FAULTS},
    "halo_hostile": hostile,
}
