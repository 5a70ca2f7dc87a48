#!/usr/bin/env python3
"""Injects faults into real jobs, and judges their histories against Landfall's promises."""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path

from checker import checkpoints, judge
from checker.faults import read_faults
from driver import campaign, network, processes
from driver.job import DRIVERS
from driver.soak import soak
from driver.trial import Skip, Trial

SKIPPED = 77


def check(options: argparse.Namespace) -> int:
    summary: object
    if any(options.folder.rglob("*.life")):
        summary = restarts = checkpoints.load(options.folder, options.skew)
        violations = checkpoints.judge(restarts)
    else:
        faults = read_faults(options.faults) if options.faults else []
        run = judge.load(options.folder, faults, options.skew)
        summary, violations = judge.summarize(run), judge.judge(run)
    print(summary, *judge.digest(violations), sep="\n")
    print(f"{len(violations)} violations")
    return 1 if violations else 0


def perform(name: str, scenario: Callable[[Trial], None], options: argparse.Namespace) -> int:
    """Keeps the histories only if something is wrong with them."""
    folder = Path(tempfile.mkdtemp(prefix=f"landfall-{name}-{options.seed}-"))
    trial = Trial(options.seed, options.programs.resolve(), folder, options.sandboxed)
    if options.size:
        trial.enlarge(*options.size)
    if options.mix:
        trial.overrides["mix"] = options.mix
    trial.forced_driver = options.driver
    processes.adopt_orphans()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    skipped = ""
    try:
        scenario(trial)
    except Skip as reason:
        skipped = str(reason)
        trial.demand(os.environ.get("CI") != "true", "test", "CI must run every scenario")
    except (RuntimeError, ValueError) as error:
        trial.demand(False, "P7", str(error))
    finally:
        processes.kill_descendants()

    setup, summary, violations = trial.setup, trial.summary, judge.digest(trial.violations)
    place = f"{setup.nodes}x{setup.ranks_per_node} {setup.profile}, driver {setup.driver}"
    outcome = "FAILED" if violations else "skipped" if skipped else "ok"
    details = "; ".join(str(part) for part in (summary, skipped, *trial.notes) if part)
    lines = [f"{outcome} {name} seed {options.seed} ({place}): {details}", *violations]
    if violations or options.keep:
        lines.append(f"histories and output: {folder}")
    else:
        shutil.rmtree(folder)
    result = {"scenario": name, "violations": violations, "report": "\n  ".join(lines)}
    totals = {"summary": summary and asdict(summary), "skipped": skipped}
    print(json.dumps(result | totals) if options.json else result["report"])
    return 1 if violations else SKIPPED if skipped else 0


def run_scenario(options: argparse.Namespace) -> int:
    if not options.sandboxed and not network.sandbox_refusal():
        command = [*network.SANDBOX, sys.executable, *sys.argv, "--sandboxed"]
        os.execvp(command[0], command)
    if options.sandboxed:
        network.raise_loopback()
    return perform(options.scenario, campaign.ALL[options.scenario], options)


def run_soak(options: argparse.Namespace) -> int:
    def scenario(trial: Trial) -> None:
        trial.setup.profile, trial.setup.heap = options.network, "16M"
        trial.setup.workload |= {"seconds": options.seconds, "block": options.block}
        trial.setup.workload |= {"steps": options.steps} if options.steps else {}
        soak(trial)

    return perform("soak", scenario, options)


def run_campaign(options: argparse.Namespace) -> int:
    programs = ["--programs", str(options.programs)]
    programs += ["--mix", options.mix] if options.mix else []
    programs += ["--driver", options.driver] if options.driver else []
    small = campaign.schedule(options.rounds, options.seed, options.only)
    results = campaign.run_all(small, options.jobs, programs)
    names = [name for name in campaign.AT_SCALE if name in (options.only or campaign.AT_SCALE)]
    large = [(name, options.seed + campaign.AT_SCALE.index(name)) for name in names]
    if options.large != "none":
        results += campaign.run_all(large, 1, [*programs, "--size", options.large])
    if options.results:
        results = campaign.append_results(options.results, results)
    return 0 if campaign.report(results) else 1


def list_scenarios(options: argparse.Namespace) -> int:
    print(*(campaign.ALL if options.all else campaign.SCENARIOS), sep="\n")
    return 0


def size(text: str) -> tuple[int, int]:
    nodes, ranks_per_node = text.split("x")
    return int(nodes), int(ranks_per_node)


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def command(name: str, action: Callable[..., int], text: str) -> argparse.ArgumentParser:
        child = commands.add_parser(name, help=text, description=text)
        child.set_defaults(action=action)
        return child

    listing = command("list", list_scenarios, "name the scenarios that CTest runs")
    listing.add_argument("--all", action="store_true", help="also those that run only by name")
    judging = command("check", check, "judge histories that were recorded elsewhere")
    judging.add_argument("folder", type=Path, help="holds the histories, at any depth")
    judging.add_argument("--faults", type=Path, help="lines of JSON: see docs/testing.md")
    judging.add_argument("--skew", type=float, default=0.1, help="seconds that clocks may differ")

    one = command("run", run_scenario, "run and judge one scenario")
    one.add_argument("scenario", choices=campaign.ALL, metavar="SCENARIO")
    one.add_argument("--size", type=size, help="such as 64x16; otherwise the seed picks one")

    long = command("soak", run_soak, "run without faults, and watch memory and descriptors")
    long.add_argument("--size", type=size, default="2x2", help="nodes x ranks per node")
    long.add_argument("--network", default="jitter", help="the network profile")
    long.add_argument("--seconds", type=float, default=600, help="the longest time to run")
    long.add_argument("--steps", type=int, help="finish after this many")
    long.add_argument("--block", default="0", help="the largest block, such as 1k")

    many = command("campaign", run_campaign, "run every scenario with many seeds")
    many.add_argument("--rounds", type=int, default=10, help="seeds for each fault")
    many.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2))
    many.add_argument("--large", default="64x16", help="the size of the large runs, or none")
    many.add_argument("--only", nargs="+", default=[], choices=campaign.ALL, metavar="NAME")
    many.add_argument("--results", type=Path, help="add to this file, and total all that it holds")

    for child in (one, long, many):
        child.add_argument("--programs", type=Path, default=Path("build/bin"))
        child.add_argument("--seed", type=int, default=1)
        child.add_argument("--mix", help="other calls than the usual: see fault-workload --help")
        child.add_argument(
            "--driver",
            choices=DRIVERS,
            default=os.environ.get("LANDFALL_DRIVER"),
            help="who moves the blocks; otherwise LANDFALL_DRIVER or the seed says",
        )
    for child in (one, long):
        child.add_argument("--keep", action="store_true", help="keep the histories of a good run")
        child.add_argument("--json", action="store_true", help="print the result as JSON")
        child.add_argument("--sandboxed", action="store_true", help=argparse.SUPPRESS)
    return parser


def main() -> int:
    options = make_parser().parse_args()
    try:
        return int(options.action(options))
    except (OSError, ValueError) as error:
        sys.exit(f"{sys.argv[0]}: {error}")


if __name__ == "__main__":
    sys.exit(main())
