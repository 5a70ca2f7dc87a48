/* As a threadprivate array of OpenMP. glibc takes it out of each new thread's stack. */
_Thread_local char scratch[3 << 20];
