"""The example that queues itself again, under a private Slurm."""

from harness import main
from test_other_launchers import EXAMPLES, SlurmTest

SUBMIT = "sbatch -o out -N2 --ntasks-per-node=1"
SCRIPT = EXAMPLES / "until_done.sbatch"
# Slurm would hold a job back for two minutes. One that is released at once may fail to launch.
AWAIT_END = """
while [ "$(squeue -h)" ]; do
  waiting=$(squeue -h -r -o '%i %T' | awk '$2 == "PENDING" { print $1 }'); sleep 3
  for id in $waiting; do scontrol update job=$id StartTime=now 2> /dev/null; done
done
squeue -h -t all -o state=%T; cat out"""


def after(text, count, command):
    return f'until [ "$(grep -cs "{text}" out)" = {count} ]; do sleep 0.1; done; {command}'


class Requeues(SlurmTest):
    def run_task(self, task, options="", meanwhile=":"):
        (self.folder / "task").write_text(  # Steps with "#N" are then those of one allocation.
            "export LANDFALL_JOB=sea LANDFALL_RESTARTS=${SLURM_RESTART_COUNT:-0}\n" + task)
        return self.in_slurm(f"{SUBMIT} {options} {SCRIPT} /bin/sh task; {meanwhile}; {AWAIT_END}")

    def test_a_model_that_stops_in_good_order_at_the_time_limit_goes_on(self):
        text = self.run_task("exec saving_rank block_sigterm restore save=3#0 await_sigterm#0 "
                             "save=4#0",
                             meanwhile=after("saved 3", 2, "scancel -b -s USR1 1"))
        self.assertIn("state=COMPLETED", text)
        self.assertEqual(text.count("restored 4 whole"), 2, text)

    def test_one_that_is_told_to_end_as_it_writes_its_results_writes_them_again(self):
        text = self.run_task("exec saving_rank block_sigterm restore save=3#0 leave say=left#0 "
                             "await_sigterm#0 say=done#1",
                             meanwhile=after(": left", 2, "scancel -b -s USR1 1"))
        self.assertIn("state=COMPLETED", text)
        self.assertEqual((text.count("restored 3 whole"), text.count(": done")), (2, 2), text)

    def test_a_finished_run_is_not_run_again_and_its_neighbour_is(self):
        def options(name):
            return (f"--export=PATH,LANDFALL_CHECKPOINT_DIR={self.folder}/saved,"
                    f"LANDFALL_JOB={name},LANDFALL_NETWORK=jitter")
        text = self.run_task("exec saving_rank restore save=3", options("sea"), f"""({AWAIT_END})
            {SUBMIT} {options("sea")} {SCRIPT} /bin/false
            {SUBMIT} {options("ice")} {SCRIPT} saving_rank save=5""")
        self.assertEqual(text.count("state=COMPLETED"), 3, text)  # The first is listed twice.
        self.assertEqual((text.count("state=FAILED"), text.count("has finished before")), (1, 1))
        self.assertEqual(text.count("saved 5"), 2, text)

    def test_shifts_go_on_under_export_and_fail_once_the_allocations_are_used_up(self):
        text = self.run_task("exec saving_rank restore save=3 unfinished",
                             "--export=PATH,MOST_ALLOCATIONS=2,LANDFALL_NETWORK=jitter")
        self.assertEqual(text.count("restored 3 whole"), 2, text)
        self.assertIn("has not finished in 2 allocations", text)
        self.assertIn("state=FAILED", text)

    def test_the_last_member_of_an_array_queues_only_itself(self):
        text = self.run_task(
            "echo member$SLURM_ARRAY_TASK_ID; touch go1 go11 go21\n"
            "exec saving_rank restore save=3 await_file=go$SLURM_ARRAY_TASK_ID$SLURM_RESTART_COUNT",
            "--array=1-2", after("saved 3", 4, "scancel -b -s USR1 1_2"))
        self.assertEqual((text.count("member1"), text.count("member2")), (2, 4), text)
        self.assertEqual(text.count("state=COMPLETED"), 2, text)


if __name__ == "__main__":
    main()
