"""A long run without faults, in which memory and descriptors must not grow."""

import os
import re
import time
from collections import Counter, defaultdict
from statistics import median_low

from driver import processes
from driver.trial import Trial

# What an allocator may still take after the warm-up, in KiB. Descriptors get no allowance.
ALLOWANCE = {"RssAnon": 2048, "VmSize": 2048, "private area": 1024, "descriptors": 0}
HEAP_MAPPING = re.compile(r"^(\w+)-(\w+) (\S+) (\w+) \S+ (\d+) +/memfd:landfall-heap", re.M)

Sample = dict[str, int]


def covered(parts: set[tuple[str, int, int]]) -> int:
    """The bytes of all files that lie in any part."""
    ends: dict[str, int] = defaultdict(int)
    total = 0
    for file, offset, size in sorted(parts):
        total += max(0, offset + size - max(offset, ends[file]))
        ends[file] = max(ends[file], offset + size)
    return total


def address_space(maps: str, is_rank: bool) -> Sample:
    """A process maps each part of a rank's memory when it first needs it, which may be late. So a
    part counts only if it is mapped again, and its owner answers for how far the parts reach."""
    ranges = re.findall(r"^(\w+)-(\w+)", maps, re.M)
    total = sum(int(end, 16) - int(start, 16) for start, end in ranges)
    parts, reach = set(), 0
    for start, end, access, offset, file in HEAP_MAPPING.findall(maps):
        size = int(end, 16) - int(start, 16)
        parts.add((file, int(offset, 16), size))
        if is_rank and "w" in access:
            reach = max(reach, int(offset, 16) + size)
    # The library maps a byte at most twice: on its own, and within a larger part.
    excused = min(sum(size for *_, size in parts), 2 * covered(parts))
    return {"VmSize": (total - excused) >> 10, "private area": reach >> 10,
            "files": len({file for file, *_ in parts})}


def furthest_part(maps: str) -> int:
    """In KiB, of any rank's memory."""
    return max((int(offset, 16) + int(end, 16) - int(start, 16)
                for start, end, _, offset, _ in HEAP_MAPPING.findall(maps)), default=0) >> 10


def measure(pid: int, is_rank: bool) -> Sample | None:
    try:
        sample = {"descriptors": len(os.listdir(f"/proc/{pid}/fd"))}
    except OSError:
        return None
    maps = processes.read(pid, "maps")
    sample |= address_space(maps, is_rank) | {"furthest part": furthest_part(maps)}
    for size in re.findall(r"RssAnon:\s+(\d+) kB", processes.read(pid, "status")):
        sample["RssAnon"] = int(size)
    return sample if ALLOWANCE.keys() <= sample.keys() else None


def growth(samples: list[Sample], name: str) -> int:
    """From the second quarter's highest value to the last quarter's. The first is warm-up."""
    quarter = len(samples) // 4
    if name == "descriptors":  # A file may be open for a moment, but one that has leaked stays.
        counts = [sample[name] for sample in samples]
        return median_low(counts[-5:]) - median_low(counts[quarter:2 * quarter])
    early = max(sample[name] for sample in samples[quarter:2 * quarter])
    return max(sample[name] for sample in samples[-quarter:]) - early


def soak(trial: Trial) -> None:
    trial.start()
    job = trial.job
    pids = {f"rank {rank}": job.rank_pid(rank) for rank in job.starts}
    pids |= {f"engine {node}": pid for node, pid in job.engines.items()}
    samples: dict[str, list[Sample]] = defaultdict(list)
    give_up = time.monotonic() + float(str(trial.setup.workload["seconds"])) + 60
    while not job.ended() and time.monotonic() < give_up:
        for who, pid in pids.items():
            if sample := measure(pid, who.startswith("rank")):
                samples[who].append(sample)
        time.sleep(0.5)
    run = trial.finish()
    trial.notes.append(f"rank 0 made {run.ranks[0].calls[-1].serial} calls")
    trial.notes += [f"{end['steps']} steps" for end in run.ranks[0].events_of("end")]
    if min(len(samples[who]) for who in pids) < 8:
        return trial.demand(False, "test", "the run was too short to judge growth")
    # Each rank has one file, so no more can be excused as mapped for the first time.
    files, who = max((sample["files"], who) for who in pids for sample in samples[who])
    neighbours = max(Counter(rank.node for rank in run.ranks).values())
    trial.notes.append(f"{files} heap files mapped at most")
    trial.demand(files <= neighbours, "soak", f"{who} mapped {files} files of {neighbours} ranks")
    # Nor can a part that lies beyond all that the owners have mapped.
    furthest, who = max((sample["furthest part"], who) for who in pids for sample in samples[who])
    beyond = furthest - max(sample["private area"] for who in pids for sample in samples[who])
    trial.notes.append(f"{beyond} KiB mapped beyond the owners")
    trial.demand(beyond <= ALLOWANCE["VmSize"], "soak", f"{who} mapped {beyond} KiB too far")
    for name, allowance in ALLOWANCE.items():
        most, who = max((growth(series, name), who) for who, series in samples.items())
        text = f"{name} grew by {most}{' KiB' if allowance else ''}"
        trial.notes.append(f"{text} at most")
        trial.demand(most <= allowance, "soak", f"{text} in {who}")
