#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <string>
#include <vector>

// The rule by which the launcher and the disk tell two jobs of one name apart.

namespace landfall {

/// What can be seen of a job. Each trait has marks, such as a file's name and its number, and is
/// the same if any of them is. A trait without marks is not compared.
struct JobTraits {
  using Marks = std::vector<std::string>;

  Marks program{};
  Marks commands{};
  Marks folder{};
  Marks input_file{};
  Marks input{};
};

enum class Trait { program, commands, folder, input_file, input };

/// What keeps `asker` from the checkpoint of `maker`. If `name_decides`, the user has said that
/// they are one job. Otherwise they must be alike in all that members of an ensemble differ in.
inline std::optional<Trait> find_difference(const JobTraits& maker, const JobTraits& asker,
                                            bool name_decides) {
  const auto differs = [&](JobTraits::Marks JobTraits::*marks) {
    return !(maker.*marks).empty() &&
           std::ranges::equal(maker.*marks, asker.*marks, std::not_equal_to());
  };
  if (differs(&JobTraits::program)) return Trait::program;
  if (name_decides) return std::nullopt;
  if (differs(&JobTraits::commands)) return Trait::commands;
  if (differs(&JobTraits::folder)) return Trait::folder;
  if (differs(&JobTraits::input_file)) return Trait::input_file;
  if (differs(&JobTraits::input)) return Trait::input;
  return std::nullopt;
}

}  // namespace landfall
