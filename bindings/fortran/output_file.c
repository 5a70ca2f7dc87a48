/* What output.f90 and output_unit.f90 cannot do in Fortran: to keep a record for each registered
   path, and to look at the file itself. */
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

/* type(output) in output_unit.f90 has the fields up to `seek`. */
typedef struct output {
  char* path;
  void* job;
  int64_t checked; /* Up to here the file has no gap. */
  int unit;
  bool is_cut;
  void (*flush)(void);
  void (*seek)(void);
  struct output* next;
} output;

/* The library does not say when it drops a hook, so records last, and a path reuses its own. */
output* lf_fortran_output_of(const char* name) {
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  static output* all = NULL;
  char* const path = realpath(name, NULL);
  if (path == NULL) return NULL;
  pthread_mutex_lock(&mutex);
  output* found = all;
  while (found != NULL && strcmp(found->path, path) != 0) found = found->next;
  if (found == NULL && (found = calloc(1, sizeof *found)) != NULL) {
    *found = (output){.path = path, .next = all};
    all = found;
  } else {
    free(path);
  }
  pthread_mutex_unlock(&mutex);
  return found;
}

bool lf_fortran_is_named(const output* file, const char* name) {
  struct stat own;
  struct stat named;
  return stat(file->path, &own) == 0 && stat(name, &named) == 0 && own.st_dev == named.st_dev &&
         own.st_ino == named.st_ino;
}

/* -1 unless it is a regular file. */
int64_t lf_fortran_length(const output* file) {
  struct stat found;
  return stat(file->path, &found) == 0 && S_ISREG(found.st_mode) ? found.st_size : -1;
}

bool lf_fortran_ends_within_line(const output* file) {
  const int reader = open(file->path, O_RDONLY | O_CLOEXEC);
  if (reader < 0) return false;
  char last = 0;
  const bool has_last = pread(reader, &last, 1, lf_fortran_length(file) - 1) == 1;
  close(reader);
  return has_last && last != '\n';
}

/* Sends what is written to `descriptor` into memory. Gives that, or -1. */
int lf_fortran_divert(int descriptor) {
  const int memory = memfd_create("landfall-probe", MFD_CLOEXEC);
  if (dup2(memory, descriptor) >= 0) return memory;
  close(memory);
  return -1;
}

/* Whether the namelist at its start has A=a. It closes the diversion. */
bool lf_fortran_lacks_quotes(int diversion) {
  char text[32];
  const ssize_t count = pread(diversion, text, sizeof text, 0);
  close(diversion);
  return count > 0 && memmem(text, (size_t)count, "A=a", 3) != NULL;
}

/* Gives the text of a write's errno, or null, and clears it. */
const char* lf_fortran_take_write_error(void) {
  const int error = errno;
  errno = 0;
  const bool is_of_write = error == ENOSPC || error == EDQUOT || error == EFBIG || error == EIO ||
                           error == EPIPE || error == ESTALE;
  return is_of_write ? strerror(error) : NULL;
}

/* libgfortran drops a buffer that a full disk has refused, and later goes on behind it. */

/* Text has no use for so many zeros. */
static bool has_zeros(int file, off_t start, off_t end) {
  enum { SHORTEST_GAP = 512 };
  char block[1 << 14];
  int zeros = 0;
  ssize_t count = 0;
  for (; start < end && (count = pread(file, block, sizeof block, start)) > 0; start += count) {
    for (ssize_t at = 0; at < count; ++at) {
      zeros = block[at] == 0 ? zeros + 1 : 0;
      if (zeros == SHORTEST_GAP) return true;
    }
  }
  return false;
}

/* One that compresses does, so that its holes prove nothing. */
static bool makes_holes_of_zeros(const char* beside) {
  static char zeros[1 << 20];
  char* name = NULL;
  if (asprintf(&name, "%s.XXXXXX", beside) < 0) return false;
  const int probe = mkostemp(name, O_CLOEXEC);
  if (probe >= 0) unlink(name);
  free(name);
  if (probe < 0) return false;
  const bool does = write(probe, zeros, sizeof zeros) == sizeof zeros && fsync(probe) == 0 &&
                    lseek(probe, 0, SEEK_HOLE) == 0;
  close(probe);
  return does;
}

/* Looks at what has been added since the last call. */
bool lf_fortran_has_gap(output* file, bool is_text) {
  const int64_t length = lf_fortran_length(file);
  const int64_t start = file->checked;
  if (start >= length) {
    file->checked = length < 0 ? 0 : length;
    return false;
  }
  const int reader = open(file->path, O_RDONLY | O_CLOEXEC);
  if (reader < 0) return false;
  const off_t hole = lseek(reader, start, SEEK_HOLE);
  const bool has_gap = is_text ? has_zeros(reader, start, length)
                               : hole >= 0 && hole < length && !makes_holes_of_zeros(file->path);
  close(reader);
  if (!has_gap) file->checked = length;
  return has_gap;
}
