/* Lists the process's open files for flush_units.f90. */
#include <glob.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

/* Calls `visit` with a path to each regular file that is open for writing, if the job may restart.
 */
void lf_fortran_visit_output_files(void (*visit)(const char* path, size_t length)) {
  glob_t links;
  if (getenv("LANDFALL_RESTARTS") == NULL || glob("/proc/self/fd/*", 0, NULL, &links) != 0) return;
  for (size_t index = 0; index < links.gl_pathc; ++index) {
    const char* path = links.gl_pathv[index];
    struct stat link;
    struct stat file;
    if (lstat(path, &link) == 0 && (link.st_mode & S_IWUSR) != 0 && stat(path, &file) == 0 &&
        S_ISREG(file.st_mode)) {
      visit(path, strlen(path));
    }
  }
  globfree(&links);
}
