#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace landfall {

/// A small file that one launcher leaves for a later one. Nothing fails if it cannot be written.
class Note {
 public:
  /// Keeps nothing.
  Note() = default;
  /// It is read only by launchers of this user, with the same `owner` and `token`.
  Note(const std::string& owner, const std::string& token);

  /// Empty if there is none.
  std::string read() const;
  void write(const std::string& content) const;
  void remove() const;

 private:
  std::vector<std::filesystem::path> copies_;
  std::string token_name_;
};

}  // namespace landfall
