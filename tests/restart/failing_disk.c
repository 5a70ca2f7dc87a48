/* Preloaded into a job, it makes the disk of landfall-writer fail while one of these files exists
   in the working folder. N is a node.

   full, unsyncable, stalled  Writes fail, syncs fail, or both wait.
   small                      $DISK holds $DISK_BYTES. More makes the folder "overflowed".
   lockless                   Locks do nothing.
   unremovable, unrenamable   Removals wait, or renames fail.
   slow_rename                Renames make the folder "renaming", and wait.
   slow_record                The same, for a checkpoint's record alone.
   lost_write                 One sync of a file system fails, and removes this file.
   fatal_store_on_0           A rank is killed as it passes its memory to its launcher.
   slow_start                 A new writer waits, unless it can remove "one_start".
   unlistable                 Listings wait.
   unopenable                 No file can be opened for reading.
   stale, stuck               The first checkpoint cannot be removed, or not renamed.
   unreadable[_once]          Reads of pieces fail.
   unsyncable_records         Syncs of a folder that has a record fail.
   slow_records               They take 4 s.
   slow_syncs                 Every sync takes 0.1 s.
   cached                     No listing shows a record or node 1's part.
   stale_on_N                 Syncs fail with ESTALE.
   read_only_on_N             No file can be made.
   second_fails_on_N          No file of the second checkpoint can be made.
   fatal_read, unstartable    The writer is killed as it reads a large piece, or exits at once. */

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <signal.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool is(const char* fault) {
  return strcmp(program_invocation_short_name, "landfall-writer") == 0 && access(fault, F_OK) == 0;
}

static bool is_on_this_node(const char* fault) {
  const char* node = getenv("LANDFALL_NODE");
  char* name = NULL;
  if (node == NULL || asprintf(&name, "%s_on_%s", fault, node) < 0) return false;
  const bool result = is(name);
  free(name);
  return result;
}

static int fail_with(int error) {
  errno = error;
  return -1;
}

static bool fails(const char* fault, int error) {
  while (is("stalled")) usleep(10000);
  const bool does = is(fault);
  errno = error;
  return does;
}

__attribute__((constructor)) static void start(void) {
  while (is("slow_start") && unlink("one_start") != 0) usleep(10000);
  if (is("unstartable")) _exit(1);
}

static _Thread_local long long used;

static int add_size(const char* path, const struct stat* status, int kind) {
  (void)path;
  if (kind == FTW_F) used += status->st_size;
  return 0;
}

static bool overflows(size_t count) {
  const char* disk = getenv("DISK");
  const char* bytes = getenv("DISK_BYTES");
  if (!is("small") || disk == NULL || bytes == NULL) return false;
  used = (long long)count;
  ftw(disk, add_size, 8);
  if (used <= strtoll(bytes, NULL, 10)) return false;
  mkdirat(AT_FDCWD, "overflowed", 0777);
  errno = ENOSPC;
  return true;
}

/* NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved. */
ssize_t write(int fd, const void* bytes, size_t count) {
  if (fd != STDERR_FILENO && (fails("full", ENOSPC) || overflows(count))) return -1;
  return syscall(SYS_write, fd, bytes, count);
}

ssize_t pread(int fd, void* bytes, size_t count, off_t offset) {
  if (count > 4096 && is("fatal_read") && unlink("fatal_read") == 0) {
    usleep(500000); /* The other ranks have had their answers. */
    raise(SIGKILL);
  }
  if (count > 4096 &&
      (is("unreadable") || (is("unreadable_once") && unlink("unreadable_once") == 0))) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, fd, bytes, count, offset);
}

int open(const char* path, int flags, ...) {
  if ((flags & O_ACCMODE) == O_RDONLY && is("unopenable")) return fail_with(EIO);
  if ((flags & O_CREAT) == 0 && (flags & O_TMPFILE) != O_TMPFILE)
    return openat(AT_FDCWD, path, flags);
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  if (strstr(path, "-000001-000002-") != NULL && is_on_this_node("second_fails"))
    return fail_with(EIO);
  return is_on_this_node("read_only") ? fail_with(EROFS) : openat(AT_FDCWD, path, flags, mode);
}

int mkdir(const char* path, mode_t mode) {
  return fails("full", ENOSPC) ? -1 : mkdirat(AT_FDCWD, path, mode);
}

int remove(const char* path) {
  while (is("unremovable") && strstr(path, "tmp-checkpoint") != NULL) usleep(10000);
  if (is("stale") && strstr(path, "tmp-checkpoint-000001-000001") != NULL) return fail_with(ESTALE);
  return unlink(path) == 0 ? 0 : rmdir(path);
}

int fsync(int fd) {
  if (is_on_this_node("stale")) return fail_with(ESTALE);
  if (is("slow_syncs")) usleep(100000);
  if (is("slow_records") && faccessat(fd, "record", F_OK, 0) == 0) sleep(4);
  if (is("unsyncable_records") && faccessat(fd, "record", F_OK, 0) == 0) return fail_with(EIO);
  return fails("unsyncable", EIO) ? -1 : (int)syscall(SYS_fsync, fd);
}

int syncfs(int fd) {
  if (fails("lost_write", ENOSPC) && unlink("lost_write") == 0) return -1;
  return (int)syscall(SYS_syncfs, fd);
}

ssize_t sendmsg(int socket, const struct msghdr* message, int flags) {
  const struct cmsghdr* attached = CMSG_FIRSTHDR(message);
  const char* node = getenv("LANDFALL_NODE");
  struct stat file;
  if (attached != NULL && attached->cmsg_type == SCM_RIGHTS && node != NULL &&
      strcmp(node, "0") == 0 && fstat(*(const int*)CMSG_DATA(attached), &file) == 0 &&
      S_ISREG(file.st_mode) && unlink("fatal_store_on_0") == 0) {
    usleep(300000); /* The other ranks get as far as they can. */
    raise(SIGKILL);
  }
  return syscall(SYS_sendmsg, socket, message, flags);
}

struct dirent* readdir(DIR* folder) {
  const int error = errno;
  while (is("unlistable")) usleep(10000);
  errno = error;
  for (;;) {
    struct dirent* entry = (struct dirent*)readdir64(folder);
    if (entry == NULL ||
        (strcmp(entry->d_name, "part-1") != 0 && strcmp(entry->d_name, "record") != 0) ||
        !is("cached"))
      return entry;
  }
}

/* With "unrenamable", a rename finds no room, as where a file system copies on write. */
int rename(const char* from, const char* to) {
  for (; is("slow_rename") || (is("slow_record") && strstr(to, "/record") != NULL); usleep(10000))
    mkdirat(AT_FDCWD, "renaming", 0777);
  if (is("stuck") && strstr(to, "tmp-checkpoint-000001-000001") != NULL) return fail_with(EPERM);
  if (!is("unrenamable")) return renameat(AT_FDCWD, from, AT_FDCWD, to);
  errno = ENOSPC;
  return -1;
}

int flock(int fd, int how) { return is("lockless") ? 0 : (int)syscall(SYS_flock, fd, how); }
/* NOLINTEND(readability-inconsistent-declaration-parameter-name) */
