# A killed run's id failed twice, or used up all restarts

**Found by** an independent tester (a model).

**How it showed.** After the error that frees the id, a spare kept its trace, so the next start failed too. The error gave no advice. With an empty folder, each restart met the same refusal.

**Cause.** The members exited before their calls to the spare had got through, and the spare heeded no last word of a launcher that it had not heard before. The ranks did not tell their launcher that no restart could help.

**Fix.** A launcher that refuses first lets those that it hears be reached. One with a trace of the same run follows it. A restore that finds a lost checkpoint nowhere ends the job at once.

**Cost.** A launcher that refuses may exit up to 5 s later.

**Test.** `restart.Traces.EndOnASpareThatHearsOnlyTheLastWords`, and `test_do_not_begin_afresh_from_an_empty_folder` of `restart.traces.AllKilled`.
