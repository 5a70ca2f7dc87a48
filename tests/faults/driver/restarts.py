"""Faults that a job with checkpoints, restarts and spare nodes must outlive, or report."""

import re
import signal
import time
from collections.abc import Callable
from functools import partial

from checker import checkpoints
from checker.checkpoints import Life
from driver import processes
from driver.trial import END_SECONDS, START_SECONDS, Trial

# For the silence limit, the ranks' end and a new start, on a machine that may be crowded.
RESUME_SECONDS = 30
GIVING_UP = re.compile("cannot restart|the checkpoint of step .* is lost")
PROCESS_LOSSES = ["kill_rank", "kill_engine", "stop_rank", "stop_engine"]
NODE_LOSSES = ["kill_launcher", "kill_node", "stop_node", "cut"]


class Forecast:
    """A job that is started again and again. A machine is a launcher and all below it."""

    def __init__(self, trial: Trial, spares: int, patience: str = "20s") -> None:
        self.trial, self.random = trial, trial.random
        setup = trial.setup
        if spares:
            trial.use_namespaces()
        setup.program, setup.spare_nodes, setup.max_restarts = "checkpoint-workload", spares, 8
        setup.environment["LANDFALL_STARTUP_TIMEOUT"] = patience
        setup.workload["bytes"] = min(self.random.choice([100, 2**16, 2**20]), 2**26 // setup.ranks)
        trial.create_job()
        self.job = trial.job
        self.machines = dict(enumerate(self.job.launchers))
        self.struck: set[int] = set()  # The launchers that need not see the job's end.
        self.homes: dict[int, int] = {}  # The machine of each process.
        self.attempt = 0
        self.lives: list[Life] = []
        if not self.resumes(START_SECONDS):
            raise RuntimeError(f"the job did not start: {self.last_words()}")

    def histories(self) -> list[Life]:
        return checkpoints.read_lives(self.job.logs)

    def last_words(self) -> str:
        """Why the launchers did not restart, if they said so."""
        lines = (self.job.folder / "output.txt").read_text().splitlines()
        return " ".join(([line for line in lines if GIVING_UP.search(line)] or lines)[-1:])

    def resumes(self, seconds: float = RESUME_SECONDS) -> bool:
        """Waits until a new attempt has restored on all ranks, and then for a random moment."""

        def restored() -> bool:
            attempts = checkpoints.Restarts(self.histories()).attempts
            newest = max(attempts, default=0)
            lives = [life for life in attempts.get(newest, []) if life.events_of("restored")]
            if newest == self.attempt or len(lives) < self.trial.setup.ranks:
                return False
            self.attempt, self.lives = newest, lives
            self.locate_processes()
            return True

        before = self.attempt
        processes.wait_for(lambda: restored() or self.over(), seconds, 0.05)
        time.sleep(self.random.choice([0, self.random.uniform(0, 0.8), 0.3]))
        return self.attempt != before

    def must_resume(self, after: str) -> None:
        if not self.resumes():
            self.trial.violations += checkpoints.judge(checkpoints.load(self.job.logs))
            raise RuntimeError(f"the job did not resume after {after}: {self.last_words()}")

    def over(self) -> bool:
        return all(e.poll() is not None for e in self.job.launchers if e.pid not in self.struck)

    def locate_processes(self) -> None:
        below = ((m, processes.descendants(top.pid)) for m, top in self.machines.items())
        self.homes = {pid: machine for machine, pids in below for pid in pids}

    def any_life(self) -> Life:
        """More often than not on node 0, which has the rendezvous at first, or beside it."""
        size = self.trial.setup.ranks_per_node
        node = self.random.choice([0, 1, self.random.randrange(self.trial.setup.nodes)])
        return self.random.choice([life for life in self.lives if life.rank // size == node])

    def lose(self, kind: str, life: Life) -> Callable[[], None]:
        """Returns what brings the victim back."""
        verb, _, target = kind.partition("_")
        machine = self.homes[life.events[0]["pid"]]
        launcher = self.machines[machine].pid
        below = processes.descendants(launcher)
        self.trial.notes.append(f"{kind} at rank {life.rank}")
        if kind in NODE_LOSSES:
            self.struck.add(launcher)
        if kind == "cut":
            return partial(self.trial.undo, self.trial.cut(kind, [machine]), 0)
        engines = [pid for pid in below if "engine" in processes.read(pid, "comm")]
        victims = processes.Victims(
            {
                "rank": [life.events[0]["pid"]],
                "engine": self.random.sample(engines, min(1, len(engines))),
                "launcher": [launcher],
                "node": [launcher, *below],
            }[target]
        )
        victims.send(signal.SIGKILL if verb == "kill" else signal.SIGSTOP)
        if verb == "stop":
            return partial(victims.send, signal.SIGCONT)
        return partial(self.reboot, machine) if kind in NODE_LOSSES else lambda: None

    def reboot(self, machine: int) -> None:
        """The same command line again, with no memory."""
        self.job.start_node(machine)
        self.machines[machine] = self.job.launchers[-1]

    def finish(self, may_fail: bool = False) -> None:
        (self.job.logs / "finish").touch()
        ended = processes.wait_for(self.over, END_SECONDS + RESUME_SECONDS)
        statuses = [each.poll() for each in self.job.launchers if each.pid not in self.struck]
        processes.kill_descendants()
        run = checkpoints.load(self.job.logs)
        finished = len(run.all_of("end")) >= run.ranks
        trial = self.trial
        trial.violations += checkpoints.judge(run)
        trial.demand(ended, "P8", f"launchers were still there: {statuses}")
        trial.demand(finished or may_fail, "P8", f"the job did not finish: {self.last_words()}")
        right = not any(statuses) if finished else 0 not in statuses
        trial.demand(right, "P8", f"the launchers exited with {statuses}")
        saving = {life.attempt for life in run.lives if ended_in(life, "saving")}
        restoring = {life.attempt for life in run.lives if ended_in(life, "restoring")}
        trial.notes.insert(0, f"{run}, {len(saving)} ended in one, {len(restoring)} in a restore")
        if not finished:
            said = bool(GIVING_UP.search(self.last_words()))
            trial.demand(said, "P8", "nobody said why the job ended")
            trial.notes.append(self.last_words())


def ended_in(life: Life, call: str) -> bool:
    kinds = [event["event"] for event in life.events]
    return [kind for kind in kinds if kind not in ("error", "not_restored")][-1] == call


def lose_processes(trial: Trial) -> None:
    """No spare is needed."""
    forecast = Forecast(trial, spares=0)
    for kind in trial.random.sample(PROCESS_LOSSES, 2):
        forecast.lose(kind, forecast.any_life())
        forecast.must_resume(kind)
    forecast.finish()


def lose_node(kind: str, trial: Trial) -> None:
    """It comes back, with old or no memory, and is needed when the next one is lost."""
    forecast = Forecast(trial, spares=1)
    bring_back = forecast.lose(kind, forecast.any_life())
    forecast.must_resume(kind)
    bring_back()
    time.sleep(trial.random.uniform(0, 2))
    forecast.lose("kill_node", forecast.any_life())
    forecast.must_resume(f"{kind}, its return and kill_node")
    forecast.finish()


def lose_nodes_in_turn(trial: Trial) -> None:
    """The second may hold the first one's other copy, and goes before the next checkpoint."""
    forecast = Forecast(trial, spares=2)
    for kind in trial.random.choices(NODE_LOSSES, k=2):
        forecast.lose(kind, forecast.any_life())
        forecast.must_resume(kind)
    forecast.finish()


def lose_in_restore(trial: Trial) -> None:
    """One of the two faults takes a node, and the other only a rank."""
    forecast = Forecast(trial, spares=1)
    kinds = trial.random.sample(["kill_rank", trial.random.choice(NODE_LOSSES)], 2)
    rank = trial.random.randrange(trial.setup.ranks)
    (forecast.job.logs / f"{rank}.trip").touch()
    forecast.lose(kinds[0], forecast.any_life())

    def tripped() -> list[Life]:
        lives = (life for life in forecast.histories() if life.rank == rank)
        return [life for life in lives if any(e["trips"] for e in life.events_of("restoring"))]

    if not processes.wait_for(lambda: bool(tripped()), RESUME_SECONDS):
        raise RuntimeError(f"no restore began after {kinds[0]}: {forecast.last_words()}")
    victim = tripped()[0]
    processes.wait_for(processes.Victims([victim.events[0]["pid"]]).halted, 1, 0.001)
    forecast.attempt = victim.attempt
    forecast.locate_processes()
    forecast.lose(kinds[1], victim)
    forecast.must_resume(f"{kinds[0]}, and {kinds[1]} in the restore")
    forecast.finish()


def lose_many(trial: Trial) -> None:
    """Most nodes lose their memory at once, and so both copies of something."""
    forecast = Forecast(trial, spares=1, patience="6s")
    processes.wait_for(lambda: any(life.confirmed for life in forecast.histories()), 30)
    firsts = [life for life in forecast.lives if life.rank % trial.setup.ranks_per_node == 0]
    victims = trial.random.sample(firsts, trial.random.randint(2, len(firsts) - 1))
    returns = [forecast.lose("kill_node", life) for life in victims]
    time.sleep(trial.random.uniform(0.3, 1))
    for bring_back in returns:
        bring_back()
    forecast.resumes()
    forecast.finish(may_fail=True)


def split(trial: Trial) -> None:
    """With as many spares as are allowed, and a cut through the middle that heals."""
    trial.setup.nodes = 3
    forecast = Forecast(trial, spares=2)
    side = trial.random.sample(range(1, 5), 2) if trial.random.random() < 0.5 else [0, 3]
    if min(side) > 2:
        side[0] = 1
    cut = trial.cut(trial.random.choice(["cut", "cut_one_way"]), side)
    forecast.resumes(trial.random.uniform(5, 9))
    trial.undo(cut, 5)
    time.sleep(3)
    forecast.struck = {forecast.machines[machine].pid for machine in side}
    forecast.finish()


SCENARIOS: dict[str, Callable[[Trial], None]] = {
    "resume_processes": lose_processes,
    **{f"resume_{kind}": partial(lose_node, kind) for kind in NODE_LOSSES},
    "resume_twice": lose_nodes_in_turn,
    "resume_in_restore": lose_in_restore,
    "resume_split": split,
    "resume_impossible": lose_many,
}
