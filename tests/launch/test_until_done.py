"""The example that queues itself again, under a private Slurm."""

from harness import BIN, main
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
        (self.folder / "task").write_text("export LANDFALL_JOB=sea\n" + task)
        return self.in_slurm(f"{SUBMIT} {options} {SCRIPT} /bin/sh task; {meanwhile}; {AWAIT_END}")

    def test_a_model_that_stops_in_good_order_at_the_time_limit_goes_on(self):
        text = self.run_task('[ "$SLURM_RESTART_COUNT" ] && exec saving_rank restore\n'
                             "exec saving_rank block_sigterm save=3 await_sigterm save=4",
                             meanwhile=after("saved 3", 2, "scancel -b -s USR1 1"))
        self.assertIn("state=COMPLETED", text)
        self.assertEqual(text.count("restored 4 whole"), 2, text)

    def test_one_that_had_left_by_then_does_not_run_again(self):
        text = self.run_task("exec saving_rank block_sigterm save=3 leave say=left "
                             '$([ "$SLURM_RESTART_COUNT" ] || echo await_sigterm)',
                             meanwhile=after(": left", 2, "scancel -b -s USR1 1"))
        self.assertIn("state=COMPLETED", text)
        self.assertEqual(text.count(": left"), 2, text)

    def test_shifts_go_on_under_export_and_fail_once_the_allocations_are_used_up(self):
        text = self.run_task("exec saving_rank restore save=3 unfinished",
                             "--export=PATH,MOST_ALLOCATIONS=2")
        self.assertEqual(text.count("restored 3 whole"), 2, text)
        self.assertIn("has not finished in 2 allocations", text)
        self.assertIn("state=FAILED", text)

    def test_a_job_that_ends_in_a_subfolder_beside_an_earlier_try_runs_once(self):
        folder = self.folder / "saved"
        self.succeeds(self.start(BIN / "saving_rank", "restore", "unfinished",
                                 env={"LANDFALL_CHECKPOINT_DIR": str(folder)}))
        text = self.run_task(f"export LANDFALL_CHECKPOINT_DIR={folder}/member\n"
                             "exec saving_rank restore save=3 leave exit=0",
                             f"--export=PATH,MOST_ALLOCATIONS=1,LANDFALL_CHECKPOINT_DIR={folder}")
        self.assertIn("state=COMPLETED", text)

    def test_nor_does_a_running_neighbour_or_a_folders_name_count(self):
        folder = self.folder / "claim-model"
        other = self.start(BIN / "saving_rank", "await_file=begun", "restore", "await_file=go",
                           env={"LANDFALL_CHECKPOINT_DIR": str(folder / "long")})
        text = self.run_task(f"touch begun; until grep -q restored {other.log}; do sleep 1; done\n"
                             f"LANDFALL_CHECKPOINT_DIR={folder}/short exec saving_rank save=3",
                             f"--export=PATH,MOST_ALLOCATIONS=1,LANDFALL_CHECKPOINT_DIR={folder}")
        (self.folder / "go").touch()
        self.succeeds(other)
        self.assertIn("state=COMPLETED", text)

    def test_the_last_member_of_an_array_queues_only_itself(self):
        text = self.run_task(
            "echo member$SLURM_ARRAY_TASK_ID; touch go1 go11 go21\n"
            "exec saving_rank restore save=3 await_file=go$SLURM_ARRAY_TASK_ID$SLURM_RESTART_COUNT",
            "--array=1-2", after("saved 3", 4, "scancel -b -s USR1 1_2"))
        self.assertEqual((text.count("member1"), text.count("member2")), (2, 4), text)
        self.assertEqual(text.count("state=COMPLETED"), 2, text)


if __name__ == "__main__":
    main()
