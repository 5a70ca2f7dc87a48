/* A constructor, for which the loader holds its lock, waits for a thread that calls on_exit. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void say(int status, void* text) { printf("%s %d\n", (char*)text, status); }

static void* add_handler(void* text) { return on_exit(say, text) == 0 ? NULL : text; }

__attribute__((constructor)) static void load(void) {
  pthread_t thread;
  alarm(20);
  if (pthread_create(&thread, NULL, add_handler, "loaded") == 0) pthread_join(thread, NULL);
}
