"""A job of only some ranks watches only those, so its launchers watch the rest of MPI's world."""

import signal

from harness import BIN, LaunchTest
from machines import MachinesTest, main_in_a_sandbox

MODEL = ("env", "UCX_TLS=self,sm", BIN / "served_model")


class Faults(LaunchTest):
    def test_a_stopped_server_ends_the_attempt(self):
        for own_job in (), ("joins",):
            job = self.launch("--nodes 3 --heap 1MiB --startup-timeout 1h", *MODEL,
                              int(signal.SIGSTOP), *own_job)
            self.fails(job, "rank 2 (node 2) uses MPI, and has been stopped for 4s")

    def test_the_model_does_not_run_on_after_its_servers_death(self):
        job = self.launch("--nodes 3 --heap 1MiB --silence 1h", *MODEL, int(signal.SIGKILL))
        self.fails(job, "rank 2 (node 2) was killed by SIGKILL")


class LostMachines(MachinesTest):
    NODES, SPARES = 3, 1

    def test_a_spare_replaces_the_machine_of_the_server(self):
        self.cut_off(2)

    def test_a_model_that_is_cut_off_does_not_run_beside_the_next_attempt(self):
        self.NODES = 2
        self.cut_off(0)

    def cut_off(self, machine):
        for each in range(self.NODES + self.SPARES):
            self.boot(each, "--heap 1MiB --max-restarts 1", "env", "UCX_TLS=tcp,self",
                      "UCX_NET_DEVICES=wire", BIN / "served_model", 0)
        self.await_text("has joined")
        self.cut(machine)
        self.await_text("has joined", 2)
        self.assertEqual(self.processes("served_model", machine=machine), [])
        for each in list(self.launchers):
            self.kill(each)


if __name__ == "__main__":
    main_in_a_sandbox()
