"""Machines that are network namespaces on a bridge, each with one launcher."""

import contextlib
import os
import signal
import subprocess
import sys

from harness import BIN, LANDFALL, NOTE_FOLDERS, LaunchTest, main, wait_for


def ip(line):
    subprocess.run(["ip", *line.split()], check=True)


class MachinesTest(LaunchTest):
    NODES, SPARES = 4, 1
    IDLE = 0  # Further machines, on which no launcher runs at first.
    PORT = 7400
    made = 0

    def setUp(self):
        super().setUp()
        MachinesTest.made += 1
        self.bridge = f"fabric{self.made}"
        self.launchers = {}
        self.point_name_at(0)
        for bridge in (self.bridge, self.bridge + "b"):
            ip(f"link add {bridge} up type bridge")
        for machine in range(self.NODES + self.SPARES + self.IDLE):
            name = self.name(machine)
            ip(f"netns add {name}")
            ip(f"link add {name} up master {self.bridge} type veth peer name wire netns {name}")
            ip(f"-n {name} address add 10.20.30.{machine + 1}/24 dev wire")
            ip(f"-n {name} link set wire up")
            ip(f"-n {name} link set lo up")

    def name(self, machine):
        return f"test{self.made}m{machine}"

    def point_name_at(self, machine):
        """Makes `first` the name of a machine, or of none."""
        with open("/etc/hosts", "w") as hosts:
            hosts.write("" if machine is None else f"10.20.30.{machine + 1} first\n")

    def boot(self, machine, options, *command, place=None, **keywords):
        self.launchers[machine] = self.start(
            "ip", "netns", "exec", self.name(machine if place is None else place), LANDFALL, "run",
            "--nodes", self.NODES,
            "--spare-nodes", self.SPARES, "--node-rank", machine,
            "--rendezvous", f"first:{self.PORT}",
            *options.split(), "--", *command, **keywords,
            env={"LANDFALL_TOKEN": "open sesame", "LANDFALL_MACHINE": str(machine)})

    def signal_all(self, machine, number, name=None):
        found = self.processes(name, machine=machine)
        for pid in found:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return found

    def kill(self, machine):
        """Every process at once, so that none can tell of the others' end."""
        self.signal_all(machine, signal.SIGSTOP)
        wait_for(lambda: not self.signal_all(machine, signal.SIGKILL), "the machine's end")
        self.launchers.pop(machine).finish()

    def cut(self, *machines):
        for machine in machines:
            ip(f"link set {self.name(machine)} master {self.bridge}b")

    def heal(self, *machines):
        for machine in machines:
            ip(f"link set {self.name(machine)} master {self.bridge}")

    @contextlib.contextmanager
    def firewall(self, machines, source, action):
        """These machines treat all that comes from `source` in this way."""
        def nft(script):
            for machine in machines:
                subprocess.run(["ip", "netns", "exec", self.name(machine), "nft", script],
                               check=True)
        nft(f"table ip cut {{ chain in {{ type filter hook input priority 0;"
            f" ip saddr 10.20.30.{source + 1} jump {{ {action}; }}; }}; }}")
        yield
        nft("delete table ip cut")

    def destroy(self, machine):
        self.cut(machine)
        self.kill(machine)

    @property
    def text(self):
        return "".join(started.text for started in self.started)

    def await_text(self, text, times=1):
        wait_for(lambda: self.text.count(text) >= times or
                 all(job.process.poll() is not None for job in self.launchers.values()), text)
        self.assertGreaterEqual(self.text.count(text), times, self.text)


def main_in_a_sandbox():
    if "RESTART_SANDBOX" not in os.environ:
        os.environ["RESTART_SANDBOX"] = "1"
        os.environ["PATH"] += ":/usr/sbin:/sbin"  # For nft, which only root has on its path.
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc",
                              "--kill-child", sys.executable, "-B", *sys.argv])
    for folder in ("/run", *NOTE_FOLDERS):
        if not BIN.is_relative_to(folder):
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", folder], check=True)
    for name, text in (("hosts", ""), ("nsswitch.conf", "hosts: files\n")):
        with open(f"/run/{name}", "w") as own:
            own.write(text)
        subprocess.run(["mount", "--bind", f"/run/{name}", f"/etc/{name}"], check=True)
    ip("link set lo up")
    main()
