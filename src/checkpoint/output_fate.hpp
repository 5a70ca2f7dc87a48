#pragma once

#include <cstdint>
#include <optional>

// What becomes of a registered file, decided from facts alone.

namespace landfall {

/// Whom a file's note names. Kin is the same job, in this launch or one that has had its folder.
enum class Kinship {
  unknown,  ///< There is no note.
  nobody,   ///< It is empty, by a restore or by the user.
  stranger,
  doubtful,  ///< Another branch of the run, or a launch in our folder that got no claim.
  earlier_launch,
  earlier_attempt,
  this_attempt,
};

constexpr bool is_kin(Kinship kinship) { return kinship >= Kinship::earlier_launch; }
/// Only then may bytes be dropped. Any others are set aside.
constexpr bool is_this_launch(Kinship kinship) { return kinship >= Kinship::earlier_attempt; }

struct OutputFacts {
  Kinship writer = Kinship::unknown;
  std::uint64_t length = 0;
  bool can_cut = true;      ///< Now, and at the checkpoint.
  bool is_written = false;  ///< This attempt may have changed it.

  std::optional<std::uint64_t> saved{};  ///< Its length, if the checkpoint has it.
  bool has_other_bytes = false;          ///< Within that length.

  std::uint64_t start = 0;     ///< As in its note.
  bool is_same_place = true;   ///< The note has this path and rank.
  bool may_lack_note = false;  ///< Though this run has written it.
};

enum class FileFate {
  append,  ///< It is new to this run.
  keep,
  cut,
  // The file is left as it is, and refused.
  damaged,
  foreign,
  unexplained,
};

struct OutputVerdict {
  FileFate fate = FileFate::append;
  std::uint64_t length = 0;  ///< That the file is to have.

  bool is_refusal() const { return fate >= FileFate::damaged; }
  bool operator==(const OutputVerdict&) const = default;
};

constexpr OutputVerdict decide_fate(const OutputFacts& file) {
  const auto leave = [&](FileFate fate) { return OutputVerdict{fate, file.length}; };
  const bool is_foreign = file.writer == Kinship::stranger || file.writer == Kinship::doubtful;
  if (file.saved && !file.can_cut) {
    // A library may trim its file as it closes it.
    const bool is_trimmed = is_this_launch(file.writer) && !file.is_written && file.length > 0;
    if (file.length < *file.saved && !is_trimmed) return leave(FileFate::damaged);
    return leave(is_foreign ? FileFate::foreign : FileFate::keep);
  }
  if (file.saved) {
    if (file.length < *file.saved || file.has_other_bytes) return leave(FileFate::damaged);
    if (file.length > *file.saved && is_foreign) return leave(FileFate::foreign);
    return file.is_written ? leave(FileFate::keep) : OutputVerdict{FileFate::cut, *file.saved};
  }
  const bool is_repeat = is_kin(file.writer) && file.writer != Kinship::this_attempt;
  if (!file.can_cut) return leave(is_repeat ? FileFate::keep : FileFate::append);
  // No journal has listed it, as in a working folder that cannot be written to.
  if (file.length <= file.start && is_repeat) return leave(FileFate::keep);
  if (is_repeat && file.is_same_place) return {FileFate::cut, file.start};
  const bool may_be_ours = is_repeat || file.writer == Kinship::doubtful ||
                           (file.writer == Kinship::unknown && file.may_lack_note);
  return leave(may_be_ours && file.length > file.start ? FileFate::unexplained : FileFate::append);
}

}  // namespace landfall
