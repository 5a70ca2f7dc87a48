"""A network namespace for each node, on one bridge that drops what it is told to.

The drops are silent, as in a switch: a sender gets no error. All of it lives inside a user
namespace of its own, so it needs no privilege and vanishes with the run.
"""

import os
import re
import subprocess
import time

SANDBOX = ["unshare", "--map-root-user", "--net", "--mount"]
INTERFACE = "eth0"
# A sender cuts what is lost into equal fragments of up to 1,280 bytes. None is as small as this.
LARGE_PACKET_BYTES = 700
# The kinds of datagram before the heartbeat: see src/transport/udp/wire.hpp.
OF_CALLS = "ip protocol udp @th,96,8 < 10"
MEMORY_SECONDS = 3600  # Of the first drop.


def tool(*command: str, script: str = "") -> str:
    environment = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    return subprocess.check_output(command, input=script, text=True, env=environment)


def sandbox_refusal() -> str:
    """Why this machine allows no sandbox, or nothing if it does."""
    command = [*SANDBOX, "mount", "-t", "tmpfs", "tmpfs", "/run"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return result.stderr.strip() if result.returncode else ""


def raise_loopback() -> None:
    tool("ip", "link", "set", "dev", "lo", "up")


def address(node: int, card: int = 0) -> str:
    return f"10.{card}.{node // 250}.{node % 250 + 1}"


def inside(node: int) -> list[str]:
    """The prefix of a command that runs on the node."""
    return ["nsenter", f"--net=/run/netns/n{node}"]


def build(nodes: int, mtu: int, split_trains: bool) -> None:
    """With `split_trains` the bridge sees single packets, not the kernel's offload bundles."""
    tool("mount", "-t", "tmpfs", "tmpfs", "/run")
    tool("ip", "-batch", "-", script="\n".join(f"netns add n{node}" for node in range(nodes)))
    add_card(0, nodes, mtu, split_trains)


def add_card(card: int, nodes: int, mtu: int, split_trains: bool) -> None:
    """Each has a bridge of its own."""
    mark = "x" * card
    lines = [f"link add name switch{mark} mtu {mtu} up type bridge"]
    for node in range(nodes):
        lines += [
            f"link add name port{node}{mark} mtu {mtu} master switch{mark} up "
            f"type veth peer name eth{card} mtu {mtu} netns n{node}",
        ]
    tool("ip", "-batch", "-", script="\n".join(lines))
    segments = "gso_max_segs 1" if split_trains else ""
    for node in range(nodes):
        lines = [
            "link set dev lo up",
            f"address add {address(node, card)}/16 dev eth{card}",
            f"link set dev eth{card} up {segments}",
        ]
        tool("ip", "-netns", f"n{node}", "-batch", "-", script="\n".join(lines))


def throttle(nodes: int, rate: str) -> None:
    """Each node's packets leave through one deep queue, in which heartbeats wait their turn."""
    for node in range(nodes):
        queue = f"qdisc add dev {INTERFACE} root tbf rate {rate} burst 70k limit 8m"
        tool(*inside(node), "tc", *queue.split())


def throttle_port(node: int, rate: str) -> None:
    """What comes to the node waits in the switch, for as long as it takes."""
    tool("tc", *f"qdisc add dev port{node} root tbf rate {rate} burst 70k limit 256m".split())


def split_racks(nodes: int, mtu: int, rate: str) -> None:
    """Moves half of the nodes to a second bridge, behind one link with a queue of 50 ms."""
    lines = [
        f"link add name rack mtu {mtu} up type bridge",
        f"link add name up0 mtu {mtu} master switch up type veth peer name up1 mtu {mtu}",
        "link set dev up1 master rack up",
        *(f"link set dev port{node} master rack" for node in range(nodes // 2, nodes)),
    ]
    tool("ip", "-batch", "-", script="\n".join(lines))
    for end in ("up0", "up1"):
        tool("tc", *f"qdisc add dev {end} root tbf rate {rate} burst 200k latency 50ms".split())


def drop(name: str, paths: list[tuple[list[int], list[int]]], only_large: bool) -> None:
    """Drops what goes from the first nodes of each pair to the second."""

    def addresses(nodes: list[int]) -> str:
        return "{" + ", ".join(map(address, nodes)) + "}"

    size = f"ip length > {LARGE_PACKET_BYTES}" if only_large else ""
    noted = [f"{match} add @{name} {{ ip saddr }}" for match in ("ip protocol tcp", OF_CALLS)]
    rules = [
        f"add rule bridge faults {name} ip saddr {addresses(sources)} "
        f"ip daddr {addresses(targets)} {size} {action}\n"
        for sources, targets in paths
        for action in (*noted, "drop")
    ]
    kind = f"type ipv4_addr; flags dynamic; timeout {MEMORY_SECONDS}s;"
    senders = f"add set bridge faults {name} {{ {kind} }}\n"
    chain = f"add chain bridge faults {name} {{ type filter hook forward priority 0; }}\n"
    tool("nft", "-f", "-", script="".join(["add table bridge faults\n", senders, chain, *rules]))


def first_drop(name: str) -> float | None:
    """When it first dropped what a call may have needed. The kernel has counted down since."""
    timers = re.findall(r"expires (\w+)", tool("nft", f"list set bridge faults {name}"))
    now = time.time()
    units = {"h": 3600, "m": 60, "s": 1, "ms": 0.001}
    lefts = (sum(int(n) * units[unit] for n, unit in re.findall(r"(\d+)(\D+)", t)) for t in timers)
    return min((now - MEMORY_SECONDS + left for left in lefts), default=None)


def spoil_first_card(node: int, match: str) -> None:
    """Drops the packets from and to it that `match`."""
    rules = "".join(f"{end} port{node} {match} drop; " for end in ("iifname", "oifname"))
    chain = f"chain c {{ type filter hook forward priority 0; {rules} }};"
    tool("nft", f"table bridge cards {{ {chain} }}")


def heal(name: str) -> None:
    tool("nft", f"flush chain bridge faults {name}")
