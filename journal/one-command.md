# One command starts all launchers

A job on many machines needed a token copied by hand, a run id, a free port, and a loop over ssh. The Slurm example with a spare had 25 lines
for that, and two bugs of its own: [a large input](bugs/slurm-spare-hangs-on-large-input.md) and [a signal](bugs/spare-example-reports-failure-after-usr1.md).

## The options

| Option | Verdict |
|---|---|
| `ssh HOST landfall run --node-rank I ...` | Signals do not pass, the token needs another way, and a launcher does not notice that ssh has died. Not built. |
| The command is launcher 0, and output travels between the launchers | The job could not outlive the first host, and a launcher that fails before it has met the others could not say why. Not built. |
| One `srun` for all nodes | It gives all tasks one input, and stops when a spare does not read. It would also be a second path beside ssh. Not built. |
| A tree of ssh connections | An inner host's loss takes its subtree's output and signals along. Not built. |
| A deputy on each host, which talks to the command over the standard streams | Chosen. The launchers run just as if started by hand, so their agreement knows nothing of it. |

The cost is one ssh or srun process for each host on the command's machine.

## Choices within it

- **The remote command is `sh`.** ssh gives its arguments to a shell, and srun or `ip netns exec` do not, so no quoting suits all. The line that starts the deputy goes to that shell's input.
- **Options are not listed.** The deputy's child parses the user's own command line again, and only the layout and its seat are replaced.
- **The start has two rounds.** All deputies first enter the folder and bind their port. So a bad host ends the start before any launcher waits for it, and a port that is taken is drawn again.
- **The job ends with the command.** A job that went on would have nowhere to print, and nobody to take its status. The end of the pipe shows a killed command, and heartbeats a lost
  machine. They come from a thread of their own, since `| less` may block the output for hours. The limit is that after which cut-off launchers give up anyway.
- **Input is pulled.** Any launcher may come to run rank 0, and a spare reads nothing until then. The command keeps the first 260 MiB, a little more than a launcher can repeat.

## Measured

All hosts were one machine, with a shell script in place of ssh, on 16 cores that other tests used too. Single runs.

| | |
|---|---|
| `true` on 64 and on 256 hosts, without restarts | 0.7 and 2.5 s |
| 2 GiB of output from two hosts | 3.1 s |
| 1 GiB of piped input under `--max-restarts` | 13 s |

My first version sent the others to loopback if the first host's name was an alias of ssh. The test with a real sshd found that.
