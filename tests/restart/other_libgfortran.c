// A libgfortran with one unit, standard output, which was last written to. The known versions
// have 4 POSITIONS in its record.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

struct stream {
  const void* methods;
  int64_t rest[15];
};

struct unit {
  int32_t number;
  struct stream* stream;
  struct unit *left, *right;
  int32_t priority, position[POSITIONS], end_of_file, mode;
  int32_t access, action, blank, delimiter, form, is_not_padded, position_at_open, status;
  int32_t pad_to_sign[7], asynchronous, rest[16];
};

struct statement {
  int32_t flags, unit;
  void* source_to_exist[6];
  int32_t* opened;
};

static const int kMethods = 1;
static struct unit* volatile root;

void write_history(void) {
  struct stream* const stream = calloc(1, sizeof *stream);
  stream->methods = &kMethods;
  struct unit* const unit = malloc(sizeof *unit);
  *unit = (struct unit){.number = 6,
                        .stream = stream,
                        .end_of_file = 1,
                        .mode = 1,
                        .action = 1,
                        .delimiter = 3,
                        .status = 1,
                        .asynchronous = 1};
  root = unit;
}

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): libgfortran's names.
void _gfortran_st_write(void) {}

void _gfortran_st_inquire(struct statement* inquiry) {
  if (inquiry->opened != NULL) *inquiry->opened = inquiry->unit == root->number;
}

void _gfortran_st_flush(const struct statement* statement) {
  printf("flushed unit %d\n", statement->unit);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
