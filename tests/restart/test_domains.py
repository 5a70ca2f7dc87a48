"""Two nodes that are lost together leave a copy of each piece in memory."""

import signal

from harness import BIN
from machines import MachinesTest, main_in_a_sandbox


class Neighbours(MachinesTest):
    NODES, SPARES = 6, 2
    SETTING, RACK = "", (1, 2)

    def test_the_job_outlives_the_rack(self):
        script = f"{self.SETTING} exec {BIN / 'saving_rank'} restore save=5#0 await_error#0"
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, "--max-restarts 1", "sh", "-c", script)
        self.await_text("saved 5")
        for machine in self.RACK:
            self.signal_all(machine, signal.SIGSTOP)
        for machine in self.RACK:
            self.kill(machine)
        for launcher in self.launchers.values():
            self.assertEqual(launcher.finish(), 0, self.text)
        self.assertEqual(self.text.count("restored 5 whole"), self.NODES, self.text)


class Named(Neighbours):
    SETTING, RACK = "LANDFALL_FAILURE_DOMAIN=rack$((LANDFALL_NODE % 2))", (1, 3)


class Lopsided(Neighbours):
    SETTING = "LANDFALL_FAILURE_DOMAIN=rack$((LANDFALL_NODE == 1))"
    RACK = (0, 1)  # The coordinators. Node 1 keeps the pieces of all others.


class Switches(Neighbours):
    SETTING, RACK = "SLURM_TOPOLOGY_ADDR=top.s$((LANDFALL_NODE % 2)).n$LANDFALL_NODE", (1, 3)


class DottedNames(Neighbours):
    SETTING = ("SLURM_TOPOLOGY_ADDR_PATTERN=switch.switch.node "
               "SLURM_TOPOLOGY_ADDR=top.s$((LANDFALL_NODE % 3)).n$LANDFALL_NODE.example.org")
    RACK = (1, 4)  # Without switches, the one would keep the pieces of the other.


if __name__ == "__main__":
    main_in_a_sandbox()
