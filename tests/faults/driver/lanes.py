"""A lane stalls, perhaps between its check and its copy, while ranks take their buffers back."""

import time
from collections.abc import Callable
from functools import partial

from checker.faults import Fault
from driver import midway, processes
from driver.trial import Trial

STALLING_SECONDS = 4
LANES = ["lane-0", "lane-1"]


def use_lanes(trial: Trial, mix: str) -> None:
    trial.setup.nodes, trial.setup.driver, trial.setup.profile = 3, "lanes", "jitter"
    trial.setup.environment["LANDFALL_LANES"] = str(len(LANES))
    trial.setup.workload["mix"] = mix
    trial.node = trial.setup.seed % 3


def pause_lanes(mix: str, trial: Trial) -> None:
    """Each stall outlasts some steps' commits, mismatches or withdrawals. None allows an error."""
    use_lanes(trial, mix)
    trial.start()
    until = time.monotonic() + STALLING_SECONDS
    while time.monotonic() < until:
        engine = trial.job.engines[trial.random.randrange(trial.setup.nodes)]
        with processes.Stall(engine, trial.random.choice(LANES)) as stall:
            stall.hold(trial.random.uniform(0.001, 0.03))
        time.sleep(trial.random.uniform(0, 0.005))
    trial.finish_in_order()


def wake_lane(trial: Trial) -> None:
    """The lane goes on after a crash elsewhere, when its ranks may have had their error."""
    use_lanes(trial, "alltoall")
    trial.setup.workload["linger"] = 2
    trial.start()
    fault = Fault("stop_lane", time.time(), nodes=[trial.node])
    trial.faults.append(fault)
    with processes.Stall(trial.job.engines[trial.node], trial.random.choice(LANES)) as stall:
        fault.done = time.time()
        trial.hit("kill_rank", trial.other_node())
        stall.hold(trial.random.uniform(0.8, 1.8))
    fault.until = time.time()
    trial.finish()


SCENARIOS: dict[str, Callable[[Trial], None]] = {
    "pause_lanes": partial(midway.in_bulk, partial(pause_lanes, "all")),
    "pause_lanes_withdraw": partial(midway.in_bulk, partial(pause_lanes, "withdraw")),
    "wake_lane": partial(midway.in_bulk, wake_lane),
}
