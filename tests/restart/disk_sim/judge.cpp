#include "judge.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/disk/folder.hpp"

namespace landfall::disk_sim {

std::vector<std::byte> image_of(std::uint64_t step, std::uint64_t rank) {
  std::vector<std::byte> image;
  for (std::uint64_t word = 0; word <= rank; ++word)
    append(image, bytes_of(hash_of(step, rank, word)));
  return image;
}

void Judge::check(const std::shared_ptr<Inode>& after_power_loss) try {
  Mount mount(after_power_loss, {});
  const disk::Folder folder(mount, kRoot, "sea");
  std::vector<std::uint64_t> whole;
  bool looks_damaged = false;
  for (const disk::Key& key : folder.checkpoints()) {
    if (std::ranges::count(mount.list(folder.path_of(key)), disk::kRecordFile) == 0) {
      looks_damaged |= folder.is_sealed(key);
      continue;
    }
    const disk::Record record = folder.record_of(key);
    for (std::uint64_t rank = 0; rank < kRanks; ++rank) {
      const disk::Piece& piece = record.pieces.at(rank);
      std::vector<std::byte> image(piece.bytes);
      mount.open(folder.path_of(key) / piece.file)->read(piece.offset, image);
      require(image == image_of(record.step, rank), "P9: a sealed checkpoint is torn");
    }
    whole.push_back(record.step);
  }
  require((whole.empty() ? 0 : whole.front()) >= promised(),
          fmt::format("P9: step {} was on disk, and is lost", promised()));
  require(whole.size() >= std::min<std::size_t>(2, reported_.size()),
          "P9: none is left to stand in for a damaged checkpoint");
  require(!is_finished_ || folder.is_finished(), "a finished run would be resumed");
  require(!looks_damaged && !(whole.empty() && folder.was_whole()),
          "a write that was cut short looks like damage");
} catch (const disk::DiskError& error) {
  require(false, fmt::format("P9: a sealed checkpoint is torn: {}", error.what()));
}

}  // namespace landfall::disk_sim
