# A put to a static variable may store a word in parts, or twice

**Open.** It concerns a plain load that races with the put, which OpenSHMEM leaves undefined. `shmem_wait_until`, `shmem_test` and `shmem_signal_fetch` [are guarded](../openshmem-statics.md#what-the-kernels-copy-lacks).

**Found by** reading. Lanes write such variables through `/proc/self/mem`, and Linux promises nothing about the stores of that copy.

**Tried.** A thread polled an aligned word while another wrote it 600,000 times, by that file and by `process_vm_writev`. No value was torn, and in as many again none came twice.
That processor has fast short string moves, so its kernel copies with one instruction. No test can show the bug there.

| Remedy | Why it was not built |
|---|---|
| `process_vm_writev` | It promises no more, and Yama refuses it. |
| A thread of the target stores the word while the lane waits | A paused PE would hold up the lane's puts to all others, against P3. |
| The same without waiting | This would work. Landing must first become asynchronous, with acknowledgments and fences that wait for it. |
