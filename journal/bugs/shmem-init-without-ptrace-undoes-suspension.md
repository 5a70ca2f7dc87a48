# Without `ptrace`, `shmem_init` undid a suspension

**Found by** an independent tester (a model), part: the fixes to Fortran and the clients.

**How it showed.** All ranks got `SIGSTOP` while one PE moved its variables beside a thread. That PE ran on, and the job
failed for the others' pause.

**Cause.** [An earlier fix](shmem-init-crashes-thread-that-masks-signals.md) stops the threads with `SIGSTOP` and lets them go
with `SIGCONT`, which discards every pending signal to stop.

**Fix.** A signal from outside is pending for the process, and the library's own for single threads. If a `SIGSTOP` is, no
`SIGCONT` is sent, and the one that ends the suspension lets the threads go. `SIGTSTP`, `SIGTTIN` and `SIGTTOU` are sent again
after the `SIGCONT`. None is sent if the threads were stopped already, and only the trial run begins with one.

**Tried and failed.** In thought only: sending `SIGSTOP` again too would stop the PE for good if the suspension ended just before.

**Cost.** The look and the signal are two calls, so a suspension that comes between them is still lost, as is one that a
thread takes just before the library's own signal. No test can aim at those moments.

**Test.** `shmem.a_suspension_during_the_move_holds`.
